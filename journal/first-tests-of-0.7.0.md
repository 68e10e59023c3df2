# The first tests of 0.7.0

Six independent tests ran on real processes. Three took the code from before this release's fixes, and three took the fixes. The host withheld up to half of its time, so their waits are too long.
Each read the code for a step that is not fenced, or a cost that multiplies, and then staged it. Their runs under random faults found almost nothing.

| part | finds | what held |
|---|---|---|
| the core | 4000 to 4003 | About 60 staged faults, with 650,000 calls checked. Two rounds of the promise check, with a server away for 60 s, had no wrong answer. In one, an update of a hot block took 6.2 s. Four other rounds did not end, among them all with snapshots |
| the connectors | 4020 to 4026 | PostgreSQL under DDL through 18 faults, and two gateways against a model through 52 |
| the operator's tools | 4040 to 4046 | 47 restores and 47 accepted losses against a model, and six changes of the coordinators |
| the new rollbacks and replicas | 4060 to 4066 | 26 rollbacks, 12 changes of site and 76 racing snapshots, with kills and freezes. 0.6.0's replicas and unfinished rollbacks came through the finalize |
| handles, SQLite, resyncs and credentials | 4080 to 4083 | 3,000 commits through 90 faults, an upgrade from 0.6.0 through 13, and three changes of authority under load |
| PostgreSQL's timelines | 4100 to 4105 | Six rollbacks with killed starts, and three plain crashes |

The fixes had caused eight of those 35: 4062 to 4065, 4083, 4100, 4103 and 4105. Five of the eight show only beside 0.6.0, which no fix had been run with.
The fixes of these finds have had no independent test, nor have those of 2603, 3106, 3403 and 4001, or the small ones on credentials.

## Leads that nobody followed

- At 2,048 shards a server, a server's return held calls for over 20 s on starved cores.
- 16,384 queued calls on one block end 0.7 to 0.9 s past their deadline.
- Hand-overs that are called off pile up in the mirror's warm list.
- `DROP SUBSCRIPTION` on a separate copy would drop the original's slot.
- Each queued NBD trim keeps a map of its shards, perhaps 400 MB for a connection.
- A dropped `SharedQueue` waits for no write.
- An import opens all its increments at once, so a thousand may use up its open files.
- An exclusive gateway that was frozen through a rollback failed its requests but ran on, in one run of two.
- A shrink does not look for an SQLite journal while block 0's shard is down.
- A rollback estimates its room by the snapshots from before its question.
