"""An insert into a temporary full-text table reads the database, and breaks a constraint. The process is then paused while another makes a table.

Must hold: a new query of `sqlite_master` lists that table, or fails.
With `control` the insert breaks none."""

from sqlite_rig import *

cluster()
create("app", f"CREATE TABLE notes (id, a); INSERT INTO notes VALUES (5, 'y'), (3, 'z'), ({1 if CONTROL else 5}, 'x')")
db = connect("app")
db.execute("CREATE VIRTUAL TABLE temp.words USING fts5 (a)")
print(answer(db, "INSERT INTO words (rowid, a) SELECT * FROM notes"))
freeze_during("app", "CREATE TABLE new (a)")
listed = answer(db, "SELECT name FROM sqlite_master WHERE name = 'new'")
db.close()
print(f"a search for the new table gives {listed}")
sys.exit(1 if listed == [] else 0)
