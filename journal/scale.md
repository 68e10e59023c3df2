# From one machine to a thousand

The figures are in [machines-of-0.2.0.md](machines-of-0.2.0.md). This is how we got them, and what we got wrong.
The sections up to the second round are of 0.1.0.

## Driving many hosts

`bench` had one table of versions in shared memory, which hosts cannot share. Three ways to keep the check:

| option | for | against |
|---|---|---|
| Independent runs with one seed and start time, merged afterwards | no port | Fill, warm-up and audit need barriers. No read is held to another host's write. |
| Nodes send every read to one checker | flat cost for each node | It must keep every version's history, and sees every local hit. |
| Nodes join one run, which passes acknowledged writes on | no clocks; the same orders and ledger | Blind for about 0.3 s. The run's traffic is writes times nodes. |

We built only the third. It cost the run's host 31 MB/s with 249 nodes, and would not do for 2,500.
We did not run `chaos record` beside it at these sizes, so
linearizability within 0.3 s has been checked on a [dozen machines](separate-machines.md) only.

The first version had both ends show the administrator's credential, and failed at once: those certificates cannot be
dialled. The run now shows a coordinator's, which leaves that rule as it is.

Reading the servers' counters moved to its own thread. A silent server holds a reading up for a second, and would have held
up the news just when it matters.

## The steps

1. The simulator, with 250 nodes and 750 servers: passed, with a longest wait of 0.77 s.
2. 48 machines, then 12, 48 and 200, then a frozen domain of 8 on the 200 as a rehearsal (1.30 s).
3. 150 servers and 50 nodes as processes on one busy machine, at 10,000 reads a second: clean. This came out of turn, as a
   last check of the build for the next step.
4. 1,000 machines, once, at cc16166.

No step found a wrong answer, a false failover or a wait over 5 s.

## What limits 48 machines

A node's thread was at 100%, so we blamed it, and then TLS. Both were wrong. Three nodes on each machine gave 299,000 reads a
second against 378,000 for one, and no encryption gave 343,000. The thread is busy because it polls. That leaves the tunnel.
Asked for 500,000, the cluster gave 339,000 and fell 4 s behind in 15, so the server was lost at a rate that it could hold.

## The tail at 200 machines

At 1,000 reads a second for each node, p99 was 8.5, 12.6 and 25.5 ms. Nodes were themselves 13 ms late at p99, and sent 3,030
packets a second against 1,700. We guessed at lease renewals, which can all leave in one tick, and sent them along with
requests instead (5bbb0bd).

| 200 machines | packets/s | p50 of misses | p99 | late at p99 |
|---|--:|--:|--:|--:|
| renewals from the tick | 3,030 | 1.38 ms | 25.5 ms | 13.3 ms |
| along with requests | 2,930 | 1.24 ms | 25.6 ms | 14.5 ms |

The tail did not move, and the median moved by less than runs differ, so cc16166 took it out. The extra packets are probably
bare acknowledgements: a connection that carries 7 requests a second has no next request to put one in. We did not confirm
that, or find the cause of the lateness. At half the load it is 0.9 ms, which points at a full core.

The half load was chosen after the first had missed the goal, and missed it too, so the manual shows both. Its three runs
had the experiment compiled in. The runs at full load, and those of Larkspur's shape, are from 9a67e6c.

## Worries that came to little

- **Every node dials every server.** 186,000 TLS connections, and 16 GiB filled, took about 6 s. They cost a node about 30 kB
  each. The renewals on them are the real cost: 2.1% of a core with 150 servers, and 4.8% with 747.
- **Floors every 100 ms from lone primaries.** With 608 shards alone, the leader went from 8% of a core to 13%, and its
  machine, with the tunnel, from 47% to 85%. That is little room on one core, and it grows with the shards that are alone.

## The second round

The limit of 48 machines was packets, not bytes: see [packets.md](packets.md). `audit` now works [in slices](audit.md).

**The tail at 200 machines was polling.** We cut a node's packets from 3,030 a second to 2,390, and p99 stayed at 25 ms, with nodes 12 ms
late. So that guess was wrong twice. Then we set `poll = "0s"` on the same machines:

| 200 machines, 1,000 reads/s a node | p50 / p99 of misses | late at p99 | a database machine's CPU | a server's |
|---|--:|--:|--:|--:|
| polling | 1.54 / 25 ms | 12.3 ms | 78% | 43% |
| not polling | 1.49 / 13 ms | 1.5 ms | 41% | 22% |

The tunnel needs the same one core, and outranks us. Its turns are short, so the rule that stops polling after long yields
did not help. A machine with one processor now never polls (b7ab9ca). The growth runs are of da10645. We added bare TCP in the same
pattern as a control, since a larger set of machines is likelier to have a slow one.

**An idle node** spent a fifth of its time in the tick, looking at every shard of every link. A link now says when it next needs a look.
With later renewals that took it from 7.0% of a core to 4.4%. On another set, 0.1.0 took 4.4%, and the later renewals alone 3.8%.
We did not run 1,000 machines again.

**The lost server at the goal's rate** ran six times, and the manual shows all six. Set A ran b7ab9ca, B 7daf00a and C a7c7bc9.
When B fell far behind we suspected our own changes, and then polling:

| on set B, `--rate 700k` for 15 s, no fault | reads/s |
|---|--:|
| as it was | 418,000 |
| `poll = "0s"` | 428,000 |
| two servers' machines replaced, whose hosts took 1 and 1.5 of their 4 cores | 506,000 |
| then set A's code, twice | 484,000 and 434,000 |

It was neither. B's third run with a loss came after that replacement. On B and C, flat out, we came within 4% of bare TCP, checks included. We
did not measure it on A. The nodes that fell behind differed from run to run, and used less CPU than the rest. That fits a hot
row on a slow server, but we did not trace one.

## Not done

- Several writes to one block in flight at once. Rule 4 forbids it, and each write must get its own version.
- The coordinators' 8,192 connections, and passing map changes on. Raising the first is of no use until the second is solved.
- Just after forming, `status` can say HEALTHY above a warning that some shards are not yet in full service.
