# Moving shards, stopping in good order, and the scrub

## The problem

A shard's two servers were fixed when the cluster formed. Adding or removing a server means changing them under
load, without ever going down to one copy, and without copying more than the new layout needs.

## One kind of move

| option | verdict |
|---|---|
| Drop the mirror, then resync the new server | No new protocol, but one copy for the whole move. Ruled out. |
| An in-sync set of three | Every rule about "the other member" changes: takeover, restart of all, loss. Not built. |
| A newcomer beside the mirror, swapped in by one change to the map | Built. The in-sync set stays at two. |

The first sketch gave each entry a target pair, and had to order the steps so that no pair on the way shared a
failure domain. Replacing one server at a time needs none of that: the server that stays is put first, and the
existing hand-back makes it primary. So a primary's move, a mirror's move and re-mirroring are one mechanism.

The trap was the lease. A newcomer used to join a primary that was alone, and had stopped extending its own lease.
Now the old mirror goes on giving leases. If the swap commits and neither hears of it, the newcomer can take over
while the old primary still serves. So a primary takes the least lease of all followers that may be in the map.
`the_old_mirrors_lease_is_not_enough_once_the_newcomer_may_have_its_place` gets a stale read without that.

## Who plans

A loop in the leader would need its own proposals, their validation, and a model in the simulator. Planning inside
the map's state machine needs none, and the simulator runs the real planner. The price is that all coordinators
must run the same planner, which the first [placement](placement.md) avoided.

Shards copied, from `cargo test -p onecopy-protocol --test moves -- --show-output`. The least is what the new
servers end up with, or what the drained one had:

| change | copied | least | stored by each afterwards | led by each |
|---|--:|--:|---|---|
| 2 + 1 | 10 | 10 | 10 to 11 | 5 to 6 |
| 3 + 1 | 12 | 12 | 12 | 6 |
| 6 + 6, in 3 domains | 48 | 48 | 8 | 4 |
| 36 + 1 | 15 | 15 | 15 to 16 | 7 to 8 |
| 36 + 12, in 4 domains | 144 | 144 | 12 | 5 to 7 |
| 9 - 1, in 3 domains | 16 | 16 | 18 | 9 |
| 36 - 1 | 16 | 16 | 16 to 17 | 8 to 9 |

Two mistakes. For 9 - 1 the first planner copied 17: its greedy choices left a gap, which it closed with a fresh
move. It now re-aims a move before it adds one. And with 750 servers in two uneven domains, it searched again from
every server of the emptier domain at each change to the map, which took 269 ms on the path of every failover. It
now tries one server of each domain: 2.6 ms.

## Who says that a server is away

The coordinators see only map links, and a server with a hung or full disk keeps its link. The time since a shard
lost its mirror would count a long resync as absence. The primary knows exactly how long nobody has followed it, on
a monotonic clock, so it reports. A primary that is itself cut off accuses healthy servers. So a report moves only
the shards for which the accused is out of sync, and a healthy server clears its own name.

## Measured

Six servers, a 768 MiB volume (98,304 blocks), `bench --workload larkspur --rate 20k --duration 20s`, with the
change made during the run. One run each, in a release build, on 32 cores with a load average of 50 to 65 from other
work. The first row shows that noise. No run had a failed request, a wrong answer or a bad audit.

| during the run | took | blocks copied | an even share | longest miss | longest write |
|---|--:|--:|--:|--:|--:|
| nothing | | 0 | | 30 ms | 47 ms |
| `add-server` | 1.1 s | 25,735 | 28,087 | 14 ms | 21 ms |
| `drain` | 1.3 s | 32,424 | 32,768 | 16 ms | 32 ms |
| all six restarted in turn, by SIGTERM | 2.7 s | 286 | | 58 ms | 64 ms |
| the same, by SIGKILL | 8.2 s | 1,052 | | 321 ms | 1,217 ms |

The new server took 13 of 48 shards, a little under an even share. Each server exited 0.18 to 0.21 s after its
SIGTERM. In `chaos --kinds rolling-restart,drain --faults 10 --servers 6`, the longest wait in 30 restarts was 30 ms.
With 1.5 GiB of RAM in use on each of two servers it was 31 to 37 ms. Larger RAM was not measured.

A drained server's file stayed at 149 MiB, and had not grown once it was given its share back.

## Stopping

A server waits one heartbeat before it hands anything over. Without that, a cluster that is stopped at once would
race to drop mirrors, and restart with shards that have one current disk. With it, `up` stops four servers in 0.1 s.

## The scrub

Sending checksums keeps the bytes off the network, and putting them on the stream of writes makes the comparison
exact without a lock. The scrub keeps no cursor on disk: each term starts at a random region, so frequent restarts
still reach all of them in time. In one `chaos` run with `rot`, the stores met 104 spoiled blocks and all 104 were
repaired, 80 of them on mirrors, which no read would have found.

## The simulator

Seeds 2,000,000,000 to 2,000,119,999 passed, with 1.8 million faults and 2.3 million changes to the map. They found
no bug in this work. Each of the four new guards has a scripted test that fails without it.
