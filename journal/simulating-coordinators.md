# Simulating the coordinators

Changes of the set were tested only by killing and freezing real processes, a few dozen times a run, with no partitions and no
way to replay. The main simulator has the coordinators as one service, so it could not help.

## How to run real Raft from a seed

| option | verdict |
|---|---|
| Model the coordinators in `rigs/sim` | It would test the model. The risk is in recovery and succession around a library. |
| turmoil, or tokio's scheduler on a paused clock | tokio wakes the readers of a `watch` in random order, and seeding that takes `--cfg tokio_unstable` for the whole build. turmoil needs the same. |
| **tokio's paused clock under a scheduler of our own** | Chosen, and the only one built. It draws among the woken tasks, so the order of wake-ups does not matter, and killing or pausing a process is a filter on its tasks. |

The production code gave up little: `host.rs` holds the socket, the wall clock and the dice, and every `select!` is biased.
Sockets, TLS, map links and `run`'s threads stay outside, with the tests of real processes. A seed costs about 0.13 s of CPU.

## What it finds

Without `CoordinatorRecovers` or `LastEntryEndsSet`, the history splits within the first two seeds. These were removed by hand:

| change | of 300 seeds |
|---|---|
| A leader answers a listing without confirming itself | 38 `lost` |
| After a stop of all, each starts from its own log | 9 `two histories`, 6 panics |
| A leader hands out an image without committing first | 2 panics |
| It confirms that image by heartbeats only | none |
| Recovery keeps the image's vote, not the highest | none |
| Recovery does not ask twice whether a peer restarted | none |

The last three got [scripted tests](bugs/160-coordinators-notes-and-recovery.md) later. `RequestsNameSet` is between: without it seed 200 split the history at a6449b3. Then an
unrelated change of timing hid that for 2,000 seeds, and aiming the ends of faults as well as their starts brought it back only to
one seed in 1,000. So the test looks for the crossing request itself. By 0.2.0 none of the first 4,000 seeds split, so a list of
lucky seeds would not last. `sim/straggler.rs` scripts the case instead: it splits in 101 of 300 seeds without the guard, and in none with it.

The code as it is passes the first 10,000 seeds: 263,503 simulated seconds, 140,590 faults, 61,985 changes of the set and
598,862 volumes (`SEEDS=0..10000 cargo test -p onecopy-coordinator --lib the_set -- --nocapture`).

## What real processes found

The simulation checks that a change ends, and not how soon. `chaos` showed that most changes stopped the map for 1.6 s, with no
fault at all. The leader ends its set as soon as it has committed, so a follower often never hears of the commit. It waited for a
second of silence before it looked around, while the new set waited for it and its pauses grew. Yet that set was asking it how it
stood all the while, and each request names its generation. Now such a request starts the search.

| from the first that knows the new set, to its first leader | median of each run | worst | over 1 s |
|---|---|--:|--:|
| before | 1.57, 1.65, 1.61 s | 1.82 s | 47 of 60 |
| after | 0.22, 0.22, 0.20 s | 0.73 s | 0 of 60 |

These are from the coordinators' logs of `onecopy chaos --kinds replace-leader --faults 20 --servers 2 --nodes 2 --rate 200
--threads 1`, seeds 1 to 3, with both builds at once on a busy machine.

A newcomer's address comes from the coordinators, so running processes reach it past `chaos`'s proxies, and a later cut would leak.
Telling callers apart at one shared proxy needs a search of `/proc` for each connection. Instead every process is restarted on a new
file before the next partition. The first version of that broke "no old copy": the nodes that it had stopped in good order had no
recorded end, so they seemed to heed their last primaries for ever. One leak stays: in `cut-in-change`, the old leader can still dial
the newcomer.
