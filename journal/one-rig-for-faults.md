# One rig for faults on real processes

**Problem.** `chaos` and `tests/promises` each started clusters, relayed their traffic, and injected many of the same faults. A new fault had to be written twice, or was missing from one.
`tests/cases/lib` had three classes named `Cluster`, each with its own way into the namespaces. The [promise check](../docs/promise-check.md) is the independent rig, and stays apart.

**Done.** `chaos` has a second load, `--mixed`. Both loads share one stage, one set of proxies, one list of kinds, one schedule and one report. The scripts have one `Cluster`, and each set-up keeps its RAM, addresses, volume and time limit.

## Where each check went

| in `tests/promises` | now |
|---|---|
| `Rig`, `Cli`, and "no process may stop by itself" | `stage/` and `cli.rs` in `rigs/chaos` |
| `Switch`: cuts, snaps, garbled bits, stalled links, the far node, a held writer | `network.rs`. It replaces the proxies of `chaos`, which could only cut |
| `load`, `callers`, `nbd`, the sweep | `mixed/`, as `--mixed light` |
| `crowd`, `succession`, `order`, the hoard | the same files in `mixed/`, as `--mixed full` |
| `busy` and `evidence`, with `PROMISES_BUSY` | `busy.rs` and `tally.rs`, as `--mixed busy` |
| `judge`: linearizable, torn, refused, swapped | `rigs/check/src/values/linearizable.rs` |
| `late` | `values/late.rs` |
| `judge`: no error, no wait over 5 s, every shard written within 5 s, and the excuses | `values/waits.rs` |
| `judge`: `where` lists one copy, and no audit finds anything | `values/mod.rs` |
| Settling within a minute and a complete audit after each fault; final reads after a kill of all | `local.rs` |
| `Kill`, `Freeze`, `Stall`, `Cut`, `Restart`, `FreezeCoordinators`, `CutNode`, `…WithLeader`, `CutWithNode`, `CutFrom…`, `Old…Disk`, `Empty…Disk` | the kinds of those names, held for 5.5 s as before |
| `Deaf`, `Mute`, `KillGateway`, `FreezeGateway` | `cut-inbound`, `cut-outbound`, `kill-node`, `freeze-node` |
| `Flap`, `Snaps`, `FullDisk` | `flap-often`, `snaps`, `flood` |
| `HostFault`, eight forms | `inject/hosts.rs`: `kill-host` to `cut-other-host-inbound` |
| `LaneFault`, eight | `inject/lanes.rs`, by the same names |
| `RollingRestart`, `Drain`, `StayAway`; `KillInDrain`, `Rotate`, `Reboot`, `NewLeader`, `BadCable` | `inject/operator.rs`: `checked-restart`, `drain-and-erase`, `stay-away-and-kill`; the others by their names |
| `Damage`, eleven | `inject/spoiling.rs`, by the same names |
| The upgrade's steps, and "no log says malformed" | `inject/upgrade.rs` |
| The eight `promises_hold_*` | `tests/chaos/mixed.rs`, with the same order, seed and settings |
| `cut_off`, `deleted`, `deposed`, `detached`, `lone`, `majority`, `one_way`, `planted`, `refusals`, `scrub`, `stranded`, `timings` | the same files in `tests/chaos` |
| `a_cluster_elsewhere` | `onecopy chaos mixed`, which now has a test |
| `PROMISES_SEED`, `_ROUNDS`, `_BINARY`, `_NEXT` | `--seed`, `--faults`, `--release`, `--next-release`. `deleted` and `lone` no longer repeat by a setting |

**What differs.** An old disk counts as two faults, and each must resume in 5 s. A run ends with two more audits. A freeze waits until it has taken effect.
A fault that needs the leader waits out an election, where it used to panic. Under the first load, a new connection now passes a cut of the way back, as it always did under the second.

| option | why it lost |
|---|---|
| One judge | Not built. The first needs a version in each answer, and NBD has none. Their rules for waits differ too, and each is the stricter somewhere: only one requires that all calls under way have ended, and only the other probes reads. |
| One load | Not built. It would change the workload of every test, and with it what they have found. |
| Calling `tests/promises` as a library | It leaves two launchers and two proxies. |

## The number of shards

The tests had eight shards for each server, as `up` gives. `init` gives 256 or more. These now have `init`'s number: the mixed load, the staged tests of `tests/chaos`, `cli_faults`, `cli_coordinators`,
the client's `faults`, and `cut_off`, `leases` and `pauses` of `history`. One of the two runs of damage keeps 32, so that a shard has many damaged blocks. None found a fault in the product.

| tried | result, on four busy cores |
|---|---|
| The first load of `chaos`, on a volume of 512 MiB | Two of two runs failed. One thread probes the reads of all shards in turn, so after a kill "reads took 5.8 s", though no call waited over 0.8 s. It keeps its few shards, and would need a team of probes. |
| `late_writes` | These tests never saw all 96 writes on their way at once, which their staging needs. A node has standing credit for 32 writes at each lane, and the 96 lie in six stripes of 16. So the staging works only if no lane has three of those. That is by reading; with 320 shards four failed again, and two more had not ended when the run was stopped. |
| `threads`, `cli_servers` | Some tests there count shards, or rely on where they lie. |
| PostgreSQL's `lost_hosts` | It served again after 6 s, of a limit of 10. The run was not finished, and that margin seemed too thin to take untested. |

A wrong guess: giving the new coordinator its credential before `add-coordinator` made the command choose the next id, and wait for ever.
