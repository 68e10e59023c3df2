# 201: a revocation missed a server that heard no coordinator

**How it showed.** `credential revoke` exited 0, and the revoked node read and wrote on through a server that was cut from the coordinators.

**Cause.** Only the leader's map updates carried revocations, and the command waited for the commit alone.

**Fix.** The command tells every server (`Query::Revoke`) and every coordinator (`Call::Refuse`). A server confirms once every lane has closed the
credential's connections and `map.known` has the serial, and a coordinator once its log has. The command fails after 10 s, and names the rest.
Servers pass revocations to partners and nodes, and any coordinator to its callers. A restarted coordinator reads them from its whole log, not only its snapshot.

**Tests.** `tests/security/revocation.rs`.

**What lost.** Counting a refused connection as a stopped server: a firewall answers in the same way.

**Cost.** The command fails while a server or a coordinator is down, though the revocation stands. The wire has a new frame, query and call.
A server's word takes up to 3 s to count, and goes only one step: to its partners and nodes.

**Tried against it.** The first fix believed a server's word for good. One frame under a stolen server's key made its partner refuse the administrator and
every coordinator, and store that. Such word is now hearsay (`auth/src/revocations.rs`), and `a_servers_key_cannot_lock_the_operator_out` shows it.
The stolen key could still have callers refused at a server that heard no leader, which is [214](214-a-servers-word-on-revocations.md).

Found by: the review of 317d1f6.
