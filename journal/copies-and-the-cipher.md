# Copies and the cipher on a Zen 3

**Problem.** Ring's cipher and a glibc setting [together cut a hit's p99](datagrams.md#the-cipher-and-the-copies) by 40%. Whole runs differed too much to tell which did it.

**At a third of the peak it is mostly the cipher, and at the peak it takes both.** Both are now chosen by the processor, in servers and linked databases alike (d1c47569).

## The roofline

Without AVX-512, AWS-LC takes 2.07 µs for a block and ring 1.14. A hit and its eviction pass the cipher four times, so ring can save 3.7 µs. It works only in place, which adds a copy to each pass.
A copy of 8 KiB takes this many ns, whole and in pieces of 2 KiB. glibc 2.36 uses `rep movsb` for the first and vectors for the second.

| offsets of source and target in their pages | Zen 3, warm | cold source | cold target | a busy Zen 5, warm | cold target |
|---|--:|--:|--:|--:|--:|
| 0, 0 | 99, 90 | 802, 825 | 820, 867 | 85, 60 | 486, 712 |
| 0, 5 | **2,710**, 115 | **3,222**, 874 | **3,225**, 937 | 102, 79 | 734, 880 |
| 0, 27 | **2,812**, 116 | **3,303**, 905 | **3,389**, 936 | 102, 78 | 871, 854 |
| 27, 0 | 136, 100 | 755, 946 | 824, 825 | 85, 71 | 534, 831 |
| 0, 1,001 | 139, 106 | 807, 794 | 909, 877 | 88, 86 | 604, 900 |

A record's header is 5 bytes, so ring's copy can hit the slow case and lose more than the cipher gains.

## Results

32 cores of a Zen 3, thin LTO without guidance, `larkspur`, encrypted at an MTU of 1,500. The variants took turns within each run, in slices of 67 or 134 ms (e39d3395, `trial/steps`).
Cells are a RAM hit's wait in µs, as the median and range of three runs. Work is that of nodes and servers for a read.

| | | before | pieces | ring | both |
|---|---|--:|--:|--:|--:|
| a twelfth | mean | 61 (56-61) | 57 (55-63) | 58 (55-60) | 56 (54-59) |
| | p99 | 175 (163-180) | 164 (156-194) | 162 (160-185) | 167 (158-184) |
| a third | mean | 262 (195-322) | 239 (193-247) | 189 (158-190) | **173** (152-192) |
| | p99 | 1,191 (964-2,677) | 1,002 (929-1,058) | 717 (712-728) | **670** (645-772) |
| | work | 67.9 | 68.0 | 71.3 | 67.7 |
| the peak, at 420,000 reads a second | mean | 1,916 (1,656-1,958) | 1,839 (1,741-1,861) | 1,733 (1,625-1,823) | **1,434** (1,313-1,550) |
| | p99 | 9,470 (8,385-11,969) | 8,897 (8,585-9,085) | 9,495 (7,721-9,904) | **7,520** (7,430-7,995) |
| | work | 77.7 | 79.4 | 84.4 | 77.4 |

At a twelfth the gain is within the noise. Elsewhere the waits fall and the work does not. We guess that shorter queues make smaller batches, but did not count them.

## Other options

| option | verdict |
|---|---|
| Pieces everywhere | A cold target costs up to half as much again on a Zen 5, and vectors [lost before](ram-hits.md). Only AMD's family 25 gets them. That includes Zen 4, which we could not time |
| Ring everywhere | It loses with AVX-512: 1.39 against 0.88 µs. Intel's processors with VAES and no AVX-512 get it too, untimed |
| A loop in assembly (461a2e54) | Pieces match an aligned copy, and need no `unsafe` |
| The glibc setting | A library cannot set it for its database |
| Encoding frames into their records, and opening records where they arrive | Not built. It would spare ring's copies, 0.4 µs of a read's 68, and need a second layout of the buffers beside AWS-LC's |

A hit has no other copy to remove: the server copies a block into its frame, decoding borrows it, and the node copies it into its cache.

**Costs.** There are two crypto libraries again. Other processors run the same `memcpy` and cipher as before, after a load and a branch. The copies in the NBD, SQLite and PostgreSQL layers are unchanged.

## Wrong guesses

- **That ring alone was within the noise.** Only between whole runs. In slices it wins each run at a third.
- **That any misaligned copy is slow.** Only a target just past its source's offset is.
