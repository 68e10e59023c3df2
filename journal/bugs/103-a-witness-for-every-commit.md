# A pair's disks went back, and nobody knew

## How it showed

A pair took writes, and both its disks were put back to copies that were a second old. Or one was, and the other was declared lost.
The shard served on, and all 432 reads were stale. The coordinators and a third server had run throughout.

## Cause

A pair reported its floor every 5 s, after acknowledging. Each disk was the other's only witness in between.

## Fix

A write commits only once the map's floor covers it. The primary reports it when every disk that takes it holds it, and not
sooner, since an ordinary crash would then look like a disk that went back. The floor was already durable, replicated and in the map
that a restarted server reads, so no format changed. A whole pair waits 2 s, which outlasts an election, and then goes on until the next answer.

| option | why it lost |
|---|---|
| a third server's memory, as lone primaries had | it forgets at a restart, and a pair has no third server in a cluster of two |
| a third server's disk | a second kind of stored state, a new field in the map to name it, and a failover of its own |

Four things came with a floor that moves at every write.

- It shared one place with a change of members, both in the shard's review and in the link, so either could push the other out. It now goes apart.
- A primary that most nodes could not reach went on writing, and raised the floor past each of its mirror's proposals. A mirror that is far from
  the coordinators never took over. One that is overtaken, and has kept up, now claims a head start. A new primary checks its disk against the floor itself.
- A primary that was cut from the coordinators would have gone on unwitnessed, though its mirror reached them. A late report now goes through the partner too.
- A caller would have waited 2 s at each lane of each server. Lanes now go by each other's waits, and by how long the leader has been silent.

The slower set-up of one scenario also showed that a mirror which had heard no node lately waited 500 ms after its primary was killed. It now probes its nodes.

## Tests

`a_pair_whose_disks_both_lost_their_very_last_write_refuses_to_serve`, with real processes, and the simulator's `witnesses` tests, which switch
each guard off. The simulator's plan of lost disks no longer waits 2.5 s before it sets a disk back.

Four scenarios that time writes allowed for no witness. They keep their limits with coordinators that answer about as fast as a disk, and run with the default ones too.
Three that show the need for another guard were now saved by the floor, and were changed so that it cannot help.

## Tried against it

- With the simulator's default coordinators, which now and then take 40 ms each way, nobody starves and no turn runs out. The longest wait in 20 rolling restarts was 75 ms, and 80 ms with no fault.
- A pair that was cut from the leader alone went on unwitnessed. [The lead now moves](404-the-lead-follows-a-stranded-server.md).
- Eight servers of four lanes wrote flat out for 20 s, with 500 and 900 ms added to each of the coordinators' syncs. There was no failover, election or unwitnessed write. A coordinator's files stayed near 1.1 MiB.
- The leader and a server were killed together under load. The longest write took 1.3 s. With 200 ms added to each sync it took 3.6 s, and the election outlasted the pairs' 2 s.
- A mirror was restored from a memory snapshot that held a claim to a head start. It wins the shard and refuses to serve, so the shard waits for `accept-loss`.

## Cost

Each group of writes waits for a Raft commit ([figures](../figures-of-0.2.0.md#the-witness)), and writes wait for an election.
A failover takes two more commits before its first write: with 700 ms added to each of the coordinators' syncs, and their leader killed too, it took 9.3 s and not 6 to 7.
The peer messages `Position` and `Witnessed` are gone, and `Relay` is new.

With 12 servers, 96 shards and 8,000 writes a second, the leader took a third of a core and `map.log` grew by 52 KB a second, until the snapshot
that replaces it every 1,024 entries. The longest write around a server's kill was 177 ms, against 178 before. Watchers hear of no floor. The server that
reported one writes its mark to `map.seen`, with no sync, and does not wait for that.

## A note on each host

Disks that were put back after an outage of the coordinators still served older blocks. Now each server of a pair writes the earlier of its last two barriers to a note outside its data directory, before the writes
below it are acknowledged. Both disks hold that barrier by then, so the note is never ahead of a disk that has only crashed, and needs no sync. At a start it counts as a node's word would.
A record names the history and the directory's path, so neither a restore nor a copy of the cluster on the same host is refused for it.

| option | why it lost |
|---|---|
| only the primary's host | the mirror may be the one that leads after the restart |
| a synced note | a fourth round of syncs, on a root file system that may be slow, for a power cut on top of two disks that go back |
| a third server | a cluster of two has none, and it would need a message and a rule for choosing it |

Tests: `a_pair_that_wrote_without_the_coordinators_is_exposed_when_both_disks_go_back`, and with real processes `a_pairs_hosts_expose_disks_that_lose_a_write_of_an_outage_and_pass_those_that_keep_it`.
The note now also keeps an older disk from leading in `after_both_restart_the_disk_that_is_further_ahead_leads`, which therefore runs without it too.
It saved the scenarios of ten `witnesses` tests as well, so their hosts now lose their notes along with their disks.

It costs a file on each host, and in an outage a write to the page cache for each barrier, which was not timed. A lane [waits for it only briefly](462-a-hung-note-stopped-the-pair.md).

A separate check found three ways past the note. A copy of the cluster on the same host overwrote the original's records, so the path's checksum is now in the file's name
(`a_copy_on_the_same_host_leaves_the_originals_note_alone`). Each path that a server has used leaves its small files behind. A file system that filled after the start had no page for the first record, so the file
is now made at its full size (`a_note_has_its_space_before_its_first_record`). That does not help on one that copies on write.

The third was a snapshot that comes back behind a symlink, and so has another real path. A server now keeps its notes under the path as given too, and believes the later.
`an_old_copy_behind_a_symlink_is_held_to_the_note` and `a_link_that_is_switched_to_an_older_directory_is_held_to_the_note` fail without that. Behind a symlink it costs a second file and write.
A link that is switched to a copy of the cluster and back has the original refused for the copy's unwitnessed writes, as a copy that was mounted at that path always had.
A separate check then needed the runbook's steps for two old disks, and lost no block. A survey through that link also names a false risk. Real snapshots behind symlinks were refused in 3 of 3 runs.
A relative path counts from the real working directory, so with `--data .` in a linked one they were still served.

At first a server did not start if its directory had no real path, as in another mount namespace. Two tests of full disks showed that, and the path as given now stands in.

## Left open

A pair that has gone on without the coordinators has only its hosts as witnesses, until they answer again. The note of the server that leads may be gone: its host went back whole, or lost power before it had written
the note out, or the note hung or could not be written, or the server is started on another path. A `restore` [reads the note too](140-restore-takes-an-outdated-disk.md), and is as blind without it. If both disks go back then, and no node that
saw the writes is left, older blocks are served. A node that is left [exposes the loss](196-a-node-was-not-believed-late.md) within 128 changes of primary.
`so_it_is_when_its_hosts_go_back_too` and `a_node_exposes_a_loss_after_any_number_of_changes_of_primary` are expected to fail.

**Why no rule closes it.** Take a cluster of two servers, and two runs. In both the coordinators stop, later the servers' hosts and every node lose power, and then all start again.

1. Nothing is written during the outage.
2. A node writes during the outage, and both hosts are put back to copies from before that write.

The promise that healthy shards read and write with every coordinator down (guarantees, Past the assumptions) makes the pair acknowledge that write. After the start, every disk holds the same bytes in both runs.
The first must serve, by the promise that a restart of everything costs only time. So the second serves the older block. A fix has to break one of those two promises.

A third server could witness some more of these writes. The two runs stay alike in a cluster of two, and whenever that server is down.

Found by: the review of 317d1f6.

**Closed** by bd13b7b9: [no pair serves on its own word](../no-pair-on-its-own.md).

## The coordinators go back too

Then only a node that saw a lost write can expose it, by a version that lies in [a gap between two terms](196-a-node-was-not-believed-late.md). That had two limits.

**A disk forgot the gap after 128 changes of primary.** Nearly all gaps are those of failovers, in which a member kept running, so they hold no lost write.
From version 6 on, a term that begins from disks alone skips 2⁴² versions and not 2³⁸. A full table drops its oldest narrow gap first, but keeps the last 28 of any kind.
The width needs no new field on disks or in messages. `a_node_exposes_a_loss_after_any_number_of_changes_of_primary` now passes with 256 changes, and fails without `RestartSkipsMore`.
Each such restart costs as many versions as 17 failovers.

The gap is still dropped once the shard has started from its disks 100 more times, with the node away throughout. `a_node_exposes_a_loss_after_any_number_of_restarts_of_both_servers` is expected to fail.

| option | why it lost |
|---|---|
| keep every such gap | the table has to fit the frame that begins a resync |
| merge the two oldest gaps, or refuse all versions before them | any node that has read only old blocks would stop a shard with whole disks |

**The node dies, with both servers, before any disk has synced its report.** No fix exists. Take a second run, in which the node dies just before it reports, and a third, in which the lost write was never made.
When all starts again, every disk has the same bytes in the three runs, and no process remembers anything. The third must serve, as a power cut may cost only time. So the first serves too.
Storing the report in more places only shortens the moment, since the test stalls every sync, and the coordinators are down.
