# A kernel block device

In a trial, MariaDB ran at a twentieth of a local disk's speed on the manual's recipe: a loop device over FUSE over QEMU's daemon over the gateway. `nbd map` removes
all but the last. No host that we have has the kernel's NBD, so **its speed is unmeasured**, and all below is from an emulated guest with Debian 12's kernel 6.1.

## Who talks to the kernel

| option | verdict |
|---|---|
| Run `nbd-client` against the gateway's socket | Not built. It hands its sockets over and exits, so the gateway would judge a process that is gone, and take each run for a new client. That is bug 1201 again. |
| The driver's `ioctl`s | Not built. They cannot replace a dead connection. |
| Netlink, through `neli`, with socket pairs | Chosen. There is no socket file and no handshake, and nobody else can connect. |

## An old kernel must not write

The client here is the device, with the page cache and the file system above it. The kernel keeps a *backend* string for each device until it is disconnected and its last user has
closed it, and gives out only devices that nobody has open. So a gateway needs no guess about processes:

- If no device has this volume's name, the new one has no caches, and may take the volume like any new host.
- If one has, the gateway goes on only in succession to the last, by its note. With no note, another volume's id or another attachment since, it refuses.

We thought of having a refused gateway disconnect the device, so that its requests fail instead of waiting. But a gateway in another mount namespace, with an old note, would then cut
a device that is in good use. So that takes `unmap --force`.

A stop under a mounted device leaves the volume attached, as a crash does. A socket's gateway detaches then, but that would let `onecopy write` in under the kernel's caches.

`unmap` must not end a device that a database has open raw, and `O_EXCL` shows only mounts. So it asks the kernel to disconnect at the last close, closes, and takes that back if the device is still there after 3 s.

## Timeouts

With several connections the kernel always has a timeout, and it is the only thing that sends a dead gateway's requests again. When it fires, the kernel closes that connection and repeats the request on
another, so an old write and its repeat could cross. The exclusive gateway already makes every request wait for the connections that were hung up before it, which covers that. We chose 15 s: less
shortens the pause after a restart, but a deep queue on a slow link would be cut again and again. Trims are limited to 64 MiB for the same reason.

Sectors are 4 KiB, as this kernel takes no more than a page. A write of half a block is a read and a write-if-version. No flush is offered, as every answered write is durable, which saves a round trip in each commit.

## What the guest showed

`tests/guest/run` takes its commands from the manual. Its cluster is laid out by `init`, and MariaDB commits one row after another.

| step | result |
|---|---|
| A server is killed; the gateway is killed; all servers are paused for over 15 s; a restart with growth and a trim | Commits went on after each, with no I/O error. |
| The guest is killed, and boots again | All 1,416 acknowledged commits were there. |
| Another host attaches while the guest has dirty pages and a waiting `sync` | Each `map` refused: with the note, without it, and after a forced unmap. The volume's bytes stayed as they were. |
| A snapshot under load | It needed a replay of ext4's journal. Its clone passed `e2fsck` after that, and had all 1,192 commits from before it. |
| A shutdown | It detached the volume. |
| One server on LUKS and one on a plain disk | Only the plain one showed a card's number. The other served it alone after a power cut, and did not start with a wrong key. Both ran where a sysctl forbids `reno`. |

## A connection that nobody read

In one run the very first read took 15 s. We guessed at a lost wake-up in the gateway, and found none. The clue came later in that log: the gateway's death ended five readers, on a device of four connections.

The driver reads each connection in a work item that never returns. When a kernel thread takes over 10 ms to start, the work queue's rescuer takes all the items that wait, and so runs only the first.
The timeout heals that, but the forgotten item can start later on the connection's replacement, beside its real reader. Two readers would split a reply between them. We did not see that do harm.

| option | verdict |
|---|---|
| One connection | It cannot happen then, but one thread would serve the whole device. |
| Wait between the connections | A new device takes all of its connections in one command. |
| Send the first byte of the first reply ahead, and see that it is read | Chosen. All replies begin alike. A device with an unread connection is made again before anyone is told of it, and reconnections go one at a time. |

It fired in the first map after one later boot, and the second device was sound. About 40 maps of a guest that had been running for a while never needed it.

**Unexplained:** in two of five starts of the unit, one of them after this change, the requests on both busy connections timed out once, some 2 s after the map. They were sent again and answered. Their readers were
alive. The host had four times as many threads to run as cores, and in one of the two logs the guest's clock stood still, so the emulator may have been paused. Ten more maps, each followed by the same reads, did not show it.

## An independent test

`tests/guest/run` held for `nbd map` at 701cbfb8, on a host with about eight times as many threads to run as cores. The first map there needed four tries, and 8 requests timed out before the load began.
A second guest then tried what that run leaves out, once each:

| step | result |
|---|---|
| `map` with no driver, not as root, with a read-only credential, or of another's volume | Each was refused, and named its cause. |
| A second unit beside the first, for 100 TiB under the name `my-db.v2` | Its last sector was written, read and trimmed. Stopping it left the first mounted. |
| A gateway in the background is killed while its device is open | The next `map` went on with the device. |
| `volume delete`, a shrink and `volume detach` of a mapped volume | Each was refused. |
| The three steps of a change of authority, under a mounted file system | Synced writes went on after each. |
| The manual's recipe, a second time | It made no new file system. It repeats the line in `/etc/fstab`, and the volume still mounted after a boot. |
| A power cut, and a boot with the cluster down | The unit kept trying, and ran once the cluster did. The mount had to be started, and had the synced 40 MiB. |

The kernel logged read errors of the second device's first sectors, at about the time that it was made or unmapped. They were not traced. Reading the recipe for LUKS found [1693](bugs/1693-the-luks-recipe-replaced-a-key.md).
