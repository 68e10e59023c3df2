"""A lone disk spoils a write, and another volume's writes wait behind it. That volume is deleted, and the server restarts.

Must hold (protocol, rule 45): the block reads right afterwards, and so does the retry, which is acknowledged."""

from disks import *

cluster = cluster_on_disks(2, faulty=["server-1"], limit_s=150)
client, disk, other = Client(cluster, 16, timeout_s=60), cluster.disks["server-1"], ctypes.c_void_p()
cluster.run("volume", "create", "other", "--size", "1GiB")
assert not client.library.onecopy_volume_open(client.node, b"other", ctypes.byref(other)), "set-up failed"
shard = cluster.ask("where", "v", 0)["shard"]
first = next(it for it in range(0, 1 << 17, 64) if cluster.ask("where", "other", it)["shard"] == shard)


def write_other(block: int) -> None:
    client.library.onecopy_write(other, ctypes.c_uint64(block), b"behind it" * BLOCK, None, None)


def stored_behind() -> int:
    return (disk.backing / "blocks").read_bytes().count((b"behind it" * BLOCK)[:BLOCK])


cluster.stop("server-0", how=signal.SIGTERM)
assert client.write(0) == "written", "set-up failed"
write_other(first)
disk.fail("write", "flip", file="/blocks", marked=True)
with ThreadPoolExecutor(5) as pool:
    write = pool.submit(client.write, 0)
    assert wait_for(disk.struck, 20, 0.001), "set-up failed"
    pool.map(write_other, range(first, first + 4))
    assert wait_for(lambda: stored_behind() >= 3, 20), "set-up failed"
    cluster.run("volume", "delete", "other", "--yes")
    time.sleep(1)
    assert not write.done(), "set-up failed"
    cluster.stop("server-1")
    disk.heal()
    cluster.start("server-1")
seen = client.check()
verdict(write.result() == "written" and not failures(seen), f"{write.result()}, and then {dict(seen)}")
