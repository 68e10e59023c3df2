# Telling a stopped server from one that is cut off

`declare-lost` asked only the server itself. A lone primary needs no lease from anyone, so one that was cut off from the tool alone went on
answering nodes after `--accept-data-loss` had given its shards to the outdated mirror. The runbook had a sentence about it.

| option | verdict |
|---|---|
| A lone primary needs a lease from the coordinators | Closes it fully, but a shard without its mirror would then stop with the coordinators. |
| Refuse while its link to a coordinator is open | A host that lost power leaves that link open for minutes, which is just the case that the command is for. |
| The leader challenges it, as it does for a copy | Only the leader has that tie, and the server may reach only a follower. |
| Ask everyone in reach when they last heard from it | Chosen. |

Three kinds can hear a server, and each has a test in which it is the only one:

- **Coordinators.** An idle link carried nothing towards them. A server now sends each a heartbeat, about once a second.
- **Partners** have heartbeats already.
- **Nodes**, asked through any other server. One with nothing cached renews no lease, yet can write at any moment. So the question itself
  makes it try the connection, and the tool asks twice.

"Lately" is 4 s. The tool asks again until that span has passed, so a server that has just died costs a wait and no refusal. No flag overrides
the refusal: whoever hears the server shows that it can be stopped.

What is left is a server that is frozen, or is cut off together with all its nodes. Nobody in reach hears from either.
The lease was [added later](bugs/101-lone-primary-lease.md) for those.

## A mirror that was called whole

A pair wrote with no witness, and both were killed. One came back on an older disk, and `declare-lost` for the other said that no acknowledged write was at risk.
Reads were then stale. Only a mirror that has run throughout is known to have such writes, so the command now calls any other `NOT PROVEN`.
`a_mirror_that_may_have_lost_unwitnessed_writes_is_not_called_whole` shows it. The loss itself is [the witness's exception](bugs/103-a-witness-for-every-commit.md).

## A false risk after a hand-over

A server hands its shards over and stops, and its heir then dies with no write made. `declare-lost` calls those shards at risk, since the heir's first mark was witnessed, and so the floor is past the stopped disk.
That errs on the safe side, and stays. None of these was built.

| option | result |
|---|---|
| Count a floor that is only the term's start as no floor | The coordinators keep one position, so the floor before it is gone. Any old disk would pass. |
| Work the heir's position back from the term's start | After a failover, a mirror takes writes until it learns that it has won, and may then acknowledge their retries. A disk at that position lacks them, and the map does not tell a failover from a hand-over. |
| Witness the inherited position in place of the mark | Likely the right design. But a merge ends only at a floor past the start, and a disk from before the mark could then lead, so rules 20, 45 and 50 need proving again. |
| The leaving server mirrors the new term until it has the mark | Safe, but each stop gains a proposal, and a failover still shows the false risk. |
