# 4440 to 4442: three seeds of 100,000

**Found by** `onecopy-sim search 100000` at aa1ab435. Each breaks the promise of progress, and none gives a wrong answer or loses a write. None is fixed, and none was staged on real processes.
All three pass at 6594ada8, but any change shifts a seed's timing, so that does not show that they are new. For the same reason they have no test.

| number | seed | what happens |
|---|---|---|
| 4440 | 500000002063 | A clone is deleted under a write whose outcome is then unknown. A call that rode on that write fails as `Unavailable`, where `UnknownVolume` is due. `fail_riders` in rules/node/src/replies.rs gets that cause. |
| 4441 | 9000003021 | A block from format 1 awaits its second copy, whose holder has just been put out for misdirected writes. While the shard moves, a read of it fails as `Corrupt`, though no fault has touched it. It is not traced whether it reads again later. |
| 4442 | 400000000858 | With no fault, a backed-up link and thousands of calls on clones, one read is answered `Busy` again and again, and takes 5.008 s. That seed's longest wait was 3.99 s at 6594ada8. |
