# 894: a sparse copy has no reserve

**Found by** an independent review of 0.4.0: cases stuck/sparse_copy_ends_the_server_on_a_full_disk.py and sparse_copy_serves_nothing_on_a_full_disk.py.

| shown by | cause | fix |
|---|---|---|
| Servers that ended on a full disk | A block of zeros was a hole, and joined the reserve once it was freed. So was the journal's next page. | A slot in use that has no space stays a hole when it is freed. A start gives space to the next page. |
| Servers that served nothing with 3 MiB free | No slot was free, and the store leaves the last 4 MiB alone. | A start with next to no free slot takes 1 MiB of those. |
| Coordinators that never voted | `reserve` and the spares were judged by their length. | Their holes are filled. |

**Tests.** The three cases, in tests/cases/fixed.txt.

**Cost.** A start lists the file's extents once more. A store whose journal has used up its reserve takes 1 MiB of the last 4 at its next start.
