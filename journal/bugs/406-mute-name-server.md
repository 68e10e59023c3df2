# 406: with the name server mute, no leader was elected

**How it showed.** Names stopped resolving, and then the leading coordinator's host died. Writes failed after 30 s.

**Cause.** Followers dial each other for an election, and each dial looked the name up within a limit of 2 s.

**Fix.** A process keeps each name's last address. A dial waits 100 ms for a fresh answer and otherwise takes the old one, while the look-up goes on
for the next dial. The case now fails over in 1.9 s (one run, debug build, busy host).

**Tests.** `a_leader_is_elected_while_no_name_resolves` on real processes, and those of `processes/net/src/names.rs` for a mute name server and a host that moves.

**Cost.** An address that a name no longer has may be dialled, where the credentials refuse a stranger. A process that starts during the outage still waits for its names.

Found by: the review of 317d1f6.
