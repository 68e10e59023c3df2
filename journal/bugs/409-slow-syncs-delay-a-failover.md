# Slow syncs of the coordinators delay a failover (narrowed)

## Losing the leader too

With 700 ms syncs an election took five of them in series, and Raft's timers often called it off before its end.

- That a candidate has won is no longer synced, as no start believes it.
- A candidate syncs its own vote while the others sync theirs, and waits for that before it leads. So no entry leaves it before a majority has the term on disk.
- A coordinator grants no pre-vote while its vote is being synced, nor for as long again.

In the simulator, over 100 seeds, the first read after a leader's death took 3.1 to 31 s with the first change alone, and 2.3 to 8.2 s with two. With all three it takes under 3.8 s
(`slow_disks_delay_the_first_commit_after_an_election_by_few_syncs`). Of the next 600 seeds not all do: 187 takes 5.8 s. Syncing no vote at all lost: a term could be used twice if the one disk with its entries were away at a cold start.

On real processes that took the failover from about 9 s to 6 s. A trace of the leader's batches then showed four commits after the takeover, where two would do:
one for the new primary's first mark and one for the first writes. Each burst's first report left alone, and the rest of it waited for that whole commit.

- A server follows its first unanswered report up after 30 ms (`a_write_just_behind_a_slow_report_is_reported_soon_after`).
- After a commit of over 400 ms, the leader waits 70 ms before it starts the next.
- A proposal that was repeated during its own commit is answered by that commit. By itself this gained nothing.

`on_slow_disks_neither_a_repeat_nor_the_rest_of_a_burst_takes_another_sync` shows the last two. With two servers of one lane, four runs took 4.7 to 4.9 s.
That is 1.2 s and five syncs, so slower disks or a split vote still take over 5 s. With 1 s syncs `slow_coordinator_disks_delay_failover.py` is expected to fail.
The cost is one more report for each that takes over 30 ms, and 70 ms for each commit on such disks.

## Under steady writes

**Shown by** killing one server under 32 writers. The longest write took 3.1 to 3.9 s at 700 ms a sync, 7 to 9 s at 900 ms, and 16 s at 1.2 s.

**Cause.** Traces of the leader's batches showed two, which fed each other.

- A link was no longer read once 32 frames of proposals were uncommitted, and a server repeats its proposals during a slow commit. Its pings went unanswered, so it [asked for another leader](404-the-lead-follows-a-stranded-server.md).
  Each such plea commits an entry, and the next batch then waited for two syncs.
- A batch was given up after 2 s, and its servers got no answer. The next one began in the middle of a sync, so it took over 2 s too, and so on. A pair that needed its floor answered before it could part waited for as long as that lasted.

**Fix.** Further proposals are gathered, without their repeats, and the link is still read. A batch waits for up to 8 s while a majority answers heartbeats.

The trace then showed one commit for each sync. The longest write took 4.8 s at 900 ms, 5.1 s at 1.2 s, 8.3 s at 1.6 s and 13 s at 2.5 s, in one run each on a busy host.
At 1.6 s it took 11 s with neither change, and 15 s with only the longer wait. At 2.5 s, writes used to run into their timeout of 20 s.

**Tests.** `proposals_are_answered_though_each_sync_outlasts_a_request` fails without the longer wait. `a_link_is_still_read_while_its_repeated_proposals_wait` sends 1,024 frames to a real coordinator that commits nothing, and fails if the link is left unread after 32.

**Cost.** A link may hold two more frames' worth of proposals. If the syncs of a majority hang, a batch holds the next one up for 8 s, and not 2.

## With the leaderless witness

The first case went back to 5.3 to 5.5 s in three runs. A trace of the syncs showed three of the positions, where the marks and the first writes need two.

| change, each on top of the last | runs under 5 s |
|---|--:|
| A lane lingers before a slow flush, but had only its own flushes to go by, which were from before the disk slowed. Now the log's count too. | 1 of 6 |
| The flush that keeps a backup current could take half of a burst. Now it is only for positions that have waited a second. | 1 of 8 |
| It lingers for an eighth of a flush, as the marks of 128 shards outlasted a sixteenth. | 5 of 8 |

That was a debug build on a busy host. The other three took 5.7 to 6.5 s. They were not traced, but an earlier one of 5.4 s had a split vote.

## Two more tries, both undone

Each cell has the range of the longest wait, on a debug build and a busy host. The first row has twelve runs, and the others three.

| change | leader and server, 1 s syncs | steady writes, 1.6 s syncs |
|---|--:|--:|
| none | 6.6 to 8.6 s | 6.3 to 6.4 s |
| The leader copies no floors, so no commit is under way | 6.6 to 8.0 s | 6.3 to 8.0 s |
| A term opens once its mark is stored, before it is witnessed | 5.2 to 6.3 s | 3.4 to 3.5 s |
| both | 5.1 to 5.2 s | 5.0 to 5.1 s |

The first gains nothing. The second lets the mark and the first writes share a sync, but is unsafe as built: a read could show an inherited write that no coordinator has witnessed, which is 103.
A safe form would order plain writes early, and hold back every answer, including those to retries and conflicts. That was not built, and would still miss 5 s in the first column.

## What is left

A failover under writes takes up to five commits in series: the one under way, the floor of unwitnessed writes, the new members, the term's mark and the first write.
The second keeps [106](106-a-late-proposal-to-part.md) fixed, and the last two [103](103-a-witness-for-every-commit.md). Even the members and one write alone would outlast 5 s at the slowest syncs that count as healthy, once they queue behind another commit.
Only answering before a sync would lift that, and a power cut could then undo a takeover. `slow_coordinator_disks_under_steady_writes.py` is expected to fail.

Found by: fault tests with slowed syncs, and the case of steady writes by a separate check of the fix.
