"""A publisher archives its WAL, and has a `restore_command`. Its volume is rolled back, and it is started with `standby.signal` and
promoted, as Patroni does. The archive has only a part of the WAL that came after the snapshot, and the subscriber has had all of it.
Must hold: the subscriber gets every later commit, or its subscription fails (bug 2508).
Usage: SCRIPT BINARY PG_PREFIX [control]. With `control` no segment was archived after the snapshot."""

from pg_replicas import *

small_cluster()
must("mkdir", "archive")
settings = """wal_level = logical
archive_mode = on
archive_command = 'test ! -f ../archive/%f && cp %p ../archive/%f'
restore_command = 'cp ../archive/%f %p'"""
oc("volume", "create", "pg", "--size", "4GiB", check=True)
pg = Postgres("pg", 5501, volume="pg", settings=settings).start()
reader = Postgres("reader", 5502, settings="wal_retrieve_retry_interval = 300ms").start()
for it in pg, reader:
    it.do("create table orders (id uuid primary key default gen_random_uuid(), site text)")
pg.do("create publication feed for table orders")
reader.do(f"create subscription feed connection 'host={DIR} port=5501 dbname=postgres' publication feed")
await_true(reader, "select bool_and(srsubstate = 'r') from pg_subscription_rel")
oc("snapshot", "create", "pg@before", check=True)
if not CONTROL:
    last = pg.do("select pg_walfile_name(pg_switch_wal())")
    await_true(pg, f"select last_archived_wal = '{last}' from pg_stat_archiver")
pg.do(*["insert into orders (site) select 'first' from generate_series(1, 10)"] * 100)
await_true(reader, "select count(*) = 1000 from orders")

crash(pg)
shutil.rmtree("pg")
if not eventually(lambda: oc("snapshot", "rollback", "pg@before", "--yes").returncode == 0):
    sys.exit("set-up failed: no rollback")
agent("rebuild", "pg", "pg")
must("touch", "pg/standby.signal")
pg.start()
pg.do("select pg_promote()")
pg.do(*["insert into orders (site) select 'second' from generate_series(1, 10)"] * 200)
pg.do("insert into orders (site) values ('last')")
if pg.do("select invalidation_reason is null from pg_replication_slots") == "f":
    verdict(True, "the slot is invalid")
await_true(reader, "select count(*) = 1 from orders where site = 'last'")
found = reader.do("select count(*) from orders where site = 'second'")
verdict(found == "2000", f"the slot is valid, and the subscription has caught up with {found} of 2000 new rows")
