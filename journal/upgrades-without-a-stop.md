# Upgrades without a stop

Every release up to 0.4.0 needed a full stop. A hello named one version, and the first start converted the disks. Whatever 0.4.0 leaves out of its handshake can never be added,
so the work was to find what an old build must already do. The mechanism is in e8254040, and its rehearsal in 319dbbaf.

## How a message grows

Postcard writes no names or lengths, so one more field breaks every older reader. These options were weighed, and only the last was built:

| option | verdict |
|---|---|
| Tagged fields, as in protobuf | A tag and a branch for each field of every miss, for ever, and a new codec for every type. |
| Only new variants | A field of `ShardEntry` would need a second copy of each message that holds one. |
| A tail that old readers skip | It reaches no nested type, and gives up the check for bytes left over. |
| Everybody speaks the cluster's version | Each connection must switch at the finalize, and no older library outlives that. |
| **Each connection speaks the newest version that both ends know**, and `Since<N, T>` is absent below N | It reaches any depth, nothing switches, and an old library goes on. |

Serde gives a field no context, so the version is in a thread-local while a frame is coded. Outside that it is the first version. The reverse default is cheaper,
but a type that is also stored, such as `MapMark`, would then have put a new field on the disk before the finalize.

The limit is no cost at all. Callgrind counted these instructions to encode and decode one read request, with fat LTO:

| build | with no version | in its link's version |
|---|--:|--:|
| 0.4.0 | 693 | 693 |
| the invented next release, whose address has a checked field more | 736 | 777 |

## When the version rises

A process can be set back between any check and the commit. So no promise rests on the check. Each process hangs up on older builds before it acts on a version, and the check only spares an outage.

| option for the check | verdict |
|---|---|
| Each start records its build in the map | It would let a finalize pass a server that is down. But nothing says what is installed there by now, and each start would need a commit. |
| Two phases, in which each directory first pledges | A failure in between leaves some hosts with no way back, and an empty disk still slips in. |
| **Ask who is connected** | Every server and node already has a link to each coordinator. The servers add the nodes that reach none. |

A coordinator hangs up once its log has the entry, and not once that is applied. Otherwise a new leader could send later entries to an old follower, without their new fields, and two logs would differ at one index.
The price is that a finalize with no answer must be repeated, and not rolled back.

`identity.toml` has no `version` until the first finalize. Release 0.3.0 takes an unknown key there for damage, and advises deleting the file.

## The second build

A `cfg` or a feature would put test code in the product, and break whenever someone wrote a struct's literal. So `cargo xtask next` edits a copy of the source. It grows the types that nearly every message has,
so a call site that forgets its link's version misreads at once. From nothing it took 24 core-minutes on a busy machine. It runs beside CI's other builds.

`cargo test --test promises -- --ignored --nocapture timings::an_upgrade` upgrades 3 coordinators and 4 servers, goes back, upgrades again and finalizes, with three kills. It has libraries of both releases, and checks every answer.
These are five runs of debug builds, on 3 cores of a machine with a load average of 40 to 90. Each had about 60,000 calls, and none failed.

| the longest call, in ms | 1 | 2 | 3 | 4 | 5 |
|---|--:|--:|--:|--:|--:|
| in a restart | 183 | 159 | 150 | 158 | 178 |
| in the finalize | 65 | 51 | 93 | 77 | 88 |
| after a kill | 445 | 400 | 420 | 467 | 722 |

The first measurement used the whole promise check, and gave up to 1.5 s. That load also kills nodes, freezes a gateway and holds its traffic, and a failover waits for a dead node's lease of 1.25 s. CI keeps that load, with its usual limit.

That gateway died in one run of 24, and its log was lost. We looked for a panic, and found none. Two frozen gateways then died in a stress run, of SIGHUP: the shell that had started the run in the background had ended, and so orphaned their process group.
A stopped `sleep` died in the same way, while a running one lived, and so did a stopped one in a group of its own. That is the likely cause, so each process of the check now has its own group.

## The record of formats

| option | verdict |
|---|---|
| A golden sample of each message | It misses whatever nobody wrote a sample for. |
| Tracing serde | It needs a list of roots in each crate, and samples for the types that validate. |
| **Reading the source with `syn`** | It finds private and new types by itself. It also fails on a rename, and sees neither a tuple built at a call site nor a change of meaning. |

The rehearsal between two real releases, in CONTRIBUTING.md, is for those.

## A file system over NBD

The test's machine had no NBD driver, so the recipe goes through FUSE and a loop device. The first test ran the daemon in the mount namespace of the file system. Killed last, it unmounted that, and waited for itself for ever.

## Leaving 0.4.0's servers behind

**Problem.** Several calls and tunnels were held back until version 6, only because a peer might run 0.4.0. But its libraries, and clusters that were never finalized, still need version 5.

| option | result |
|---|---|
| Raise `ClusterVersion::OLDEST` | It would refuse those libraries and clusters too. |
| Refuse only servers and coordinators, by their credential | Chosen. Six checks of the version went, for 14 lines net. |
| Also make the `Since<6>` fields between servers plain | It saves no line, and needs an edit of a released version's record. |

We had expected more to go. Most checks of version 6 guard something stored, or a rule that a 0.5.0 in version 5 does not follow yet, such as a handover's epoch. Those stay.

**Checked** with real builds. A server, a coordinator and a command of this release each named both versions when they met a cluster of 0.4.0, and so did a server of 0.4.0 that met this one.
After one stop, that cluster served 0.4.0's library, before and after a finalize from version 5 to 7. From 0.5.0, one run of the rolling upgrade, back and on again, had 309,271 calls, all linearizable, and a longest wait of 1.72 s.
