# 1310: three seeds with a failing disk

**Found by** a search of 71500 seeds at aa118a94, from 20,000 on in each of nine ranges. All three broke the promise "Saved" in the simulator. None has been staged on real processes.

| seed | what the check says | what is known |
|---|---|---|
| 20548 | s0 commits a write alone, though its disk has lost it | The check was wrong: see below. |
| 10000025094 | s2 takes a write alone, though it fails every read | No loss, but a fault of the server: [a verdict ended too early](1420-old-blocks-clear-a-failing-disk.md). |
| 10000021124 | The mirrors of shard 0 differ | No loss: [the audit began too early](1450-an-audit-before-a-slow-disk-had-drained.md). |

None lost a write. `cargo run -p onecopy-sim replay SEED` shows one.

## 20548: a missing version is no write

**How it showed.** After a restart, s0 led alone with two unacknowledged writes of one block. It could not read the second, and undid it by rule 45. The block was then missing at the first write's version, whose bytes were kept.
Its disk was misdirecting half of its writes, so no repair landed for a while. The term opened, and the check said that s0 had committed a write that its disk had lost.

**A wrong guess.** The first reading of the trace was that a stray write had spoiled the first version after its read. But the trace's `v…339 is Replaced` is of the missing version, whose slot still held the second write's unreadable bytes.
The kept copy read whole three times, twice after that line.

**Cause.** The simulator lets a fault strike each record that changes a block, and listed every one that was struck as a lost write. A missing version is an entry of the journal, and writes no block.
What is kept under it outlasts the commit, so nothing was lost.

**Fix.** The check lists only records that write a block. The fault strikes as before, so the seed takes the same course, and its audit reads the block with the first write's bytes. The servers did not change.

**Tests.** The seed is a regression. `a_block_outlasts_an_undo_on_a_disk_that_loses_writes` stages it. The scenarios of `only_copies.rs` still fail without each read-back.
