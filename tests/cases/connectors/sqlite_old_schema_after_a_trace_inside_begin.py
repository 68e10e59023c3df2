"""A program sets a trace inside a transaction, whose write to a temporary full-text table then fails and rolls it back.
The process is paused while another makes a table.

Must hold: a new query of `sqlite_master` lists that table, or fails. With `control` the trace is set before `BEGIN`."""

from sqlite_rig import *

cluster()
create("app", "CREATE TABLE notes (id); INSERT INTO notes VALUES (5), (3), (5)")
db = connect("app")
db.executescript(
    """CREATE VIRTUAL TABLE temp.words USING fts5 (a); CREATE TEMP TABLE queue (id);
    CREATE TEMP TRIGGER queued AFTER INSERT ON queue BEGIN INSERT INTO words (rowid, a) VALUES (new.id, 'w');
    SELECT raise(ROLLBACK, 'refused') WHERE new.id = 3; END"""
)
db.set_trace_callback(lambda _: None)
db.executescript("BEGIN; SELECT * FROM notes")
if not CONTROL:
    db.set_trace_callback(lambda _: None)
assert answer(db, "INSERT INTO queue SELECT id FROM notes") == "refused" and not db.in_transaction
freeze_during("app", "CREATE TABLE new (a)")
listed = answer(db, "SELECT name FROM sqlite_master WHERE name = 'new'")
db.close()
print(f"a search for the new table gives {listed}")
sys.exit(1 if listed == [] else 0)
