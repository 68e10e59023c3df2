# The block store

The store must commit a group with about one write and one flush, never overwrite live data, never block the server's
thread, and index 200 million blocks in under 2% of 192 GB.

All timings are from one 32-core VM (Linux 7.3, ext4 on a virtio disk) while other builds and tests ran, so they are
noisy. Variants were run in turn, and ranges are over two or three runs. The commands:

    cargo run --release -p onecopy-store --example store_bench -- io DIR
    cargo run --release -p onecopy-store --example store_bench -- index DIR 200

## Layout

These were weighed on paper only.

| option | why not |
|---|---|
| A log of blocks with a cleaner | One sequential write a commit, but the cleaner copies live data, competes with reads, and needs free space just when there is none. Blocks of one size do not fragment, so there is nothing to clean. |
| The checksum in a trailer beside each block | Saves 4 bytes of RAM a block. A 512-byte trailer breaks on 4 KiB sectors, and a 4 KiB one wastes a third of the disk. |
| A journal and checkpoints in files of their own | Two flushes a commit, and a checkpoint is either a pause or a second copy of the index. |
| A journal page for each commit, found by following links | A bad page hides all that follows it, so damage in the middle looks like a torn tail. And a lone write costs 8 KiB of replay. |

What was built: free slots, a chain of journal pages in the same file, and two heads that carry the journal's unfinished
page. A head says where the journal ends, so anything wrong before the last commit is known to be damage. The checkpoint
is a sweep that rides along with commits.

## Writes

Random overwrites. A bare 8 KiB overwrite and `fdatasync` took 80 to 150 µs, depending on the machine's load.

| a commit's writes go by | 1 in flight, p50 | 16 in flight | 256 in flight |
|---|---|---|---|
| `pwrite` one after another (load about 4) | 184 to 198 µs | 13,000/s | 15,000/s |
| **AIO, from a writer thread** (the same runs) | 135 µs | 49,000 to 55,000/s | 92,000 to 99,000/s |
| 16 threads (load about 100) | 229 to 365 µs | 5,000 to 21,000/s | 34,000 to 54,000/s |
| **AIO, from a writer thread** (the same runs) | 154 to 279 µs | 24,000 to 40,000/s | 50,000 to 79,000/s |

The first row is the tmpfs branch of `FileDevice::write`, forced on. The third is the commit "Try threads in place of AIO
for a commit's writes".

The threads were tried because of a surprise. A script that killed a store and started another 60 ms later was refused
the file's lock 22 times in 100. A killed process with the AIO context kept its descriptors open for 71 ms (median; at
worst 106), against 0.9 ms on tmpfs, where there is none: the kernel tears the context down first. Partners therefore see
the reset that much later. We pay that once for each crash rather than pay for threads on each write. io_uring might
avoid it, but containers forbid it by default, and it would be a second path to keep.

Fresh space costs a file system transaction at each flush. So a small commit that reaches fresh space also fills the
next slots with zeros:

| slots filled ahead | first writes, 1 in flight, p50 | rate |
|---|---|---|
| none | 187 to 261 µs | 3,700 to 5,000/s |
| 128 | 135 to 139 µs | 6,500 to 6,700/s |
| **32** | 94 to 101 µs | 8,200 to 9,700/s |

Later runs with 32, on a busier machine, gave 132 to 192 µs, so the lead of 32 over 128 is not certain.

## Reads

`fio --rw=randread --bs=8k --direct=1`, one second each:

| engine | 1 in flight, mean | submitter's time for that one | many in flight |
|---|---|---|---|
| `pread` on threads | 62 µs | | 61,000/s on 16 |
| AIO | 78 µs | 17 µs | 118,000/s at 32 |
| io_uring | 80 µs | 15 µs | 117,000/s at 32 |

AIO from the server's thread would double the peak rate. But that thread would spend 17 µs in each lone submission, with
RAM hits waiting behind it, and `io_submit` can block on a file system lock or a full queue. A server needs 14,000 reads a
second, so 16 reader threads won. Through them the store reads a block in 50 to 87 µs, and 61,000 to 85,000 a second.

Lanes now [submit their own reads](store-lanes.md#reads). Until then, on tmpfs every job ran on the caller's thread: 2.3 µs a read and 4.7 µs a commit. With a floor of 250 µs and a polling
caller, reads take 251 µs (p99 261) on tmpfs and 250.5 µs (p99 259 to 283) on the disk.

## The index

A leaf holds a stripe's 16 blocks at 14 bytes each: slot 4, checksum 4, version 6. A version with a term over 4,095 or
more than 2^36 writes in its term goes to a side table. Leaves hang from one sorted list for each shard, region and
volume. So there is no table to rehash, `list` is a binary search, and dropping a volume unhooks its lists.

The aim was 12 to 14 bytes a block. The checksum makes it 14.8 by arithmetic. The whole benchmark process holds 15.7
bytes a block at 20 million and 16.6 at 200 million, which is 3.3 GB, or 1.7% of 192 GB. A block alone in its stripe
costs about 240 bytes.

A wrong guess: that one big vector of leaves would grow by remapping, for free. It measured 15.2 bytes a block in one
run and 20.2 in a later one, most likely from copies that the allocator kept. Leaves now come in chunks.

While 200 million blocks were added, a turn of 4,096 took 1.2 ms (p99 2.5, at worst 12). Dropping them all took turns of
38 µs (at worst 5.3 ms).

## Start-up

Following the chain page by page opened 20 million blocks in 7.6 s. Each page now names the likely slot of the 16th
after it, and the sweep starts sooner: 4.0 to 4.5 s, and 51 s for 200 million. The benchmark's blocks are discards, whose
entries are 8 bytes shorter than real ones. That was on one thread; [full size](full-size.md#start-up) has what came next.

## What the tests catch

Each of these was removed in turn, and a test failed: the wait of one more commit before a slot is reused; the check for
a torn commit; the sync at start-up; overwriting the other head at start-up; the pin of a slot under a read; the entry
for a dropped volume; the sweep's preference for staged blocks. Removing the seal, or the sweep's repeat of staged
stripes, went unnoticed at first. Each now has its test.

Run once, by scripts: 120 kills under load with every block checked after each (no loss); a real 96 MiB tmpfs filled,
written into the reserve and freed; 48 stores at once as an unprivileged user (213,000 writes/s in all, 100 in flight
each).
