"""A publisher's volume is rolled back. It streams what a lagging standby has of the later WAL, and is promoted. The subscriber has had all of it.
Must hold: the subscriber gets every later commit, or its subscription fails (bugs 2508 and 4101). With stock PostgreSQL the slot would be gone.
Usage: SCRIPT BINARY PG_PREFIX [control]. With `control` it is promoted without streaming."""

from pg_replicas import *

small_cluster()
must("initdb", "-N", "--auth=trust", "--wal-segsize=1", "pg")
pg = Postgres("pg", 5501, volume=new_volume("pg"), fresh=False, settings="wal_level = logical").start()
reader = Postgres("reader", 5503, settings="wal_retrieve_retry_interval = 300ms").start()
for it in pg, reader:
    it.do("create table orders (id uuid primary key default gen_random_uuid(), site text)")
pg.do("create publication feed for table orders")
standby = copy_of(pg, "standby", 5502, "-R", on_volume=False).start()
reader.do(f"create subscription feed connection 'host={DIR} port=5501 dbname=postgres' publication feed")
await_true(reader, "select bool_and(srsubstate = 'r') from pg_subscription_rel")
oc("snapshot", "create", "pg@before", check=True)
pg.do("create table later ()")
catch_up(standby, pg)
standby.do("alter system set primary_conninfo = ''", "select pg_reload_conf()")
await_true(standby, "select count(*) = 0 from pg_stat_wal_receiver")
pg.do(*["insert into orders (site) select 'first' from generate_series(1, 10)"] * 100)
await_true(reader, "select count(*) = 1000 from orders")

pg.control("stop", "-mimmediate")
shutil.rmtree("pg")
if not eventually(lambda: oc("snapshot", "rollback", "pg@before", "--yes").returncode == 0):
    sys.exit("set-up failed: no rollback")
agent("rebuild", "pg", "pg")
must("touch", "pg/standby.signal")
if not CONTROL:
    open("pg/postgresql.auto.conf", "a").write("primary_conninfo = 'port=5502'\n")
pg.start()
if not CONTROL:
    await_true(pg, "select count(*) = 0 from later")
await_true(pg, "select pg_promote()")
pg.do(*["insert into orders (site) select 'second' from generate_series(1, 10)"] * 200)
pg.do("insert into orders (site) values ('last')")
if pg.do("select invalidation_reason is null from pg_replication_slots") == "f":
    verdict(True, "the slot is invalid")
await_true(reader, "select count(*) = 1 from orders where site = 'last'")
found = reader.do("select count(*) from orders where site = 'second'")
verdict(found == "2000", f"the slot is valid, and the subscription has caught up with {found} of 2000 new rows")
