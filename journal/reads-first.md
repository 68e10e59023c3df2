# Reads first

## The roofline

At the peak 36 servers and 3 coordinators have 20 cores, which is 40 µs for each read. On a Zen 3 the bare messages take 21. Just after the witness left Raft, lanes took 43 and the coordinators with their links 7.5.
So the cores were full, and no way of scheduling could hold the rate. Nodes were full too, at 27 µs of 24.

A lane's work, from a profile of 7 servers on 4 busy Zen 5 cores, once notes had their own connection:

| | % |
|---|--:|
| sends to nodes and partners | 28 |
| the rules, with their copies and checksums | 27 |
| notes and their answers | 13 |
| commits and reads of tmpfs | 13 |
| receiving | 11 |
| the tick | 1.4 |

The coordinators' threads for notes took as much as another 22%. So much of the cost is a write's, and falls with the size of its batch. But a lane did each step at once, even while reads waited.

## Fixed holds, and other ways to poll

Commit bef64990 has switches that take turns within one run: set `TURNS=-,g,kg` and `TURNS_OUT`. These are a hit's p50 in µs, in three runs at about 350,000 reads a second on a Zen 3. The host disturbed the first.

| switch | | |
|---|---|---|
| | none | 1,229, 556, 585 |
| g | messages to partners wait 2 ms | 827, 382, 389 |
| w | answers to writes wait 2 ms | 1,008, 461, 443 |
| k, K | a note every 4 ms, and every 12 | 885, 512, 460 and 1,035, 432, 387 |
| b | a commit every 2 ms | 1,010, 452, 412 |
| kgwb | together | 747, 344, 416 |
| n | never rest from polling | 680, 533, 386 |
| z | sleep while the core is shared | 1,220, 580, 557 |
| m | an overloaded lane moves to a random core | 1,247, 690, 612 |
| q | a time slice of 100 µs | 1,041, 577, 504 |
| u, l | yield after every round, or after 500 µs | 1,085, 616, 546 and 974, 594, 425 |

Holds pay, but fixed ones would also delay a write on an idle cluster, and they cost two servers flat out 16% of their rate. Polling only where a core is to spare gave nothing.

## The design

A round has one of two scopes (ac622b12). While a lane serves reads, it takes only what nodes say, and reads of flash. The rest waits until no node has anything and a yield comes straight back, or for 2 ms.
So no core idles for it, and batches grow just when CPU is short. Notes cost other processes too, so on a shared core they are also 5 ms apart.

Each part by itself, in slices of three runs on a Zen 3:

| | the peak, about 455k/s: hit p50 | write p50, ms | two servers: hit mean | thousands a second |
|---|---|---|---|---|
| neither | 613, 599, 660 | 3.2, 3.2, 3.4 | | |
| notes 2 ms apart | 569, 598, 653 | 3.4, 3.5, 3.7 | 929, 974, 1,072 | 726, 731, 618 |
| reads first | 479, 488, 540 | 4.6, 4.7, 4.7 | | |
| both | 493, 463, 542 | 4.8, 4.6, 5.1 | 692, 747, 860 | 690, 710, 607 |
| both, for 500 µs at most | 539, 520, 573 | 4.1, 4.0, 4.3 | 821, 874, 971 | 722, 736, 619 |
| **both, with notes 6 ms apart** | 397, 421, 462 | 5.2, 5.3, 5.6 | | |

The peak's mean and p99 varied too much between slices to rank these. The price is a write's wait on a full core, and 2 to 5% of a closed loop's rate. On a twelfth, whose lanes are a third busy, it changed neither.

## A read from another node's cache

It used to start a read of flash too, so that a frozen holder would delay nobody. Under `larkspur` there is one such read for every seven that flash answers. Now flash is asked after 100 µs (7a3b4829).
The gain in waits was within the noise: a twelfth's p99 was 217, 204 and 194 with it, and 223, 244 and 204 without. It stays for the disk's sake. A slow holder costs its readers those 100 µs.

## What gave nothing

The last two are in commit b819e734.

- On a twelfth: half as many ticks, no revision of the policy's forecast, yielding only every 20 µs, and a look at the sockets before the store's work. Even with all of them and no rests the p99 was 264, 195 and 179, against 217, 204 and 194.
  A hit's p99 is about three times its median, for the bare messages too. So it is the plain path that must get shorter.
- Waiting until the core has been quiet for 100 or 500 µs. Writes took two to three times as long, and hits no less.
- Prefetching all of a block's lines, in the look ahead or just before the copy: within 2%.
- Rests from polling that begin later and grow more slowly. Never resting had halved the wait on a busy machine, but once the coordinators were cheap neither showed on a quiet one.

## What we would try next

A profile-guided build, as [huge pages](huge-pages-for-code.md) show that fetching code is a real cost. A heap on huge pages. And one connection for a node and a server's process, since what is left is mostly the count of messages.
