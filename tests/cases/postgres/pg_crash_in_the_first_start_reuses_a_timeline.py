"""An instance that archives is rolled back, and crashes in the checkpoint that ends its first start. It is started again, runs, and is
later rolled back to the same snapshot.
Must hold: the second rollback begins a timeline of its own, and the archive goes on (bug 3002).
Usage: SCRIPT BINARY PG_PREFIX [control]. With `control` there is no crash."""

from pg_replicas import *

small_cluster()
must("mkdir", "archive")
must("initdb", "-N", "--auth=trust", "--wal-segsize=1", "pg")
oc("volume", "create", "pg", "--size", "4GiB", check=True)
archiving = "archive_mode = on\narchive_command = 'test ! -f ../archive/%f && cp %p ../archive/%f'"
pg = Postgres("pg", volume="pg", fresh=False, settings=archiving).start()
pg.do("create table t as select generate_series(1, 50000) n")
oc("snapshot", "create", "pg@before", check=True)


def roll_back():
    pg.control("stop", "-mimmediate")
    shutil.rmtree("pg")
    oc("snapshot", "rollback", "pg@before", "--yes", check=True)
    agent("rebuild", "pg", "pg")


def archives():
    last = pg.do("insert into t values (0)", "select pg_walfile_name(pg_switch_wal())")
    return int(last[:8], 16), eventually(lambda: os.path.exists(f"pg/pg_wal/archive_status/{last}.done"))


roll_back()
if not CONTROL:
    first = spawn("pg", "postgres", "-D", "pg", **nobody())
    while not log_lines(pg, "archive recovery complete") and first.poll() is None:
        time.sleep(0.002)
    crash(pg)
    first.wait()
pg.start()
earlier, _ = archives()
roll_back()
pg.start()
later, goes_on = archives()
state = "goes on" if goes_on else "stops at " + pg.do("select last_failed_wal from pg_stat_archiver")
verdict(later > earlier and goes_on, f"the rollbacks began timelines {earlier} and {later}, and the archive {state}")
