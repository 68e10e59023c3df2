"""Under the last release, an instance was rolled back once. It has run since, and got a logical slot. It then moves to a host with this
release, by `rebuild`. Nothing has gone back since the slot was made.
Must hold: it comes up with its slots (PG6). If `rebuild` asks whether the volume has gone back, it is told the truth.
Usage: SCRIPT BINARY PG_PREFIX [control], with 0.6.0's prefix in OLD_PG_PREFIX. With `control` there never was a rollback."""

from pg_replicas import *

OLD = os.environ.get("OLD_PG_PREFIX") or sys.exit("set-up failed: set OLD_PG_PREFIX")
small_cluster()
oc("volume", "create", "pg", "--size", "4GiB", check=True)
pg = Postgres("pg", volume="pg", settings="wal_level = logical", prefix=OLD).start()
if not CONTROL:
    oc("snapshot", "create", "pg@before", check=True)
    pg.control("stop")
    oc("snapshot", "rollback", "pg@before", "--yes", check=True)
    shutil.rmtree("pg")
    must("onecopy-postgres-agent", "rebuild", "--cluster", f"{DIR}/cluster.toml", "--volume", "pg", "pg", prefix=OLD)
    pg.start()
pg.do("select pg_create_logical_replication_slot('feed', 'test_decoding')", "create table t as select 1 n")
pg.control("stop")
shutil.rmtree("pg")
rebuild = ["onecopy-postgres-agent", "rebuild", "--cluster", f"{DIR}/cluster.toml", "--volume", "pg", "pg"]
if "--gone-back no" in run(*rebuild).stderr:
    must(*rebuild, "--gone-back", "no")
pg.prefix = None
changes = pg.start().ask("select count(*) from pg_logical_slot_peek_changes('feed', null, null)")
verdict(changes.isdigit(), f"the slot's changes: {changes}")
