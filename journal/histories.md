# Foundings, copies and files that go away

## The problem

Three accidents lost data under 0.2.0, and all had one cause: a process took whatever was at its path for its disk.

- Every host starts before its disk is mounted. The empty directories form a healthy cluster. Each host is then restarted
  on its true directory, recovers "from the leader" and overwrites its `map.log`. After the third, no map is left.
- A running server's directory is deleted. It serves on from its open files, `ok-to-stop` approves its partner, and its
  next restart loses the shards.
- The map is restored from a backup, a new volume gets a lost one's id, and a mirror that stored the lost volume's blocks
  without hearing of the volume shows them.

## Telling two clusters apart

| option | why not, or why |
|---|---|
| A flag that allows founding, as `init` could set once | It changes the documented start, and a unit file keeps the flag for ever. |
| A random id at each founding, and nothing more | Kept, but a backup or a staging copy has the same id. |
| Compare the logs' authors | Kept. Servers already did so. Coordinators could not, as they did not know which of their entries were committed. |
| An id for 0.2.0's clusters from the author of the first entry | Only 256 authors are kept, so coordinators at different points could disagree. They all get the id 0, and the authors tell two of them apart. |

So the log now notes how far it is committed, without a sync of its own, and recovery takes no image that lacks that point.
When histories meet, nobody wins: the minority waits and says why. Letting the majority overwrite is the bug itself, and letting
two true disks go on without the third would count a foreign disk as an empty one without an operator knowing of it.

My first version took Raft's commit index at its word. The simulator stalled in 3 of 1,500 seeds: Raft commits entries after
the one that ends a set of coordinators, they never take effect, and a coordinator that held one refused the next set's map.

## Not founding again

A second founding is now harmless to the true disks, but it would still take writes that are later thrown away. Any of
these stops it: a note outside the data directory, a damaged or deleted `map.log` beside an `identity.toml` with a history, or a
running process that has seen a map. For the last I tried to think of a probe, but nodes listen on no port. They redial within
400 ms, so a founding waits 500 ms, once in a cluster's life.

That left a hole, which I saw only when I thought of hosts that lose power a moment apart. The first to fail has an older map. If
its disk is mounted first, the two empty directories copy that map and go on, and the later disks are then shut out as another
history. Refusing to start from a minority of disks would close it, but recovery from one good disk is promised, and nobody can tell a
lost disk from an unmounted one. So the notes also hold the last commit, and a majority of empty directories takes no map that lacks it.
A power cut could still hide a commit from a note, which was [mended later](bugs/160-coordinators-notes-and-recovery.md).

## Copies

A copy has the same credentials, the same history and, until either side changes the map, the same marks. Authors cannot
separate a copy's node from a quiet original's server. They also change at every election, and a server that missed one would
refuse good nodes. An **epoch** changes only when coordinators start with none voting, which a copy cannot avoid. Hellos must
name the server's epoch. I considered accepting earlier epochs too, but then the original's nodes could write to the copy's
servers. The price: a process that is cut off from every coordinator across a cold start of them makes no new connection.

`onecopy up` on a copied directory takes any port that the original has left free, so one of the original's three addresses
can lead to the copy's leader. Hence callers believe a leader only in an epoch that a majority of their addresses has shown.

A copied coordinator needs no address at all to do harm: it dials out, wins an election, and leads in the same term and under the same id
as the original. The simulator shows two histories without the check. A coordinator that dialled its own address would pass on any
host that maps its name to loopback, so the peers dial back. The answer is kept for each process, and a recovering coordinator
has every peer do it then, so that no election waits for it. Handing the lead over took more than 200 ms in 2 of 4,000 seeds
with the check, and in 5 without.

## Files that go away

inotify sees neither a lazy unmount nor a mount over the directory, so a thread compares inodes four times a second. `cp` over
the directory keeps every inode, so the lock also holds a random token.

Exiting at once is simplest, and destroys an unlinked last copy. Copying the open file back out is not consistent while it is
written. So the server leaves as it does at SIGTERM, refuses writes, and stays until it is in no in-sync set. It does not throw out a
partner that is merely away, since that one's disk is the better copy. A coordinator has its whole state in memory, and writes it
beside the host's notes. Recovery already treats every disk as possibly old, so the next start can take that copy with no new rule.

One weakness was left, and is [now closed](bugs/114-fileless-server-defers.md). A partner that comes back restarted is resynced like any other, so for that moment the map names only the server
without files. If that one dies just then, the shard refuses to serve until `declare-lost --accept-data-loss`, although no write is
missing. I let the simulator's storms delete files for 8,000 seeds: none broke a safety check, and seed 5005 ended in this refusal. The cure is for a
restarted member to lead beside a running one whose disk is no further on.

The storms that draw this fault have seeds of their own, since one more kind of fault would change every other seed's run. Their first
check took a shard for ruined when its fileless server died, and seed 4000001230 proved that wrong: a proposal that was still on
its way named the partner. So the check now looks at the map once all is quiet.

## The mirror that never heard

Skipping ids after each cold start would stop their reuse, but a skipped id counts as deleted, and servers would purge the
lost volume. Instead the primary's mark travels down the link ahead of the volume's first write, and the mirror's acknowledgements
wait until it is in `map.seen`.

## Format 1 of `map.log`

Folding the old log into a snapshot would need no old rules to be kept apart from today's, but only if today's rules never
changed, and it would commit entries that Raft had not. So the old types and rules are frozen, and each entry becomes its
result under the same log id.

## Domains

A server could put its own domain into the map as it starts. Then a host with a stale file would move shards back, and a
copy would take the address. So it takes a command, and a server is refused only if the change puts both copies of a shard in one domain.

## Fine points in 0.4.0

The manual gives the outline, and leaves these to the code.

- Rule 56: Coordinators with no map found a history only if none knows of an earlier one: from its host's notes, from its directory, or from a process that has seen a map. They give those 500 ms to dial. A majority with no map takes none that lacks the last commit in their hosts' notes, and none at all if such a host went down under its coordinator. One that has lost only its positions counts as having no map. Hosts also note the positions, which count if the map has their last commit. No set starts on disks from before a change of the set that one of its hosts has noted.
- Rule 57: A restarted coordinator catches up from a leader only once a majority of the set has found it so. Two voters that descend from no run in common refuse each other, and promises make a majority only if their givers have all met as voters. A new set starts without a member only on processes that its entry names, and only if they have seen no other.
- Rule 58: A caller believes a leader only in an epoch that a majority of the coordinators' addresses has shown. It believes a coordinator only once a majority of the set that it knows, or of a newer one of 3 or 5, has answered and not listed that one's credential as revoked. A process that has followed the map needs no majority, unless one that answers has listed it. A server admits only nodes and partners of its own epoch, and hangs up on a partner that stays in another for 3 s. It notes no new position until its disk shows the epoch. One that has lost its mark, and holds any shard, refuses a map unless it last ran in its epoch. A restore begins a new history, past every term, version and volume on the disks that it has surveyed, and only those disks join it. It has no exact floor, so an operator always accepts a loss. A shard goes on from the complete disk with the latest term and position, and is merged as in rule 50 if anything shows that disk to be behind. A write above the floor that one disk has spoiled, and no other has stored, is noted as torn, and so undone. The volumes are as the servers last knew them, so a primary that takes an import for unfinished serves it to no node with a later list.
