# The baseline

All later speed is measured against the tag `baseline`, commit
`b3e3d2f0cef3d41368c071775815aaf51850438d`. The `larkspur` workload has not changed since.

## On a quiet machine

A virtual machine with 32 AMD EPYC cores and nothing else running, loopback TCP, data on tmpfs. Six runs,
each on a new cluster: `onecopy up --servers 36 --ram 52MiB --flash-latency 250us`.

`onecopy bench --workload larkspur --rate 500k --duration 10s` (12 nodes, 8 GiB):

| | best | median | worst |
|---|--:|--:|--:|
| reads/s reached | 442,800 | 438,500 | 426,900 |
| mean wait for a miss | 6.4 ms | 7.6 ms | 10.3 ms |
| RAM hit, p99 | 22.7 ms | 26.4 ms | 38.3 ms |
| servers' CPU | 15.5 cores | 16.0 | 16.3 |
| nodes' CPU | 9.7 cores | 9.9 | 10.2 |

It does not hold the peak, so these waits are queueing. 69% of misses hit storage RAM. No answer was wrong.

`onecopy bench --workload ram-hits --nodes 1 --depth 1 --size 256MiB --duration 3s`, on the same cluster:
p50 59 to 72 µs, p99 205 to 277 µs. Each request finds its server asleep, since one node spreads 14,000
reads a second over 36 of them.

## On a busy machine

These show that it works, and their times say little: 32 Intel cores with a load average near 60.

| Run | Result |
|---|---|
| `larkspur --rate 100k --duration 1m`, 12 + 36 | 10 reads : 4.97 evictions : 0.99 writes; no wrong answer; 266,273 copies audited, clean |
| `--trace arc-oltp.csv --nodes 1` | 914,145 accesses; 56.1% of misses from storage RAM; no wrong answer; clean |
| `demo` on 2 cores | 19 s; mean wait for a miss 322 µs with the victim cache off, 171 µs with it on |
| `qemu-img convert` and `compare`, `fio --verify`, a stop and start | pass |
