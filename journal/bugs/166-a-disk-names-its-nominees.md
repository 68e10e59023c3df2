# 166: a primary's disk names the mirror that it proposes

**The problem.** [Epochs](../no-pair-on-its-own.md#epochs) left a case open. A lone primary proposes its partner, and is cut off. The proposal commits, and the partner leads and writes.
Then the coordinators go back to a backup, the partner is down, and the old primary restarts. It had kept the proposal only in memory, so it served old blocks.
It need not even miss the answer: `map.seen` is not synced for a change of members, so a power cut can take that away.

**The rule** (cb04a597). Before a primary proposes a new mirror, its disk has that **nominee**, with the entry's revision and the epoch. At that revision and in any other epoch, the nominee counts as a member:
it is not dropped until it has answered, or is declared lost. That replaces the list in memory. In the same epoch the coordinators cannot have gone back, so nothing waits.

| option | why it lost |
|---|---|
| A new mirror takes nothing over until its primary has stored that it is in sync | A primary that dies just then is not failed over, with the coordinators well. That breaks P6. |
| A lone server waits for its partner in every new epoch | Every power cut of a degraded cluster would need an operator. That breaks P2. |
| Sync `map.seen` before proposing | A backup from between that sync and the commit still passes. |
| The hosts' notes | They are not synced, and go back with a host. |
| The revision alone, with no names | A server whose dead partner is being replaced would wait for the dead one. |
| A file beside the store | It needs its own thread, tickets and simulator model. A mark has them all. |

None of those was built.

**Cost.** One more commit of the store at the end of each resync, and a new kind of entry, which makes the store's format 4. If all the coordinators restart between that commit and
the proposal's, and the nominee stays down, its shard waits for it or for `declare-lost`.

**Tests.** `NomineeIsDurable` and the scenarios beside it in the simulator's `majority.rs`, and `a_restarted_server_waits_for_the_partner_that_it_had_proposed` on real processes.

## What no rule can close

A shard now leaves a lone primary without its disk's knowledge only by an operator's order. Take two runs in which server 0 is alone, and is cut off.

1. The coordinators lose their power, and restart. Server 1 is dead throughout.
2. An operator gives server 0 up, and server 1 leads and writes. Server 1 and its nodes die. The coordinators, with their hosts' notes, go back to before the order.

When the cut ends, every process that runs and every disk that it can read is the same in both. P2 and S1 say that the first must serve, so the second does.
`a_server_that_was_given_up_serves_nothing_under_a_backup_from_before_that` is expected to fail. The same argument holds if server 0's disk goes back with the coordinators.

## A move ended the wait

The wait ended at the entry's next revision, which was how `declare-lost` ended it. A move that the set-back coordinators plan raises that too. The simulator then served an old block,
on 5 seeds of 5, in two ways. The tests are named `a_nominee_is_still_awaited_after_*`.

- An operator drains the nominee. A primary that has restarted is caught at any time. One that ran on is caught if the drain comes before its cut ends. Otherwise it repeats its proposal, and the nominee is a member again.
- No operator is needed. A third server, which was down since the backup, leads another shard alone and reports the nominee absent after `remirror_after`. The waiting server itself reports nothing.

**The rule.** A revision's upper 32 bits are its **membership**. New members, `declare-lost` and a restore raise that. All else raises the lower half.
Nominees last for a membership. No stored format changes, and no ordinary path gains a commit or a message.

- A primary that runs on keeps a proposed follower across a move, and drops it by a proposal, which waits like any other. That costs one proposal when a move meets a nomination.
- A newcomer whose move is called off becomes a former holder. Those have links, so it can be heard, and `declare-lost` begins a membership for them too.

I first rounded revisions up, thinking that they were only compared. Two history tests then failed: an order measures how far its basis has moved, and `declare-lost` gave up with an unknown outcome.
The halves now add up to the count of changes, which the basis uses.

The extra proposal made seed 6000000294 meet a disputed 0.2.0 block, as two others did before aa6784dc. Tests that counted revisions now count memberships.

These were not built:

| option | what it needs |
|---|---|
| Keep the nominees across revisions | A commit that clears them when the members change, and a way to hear a newcomer whose move was called off, which is no longer a peer |
| End the wait by the standing `Lost` | The same, and `Absent` must no longer replace `Lost` |
| Count changes of members apart from moves | A field in the entry, and so in the coordinators' log, and the same way to hear a former peer |

## Vouching is a chain

Three forms were left, and each had seemed to need a case of its own.

- An operator declared another of the shard's servers lost, which began a membership and so ended the wait.
- A newcomer had replaced the mirror unknown to the pair, and the primary restarted. The mirror knew of no nominee, and took over.
- Moves pushed the nominee out of the entry's four former holders.

They had one cause: something other than the nominee's own word, or an order about it, could stand in for it.

**The rule** (911e1189). A server vouches for a new epoch's map only once each of its nominees has, or has been declared lost in that epoch. Nobody drops a server that has not vouched.
A heartbeat lists the shards that its sender cannot yet vouch for. The map holds the epoch of each `declare-lost`, which no longer begins a membership or touches the entries that a server was only joining.

| option | why it lost |
|---|---|
| End the wait by the standing `Lost` | A backup may hold one from before the nominee returned. `a_nominee_is_awaited_though_the_backup_calls_it_lost` has that. |
| Count how often a server was lost | A backup has a lower count, so the operator would have to repeat the order an unknown number of times. |
| In a new epoch, propose the nominee again, and let the rules for members do the rest | It may have ceased to be a peer, and have freed its blocks. |
| Nominate in the map, and sync `map.seen` before proposing | It would delete the store's entry and the membership. But each resync gains a commit of the coordinators, and the rule would rest on a file that the simulator lacks. |

None of those was built. The rule costs a byte in each heartbeat. If all the coordinators restart between a `declare-lost` and the waiting server's return, the order must be repeated.

**A fourth form came from reading.** A primary drops its mirror and writes on in the same term, so its store shows nothing that a backup lacks. A power cut could take that change from `map.seen`.
The primary would then accept the backup and vouch for it, and a mirror that had been cut off throughout would take over. So members now sync `map.seen` before they act on a mirror's removal within a term.
That adds those syncs to a failover. The test sees them with `strace`; the old read itself was not staged.

## What the changed timing exposed

The extra commit shifts the simulator's dice, and four tests failed. Three were run on 40 seeds, with and without it.

| test | seeds that fail, without and with | cause |
|---|--:|---|
| a frozen writer costs a second at most | 12, 11 | Its write was on its way, and was challenged. That holds the block for a lease, by design, and the manual had left it out. |
| distant loops starve, an expected failure | 12, 8 | They do not starve in every timing. |
| a hot row starves nobody | 1, 1 | Two slow commits in a row took 22 ms, for a limit of 20. |

Each now runs many seeds. The fourth reported an old read after an accepted loss. That read had begun 0.2 ms before the order, and the checker still demanded the write that was given up.

## A second look at the proof

The two runs can be parted only by changing a premise. Each way was weighed on paper.

| premise | change | result |
|---|---|---|
| A backup is the same disk | Note each coordinator's inodes and change times, as `blocks.closed` does, and have lone servers wait after a copy | It sees `cp`, but no snapshot of a disk or a machine, and those are what take the hosts' notes back too. |
| Nothing else has heard the order | Have every running server store it first, and a lone server ask the others in a new epoch | Two servers have no other, and any that had heard may be dead. |
| The first run must serve | Wait for `declare-lost` again if the coordinators were down for long | A backup can be seconds old, and a long power cut then breaks P2. |
| The same | Always wait | This alone closes it. Every power cut of a degraded cluster then needs an operator, against P2. |
