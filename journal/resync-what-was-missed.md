# Resync what was missed

## The problem

A resync compared 256 digests, and listed every block of each region that differed. A few thousand scattered writes change all of them, so every restart listed the whole index.
For the same 10,000 missed writes, 16 times the data took 2.9 times as long. By arithmetic that was 100 s on one copy at full size.

The roofline is the missed blocks themselves: one read and one write each.

## The design (784c5e36)

The newcomer sends a hint with its digests: the last version that it saw commit. Both sides list only later versions. Once those copies are stored, both take their digests again,
and a region that still differs is listed whole. So a wrong hint costs time, and nothing else.

- **One point of the stream.** A newcomer publishes each write at once, and the primary only at its commit. So the primary adds its pending writes to its digests as it asks.
  Otherwise steady writes would have some regions listed whole every time.
- **Such a write can hide a difference.** Both sides then show its version, and an undo would bring back two different ones. So the resync waits for those writes to commit, as it already did for one that overtakes a copy.
- **The hint outlasts a failed attempt,** in memory. The first attempt overwrites the disk's position. A crash during a resync loses it, and the unfinished regions are then listed whole.
- **A full disk gives no hint.** It may get only discards, and a partial listing does not show which blocks have bytes.

| option | why it lost |
|---|---|
| A log of the writes that an absent mirror misses | It needs a bound, and is lost when the survivor restarts. The index already has every version. |
| More regions, or a tree of digests | Scattered writes still touch a leaf each, and every write pays for the tree. |
| Each stripe's newest version, beside the index | It would spare the scan, for half a byte a block and a store on each write. A listing now looks through a region's leaves and sends only what is new. |
| Storing the hint | A new entry of the journal, for a crash within a few seconds. |

None of those was built.

## Measured

With `resync_rate` at 8 MiB, debug builds on three busy cores, one run: 4.6 s with 43,690 blocks and 5.4 s with 699,050, or **1.17 times**. The goal was 1.25.
Random writes hit more distinct blocks in the larger volume, which by arithmetic accounts for 1.11.

## Tests

The simulator's `resync_hints` has disks that were set back, torn, rotten or have lost part of their index. Those all give a true hint, or none. It took two other cases to make `HintIsVerified` matter:
a copy from before an accepted loss, which has seen writes commit that the cluster gave up, and an index that loses blocks unnoticed.

The test of `OvertakingWriteCommitsFirst` stopped noticing that its guard was off. Counting showed that only 8 or 9 timings in 100 do, and it tried 20. It now tries 100.

## Fine points in 0.4.0

The manual gives the outline, and leaves these to the code.

- Rule 16: Resync marks the newcomer's disk incomplete, streams every new write to it, and compares the rest by 256 region digests. Of a region that differs, both list only the versions after the last that the newcomer saw commit. That is a hint: once those blocks are copied, both take their digests at one point of the stream, and a region that still differs is listed whole. A copy is sent only if its version is still current. Writes that only the newcomer holds are undone. The primary proposes it once its disk is durably complete. Commits do not wait for it until it has every copy, though writers are pushed back if it trails by 8 to 512 writes, the fewer the longer its heartbeats take. Then they do, and its disk is marked complete once it has flushed every write ordered before. That also waits until every write that took a copy's place has committed, as the newcomer lacks the version to undo it to. Copies are paced, and one that fails its checksum ends the attempt. A newcomer with no room for a record gives up. A disk that is 99% full gets only the discards that it missed, notes the receipts as forgotten, and stays incomplete.
