# 1204: late notes multiplied, and deposed leaders

**Found by** a run on 1,000 machines, where 25,000 reads a second made calls wait 20 s with no fault.

**Shown by** `coordinators_collapse_on_full_links.py`: 48 servers, 158 writes a second, and 1,200 packets a second on each coordinator's link. 384 calls failed, and four new leaders were elected in 20 s.

**Cause.** Each reaction to a late answer made more traffic.

- A note was repeated at every tick, and after 200 ms went by way of the partner too. A partner's note pushed the server's own out of its outbox, so neither waited.
- Requests for a lease left ten times a second, whatever became of the last. They alone nearly filled the links.
- A note counted as a plea for a leader that the server could hear, and each new leader restarted every watch.

## Fix

- **Repeats back off.** The first comes after 25 ms and two round trips, each wait doubles, and none comes after a wait of over 400 ms. So behind a queue there is none.
  A request for a lease has every position. A coordinator flushes what only such requests have brought, once its disk has been idle for 100 ms.
- **A queue holds notes back** (`witness/pace.rs`). The next note of a kind leaves with a majority's answer to the last, or after twice the queue, between 5 and 400 ms.
  The queue is how much longer than the best round trip a lease's answer takes. So with no queue, notes leave as they did.
- **A slower coordinator gets no note while it owes an answer,** unless the majority needs it. That is as a rule the leader, whose link also carries Raft.
- **The partner passes notes on only while the server's own leases go unanswered,** and they wait in its outbox with its own.
- **No note asks for another leader.** The leader reads the other voters' positions each second.

No message changed.

## Options

The first two rows are of a trial, at the same load with other limits. Each is a single run.

| option | result |
|---|---|
| One note of each kind under way, for up to 400 ms | At 2,160 packets a second a write's median fell from 904 to 110 ms. At 1,200 it fell from 20 s to 2.4 s, the longest call took 5.9 s, and none failed. But a lease would lapse from a round trip of 600 ms on, against 900 before, and a busy server's writes would wait for the flush before theirs. |
| That with three servers gathering the others' notes | 1.1 and 1.3 ms. It needs new messages, and comes next. |
| Judging the queue by the answers to writes' notes | Not built. A slow disk would pass for a queue, and is helped by more notes. |
| Pacing by the quickest coordinator | Not built. The other two could have narrower links. |
| Forgetting the best round trip after some seconds | Not built. A lasting queue would become the best, and the next would pile on it. |
| **Holding for the queue alone** | The longest call took 3.6 and 3.1 s in two runs. None failed, and no leader changed. |

A way that grows longer looks like a queue to whoever remembers the best round trip. What tells them apart is that a queue moves. So two round trips within a 32nd of each other hold nothing back.
A far link with more jitter than that is taken for a queue, and then serves without a gap only up to 600 ms.

## Wrong guesses

- **That a lease's note would carry a lost write.** It brought the position, but only a timer flushed that, within 2 s. Flushing at once would put most notes behind a needless flush, as a request often overtakes its note.
- **That any renewal shows the direct way to work.** An answer by way of the partner renews the lease too, so relaying stopped after each write. Each then took 220 ms in the simulator.
- **That one late answer shows a queue.** With half of all notes lost or late in the simulator, a write took 17.9 s. Going by the quicker of the last two, the first to exceed 5 s took 6.7.
- **That nothing need be repeated.** The first fix did without, and ended that test's losses early to pass it. A majority must answer one and the same note, so at that loss each request for a lease had one chance in ten.
  A repeat is the same note, and its answers add up. The test is as it was.

## Cost

These are debug builds on four cores of a busy machine, with three servers on tmpfs, in three runs in turn.

| | before | after |
|---|--:|--:|
| writes a second, one at a time | 1,077, 1,144, 1,321 | 1,096, 1,159, 1,203 |
| 128 at a time | 17,773, 16,941, 20,300 | 17,061, 18,462, 19,036 |
| longest of 600 writes, after the round trip to all coordinators has grown to 800 ms, in one run | 829 ms | 821 ms |

- A note that is lost with its connection is repeated for under a second. After that its writes wait 200 to 300 ms for the requests for a lease. With coordinators of 0.5.0 they wait up to 2 s.
- Each follower sends the leader all its positions once a second, about 12 bytes for each shard, and twice that after a restart.
- A server that is cut from the leader alone hears of no change to the map, until it has something to propose.

**Still open.** With 150 servers and 2,400 packets a second, which is less than their keepalives and slowest leases need, no call failed. But the longest took 19.2 s, and there were three new leaders. That took [gatherers](../gatherers.md).

## A needless hand-over

The script elected one new leader in 2 of 13 later runs on a busy host, with no failed call and none over 3.2 s. The run whose logs were kept shows the cause.
The leader's probes wait in its link's queue, and after three slow ones it passes the lead to a follower whose own are quicker (`probes.rs`). The queue then follows the lead.

That rule is right for a host that has become distant, or whose link is narrower than the others', and its probes look the same. It was not changed.
Gatherers take the queue away, and the script as it was now holds. With `calls` it has none, and allows that one kind of change and nothing else.

## Tests

The script, the simulator's `full_links_at_the_coordinators_slow_writes_down_and_fail_no_call` and `a_write_whose_note_is_lost_commits_by_the_requests_for_a_lease`,
the coordinators' `the_floor_follows_the_others`,
`a_pair_that_writes_gets_its_floors_into_the_map_under_the_same_leader` on real processes, and those of the outbox.
