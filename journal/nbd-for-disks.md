# NBD for disks and file systems

## The problems

Tried as a machine's disk, the gateway had three faults. An outage of 30 s gave ext4 an I/O error. Two hosts on one qcow2 image lost 50 of 101 writes inside it.
And `qemu-img` took half an hour to copy a volume of 1 TiB that held 64 MiB.

## An outage is a wait

A block device has no caller who can retry, so the gateway has no timeout unless it is given one.

## One host

`--exclusive` uses the engines' attachment, now a type of its own, with the gateway's ordinary cache. It refuses a living holder and replaces a silent one.
To take over from a living one would let two supervised gateways throw each other out in turn. It is not the default, since earlier releases promise that gateways can share a volume.

## Block status

A hole must be true when it is answered, and "data" is always safe. So a connection remembers only where it saw data, and lists a range afresh for each hole.

| option | verdict |
|---|---|
| List the whole range for each request | qemu takes one extent and asks again for the rest, so a scattered volume would cost the square of its size. |
| Exact holes, block by block | A listing asks every shard, which takes longer than reading a short hole. |
| Remember holes too | Another gateway's write would be missed. |
| **Units of 4 MiB, and list only up to the next known data** | Chosen. |

The others were not built. A range past the end of a volume that has shrunk counts as data, or a copy would end in zeros and succeed.

**With 256 shards it stopped working.** A copy of 1 TiB that holds 64 MiB had not begun after 20 s. The first guess, that the shards were asked one at a time, was true but changed nothing when it was mended.
Half of the profile was in the index: a region's listing walked on through every empty region to the next stripe, and only then saw that it had left. More shards mean more empty regions.

| change | the copy, on three busy cores with a debug build |
|---|--:|
| End the walk at the region's end | 13 s |
| Also let the index find the next region that has something | 17 s, so it was not kept |

What is left is two wakeups in a server for each shard and request. One query for all of a lane's shards would end that. `qemu-nbd` takes 0.3 s.
