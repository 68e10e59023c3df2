# A lone primary went on after it was declared lost

A server with no mirror was cut off together with its node, and `declare-lost --accept-data-loss` gave its shards to the outdated
partner. It went on: 8 of 8 reads were stale, and 64 of 64 later writes were lost. A primary's lease came from its mirror, so one
without a mirror gave itself one.

Now it asks every coordinator, ten times a second, and holds the usual lease of 1.25 s from the last request that a majority has granted.
A coordinator grants it unless its ledger shows a later term, or an entry of its log that it has yet to apply may end this one. An entry
commits once a majority has it, so no later request finds a majority. The heir already waited one lease before it opened its term, and the
command now waits as long. Since the test is whether the term stands, it covers `accept-loss` and a copy of the server as well.

| option | verdict |
|---|---|
| A lease from another server | The cut-off side may hold two. For the same reason, the lease of a server that is being resynced no longer counts by itself. |
| A lease from the leader | It lapses in every election, or is so long that every heir waits for seconds. |
| A lease in the log | A sync ten times a second for each lane, and it too needs a leader. |
| **Any majority, from what each has in memory** | Chosen. A giver keeps no state and touches no disk. |

A coordinator gives none in four cases:

- It is recovering, and may have forgotten an entry that committed with its help.
- Its log holds the end of its set. The holder counts one set's promises at a time.
- It is of another history or epoch than the asker, as after a restore or in a copy of the cluster.
- Raft has removed entries for a snapshot that is not applied yet. That is from reading the library, and no run has shown it.

## Tests

`a_lone_primary_that_is_cut_off_with_its_node_answers_nothing_once_it_is_declared_lost` runs real processes, and the simulator's `lone_leases`
the server's side. The main simulator has one giver, so `no_majority_leases_a_term_that_has_ended` runs the real coordinators through storms
and changes of the set while deposed primaries go on asking. Its first 5,000 seeds passed, and without any of the first three checks that have
a guard, one of the first few seeds fails. `a_lone_primarys_lease_outlasts_an_election` kills one leader after another.

The new timing made an heir's read fail as `Corrupt` in `a_merge_under_load_outlasts_a_fault_at_any_step`: the link to the only good copy had
been reset, and was not yet dialled again. A search now waits for a server that was heard so lately.

## Cost

A shard that has lost its mirror answers nothing, not even from a node's cache, while its server reaches no majority of the coordinators.
It also pauses while their set changes. A failover takes one more round trip. The map link has two new messages.

## Left open

A whole pair serves without the coordinators, so nothing can stop one that is cut off with its nodes. If both its servers are declared lost and
start again elsewhere, the two sides part. `declare-lost` names that risk whenever it has reached neither.
`a_pair_that_is_cut_off_with_its_node_answers_nothing_once_both_are_declared_lost` shows it, and is expected to fail.

**Why no rule closes it.** Each side has a run that it cannot tell from this one.

- The pair and its nodes get the same messages as when every coordinator is down. Then they must read and write, for any length of time (guarantees, Past the assumptions).
- The coordinators, the command and the other servers get the same messages as when the pair's hosts are destroyed. Then `declare-lost` must let the shards go on (operations, A server that will not return).

Both sides then acknowledge writes of one block, and no later merge can make those linearizable. A fix has to give a pair's life without coordinators a limit that `declare-lost` waits out,
or leave a shard that has lost both servers out of service for good.

## Tried against it

Nothing broke it. The coordinators' simulator now also has a follower catch up from a snapshot after a term has ended, and 1,000 more seeds passed. That scenario
passes without the fourth check too, so `the_log_is_not_whole_until_the_snapshot_that_replaces_its_entries_is_applied` tests that one directly.

On real processes, a lone server took reads and writes with one coordinator dead. The leader's syncs were slowed by up to 6 s, the other two were stopped and
started on empty disks, and the dead one was replaced. No read was wrong or waited over 0.01 s. With two coordinators killed, reads stopped.

A promise states the size of its set, and the server believes it. Coordinators are trusted, and one that is misconfigured as a set of one is of another history or does not start.

Found by: the review of 317d1f6.

**Closed for pairs too** by bd13b7b9: [no pair serves on its own word](../no-pair-on-its-own.md).
