"""A slot that nobody reads keeps WAL until the servers' disks are full. The operator follows docs/postgresql.md.
Must hold: PostgreSQL commits again with no new disk and has its rows, and another volume takes writes.
Usage: SCRIPT BINARY PG_PREFIX [deleted|snapshot]. With `deleted` the slot's directory is deleted. Otherwise the host is lost, and
max_slot_wal_keep_size is set. With `snapshot`, one has all that WAL, so a start that is refused must name it."""

from pg_replicas import *


def works(*statements):
    return not pg.ask(*statements).startswith("FAILED")


def write_wal():
    return works("select pg_logical_emit_message(true, '', repeat('w', 8 << 20))", "checkpoint")


def takes_writes():
    return all(oc("write", "neighbour", 16 * k, data=stamp(k + 1)).returncode == 0 for k in range(10))


for k in range(3):
    os.mkdir(f"server-{k}")
    subprocess.run(f"mount -t tmpfs -o size=200m none server-{k}".split(), check=True)
    atexit.register(subprocess.run, f"umount -l {DIR}/server-{k}".split())
cluster(settings='threads = 1\npoll = "0s"\ntrial = true\n')
new_volume("neighbour")
pg = Postgres("pg", volume=new_volume("pg"), settings="max_wal_size = 48MB\nmin_wal_size = 32MB").start()
pg.do("create table t as select 1 n", "select pg_create_physical_replication_slot('forgotten', true)")
if "snapshot" in sys.argv:
    assert all(write_wal() for _ in range(18)), "set-up failed: the disks are full too soon"
    oc("snapshot", "create", "pg@kept", check=True)
    # The room that is left must not go to WAL that is newer than the snapshot.
    node = Node("neighbour")
    assert not all(node.write(1000 + it, stamp(it + 1)) for it in range(40000)), "set-up failed: there is room"
assert not all(write_wal() for _ in range(80)), "set-up failed: there is room"
assert within(60, lambda: log_lines(pg, "max_slot_wal_keep_size")), "no message gives the way on"

pg.control("stop", "-mimmediate")
if "deleted" in sys.argv:
    shutil.rmtree("pg/pg_replslot/forgotten")
else:
    shutil.rmtree("pg")
    agent("rebuild", "pg", "pg")
    with open("pg/postgresql.conf", "a") as settings:
        settings.write("max_slot_wal_keep_size = 0\n")
if "snapshot" in sys.argv:
    if not any(pg.control("start") for _ in range(2)) and not log_lines(pg, "snapshot delete pg@kept"):
        verdict(False, f"no refusal names the snapshot: {last_words('pg', 3)}")
    print(*log_lines(pg, "FATAL:  onecopy")[-1:])
    pg.control("stop", "-mimmediate")
    oc("snapshot", "delete", "pg@kept", "--yes", check=True)
# A rebuilt directory may learn only from its first start that the disks are full.
if not any(pg.control("start") for _ in range(2)):
    verdict(False, last_words("pg", 3))
state = pg.do("insert into t values (2)", "select sum(n) from t", "select wal_status from pg_replication_slots").split()
expected = ["3"] if "deleted" in sys.argv else ["3", "lost"]
verdict(state == expected and within(60, takes_writes), f"the rows' sum and the slot's status: {state}")
