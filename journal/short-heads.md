# Heads of 4 KiB

## The problem

A lone write of 8 KiB put 11.6 times that on disks. Each of two servers wrote the block, two heads for its commit and two for its seal, which is ten slots, and the witnesses wrote the rest.
A head is mostly zeros, but it carries the journal's last page until that is full, so it can need all of its slot.

## Options

| option | bytes for a byte | |
|---|--:|---|
| No seal | 7.5, measured | It loses [saved writes](a-pair-does-not-wait-for-the-seal.md). |
| One head for a commit, or for a seal | | The model found it silently old at three or four faults. |
| A short head while the last page fits in one | 9.6, derived | It fits for half of each page. |
| The first half of the page in the slot's second half, written once for each page | 7.7, derived | Rot there would outlast the commits that should mend it, and spoil heads that had just been written. |
| Pages of 4 KiB | 7.6, derived | Every offset in a journal would change its page, so each store would need a rewrite. |
| **A short head, and padding to the page's end once it would not fit** | 7.6, measured | Chosen. Pages, offsets and slots stay, and old and new heads mix in one ring. |

The trial timed one commit alone at 95 µs, and at 92 with short heads. So this saves wear and bandwidth, and no time.
`goal one-write` on a real disk agreed, with one `quick` build on 32 idle cores, in turn:

| heads | bytes for a byte | a write's p50, µs | mean until sealed |
|---|--:|--:|--:|
| long | 11.6, 11.6, 11.6 | 996, 1,035, 1,067 | 746, 765, 772 |
| short | 7.6, 7.6, 7.6 | 1,116, 1,064, 1,065 | 791, 753, 749 |

A write that nothing follows within 100 ms also pays for the commit that frees what it replaced, and for that one's seal.

## What padding costs

Under small commits the journal grows twice as fast, so twice as many pages are written and read back. It is also up to twice as long, as padding does not count towards a compaction.
For a while it did count, which kept the old bound on the length with less code. But compactions then came twice as often, each of which repeats the whole index on the lanes. A script that spoils an early page found it gone after 4,096 writes.

A large commit is not padded, as its long head is a small part of it. Nor is any during a compaction or on a full disk, since the room that is kept for a compaction does not count padding.

## Wrong guesses

- The tests' fault injector passed over writes of under 8 KiB, so it would have spared every head without a word. It now takes half slots too.
- A test found the start of a compaction by a jump of 4 KiB in the journal, which padding also makes.
