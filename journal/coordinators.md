# Coordinators: Raft for processes that may have forgotten

Figures are from a shared 32-core machine with ext4 on a virtual disk, so they are noisy. They come from
`cargo test --release -p onecopy-coordinator timings -- --ignored --nocapture --test-threads 1`.

## A restarted coordinator trusts nothing

Raft assumes that a disk keeps what it synced. A restored or replaced one does not, and openraft does not
guard against that. Two coordinators hold a volume, one of them dies and the other is wiped: the wiped
one and the third elect each other, and the volume is gone. `without_the_guard_an_acknowledged_change_is_lost`
shows exactly this, for an old disk and an empty one.

| option | verdict |
|---|---|
| Recover only when the directory is empty | An old disk looks like a current one. |
| Rejoin under a new Raft id, as a learner | Two membership changes for each restart, and no answer when a majority restarts. |
| Run Raft, but hold back votes and acknowledgements until caught up | A leader sends more only after an acknowledgement, so this means working against the library. |
| **Don't start Raft until the state has been replaced** | Chosen. `recovery.rs` needs nothing from the library's insides. |

Only the last was built. A leader never sees a follower's log go backwards, since the new image is past
all that the old process acknowledged, so `allow_log_reversion` stays off.

Two first thoughts were wrong:

- **A read barrier is not enough confirmation.** Of five, R votes for candidate C and restarts. Leader L
  confirms itself by heartbeats to X and Y, and R copies from L. X then votes for C, which has C, X and
  R's forgotten vote, while L commits with L, Y and R. So the leader commits an entry instead. X then
  holds an entry that C lacks, and refuses it. This was found by reasoning; no test forces that order.
- **Comparing log positions does not detect a cluster that was set back.** A link refused coordinators
  that were behind it, and then accepted them once their new history had grown longer.
  `a_link_takes_nothing_from_coordinators_that_were_all_set_back` failed on that. Terms are used again
  too, so each entry now names the process that wrote it, and a link's mark must match.

The price is availability. After a stop of all, every coordinator must start, and one restart while
another of three is dead stops map changes until both are there. An empty directory is always accepted.

`FAULT_ROUNDS=250 cargo test -p onecopy-coordinator faults` kills and freezes any number of coordinators
at once, and wipes or sets back one disk, while servers compete for shards and operators make volumes.
With three and with five, 500 rounds gave 136,024 revisions and 9,529 volumes: no revision had two
values, and no order failed, was lost or applied twice. It makes no partitions and cuts no power.

## The log is one file

Since every start treats the disk as possibly old, a torn tail needs no repair: any prefix of whole
records is an old disk. That leaves append, sync and replace, so the log is one file of checksummed
records, and redb, the first plan, was dropped unmeasured. openraft's storage test suite is not run,
because it expects an empty store and ours always starts from a snapshot.

## Finding the leader

The usual client talks to one coordinator and moves on after a timeout. Against a frozen leader that
timeout adds to the election, and a short one takes frequent heartbeats to a thousand processes. Instead
a link stays connected to all, and a new leader announces itself. A call goes to all, with 20 ms of head
start for the last one that answered; receipts make the copies of an order harmless.

| | median | worst |
|---|---|---|
| start of three processes to a link's first map | 16 ms | 22 ms of 20 |
| proposal to its committed entry | 0.64 ms | 2.6 ms of 3,000 |
| leader killed, to a committed proposal | 1.1 s | 1.2 s of 15 |
| leader frozen, to a committed proposal | 1.1 s | 1.2 s of 15 |
| read of the volumes / with a follower frozen | 0.50 / 0.53 ms | 1.2 / 0.9 ms of 200 |

A frozen leader costs no more than a killed one. Idle, the leader uses 0.4% of a core and a follower 0.2%.

## The election timeout

| silence before an election | leader lost, median / worst | elections in 60 s beside 100 busy threads on 2 cores |
|---|---|---|
| 450 ms (near openraft's default) | 0.52 / 0.62 s | 0 |
| **1 s** | 1.1 / 1.2 s | 0 |

The guess was that the short one would flap, and in this one run it did not. The long one stays, for its
margin on machines that stall, and because the gain is small: a takeover waits out a fence of 1.25 s
before it commits writes, and the election runs during it. Only reads, and the fast fence, would gain,
and only when the leader fails together with a server. It is one constant, `LEADER_SILENCE`.

## A thousand watchers

Watchers have no queues. The replicated state records where each shard last changed, so any leader
computes a delta from a watcher's mark, and a slow watcher just gets fewer, larger deltas. With 750
servers, 250 nodes and 6,000 shards, all links in one process:

| | |
|---|---|
| 1,000 first maps | 0.40 s |
| one change reaches all 250 nodes | 5.4 ms |
| 5,900 proposals at once reach all 250 nodes | 0.24 s |
| the same with one log entry for each frame of proposals | 4.8 s (on a busier machine) |
| idle | 2.5 to 2.8% of a core on each coordinator, for keep-alives |

The unbatched figure comes from ending the loop in `Proposals::commit_in_batches` after one frame.

## Changing the set

The hard part is again the disk: any coordinator may come back from before a change, with a cluster file as old.

| option | verdict |
|---|---|
| openraft's joint consensus | No pause. But recovery's "a majority of the others" and "all of them" would have to hold for two sets at once, read from a log that may be old. |
| Edit the files and restart the coordinators | Two files make two clusters, and running servers never hear of it. |
| **A Raft group for each set, whose last entry names the next** | Chosen, and the only one built. The next group starts as after a stop of all, so recovery is its whole start-up. |

Why two sets never both commit (`succession.rs`):

- The state machine stops at the last entry, so the old group applies nothing later, confirms no read and helps nobody recover.
- Every request between coordinators names its generation, so no vote or acknowledgement counts in another.
- With no leader, a set starts only if all its members answer as members. One that knows a newer set hands that over instead.
- Newcomers are a minority, so they cannot go on beside the old set. That rules out going from one coordinator to three.
- An empty disk takes the set from any peer that has a map. A blank map still needs every listed disk to be empty.

The first plan had a drained coordinator exit. But it may be the only one that knows of the commit, and the others would
wait for it for ever, so it stays and tells whoever asks. The addresses travel in the reply to every hello, and not in the map:
a follower or a drained coordinator sends no map, and may be all that a process with an old file can reach.

Replacing a frozen coordinator takes 0.21 s from the call to the next committed proposal, and took 1.4 s at worst (six runs of
`replacing_a_coordinator` at once, 15 changes each, in the test profile on a busy machine). Three faults showed on the way:

- A newcomer took 4 s to hear of the change, since it asked in rounds that waited for the frozen one. Now each peer has its own loop.
- The call returned at the new set's first leader, while a member might still be recovering. One failure just then stopped the map.
  Now it returns when all vote.
- On two cores, a change was refused because a newcomer hung up on the leader as it learnt of the old set. The leader now asks again.

Once a set has been replaced entirely, nothing inside it can stop it from starting again on old disks; only marks and revocation do.
The tests in `changes.rs` kill and freeze real processes. Partitions are left to `chaos` and [the simulation](simulating-coordinators.md).

## A map that was restored from a backup

A link's mark catches coordinators that were all set back, but it died with its process. A restarted server looked only for a
term or a volume that the map had not reached, and one `volume create` before it started hid both: the new volume took the lost
one's id and showed its blocks. `a_restored_map_shows_no_lost_volume_through_a_new_one` failed on that.

| option | verdict |
|---|---|
| Ids that never repeat | An address has 24 bits for the volume, too few for chance or a clock. It would not bring back a lost revocation or resize. |
| No change after a stop of all, until servers have vouched | Which servers? One dead server must not block the map, and the dead one may be the witness. |
| **A server stores its mark** | Chosen, and the only one built. The leader's check existed, and no stored format changes. |

The mark is synced before the server acts on a change of volumes, servers or credentials. Other changes are written without a
sync, so a failover never waits for one. The older check stays for directories from 0.1.0, and runs before the first mark is
written: otherwise a refused map would lock the true one out.

What is left: a mirror takes its primary's writes for a volume that it has not heard of, so one that was cut off from the
coordinators from that volume's creation until its own stop accepts the old map. It serves nothing without its primary, which
refuses, but it would obey a deletion. Holding back its acknowledgements would close that, and would stall a healthy shard whenever
the coordinators fail just after a `volume create`, which is far likelier.

## Not done

A follower does not forward. A process that reaches only followers waits, as it would with no majority.

## A leader that is stopped

Restarting servers one by one kept every wait under 8 ms, but an operator reboots hosts. With SIGTERM to the leading
coordinator and the server beside it, the server's hand-over met an election: callers waited up to 507 ms, and it took 1.1
to 1.8 s to stop. Ordering the systemd units would have helped only those who use them, so the leader now asks Raft to
transfer the lead before it exits. In four such stops the longest wait was 21 ms. These are from six servers in network
namespaces, over TLS, under `bench --workload larkspur --rate 10k`.
The simulator also passed 1,000 seeds with a resignation put before every crash.

## The lead, restarts and changes in 0.4.0

Only changes of the map need their leader. When it dies or freezes, the rest elect another after 1 to 1.2 s of silence. On SIGTERM
it passes the lead on first. It also passes it to a follower for a server that reaches that one, and has had no answer from the leader for 750 ms,
when its own disk has held an entry up for a second, and when a majority keeps taking over 300 ms to answer it, if that follower is a fifth nearer to one.
`ONECOPY_LOG=info` shows Raft's own log, and [Disk format](../docs/disk-format.md) describes what it stores.

A coordinator cannot tell whether its disk is current, so after every start it is `recovering` and
does not vote until one of these holds:

| the others | what it does |
|---|---|
| a majority of the whole set is voting (2 of 3, 3 of 5) | copies the map from their leader, and the shards' positions from that majority |
| no leader can commit without it, but it stopped on SIGTERM, and those that it left its state with have run ever since (1 of 3, 2 of 5) | takes that state back, whatever its disk holds |
| fewer are voting, but the set has just been changed, and a majority of it has run since before that | starts from the map that it was handed |
| fewer are voting, or they have not helped for 5 s, but all of them answer | starts from the most advanced log of all, and the highest positions |

A coordinator answers only the peer that it finds at that peer's address, so a copy elsewhere gets no vote.
  Once another process has answered there, the earlier one counts no more, and exits when it hears so. Nor does a server count its promises of a lease.

A change needs a majority of the old set and all of the new one, in which the newcomers must be a minority. Reads and writes
wait for a moment, and the new set begins an [epoch](../docs/coordinators.md). If a member of the new set dies just then, a majority goes on without it.
Once the old set has stopped witnessing writes, the change cannot be called off, and any leader finishes it.

Running servers and nodes learn the new addresses from any coordinator that a majority of the old or the new set vouches for, and an address in a process's own
file wins. A process starts from an old file as long as that lists a coordinator that runs, so hand out the new file before
the next change. A process that is cut off until all the coordinators that it knows have stopped needs a restart.

A drained coordinator never votes again, and its id is not used again. [Revoke](../docs/security.md) its credential: if all the members
of an earlier set start on disks from before the change, they wait, unless their hosts' notes have gone back too. Then they are a cluster that was [set back](../docs/coordinators.md).
