# 705: the log holds results, and not commands

**The problem.** Each coordinator carried out each logged command again, the planner included. So a rule that changed made another map of an old log.
[184](184-logs-of-317d1f6-replayed-differently.md) was one such case, and its fix was a new kind of entry for each change, with four sets of rules in the end.
Reading the history showed four more commits that had changed a rule in place under format 3. Their logs were not refused, and `cargo install --git` gives such builds.

**The design** (a549223f). The leader runs the rules on a copy of the map, and logs the difference as a list of edits. Applying one stores a value.
The difference is worked out from the two maps, so a new rule need not describe its own effect. A debug build checks that the edits give the copy back.

A decision is void if more than floors have changed since the leader read the map, or if it replaces an entry whose floor has risen. The leader then decides again.
Proposals and orders share one queue with one batch under way, so that happens only after a batch was given up or the lead has changed.

| option | why it lost |
|---|---|
| A condition on each shard's revision | The planner reads every shard and server, so the honest condition is the whole map. |
| One condition that floors also break | Correct today, but anything that logs floors beside the queue would starve failovers. |
| Keep the higher floor when an entry is replaced | A term's start and the end of a merge follow from the floor, so applying would need rules again. |
| Orders beside the queue, as before | An order and a takeover would void each other. |
| openraft's `expect_last_log_id` | Every barrier would fail a decision. |
| The sum of the revisions as the condition | Receipts and banished servers change without one. |
| The whole list of volumes in an entry, as `Overwrite` had | Up to 4,096 volumes for one attachment. |

None of those was built.

**What follows from it.** An entry under way denies leases only for the terms that it ends, and a takeover that the rules refuse denies none.
The rules' invariants are asserted before the entry exists. So a broken rule stops a leader, and no longer every coordinator at each start.

**Cost.** `timings::floors_and_failovers`, with three coordinators on tmpfs and four cores of a busy host. These are the medians of seven runs of each build, taken in turn, in ms.

| | 7c9d4db | results |
|---|--:|--:|
| a floor, 36 servers | 0.77 to 1.0 | 0.72 to 0.90 |
| a floor, 750 servers | 0.74 to 0.87 | 0.74 to 0.96 |
| a takeover of 7 shards, 36 servers | 1.1 to 1.4 | 0.73 to 1.3 |
| the same, 750 servers | 1.0 to 1.4 | 1.3 to 2.2 |

A batch of floors copies only its own entries. At 750 servers its middle run took 0.89 for 0.81, and the ranges overlap.
Any other batch copies and compares the map, which adds about 0.7 ms at 6,000 shards. These were optimised debug builds, which do that twice.

**Tests.** `each_condition_of_a_decision_is_missed_when_it_is_off` shows both guards. In `floors_takeovers_and_orders_do_not_hold_each_other_up`, none waits for a third commit.

## Format 4

The file has types of its own, and `map.known` shares those of the map, so the wire's can change. A snapshot is a list of parts and an entry a list of edits, and a new kind of either extends the format.
Names for the fields would be paid for in every floor. They would also invite an old build to skip what it does not know, and so to make another map. A sample with every kind pins the bytes.

The first record repeats the header, so no damage there hides the format. A whole first record that does not decode used to count as damage, and was overwritten. It is now refused.

## The releases' logs

`legacy/` has a frozen copy of the rules, and turns each command into its result under the same log id. A result depends only on the entries before it, so Raft's log matching carries over,
and so do uncommitted tails. Converting to a snapshot lost, as no coordinator knows alone what is committed. Receipts are dropped, since no earlier command can speak today's wire.
Format 1's own planner went: it differed from the later one in four conditions.

Checkouts of 317d1f6 and 7c9d4db each wrote 2,000 logs of 400 random entries, with a checksum of the map after each. Half of 7c9d4db's began with entries taken over from format 2.
All 4,000 convert to the same map after every entry: from the start, from a snapshot in the middle, and after a rewrite. One of each is kept as a sample.

**A trap.** The last entry that changed more than floors is part of the condition, and an old snapshot does not name it. Two that end at different points would guess differently.
So each leader's first entry resets it, and every new decision follows one.

Coordinators with equal logs now all start from the latest snapshot (2eb5c374). After a stop of all they then hold one image, whatever their logs would have replayed to.

## Telling a build between releases

No file names its build, and no server keeps a checksum of the map. That leaves the kinds of entry.

| builds | evidence | verdict |
|---|---|---|
| format 3, before a2b94fdf, such as 01ee0fc | Their proposals have format 2's tag, which 0.3.0 never writes. | refused |
| format 3, from a2b94fdf, such as 53984cc | None is needed: no rule differs from 7c9d4db's. | converted |
| format 2, after 317d1f6 | Three kinds of order that 317d1f6 lacks. | refused if it has one |
| any with another layout | A whole record does not decode. | refused |

**What cannot be told.** Refusing any of these would refuse a release's log too.

- An early log of format 3 with only orders since its snapshot. `declare-lost` and the orders that give up or add servers may then come out as in 0.3.0.
- A late log of format 2 with none of the three orders. It forgets given-up writes as early as 317d1f6 did.
- A log from before its format's release that happens to decode.

A proposal that names a revision which the replay has not reached would also give a wrong replay away. That lost, since a release logs whatever revision a server sends, and one stray proposal would lock a sound cluster out.
