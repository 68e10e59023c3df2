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

RESULTS
