# PostgreSQL stayed down after a passing fault

**How it showed.** PostgreSQL crashed while the coordinators or a shard were out of reach, or the disks full. Its postmaster exited.

**Cause.** Any failed start of the agent was fatal. So was a recovery whose agent ended, as PostgreSQL never repeats a failed one.

**Fix.** After a crash the postmaster starts the agent again every second, until it runs, is refused, or a signal says to stop. The agent's
exit status tells a refusal from a fault. The patch has the postmaster begin again if recovery failed and the agent is gone. A first start
still fails at once, since whoever started it is there to see.

**Tests.** `a_restart_is_tried_until_storage_is_back_or_postgresql_is_stopped` and `a_recovery_that_loses_its_agent_begins_again`, in
`tests/postgres`.

**Cost.** Clients that connect meanwhile wait, as the postmaster is not in its main loop.

**Tried against it.** A second reading of the change found no way round it, and the case that first showed it now holds.

Found by: the review of 317d1f6.
