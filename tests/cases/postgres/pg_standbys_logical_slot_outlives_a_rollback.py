"""A primary and its standby are on volumes, and a subscriber decodes from the standby. Both volumes are rolled back to snapshots of one moment.
Must hold: the subscriber gets every later commit, or its subscription fails (bug 2508).
Usage: SCRIPT BINARY PG_PREFIX [control]. With `control` the subscriber decodes from the primary."""

from pg_replicas import *

small_cluster()
must("initdb", "-N", "--auth=trust", "--wal-segsize=1", "pg")
settings = "wal_level = logical\nhot_standby_feedback = on\nwal_keep_size = 64MB\nwal_retrieve_retry_interval = 300ms"
pg = Postgres("pg", 5501, volume=new_volume("pg"), fresh=False, settings=settings).start()
reader = Postgres("reader", 5503, settings="wal_retrieve_retry_interval = 300ms").start()
for it in pg, reader:
    it.do("create table orders (id uuid primary key default gen_random_uuid(), site text)")
pg.do("create publication feed for table orders")
standby = copy_of(pg, "standby", 5502, "-R").start()
source = pg if CONTROL else standby

subscribe = f"create subscription feed connection 'host={DIR} port={source.port} dbname=postgres' publication feed"
subscribing = spawn("psql", "psql", "-p5503", "-c", subscribe + " with (copy_data = false)", **nobody())
# A standby makes a slot only once the primary has logged its running transactions.
within(30, lambda: pg.do("select pg_log_standby_snapshot()") and subscribing.poll() == 0) or sys.exit("set-up failed: no slot")
oc("snapshot", "create", "pg@before", "standby@before", check=True)
pg.do(*["insert into orders (site) select 'first' from generate_series(1, 10)"] * 100)
await_true(reader, "select count(*) = 1000 from orders")

for it in pg, standby:
    it.control("stop", "-mimmediate")
    shutil.rmtree(it.name)
    if not eventually(lambda name=it.name: oc("snapshot", "rollback", f"{name}@before", "--yes").returncode == 0):
        sys.exit("set-up failed: no rollback")
    agent("rebuild", it.name, it.name)
pg.start(), standby.start()
pg.do(*["insert into orders (site) select 'second' from generate_series(1, 10)"] * 200)
pg.do("insert into orders (site) values ('last')")
catch_up(standby, pg)
if source.do("select invalidation_reason is null from pg_replication_slots") == "f":
    verdict(True, "the slot is invalid")
await_true(reader, "select count(*) = 1 from orders where site = 'last'")
found = reader.do("select count(*) from orders where site = 'second'")
verdict(found == "2000", f"the slot is valid, and the subscription has caught up with {found} of 2000 new rows")
