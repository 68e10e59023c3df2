# 2603: `nbd map` deadlocked on Linux 6.12 after the volume had grown

**Found by** the tests of the connectors after 0.6.0, case connectors/nbd_map_hangs_after_growth.py, which runs an emulated guest and is now its test. The gateway and `nbd unmap --force` stayed in state D.

**Cause.** One command gave the kernel the new size and the first connection. It sets the size first, and for that waits for all requests, which waited for that connection.

**Fix.** The connections come first, and the size by itself. A request that stalls during that wait ends a connection every 15 s, and none can be replaced meanwhile. So the gateway sets the size only once the dead gateway's requests have been sent again, and every shard has just answered.

Raising the kernel's timeout for that moment lost: requests keep the timeout that they began with, and a crash just then would leave some waiting for good.

**Cost.** On a busy device, `map` takes up to 16 s longer after a growth, while requests go on.

**Left.** A long outage, or the gateway's death, that begins within the milliseconds of the resize itself can still hang the device. The driver has no other way to set a size.
