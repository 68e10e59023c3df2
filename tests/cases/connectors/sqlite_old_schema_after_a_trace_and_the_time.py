"""A program sets a trace outside any transaction, and asks for the time. Its next statement writes to a temporary full-text table, and fails.
The process is paused while another makes a table.

Must hold: a new query of `sqlite_master` lists that table, or fails. With `control` it does not ask for the time."""

from sqlite_rig import *

cluster()
create("app", "CREATE TABLE notes (id); INSERT INTO notes VALUES (5), (3), (5)")
db = connect("app")
db.execute("CREATE VIRTUAL TABLE temp.words USING fts5 (a)")
db.set_trace_callback(lambda _: None)
if not CONTROL:
    db.execute("SELECT datetime('now')").fetchall()
assert answer(db, "INSERT INTO words (rowid, a) SELECT id, 'w' FROM notes") == "constraint failed"
freeze_during("app", "CREATE TABLE new (a)")
listed = answer(db, "SELECT name FROM sqlite_master WHERE name = 'new'")
db.close()
print(f"a search for the new table gives {listed}")
sys.exit(1 if listed == [] else 0)
