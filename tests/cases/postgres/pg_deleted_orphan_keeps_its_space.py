"""A backend crashes in a CREATE TABLE AS, which leaves a file that no table owns. In local files an administrator deletes it.
Here too its space must come back, by itself or once the file is deleted, and its empty tablespace must be droppable.
Usage: SCRIPT BINARY PG_PREFIX [control]. In the control the transaction is rolled back."""

from pg_sessions import *

cluster()
oc("volume", "create", "pg", "--size", "100GiB", check=True)
pg = Postgres("data", volume="pg", settings="autovacuum = off").start()
pg.tablespace()
pg.do("create extension onecopy")


def mebibytes():
    pg.answers_within(60, "checkpoint")
    time.sleep(3)
    return (
        int(
            pg.answers_within(
                60,
                "select sum(case name when 'used_bytes' then value when 'wal_bytes' then -value end) from onecopy_stats",
            )
        )
        >> 20
    )


before, session = mebibytes(), Session()
session(
    "begin; create table t with (fillfactor = 10) tablespace fast as select repeat('x', 500) from generate_series(1, 8000)"
)
path = "data/" + session("select pg_relation_filepath('t')")
if CONTROL:
    session("rollback; checkpoint")
os.kill(int(session("select pg_backend_pid() from pg_current_xact_id()")), signal.SIGKILL)
time.sleep(1)
print("MiB held after the crash:", mebibytes() - before)
subprocess.run(f"rm -f {path} {path}_*", shell=True)
print("after deleting the file while PostgreSQL runs:", mebibytes() - before)
pg.control("stop")
subprocess.run(f"rm -f {path} {path}_*", shell=True)
pg.start()
print("after deleting it while PostgreSQL is stopped:", held := mebibytes() - before)
dropped = pg.ask("drop tablespace fast")
verdict(held < 10 and not dropped, f"MiB held for good: {held}; DROP TABLESPACE: {dropped or 'works'}")
