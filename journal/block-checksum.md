# The checksum that stands for a block

## The problem

A checksum stands for a block's bytes in five places: an eviction, a holder's loan, the scrub, a repair and a read from
disk. It was CRC-32C, chosen for finding flipped bits. But a CRC is linear: bytes followed by their own CRC always have
the same CRC. Databases end their pages in exactly that. Of 10,000 different pages of this kind, all had one CRC-32C.
So an engine's changed page was accepted as the stored one, and a slot's last tenant passed for a write that the disk lost.

The manual even told engines to avoid it. That was the wrong fix: nobody reads such a line in time, and it did nothing for disks.

## Options

Nanoseconds for one block of 8 KiB on a Zen 5, median of seven runs, built for plain x86-64. Cold blocks are drawn at
random from 1 GiB, each depending on the last.

| | bits | warm | cold | |
|---|--:|--:|--:|---|
| CRC-32C, `crc-fast` | 32 | 140 | 1,057 | linear |
| **XXH3, `twox-hash`** | 64 | 186 | 1,322 | picks AVX2 when it runs |
| XXH3, `xxhash-rust` | 64 | 256 | 1,489 | picks its instructions when it is built, so SSE2 |
| rapidhash 3 | 64 | 178 | 1,463 | three versions with three outputs so far |
| XXH64 | 64 | 391 | 1,694 | |
| HighwayHash | 64 | 935 | 1,683 | keyed |
| BLAKE3 | 256 | 1,792 | 2,615 | cryptographic |

CRC-64 was not timed: it is as linear. Comparing the bytes themselves needs a read from flash for each eviction.

## The choice

XXH3-64. Its output has been frozen since 2020, which a disk format needs, and it costs 46 ns more than the CRC on the
warm bytes that it nearly always sees. A cryptographic hash would cost a hit ten times that for nothing: a node that may
write a volume can write any bytes anyway, and a read-only node's bytes are ignored.

It costs 8 more bytes for each slot of storage RAM and each grant, after padding: 40 and 48.

CRC-32C stays for files' own records, which hold no user's page.
