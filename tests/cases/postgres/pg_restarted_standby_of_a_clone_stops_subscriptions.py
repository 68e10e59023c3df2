"""A subscriber has a standby that was made from a clone by the manual's recipe, and whose workers were turned on again.
That streams, and follows its primary onto a new timeline. The primary is then lost, and the standby is restarted and promoted.
Must hold (PG16): it has every commit and was never rolled back, so its subscription goes on, as that of a base backup does.
Usage: SCRIPT BINARY PG_PREFIX [control]. With `control` the standby is not restarted."""

from pg_replicas import *

small_cluster()
must("initdb", "-N", "--auth=trust", "--wal-segsize=1", "pg")
settings = "wal_keep_size = 64MB\nwal_retrieve_retry_interval = 300ms"
pg = Postgres("pg", volume=new_volume("pg"), fresh=False, settings=settings).start()
shop = Postgres("shop", 5503, settings="wal_level = logical").start()
for it in pg, shop:
    it.do("create table orders (n int primary key)")
shop.do("create publication feed for table orders", "insert into orders values (1)")
pg.do(f"create subscription feed connection 'host={DIR} port=5503 dbname=postgres' publication feed")
await_true(pg, "select count(*) = 1 from pg_subscription_rel where srsubstate in ('s', 'r')")

pg.do("select pg_create_physical_replication_slot('standby', true)")
oc("snapshot", "create", "pg@now", check=True)
oc("volume", "clone", "pg@now", "standby", check=True)
role = ["--standby-of", f"host={DIR} port={pg.port}", "--slot", "standby"]
must("onecopy-postgres-agent", "rebuild", "--cluster", "cluster.toml", "--volume", "standby", "standby", *role)
standby = Postgres("standby", 5502, fresh=False).start()
standby.do("alter system reset max_logical_replication_workers")
standby.control("stop"), standby.start()

pg.control("stop")
must("touch", "pg/standby.signal")
await_true(pg.start(), "select pg_promote()")
shop.do("insert into orders values (2)")
await_true(pg, "select count(*) = 2 from orders")
pg.do("checkpoint")
catch_up(standby, pg)
pg.control("stop")
if not CONTROL:
    standby.control("stop"), standby.start()

await_true(standby, "select pg_promote()")
shop.do("insert into orders values (3)")
eventually(lambda: log_lines(standby, "subscriptions are off") or standby.ask("select count(*) from orders") == "3")
print(*log_lines(standby, "onecopy:"), sep="\n")
rows = standby.do("select count(*) from orders")
verdict(rows == "3", f"the promoted standby has {rows} of the publisher's 3 rows")
