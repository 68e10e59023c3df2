# How fast a write can be on one shared disk

**Problem.** On a twelfth a write takes 2.2 ms, where 317d1f6 took 0.7 to 0.9. One caller's `read` and `write_if` make 1,000 a second, and the goal is 6,880.
Nothing here was kept. The model and the switches are in commit fedd2fc8. Figures are medians in µs, from quiet Zen 3 hosts with one virtual disk.

## The roofline

A C program makes only the flushes: two of three stores, and then two of three witnesses. Its threads hand over by polling, and send nothing.

| | one at a time | 4,167 a second, beside 10,000 reads |
|---|---|---|
| no witness | 371, 334 | 458, 559 |
| **as we flush** | 671, 737 | 1,229, 1,225 |
| a commit's blocks and heads in one request | 645, 683 | 983, 1,055 |
| `RWF_DSYNC` | 648, 738 | 1,204, 1,167 |
| polling for the writes | 615, 647 | 1,173, 1,196 |
| only two witnesses | 687, 641 | 1,368, 1,301 |
| notes not held | | 1,187, 1,145 |
| that, and two flushes in flight on each file | | 1,207, 1,166 |
| onecopy | 1,122, while traced | 2,222 to 2,361 |
| onecopy on tmpfs | 276 | 386 |

So the disk allows one caller 1,400 updates a second, and a lone write is about its flushes plus its six hops. The goal needs a flush of 10 µs or so, and shorter hops too.
One request for a commit would need a new format, with both heads side by side. We did not build that.

## Under load

A write takes 1,100 to 1,300 until both disks have it, and as long again for its witness. A commit lasts 550 to 630, and a coordinator's flush 450 to 500.
The disk serves 6,200 flushes, 24,000 writes and 9,700 reads a second, and has each for 86 to 171. So a write waits four times for a busy disk, twice of them behind the batch before.
**Why our turns at the disk are longer than the model's was not found.** Scattering the model's blocks changed nothing. Its threads never sleep between turns, which is our next suspect.

| switch | two runs | |
|---|---|---|
| none | 2,250, 2,723 | |
| no gap between notes on a shared core | 2,480, 2,643 | |
| coordinators' rounds not paced | 2,516, 2,646 | |
| no copy in the host's notes | 2,433, 2,377 | |
| reads do not go first | 2,658, 2,379 | |
| a note does not wait for the last one's answer | 2,162, 2,082 | 45% more notes |
| coordinators poll, in a guided build that took 2,267 and 2,361 | 2,152, 2,217 | a core each, and a hit's p99 stayed |

Notes that are not held gain 12%, but nothing would then bound what a busy server sends the coordinators, and they are the one part that all servers share.
Two notes in flight would keep a bound. We would try that next, with a disk for each process.
