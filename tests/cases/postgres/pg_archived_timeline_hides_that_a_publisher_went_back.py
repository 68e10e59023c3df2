"""A publisher archives its WAL, and has a `restore_command`. It was rolled back once, and its subscriber got a new slot and a new copy.
It is rolled back to the same snapshot again, and rolls forward through the archive as a standby. It is restarted, and then promoted.
The archive lacks the last commits, which the subscriber has had.
Must hold: the subscriber gets every later commit, or its subscription fails (bugs 2508 and 4101).
Usage: SCRIPT BINARY PG_PREFIX [control]. With `control` it is not restarted."""

from pg_replicas import *

small_cluster()
must("mkdir", "archive")
must("initdb", "-N", "--auth=trust", "--wal-segsize=1", "pg")
settings = """wal_level = logical
archive_mode = on
archive_command = 'test ! -f ../archive/%f && cp %p ../archive/%f'
restore_command = 'cp ../archive/%f %p'"""
oc("volume", "create", "pg", "--size", "4GiB", check=True)
pg = Postgres("pg", 5501, volume="pg", fresh=False, settings=settings).start()
reader = Postgres("reader", 5502, settings="wal_retrieve_retry_interval = 300ms").start()
for it in pg, reader:
    it.do("create table orders (id uuid primary key default gen_random_uuid(), site text)")
pg.do("create publication feed for table orders")


def subscribe():
    reader.do("drop subscription if exists feed", "truncate orders")
    reader.do(f"create subscription feed connection 'host={DIR} port=5501 dbname=postgres' publication feed")
    await_true(reader, "select bool_and(srsubstate = 'r') from pg_subscription_rel")


def roll_back():
    pg.control("stop", "-mimmediate")
    shutil.rmtree("pg")
    if not eventually(lambda: oc("snapshot", "rollback", "pg@before", "--yes").returncode == 0):
        sys.exit("set-up failed: no rollback")
    agent("rebuild", "pg", "pg")


subscribe()
oc("snapshot", "create", "pg@before", check=True)
roll_back()
pg.start()
subscribe()
last = pg.do("select pg_walfile_name(pg_switch_wal())")
await_true(pg, f"select last_archived_wal = '{last}' from pg_stat_archiver")
pg.do(*["insert into orders (site) select 'first' from generate_series(1, 10)"] * 100)
await_true(reader, "select count(*) = 1000 from orders")

reader.do("alter subscription feed disable")
roll_back()
must("touch", "pg/standby.signal")
pg.start()
within(30, lambda: log_lines(pg, "waiting for WAL to become available")) or sys.exit("set-up failed: no end of the archive")
if not CONTROL:
    pg.control("stop")
    pg.start()
await_true(pg, "select pg_promote()")
reader.do("alter subscription feed enable")
pg.do(*["insert into orders (site) select 'second' from generate_series(1, 10)"] * 200)
pg.do("insert into orders (site) values ('last')")
if pg.do("select invalidation_reason is null from pg_replication_slots") == "f":
    verdict(True, "the slot is invalid")
await_true(reader, "select count(*) = 1 from orders where site = 'last'")
found = reader.do("select count(*) from orders where site = 'second'")
verdict(found == "2000", f"the slot is valid, and the subscription has caught up with {found} of 2000 new rows")
