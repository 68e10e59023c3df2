# 1201: a gateway in a new container let its old client destroy another host's files

**Found by** a review of 0.5.0, with `nbd_new_container_forgets_its_note.py`.

**How it showed.** A gateway's container died while QEMU lived on outside it. Another host synced 20 files. The container was made again with a new name and an empty directory,
QEMU reconnected, and all 20 files were lost, in 2 runs of 2. `e2fsck` found nothing wrong.

**Cause.** Only [a note on the host](846-a-restarted-gateway.md) knew that a client might come back, and a gateway with no note took itself for new. Losing a file made it less careful.

**Fix.** The coordinators' log has three bits for a volume: whether the latest run of gateways may have clients, whether the one before had, and whether an earlier one had.
Every attachment counts as having clients until it detaches and says otherwise, so a crash needs no record, and no client costs an order. A restore sets the third bit for every volume.

While that bit stands, a gateway serves only processes that started after it, or that its note lists. `volume forget-clients` clears it.
The second bit is what lets one restart with no note go on: whoever follows directly is either that host or its heir, and no write has come between.

| option | why it lost |
|---|---|
| The coordinators keep the boot ids or names of such hosts, and refuse those | A container may get new ones. The third host of the case has the same boot id, and would be refused. |
| Refuse every gateway with no note, until the operator's word | It is the only rule that also covers a relay. But the manual's recipe would stop at the second host that ever died, and so would a rebooted host. |
| Refuse by the socket's path | Every host of the recipe has the same path, and a container's may change. |
| Keep each client's process in the log | It costs an order for each client, and a gateway in a container often sees no process ids. |
| Delete the note | It is all that tells a restart from a second host, so every second restart under a client would need the operator. It also guards a cluster before version 7. |
| Trust a note from another boot, for succession | A directory that moves to another machine with its pod, and back, would let the first machine's client in. |
| Answer an old client with errors | A client that is in fact current would lose its file system. A closed connection leaves QEMU waiting for the word. |

None of those was built.

**Tests.** `tests/cases/run 1201`, with a new name, a new boot id, and a client that the gateway cannot see. `a_gateway_with_no_note_serves_no_old_client…` and `it_serves_any_client_if_nobody_came_between…` in tests/nbd.rs,
and the table in `stranded.rs`. Two older tests let their own process back in once the note was gone, which was this bug; they now expect the refusal and its way on.

**Cost.** A read of the map at a start. After a crash and two changes of host, a client that is older than its gateway, or hidden from it, needs the operator's word once.

**Left.** The gateway sees only the process that connects. A relay's new process, in front of old caches and at a gateway with no note, sends what a rebooted host's client sends, and that must be served.
Containers that share their name, their socket's path and their host's notes still pass for one another. Nothing is remembered of an attachment that ended before version 7 was finalized.

## What an independent test found

`nbd_old_client_passes_for_new.py` stages three forms, each of which overwrites the other host's block and is expected to fail.

| form | why it is not refused |
|---|---|
| `relay`: the one above | A rebooted host's client looks the same. |
| `hung-up`: a relay's link breaks, and the gateway is then stopped in good order. No file is lost, but the note lapses. | The gateway sees a process hang up and end, as when a client is killed. Keeping the note for those would refuse every volume that returns after one. |
| `imported`: the note is lost, and the volume is deleted and imported under its name | The bits go with the volume's id. Bits kept by name would stay for every deleted volume whose engine was not detached by itself, and would still miss a gateway that is pointed at another volume. |

Random histories of three hosts found no other. They mixed kills, pauses and stops of gateways, lost notes, `volume detach`, `forget-clients` and restarts of servers and coordinators.
Outdated clients tried 124 times in two runs, and none was served. No new client was refused.
