# A pair does not wait for the seal

This was [undone](bugs/805-a-pair-waits-for-the-seal-again.md) after 0.4.0, as it lost acknowledged writes.

## The problem

A write waited for three flushes in a row: its commit, the [seal](bugs/102-seal-before-acknowledging.md) and the [witness](leaderless-witness.md).
Two is the least, since a witness whose flush overlapped the data's would have to store the blocks too.

The seal keeps one spoiled block from passing for a tear, which costs its whole commit. In a pair the other disk has that commit, and the witness
exposes a shard that has lost it on both. So since 0c1d5a8c only a server that is alone, or may be, waits for the seal.

## The design

The store reports two tickets, flushed and durable. Durable still means sealed, so marks, copies, repairs and the tiers' rounds wait as before.
Only the writes of a shard that is in a pair go by the first.

| clause | guard |
|---|---|
| A primary with no mirror waits for each seal. | `LoneServerSeals` |
| One of a pair seals what it has flushed before it proposes to be alone. | `SealsBeforeParting` |
| From then on it notes or reports only what is sealed, since the proposal may land at any time. | `PartingPrimaryNotesSealed`, `PartingMirrorReportsSealed` |

These options were weighed on paper only.

| option | verdict |
|---|---|
| Seal at once, and only stop waiting for it | The seal's flush would compete with the witness's, and a lone write would keep its bytes. |
| **Seal with the next commit, or after 10 ms** | Chosen. |
| Seal with the release of replaced versions, after 100 ms | Spares a rare write one commit, and leaves it unsealed ten times as long. |
| No seal: a start keeps a commit with a wrong block, and the floor says whether to undo that | A lone server would gain too. But every power cut would need the undo, and a write that tore on both disks would be a lost block. |

## What it gains

A release build on 32 idle cores, with all processes on one virtual disk, and the variants in turn. Both are d6bfa68a on an earlier witness, the first with `ONECOPY_TRY=asw`.
That also updates access times, which by itself changed no write's time measurably.

| | waits for the seal | does not |
|---|--:|--:|
| one write at a time, p50 in µs | 1,464, 1,442, 1,556 | 1,299, 1,298, 1,319 |
| at a twelfth | 3,987, 4,198, 4,682 | 3,183, 3,910, 3,645 |

A lone write puts 4 times its bytes less on the disks. By the code, it makes 6 writes and 2 syncs in the two stores, where it made 10 and 4.
We had guessed at a third of the time. But a seal has no block, and under load it was the next commit anyway.

## What it costs

- If both servers crash before the seal, and each disk has spoiled some block of its last commit, the shard refuses until `accept-loss`. Before, only a block that both had spoiled was lost.
  So it does if one disk is destroyed just as the other drops a commit. If the coordinators are lost too, [`restore` names the shard](#a-restore-after-both-have-dropped-it).
- An unreadable write of an unsealed commit may now have been acknowledged, so `restore` names it as a risk unless another disk can read it.
- A failover waits for one flush of the survivor's disk, and a server whose disk hangs with an unsealed commit cannot go on alone.
- A server whose proposal was lost waits for seals until the shard's entry next changes.

## What the tests found

The simulator's disk keeps what it held before its unsealed commit, and a storm's power cut may put it back to that. Its checker demands that a lone disk has sealed all that callers have seen.

- **A hung disk passed for well,** in 4 of 3,000 seeds. A seal that nobody waits for wakes no lane, so it was reported only when a failover asked for it. That counted as progress,
  and the sick server threw its partner out. Now only a flush counts.
- **A lost wake-up** on tmpfs: a lane that ran a commit itself did not ask again for its seal, which another lane then made. The store's threaded test hung on it.
- The mirror's clause shows only with a write that is staged before the proposal and flushed after it. Any later one raises the floor, which voids the proposal.

## What a review found

One disk drops acknowledged write 6 over a spoiled block. In the same power cut, the other tears write 7 of that block, which nobody was told of.
Rule 45 undid nothing beside a disk that is behind the floor. So 7 committed and could not be read, though 6 was intact under it.
While every write waited for its seal, those two faults cost nothing.

| option | result |
|---|---|
| list it as a limit | a block is lost that a disk still holds |
| always go by the floor, as a lone server does | with coordinators from a backup and a mirror set back further, an acknowledged write that has rotted is undone in silence |
| go by the floor if the leader's disk has noted no commit past it | 9aa3f343, and a mistake. It only made that rarer: the backup had to be from the last 100 ms of writes. The simulator then served the old block |
| **the partner says how far the commit that it left out had reached** | chosen. That tells a spoiled commit from a disk that was set back, which no guess from the leader's own disk can |

The store notes the left-out versions in its journal, so they outlast another restart. If that disk has lost both copies of the commit's own entries, it has nothing to show.
The unreadable write then stays, and its block fails with `Corrupt` until it is written again.

`tests/damage/unsealed.rs` kills both servers under writes and spoils one disk. That disk dropped its last commit in 26 of 26 runs, and no write was lost.

## A restore after both have dropped it

We froze both servers just after an acknowledged write, spoiled its block on both disks, and deleted the coordinators. The plan named no risk, and the block read as before the write.
The hosts' notes did not show it, as they are written at most every 100 ms.

A survey now carries the store's note of what it left out. The plan names a shard if two disks of its last term left out writes that the best disk lacks, or one did and has no whole partner.
Naming every dropped commit would be simpler, but any power cut can tear one, and a write that only one of a pair had was never acknowledged.

The intact blocks of those two commits are still given up. Keeping them needs a start that keeps a commit with a wrong block, the last option in the table above.
