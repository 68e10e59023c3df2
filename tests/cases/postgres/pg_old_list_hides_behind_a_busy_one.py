"""A list of extents is written again from an older export. Another, 256 GiB further on, has had many writes since the last checkpoint.
The script writes the far lists itself, as filling so much of a volume would take an hour.
Must hold: the start is refused. Usage: SCRIPT BINARY PG_PREFIX [control]. In the control the far list has had no writes."""

from pg_replicas import *

GROUP, NEAR, FAR = 512 * 128, 1, 513
# The only extent of a fork in the agent's own tablespace, which no start frees.
ENTRY = struct.pack("<4I", 0, 9, 0, 4 << 28)


def stop_and_open():
    pg.control("stop")
    eventually(lambda: oc("volume", "detach", "pg", "--take-over").returncode == 0)
    return Node("pg")


def write_list(group, writes, entries=b""):
    assert node.write(group * GROUP, (struct.pack("<Q8x", writes) + entries).ljust(BLOCK, b"\0")), node.error()


small_cluster()
oc("volume", "create", "pg", "--size", "300GiB", check=True)
pg = Postgres("data", volume="pg", settings="autovacuum = off").start()
pg.do("create table earlier as select 1 n", "checkpoint")
node = stop_and_open()
older = node.read(NEAR * GROUP)
assert any(older) and not any(node.read((NEAR + 1) * GROUP)), "set-up failed: it is not the last list"
for group in range(NEAR + 1, FAR):
    write_list(group, 1)
write_list(FAR, 1, ENTRY)

pg.start().do("create table t as select 2 n")
node = stop_and_open()
assert node.write(NEAR * GROUP, older), node.error()
write_list(FAR, 1 if CONTROL else 1000, ENTRY)
if pg.control("start"):
    verdict(False, f"it starts, and the table has {pg.ask('select count(*) from t')} of 1 rows")
verdict("it has lost block" in (why := log_lines(pg, "FATAL")[-1]), why)
