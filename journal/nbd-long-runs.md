# Long reads through the NBD gateway

**Problem.** Reads of 1 MiB ran at 0.57 of qemu-nbd's rate. The gateway's one thread was full, at about 10 µs a block. Copies in our code were 19% of its profile, and
sending 16%: each block that it read pushed another out of its cache and back to a server. The least is one receive, a checksum, a copy into a page and one write, about 4 µs.

All figures are requests of 1 MiB a second from fio at depth 8, over 512 MiB in storage RAM with `--cache 64MiB`. The gateway, fio and each of two servers had one core of a
**busy** Zen 5, the data was on tmpfs, and the builds took turns.

| change | load | before | after |
|---|---|---|---|
| replies are written from the pinned pages (495995b2) | random reads | 687 (628 to 772) | 815 (680 to 898) |
| | an earlier series of three | 626 (554 to 746) | 587 (551 to 655) |
| | all in the gateway's cache, at depth 4 | 3,191 (2,823 to 3,790) | 3,688 (3,131 to 5,039) |
| large reads are scans, as a switch | sequential reads | 793 (722 to 810) | 1,158 (992 to 1,401) |
| pinned pages, and long runs bypass the cache (ff0617d0) | sequential reads | 688 (529 to 715) | 923 (822 to 1,078) |
| | sequential writes | 142 (133 to 149) | 139 (131 to 177) |
| 1,024 blocks under way, not 256 (a switch in f8d7bb9c) | sequential writes | 171 (153 to 202) | 178 (102 to 186) |

qemu-nbd, with one copy on that tmpfs, read 612 (585 to 676) and wrote 513 (491 to 571). The first change is within the noise. Writes gained nothing here, since
the servers' cores bound them, though a long run's blocks now cross the network once and not twice.

## Which reads are scans

| option | against |
|---|---|
| Every large read | A set that fits the gateway's cache would never get there, and it reads four times as fast from there. |
| Every read of a run that has outgrown the cache | A scan leaves a block on flash, so a loop over a cold volume would never warm storage RAM. |
| **Those, while the answers come from storage RAM** | It follows one run of reads for a connection. Two that are interleaved are cached as before. |

## SQLite, for comparison

400,000 rows of 250 bytes, a pool of 16 MiB, a debug build of the extension and the same cores. Ranges of four runs, beside a file on tmpfs. Nothing was changed for it.

| | a volume | the file |
|---|--:|--:|
| a point query, µs | 32 to 38 | 16 to 20 |
| 300 rows in order, µs | 278 to 398 | 77 to 93 |
| the whole table, ms | 228 to 291 | 55 to 100 |
| loading it, s | 1.4 to 1.6 | 0.5 to 0.8 |
| updating one row in 50, s | 1.9 to 2.7 | 0.2 |
| a commit of one row, ms | 3.9 to 6.0 | 0.1 |

The commit is the widest gap that is left. It is about nine mirrored writes in a row, and their order is what fences a frozen writer.

## Tried against the workers

An independent test sent 16 long writes at a time, of a length that makes neighbours share blocks. The client then hung up or said `DISC`, or its gateway was killed or stopped, while a server was killed or frozen in two rounds of five.
A second connection read the range twice, overwrote it and read it again. In 53 rounds with two gateways and 53 with an exclusive one, each with two workers, no answered write was lost, no read changed afterwards, and no late write landed. No worker outlived its connection.
