# 912: a node that was cut from the leader's host could not connect

**Found by** a review of 0.4.0, case failover/node_cut_from_the_leaders_host_cannot_start.py.

**How it showed.** `connect` failed after 10 s with "no majority", though two coordinators of three answered. Attaching, and the commands, had the same limit.

**Cause.** Only the leader gives a map or answers a call, and it was only ever dialled directly.

**Fix.** A follower names its leader. A node or a tool that has missed that one for a second, and is still told of it, asks the follower for a tunnel. TLS runs from end to end, so the leader checks the caller's own credential.
A leader that is reached so counts in no majority, or one address that led to a copy of the cluster would count twice.

| option | why it lost |
|---|---|
| Move the lead on a node's word | Two nodes with different cuts would pass it back and forth. |
| The follower answers from its own log, and passes orders on | It needs a second way to confirm a read and to check rights, and each kind of call would have to take it. |
| Try a tunnel after any failed dial | Every node would dial the followers just as they elect a dead leader's successor. |

None of those was built.

**Tests.** That case, and `only_a_leader_that_is_still_followed_well_after_a_miss_is_worth_a_detour`.

**Cost.** Four kinds of message in version 6. A tunnel takes two of a follower's places, and stays in use after the cut has ended. The leader sees the follower's address as the caller's.
Servers take no tunnel, and [ask for another leader](1076-a-server-cut-from-the-leader-could-not-start.md).
