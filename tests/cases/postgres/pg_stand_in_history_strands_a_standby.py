"""One standby was promoted for a drill, with archiving off, and thrown away. Later the primary is lost and another standby is rolled back and promoted.
A third standby, on files, follows the archive. Archiving a file takes a second.
Must hold (PG8): the third follows the new primary, as with stock PostgreSQL.
Usage: SCRIPT BINARY PG_PREFIX [control]. With `control` there was no drill. With `files` the promoted standbys have no volumes."""

from pg_replicas import *

small_cluster()
must("mkdir", "archive")
must("initdb", "-N", "--auth=trust", "--wal-segsize=1", "pg")
archiving = "archive_mode = on\narchive_command = 'sleep 1; cp %p ../archive/part && mv ../archive/part ../archive/%f'"
restoring = "\nrestore_command = 'cp ../archive/%f %p 2>/dev/null'\nwal_retrieve_retry_interval = 500ms"
pg = Postgres("pg", volume=new_volume("pg"), fresh=False, settings=archiving + restoring).start()
pg.do("create table t as select 1 n")
on_volume = "files" not in sys.argv
if not CONTROL:
    drill = copy_of(pg, "drill", 5504, "-R", settings="archive_mode = off", on_volume=on_volume).start()
    drill.do("select pg_promote()")
    drill.control("stop")
standby = copy_of(pg, "standby", 5502, "-R", on_volume=on_volume).start()
third = copy_of(pg, "third", 5503, "-R", on_volume=False).start()
pg.do("insert into t values (2)")
catch_up(standby, pg), catch_up(third, pg)
pg.control("stop")
if on_volume:
    go_back(standby)
standby.do("select pg_promote()", "insert into t values (3)")
last = standby.do("select pg_walfile_name(pg_switch_wal())")
within(40, lambda: os.path.exists(f"archive/{last}")) or sys.exit("set-up failed: " + last_words("standby", 6))


def follows():
    return within(12, lambda: third.ask("select sum(n) from t") == "6")


by_archive = follows()
third.do("alter system set primary_conninfo = 'port=5502'", "select pg_reload_conf()")
by_stream = follows()
print(*dict.fromkeys(it.split("] ", 1)[-1] for it in log_lines(third, "timeline")), sep="\n")
third.control("restart")
print("after a restart:", follows())
verdict(by_archive, f"it follows timeline {int(last[:8], 16)} by the archive: {by_archive}, and by streaming: {by_stream}")
