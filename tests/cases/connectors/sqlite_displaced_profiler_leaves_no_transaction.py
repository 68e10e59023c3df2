"""A write to a full-text table or an R*Tree fails where the extension's profiler alone cannot end its transaction (1050).
The process is then paused while another makes a table.

Must hold: a new query of `sqlite_master` lists that table, or fails. Under a trace it lists it, and the trace goes on.
With `control` each connection is opened again first."""

from sqlite_rig import *

FAILING = "INSERT INTO words (rowid, a) SELECT id, 'w' FROM notes"
TEMPORARY = """CREATE VIRTUAL TABLE temp.words USING fts5 (a); CREATE TEMP TABLE queue (id);
    CREATE TEMP TRIGGER queued AFTER INSERT ON queue BEGIN INSERT INTO words (rowid, a) VALUES (new.id, 'w');
    SELECT raise(ROLLBACK, 'refused') WHERE new.id = 3; END"""
traced = []


def trace_is_set_just_before(db):
    db.set_trace_callback(traced.append)
    assert answer(db, FAILING) == "constraint failed" and FAILING in traced


def trace_is_set_before_begin(db):
    db.set_trace_callback(traced.append)
    db.executescript("BEGIN; SELECT * FROM notes")
    assert answer(db, "INSERT INTO queue SELECT id FROM notes") == "refused"


def write_that_begins_again_is_made_once(db):
    db.set_trace_callback(traced.append)
    db.execute("INSERT INTO words SELECT 'w' FROM notes")
    assert answer(db, "SELECT count(*) FROM words") == [(3,)]


def authorizer_denies_the_schema(db):
    db.set_authorizer(lambda _, table, *rest: sqlite3.SQLITE_DENY if table == "sqlite_master" else sqlite3.SQLITE_OK)
    answer(db, FAILING)
    db.set_authorizer(None)


def returning_is_reset_beside_a_cursor(db):
    db.execute("PRAGMA foreign_keys = ON")
    cursor = db.execute("VALUES (1), (2), (3)")
    db.execute("INSERT INTO feed SELECT id FROM notes RETURNING id").close()
    cursor.close()


cluster()
create(
    "app",
    """CREATE TABLE notes (id); INSERT INTO notes VALUES (5), (3), (5); CREATE VIRTUAL TABLE boxes USING rtree (id, a, b);
    CREATE TABLE p (id INTEGER PRIMARY KEY); CREATE TABLE feed (id REFERENCES p DEFERRABLE INITIALLY DEFERRED);
    CREATE TRIGGER fed AFTER INSERT ON feed BEGIN INSERT INTO boxes VALUES (NULL, 1, 2); END""",
)
TRACED = [trace_is_set_just_before, trace_is_set_before_begin, write_that_begins_again_is_made_once]
connections, wrong = {}, 0
for write in [*TRACED, authorizer_denies_the_schema, returning_is_reset_beside_a_cursor]:
    db = connect("app")
    db.executescript(TEMPORARY)
    write(db)
    assert not db.in_transaction, write
    if CONTROL:
        db.close()
        db = connect("app")
    connections[write] = db
freeze_during("app", "CREATE TABLE new (a)")
for write, db in connections.items():
    found = answer(db, "SELECT name FROM sqlite_master WHERE name = 'new'")
    wrong += (is_wrong := found != [("new",)] and (write in TRACED or isinstance(found, list)))
    print("WRONG" if is_wrong else "ok   ", write.__name__, found)
    db.close()
finish(wrong, len(connections))
