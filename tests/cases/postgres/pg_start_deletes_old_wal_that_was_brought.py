"""A segment that PostgreSQL has removed is copied back into a stopped instance, as one does for a standby that has fallen behind.
Must hold: the start keeps it, though it removes the same segment from an old copy of the directory.
Usage: SCRIPT BINARY PG_PREFIX"""

from pg_replicas import *

small_cluster()
pg = Postgres("data", volume=new_volume("pg")).start()
path = "data/pg_wal/" + pg.do("create table t ()", "select pg_walfile_name(pg_switch_wal())")
must("cp", "-a", "data", "old"), os.remove("old/postmaster.pid")
pg.do("checkpoint")
pg.control("stop")
assert not os.path.exists(path), "set-up failed: it has not been removed"
shutil.rmtree("data"), os.rename("old", "data")
must("cp", path, "segment")
pg.start()
stays_in_the_copy = os.path.exists(path)

pg.control("stop")
must("cp", "segment", path)
pg.start()
verdict(
    os.path.exists(path) and not stays_in_the_copy,
    f"kept: {os.path.exists(path)}; in the old copy: {stays_in_the_copy}",
)
