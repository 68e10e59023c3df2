"""A connection with a temporary table makes calls that lock the database more than once, or beside an unfinished write.

Must hold: each succeeds as on a file, and writes once, with a trace set just before it or with none.
With `control` the calls are made on a file."""

from sqlite_rig import *

WRITE = "INSERT INTO notes VALUES (1)"


def wait_for(db, begin, sql):
    command = shell("app", f".open {URI}", ".timeout 20000", begin, ".shell echo held; sleep 1", "COMMIT")
    with subprocess.Popen(command, stdout=subprocess.PIPE) as holder:
        assert holder.stdout.readline() == b"held\n"
        db.executescript(sql)


def write_waits_for_a_writer(db):
    wait_for(db, "BEGIN IMMEDIATE", WRITE)


def write_waits_for_a_commit(db):
    wait_for(db, "BEGIN EXCLUSIVE", WRITE)


def begin_waits(db):
    wait_for(db, "BEGIN IMMEDIATE", f"BEGIN IMMEDIATE; {WRITE}; COMMIT")


def vacuum_reads_the_schema_first(db):
    db.executescript(f"VACUUM; VACUUM; {WRITE}")


def backup_runs_beside_a_returning(db):
    cursor = db.execute("INSERT INTO queue VALUES (1), (2) RETURNING id")
    db.execute("SELECT 1").fetchall()
    db.backup(sqlite3.connect(":memory:"))
    cursor.fetchall()
    db.execute(WRITE)


cluster()
create("app", "")
URI = "file:app.db?vfs=unix" if CONTROL else "file:app?vfs=onecopy"
CALLS = [write_waits_for_a_writer, write_waits_for_a_commit, begin_waits]
CALLS += [vacuum_reads_the_schema_first, backup_runs_beside_a_returning]
wrong = 0
for is_traced in [False, True]:
    for call in CALLS:
        db = sqlite3.connect(URI, uri=True, isolation_level=None, timeout=20)
        db.executescript("DROP TABLE IF EXISTS notes; CREATE TABLE notes (id); CREATE TEMP TABLE queue (id)")
        if is_traced:
            db.set_trace_callback(lambda _: None)
        try:
            call(db)
            found = answer(db, "SELECT id FROM notes")
        except sqlite3.Error as error:
            found = str(error)
        wrong += (is_wrong := found != [(1,)])
        print("WRONG" if is_wrong else "ok   ", call.__name__, "under a trace" * is_traced, found)
        db.close()
finish(wrong, 2 * len(CALLS))
