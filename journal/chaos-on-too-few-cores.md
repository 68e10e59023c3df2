# The mixed load needs the cores that it is given

**The problem.** At 6e1f8c49 four tests of `chaos --mixed full` failed in CI, which had passed at 701cbfb8. One report survived: twelve calls of 5.3 to 6.9 s.
That run took 224 s for 270,000 calls on its four cores. On two cores of another machine the same line took 224 s for 284,000, so CI's host had given it about half.

**Was it the product?** Both commits ran side by side as dev builds, each on two cores, once each. The machine was busy with builds, and its host withheld about a tenth.

| faults | 701cbfb8 | 6e1f8c49 |
|---|---|---|
| of whole hosts | 314 s, 281,000 calls, P6 broken 107 times | 337 s, 315,000 calls, P6 broken 236 times |
| the first three of upkeep | P6 broken 1,107 times, and unsettled after a minute | P6 broken 783 times, in an earlier run of all eight |

So both fail there. A profile of the later one had no function of the product above 1.5% of the samples. Reading its changes found one waste, [4200](bugs/4200-a-shared-gateway-polled-every-lane.md), and two cores are too few without that too.

**Why calls waited.** A patched node logged each call that had waited 3 s. In a drain and the way back, all 292 such lines named the server that has one lane, and 210 were of calls that waited for credit or for room in a window.
That lane never slept, and got 6 to 11% of a core: in 5 s it ran 0.45 s and waited 4.5 s for a core. The kernel shares cores among threads, and the rig has about 680, most of them proxies.
So admission rightly took the lane for overloaded, and a batch of 128 writes took seconds. No call was lost or forgotten.

| on four cores, in a run of damage | share of the CPU |
|---|---|
| the servers' lanes | 35% |
| the rig's callers and proxies | 24% |
| the gateways' connections | 12% |
| commands such as `where` and `audit`, and the processes' main threads | 11% |

**Where the run of damage spends its time.** It took 873 s on four cores, and never hung. Most faults make a disk suspect. Its 160 shards then leave, one for each other server at a time, in 30 to 60 s.
They come back in about 20 s, and the rig's rewrites and audit take 15 to 30 s more. That run broke P6 too, with a batch of 5.35 s while 197 shards moved.
The long healing of `recut-at-once` is the restarted server's reading of its disk, at the pacer's floor.

**Wrong guesses.**

- That a starved lane loses its share by yielding. With `poll = "0s"` it ran 0.45 and 0.56 s in 5 s, against 0.45 and 0.50 s.
- That a node was stuck on a link after its server's lanes had changed. Twenty-two such restarts on two and four cores kept every promise.

**The choice.** The tests get six cores, and keep their limits, load and seed. A lower priority for the rig's threads would also help the lane, but it would lighten the load, so it was not done.
A failing run now ends with one line that has each broken promise and its first example, and a slow call says after which fault it came.

| on six cores, with the fix of 4200, once each | seconds | calls | longest wait |
|---|---|---|---|
| damage | 573 | 1,560,000 | 2.3 s |
| upkeep | 181 | 410,000 | 1.9 s |
| whole hosts | 161 | 373,000 | 3.4 s |

On four cores the run of damage made 1,590,000 calls. So six make as many, with fewer long waits for credit.
The calls of CI's one report were at gateways, and those here were nearly all the library's. That very failure was not seen again.
