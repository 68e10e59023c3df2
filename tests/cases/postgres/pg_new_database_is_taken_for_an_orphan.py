"""onecopy_drop_orphans() finds the directory of a database that is being made with file_copy. That commits before the function lists the
transactions to wait for, and is slow to send its invalidations. gdb holds both there.
Must hold: the database stays. Usage: SCRIPT BINARY PG_PREFIX."""

from pg_replicas import *
from pg_sessions import Session

import threading

small_cluster()
pg = Postgres("data", volume=new_volume("pg")).start()
pg.do("create extension onecopy")


def begin(statement, *stops):
    """At each of these functions its backend makes a file of that name, and stays until that is removed."""
    session, commands = Session(), ["handle SIGUSR1 SIGURG nostop noprint"]
    for it in stops:
        commands += [f"tbreak {it}", f"shell touch {it}.set", "continue"]
        commands += [f"shell touch {it}; while [ -e {it} ]; do sleep 0.05; done"]
    spawn("gdb", "gdb", "-batch", "-p", session("select pg_backend_pid()"), *(f"--ex={it}" for it in commands))
    reach(f"{stops[0]}.set")
    (thread := threading.Thread(target=session, args=[statement], daemon=True)).start()
    reach(stops[0])
    return thread


def reach(name):
    assert within(60, lambda: os.path.exists(name)), "set-up failed: " + last_words("gdb", 5)


making = begin("create database copy strategy file_copy", "ForceSyncCommit", "AtEOXact_Inval")
dropping = begin("select onecopy_drop_orphans()", "GetCurrentVirtualXIDs")
os.remove("ForceSyncCommit"), reach("AtEOXact_Inval")
os.remove("GetCurrentVirtualXIDs"), dropping.join(2)
os.remove("AtEOXact_Inval"), dropping.join(), making.join()
answer = pg.ask("select 'the new database is there'", db="copy")
verdict("FAILED" not in answer, answer)
