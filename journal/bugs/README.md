# The open bugs

This is the long form of the [known issues](../../README.md#known-issues), with the way to avoid each. The other files here tell one bug's story each, open or fixed.
Each row has a test that is expected to fail, which [tests/cases](../../tests/cases/open.txt) lists under its number.

## Lost writes and wrong answers

The first four have no fix, as the same bytes also arise where the cluster must serve. They are among [the assumptions](../../docs/guarantees.md#the-assumptions).

| number | what happens, and when | how to avoid it |
|---|---|---|
| 162 | A node that is paused with all its clocks standing still, or cloned with its memory, may answer from old frames for 1.25 s. | Have the hypervisor set the wall clock on resuming. Clone no running node. |
| 103 | All the coordinators are set back, and so is every disk that they wait for. Old blocks are served. | Use a backup only through `restore`. |
| 140 | `restore` takes an older copy of a disk for the latest, if nothing that is left saw further. | Survey the original disks. |
| 112 | 0.2.0 or 317d1f6 is killed for an upgrade, a disk has dropped its last write, and its partner's is old or empty. Older blocks are served. | Stop servers with `SIGTERM`. |
| 115 | In an upgrade from 0.2.0, a disk had lost a write that its mirror never had, and the page in its place has the same CRC, in a store whose CRCs never repeat. [It is served](115-crcs-that-repeat.md#what-is-left), as 0.2.0 did. A mirror that [0.3.0 or 0.4.0 has salvaged](1071-a-newcomer-vouched-for-a-lone-page.md#a-salvaged-mirror-vouched-too) passes for one that never had it. | Stop 0.2.0 while it is healthy. |
| 1050 | An SQLite program sets a trace inside a transaction, or just before it asks for the time. A write to a temporary full-text table or R*Tree then fails, and the process freezes for 3 s. It can then read [an old schema or old rows](1050-a-left-over-first-page.md#what-is-left-and-why-no-refusal-works). So can one whose SQLite has no profiler. | Set a trace as the database opens. |
| 1201 | An old client of an exclusive NBD gateway is behind a relay. Or the gateway has lost its note, and the volume was deleted and made again. That client may [overwrite another host's blocks](1201-a-new-container-had-no-note.md#what-an-independent-test-found). | Use no relay. End a volume's clients before you delete it. |
| 4370 | A gateway is stopped under its client, and another host writes with no attachment: through a shared gateway that had been paused, or the library. That client is [served again](4370-a-woken-shared-gateway-leaves-no-trace.md), and may undo those writes. | Stop every shared gateway before you start a default one. |
| 127 | A mirror takes over, answers a read, and is lost before its term has begun. After `declare-lost --accept-data-loss`, [a write that it had dropped appears](127-a-merge-revives-dropped-writes.md). | Check the databases afterwards. |
| 3603 | After an accepted loss, a clone may show the original's later blocks if an old `blocks` file was put back without its directory. | Put whole directories back, or check the clones afterwards. |
| 4106 | Without a `restore_command`, a PostgreSQL copy in another cluster, or a promoted standby, can begin a timeline that the original has used, as with stock PostgreSQL. So can any copy or rollback before the upgrade to version 8 is finalized. An archive of both then stops, and an old standby can confirm commits that it lacks. | Set that command, and make the standbys of an abandoned history anew. |
| 4350 | An instance that has gone back passes a timeline that `pg_receivewal` never streamed. A recovery from its files [ends before the new timeline](4350-a-passed-timeline-cut-a-recovery-short.md), with no error. | Copy the histories to its directory, or take a new base backup. |
| 4356 | The `archive_command` replaces files, and there is no `restore_command`. A stand-in [replaces an abandoned timeline's history](4356-a-stand-in-replaces-a-history.md), and a recovery along that gives other rows. | Use a command that replaces no file. |
| 4081 | On servers of 0.6.0, a write that was under way can land after a rollback. | Upgrade and finalize before a rollback. |
| 4082 | A paused library of 0.6.0 can miss a rollback if its servers restart too, and then destroy later writes. | Stop or upgrade every older library before a rollback. |

## Security

| number | what happens, and when | how to avoid it |
|---|---|---|
| 204 | A running node that hears no coordinator and no true server believes someone who has a revoked server's key [for up to 13 s](204-revoked-keys-believed.md#closed-for-running-nodes), or for good until an upgrade from 0.4.0 is finalized. An idle one that renews no lease does so for 9 s from its next call. | Finalize the upgrade. |
| 215 | A node, even one that may only read, can fail an `audit` by showing copies that it was never granted. [No fix exists](215-invented-copies.md). | Revoke the node that the findings name. |
| 216 | A node that also has a server's key can stop a shard until `accept-loss`, unless that key has been revoked. So can a node with [a server's signature](216-a-false-proof.md) from a copy of the cluster, or from before a `restore`. | Revoke the key. Give a copy its own authority. |

## Crashes, growth, and states with no way out

| number | what happens, and when | how to avoid it |
|---|---|---|
| 886 | SQLite has no unwind tables, or is static and older than 3.39. `sqlite3_serialize` inside a transaction [never returns](886-sqlite-serialize-never-returned.md) if a block is lost, or its snapshot has been overwritten. | Use the backup API. |
| 1660 | A table fills the servers' disks before PostgreSQL [has a reserve of old WAL](1660-a-table-that-filled-the-disks.md#what-is-left). It cannot recover, and so cannot drop the table. | Add a server, or delete another volume. |
| 1117 | A PostgreSQL instance goes back to 0.4.0, whose first start is killed. This release then [takes its volume for damaged](1117-after-half-a-start-of-0.4.0.md). | Start it with 0.4.0 once more. |
| 309 | A discarded block costs each copy about 30 to 45 bytes of memory until its volume is deleted, or from 3 bytes if its neighbours went with it, as [forgetting it is unsafe](309-discarded-blocks-cost-memory.md). | Allow for every block that was ever written. |
| 893 | A disk with no byte free serves only reads, and its server cannot restart, on btrfs, or on XFS if it filled before the server noticed a `cp` of its store. | Free some space. |
| 3009 | Fifty replicas with a round every 10 s use up a cluster's ids in 37 days. | Give many replicas longer intervals. |

## Calls that wait over 5 s, or fail

No answer is wrong.

| number | what happens, and when | how to avoid it |
|---|---|---|
| 425 | Of only two servers, one goes on alone as their link stalls. A node that then loses it waits until either link works. | Run three servers. |
| 409 | A failover takes over 5 s if a sync of the coordinators' disks takes over about 600 ms. Losing their leader and a server at once takes 1.2 s and five syncs. Under steady writes, losing only a server takes [up to five syncs](409-slow-syncs-delay-a-failover.md). | Give them fast disks. |
| 412 | The coordinators' majority needs a slow link, as one is down or all are far apart. A failover then takes [over 5 s](412-a-leader-on-a-slow-link.md): with their leader lost too, 6.5 s at a round trip of 400 ms, and 12 s at 800 ms. It takes longer if their connections must be dialled again. From about a second on, that link makes no majority, and nothing is served. | Mend the link, or run five coordinators of which four are near each other. |
| 420 | A link is too narrow for the load, and no node can [show another server's to be twice as wide](../a-links-rate.md): all are narrow, or the nodes are far away, short of CPU, or on the slow one of only two servers. Calls queue and may time out. A queue of over a second costs a server its shards, even if all have one. | On `calls-queue` in `status`, lower the load or drain that server. |
| 1079 | All disks' syncs, or all links between mirrors, turn slow at once under hundreds of writers. [Credit is halved](1079-credit-collapses-on-slow-syncs.md#left) until that shows no queue, so with syncs of 600 ms, writes can take 6 s or more meanwhile. | Keep the default `timeout`, or a longer one. |
| 473 | A server's lane gets no CPU at all for 750 ms. It [counts as hung](473-a-starved-lane-loses-its-lead.md), so its shards fail over and are resynced. A host that withholds a third or more of the time, in long pauses, does that [again and again](473-a-starved-lane-loses-its-lead.md#a-host-that-withholds-its-time), and leaves them with one copy meanwhile. | Run no other heavy work on a server's cores, and use no oversubscribed host. |
| 310 | All servers restart at once under 500 nodes or more, or hundreds of busy nodes start at once, with almost no CPU to spare. The nodes [reconnect so slowly](../a-crowd-of-nodes.md#left) that calls time out. | Restart one failure domain at a time. Give the servers more cores, or pause some nodes until it is over. |
| 2701 | Calls wait 6 s while a node's round trip grows by 50 ms a second. | Stop or drain that server. |
| 2314 | A write that waits for a snapshot's old bytes stops its node's others, if a connection has ended under it. | None. |
| 3203 | On a crowded host, a leader behind a blinking link may still put sound servers out. | Stop that coordinator. |
| 4380 | If a firewall resets a server's links and a node runs on its host, it takes shards alone, and other hosts' calls fail. | Remove the rule, or stop that server. |
| 4401 | From 200 ms away, `snapshot create` fails beside a frequent replica of the same volume. | Run the command nearer to the servers. |

## Smaller promises

| number | what happens, and when | how to avoid it |
|---|---|---|
| 721 | A bulk load uses up a server's cores, or a flood of writes its disks. Another volume's writes then take [about four times as long](../neighbours.md), and beside such a flood their slowest take ten times or more. | Give the servers more cores, or keep fewer of the load's calls in flight. |
| 347 | A fork takes over 250 ms, and lands just as another thread opens a connection. Or a program's first connect comes during a fork. [The child keeps those open](347-sqlite-hung-a-fork.md), so if the parent dies, the servers take it for frozen and wait out its lease. | Keep fork handlers short and connect before forking, or have the child `exec`. |
| 348 | A debugger stops one thread of a server just while that holds a lock of the store, or sends to a coordinator. [The other lanes stop too](348-a-lane-stopped-under-a-lock.md). If the partner is dead, calls wait until the thread runs. So do new connections, if it stops the main thread. | Stop no single thread of a server that has last copies. |
| 932 | If an SQLite program sets `SQLITE_LIMIT_ATTACHED` to 0 inside a transaction, [the old limit returns](932-nine-small-defects.md) at its end. `PRAGMA "main".page_count`, in that very spelling, copies the database. | Set limits outside transactions, and leave the quotes out. |
| 520 | With `--shared`, the NBD gateway drops unanswered writes that came before `NBD_CMD_DISC` if the client closes at once, as [they must not land late](520-nbd-at-the-end.md). | Wait for the answers, or for the gateway to close. |
| 1078 | A server hands its shards over and stops, and its heir dies with no write made. `declare-lost` [calls them at risk](1078-a-false-risk-after-a-hand-over.md), though no write is lost. | Add `--accept-data-loss`. |
| 402 | A retried write ends as "outcome unknown" if over 5,120 other programs have written to its shard meanwhile. | Keep programs connected. |

## Seen, but with no test yet

- **Hundreds of servers can overrun the coordinators' network.** If it cannot carry even their leases, every call waits. [Scale](../../docs/scale.md#what-a-large-clusters-coordinators-need) says what they need.
- **Many shards on a server that is short of CPU** [once made calls wait 20 s](../promise-check-10.md#what-broke). Three repeats since the fix of 909 have not.
- **1290.** A lone disk that spoils a write [can lose that block](1290-a-deleted-volume-hid-a-spoiled-write.md), if another volume is deleted and the server restarts meanwhile. That is left only for a server with data from 0.4.0 or earlier, until its first start after `upgrade finalize`.
- **On a crowded host,** a server whose syncs take 25 ms longer than a partner's [may be put out as `disk-slow`](../release-check-of-0.6.0.md#after-the-last-fixes) while volumes are made in a stream.
- **1203.** Under 300 nodes, a server that was starved of CPU once passed its [bound on memory](../../docs/load.md#memory) by 3 MiB. Its test fails when that recurs. Leave a container some room above the bound.
- **By reading,** these fixes leave a rest. [2603](2603-nbd-map-deadlocks-after-a-growth.md): an outage that begins inside the resize can still hang the device. [3508](3508-a-gap-outlasted-its-cause.md): a gap in the segment where recovery starts needs a restart.
  [4040](4040-a-loss-made-zeros-of-a-flattened-clone.md): a clone that was flattened before version 8 can still read as zeros after an accepted loss. [4044](4044-a-fold-without-a-mirror-cost-a-clone.md) protects only snapshots that a clone reads through.
  [2802](2802-revoked-txt-and-one-coordinators-word.md): a server that has missed a revocation in every way obeys that administrator. [4041](4041-a-drain-hid-copies-that-were-set-aside.md): a server that is down during its drain cannot say what it has set aside.
- **[3602](3602-a-passing-read-fault-costs-a-snapshot-a-block.md).** A passing error of the only disk that has a block's bytes can still cost a snapshot that block. So can one of both disks during a replica's round, a rollback, a promotion or a shrink ([4240](4240-two-bad-sectors-stopped-a-replica.md)).
- **310 also shows under 300 nodes** if the host withholds a quarter of its time or more. There `all_servers_restart_under_a_crowd.py` failed its set-up in 4 runs of 4, and in 1 of 1 before the fixes of 0.7.0. So it is an expected failure again. CI only demands that no answer is wrong and no process dies.
- **With only two cores for a whole cluster,** [calls wait 5 to 11 s](../chaos-on-too-few-cores.md) at a server of one lane while shards move. So they do in 0.6.0.
- **After a pause of 12 s,** `snapshot create` and `volume delete` can still [blame a sound cluster](4150-a-paused-command-blamed-the-coordinators.md). Run them again.
- **By reading,** a credential that may write any volume can raise the counter of another PostgreSQL instance's timelines.
- **Under overload, once each:** the case of 893 could not read a full disk within 3 s, and a coordinator that was restarted in an upgrade did not vote within a minute.
- **With 4,096 shards, the first upgraded server** had not resynced from its partner of 0.6.0 after 45 s, in four runs on a starved host. It was not run again after the fix of 3303.
- **By reading,** [4333](4333-an-older-service-overwrote-a-promoted-volume.md) is left if a second service of 0.6.0 takes over from a paused one, and for a paused `promote` of 0.6.0. A subscriber that was rolled back, and streams a little from a standby that lags, keeps its subscriptions.
- **By reading,** an idle cluster of two servers still trusts a reset link (4000), and two wiped sectors of a canary still pass for a backup (3507). A long rollback or round fails at its end if all coordinators are replaced meanwhile. A heartbeat outgrows its frame past about 7,000 unsettled shards on one link.
- **By reading,** a clone's credential can tell whether an ancestor has any block in a shard (2809). Dozens of SQLite processes that hold locks still saturate block 0 (4021).
- **Beside a half-dead coordinator,** one whose host has rebooted still needs that third, and `status` does not warn of a follower that drops large packets (3201).
- **4443.** If some of a server's connections stall one way, calls [can wait for as long as that lasts](4443-a-stalled-connection-holds-calls.md). One of `chaos`'s tests shows it now and then.
- **In the simulator,** [three seeds of 100,000](4440-three-seeds-of-100000.md) fail a call or hold it for 5 s.
- **From 350 ms away,** `snapshot create` still fails, and blames a primary (2407).
- **897.** A write once took 7.5 s beside damage. Five later runs had no call of over 2.1 s.
- **A server that had been lossy took its shards back,** and one node's calls [waited 3.2 s](../promise-check-15.md#what-failed). It did not recur in 24 further spells.
