# A backup proves itself

**The problem.** An export was a raw image. Four damaged ones imported with exit 0: cut by a quota, cut inside a block, one flipped bit, and a device
whose export was killed over an older backup. The last two passed `--size` too. Each [earlier](../export-and-import.md) [fix](135-cut-streams.md) had put
more meaning into the image's length, and a length says nothing of the bytes. We had turned down a framed format because `qemu-img` cannot read one.
That weighed moving data above keeping it. Commit fff13dd7 has the format, and `--raw` for the rest.

## The format

| option | verdict |
|---|---|
| A checksum file beside the image | Has no place in a pipe or on a device. |
| A raw image with a trailer | Still sends every zero, and a cut one is again a valid raw image. |
| qcow2 | Has no checksums of data, and its writer seeks. |
| One hash over everything | Finds damage only at the end, hours later, and cannot say where. |
| Records that each hash the one before | Sound, but a record cannot be recognised by itself, which the next section needs. |
| Records with a checksum, the backup's random id and their own offset | Chosen. Damage, a part of another backup and a moved part each get their own message. |

A record takes 4 KiB for each MiB, which costs 0.39% and keeps blocks aligned. That left room for JSON, so the header grows without a new format,
and `head` shows what a file is. The checksum is XXH3, as a CRC [passes one page for another](115-wrong-page-of-format-1.md).
The end mark follows the export's second listing, so a backup of no single moment has none.

The first plan ignored whatever follows the end mark, as a device needs. Then `export - >>file` twice would restore the older backup without a word,
and a raw image that begins with a backup would import as that backup. So only a device may go on.

## What a raw image needs

A backup with a zeroed header is, byte for byte, a raw image.

| option | verdict |
|---|---|
| Anything without the magic is raw | No: that is the bug. |
| Every raw import needs `--raw` | Sound, and the simplest. But it stops every script that imports today, and the flag detects nothing in a cut raw file. |
| Raw needs `--size` | Not sound. Earlier releases wanted a device of exactly the volume's size, so an old script's `--size` matches a device that now holds a headless backup. |
| Keep the two apart by construction, and ask where they cannot be | Chosen. |

A backup's length is 4,095 modulo 4,096, and a raw file with no `--size` must be whole blocks, so even a backup that is all zeros is refused. Release 0.3.0
refuses that length too. One that was also cut or padded shows itself by any record at its own offset. A device's length shows nothing, so there a raw image needs `--raw`.
What still passes is a file of whole blocks with no record left, and a raw image that was cut at a block's end. Each is exactly some valid raw image.

Random damage to a real backup found one more: a byte before it, such as a login script's newline, can give it a raw image's length and moves every record off its offset. It imported with exit 0.
And `export - >file 2>&1` exited 0 with its own message after the end mark. Since c4e86bfd a header anywhere in the first page counts, and an export refuses to share its file with standard error.

## What it costs

Seconds, in three alternating runs of each build. The debug build, two servers and the command shared three cores of a machine whose load was 50 to 110,
so differences under a third mean little. The dense volume has 512 MiB of random bytes. The thin one has 16 GiB, with 64 MiB in 512 scattered runs.

| | dense, raw | dense, backup | thin, raw | thin, backup |
|---|---|---|---|---|
| export to a file | 1.53, 1.35, 1.77 | 1.45, 1.35, 1.35 | 0.20, 0.18, 0.28 | 0.24, 0.29, 0.16 |
| export to a pipe | 1.50, 1.53, 1.82 | 1.94, 1.95, 1.47 | 18.8, 22.6, 18.2 | 0.26, 0.37, 0.20 |
| import from a file | 3.16, 2.64, 3.68 | 3.09, 3.12, 2.94 | 11.2, 4.9, 5.8 | 0.44, 0.60, 0.34 |
| import from a pipe | 3.33, 3.20, 3.91 | 3.55, 3.58, 4.17 | 45.7, 51.6, 47.1 | 0.46, 0.71, 0.44 |
| `verify-backup` | | 0.15, 0.15, 0.16 | | 0.03, 0.03, 0.03 |

Reading and checking alone runs at 3.5 GB/s from the page cache, which bounds the format's share of a dense import at 5%.

**Tests.** `src/volume/backup/tests.rs` cuts a backup at every byte and flips a bit in every byte. `tests/tools/backups.rs` does each kind of damage
through files, pipes and a loop device. `tests/stored` has each release's exports (c1f3b851).

## Closed

An independent review of 0.4.0 (case loss/cut_raw_image_imports.py) showed the rest: a raw file that was cut at a block's end imported with exit 0.
Nothing in the file can show that, so every raw import now needs `--size`, and no message suggests the file's own length. That breaks scripts that import raw files without it.
`a_raw_image_that_is_cut_at_a_blocks_end_makes_no_volume` was an expected failure, and now passes.
