"""A program loops over a query that reads no table, and one of its inserts into a full-text table breaks a constraint. The loop ends.
The process is then paused while another makes a table.

Must hold: a new query of `sqlite_master` lists that table, or fails.
With `control` the loop's rows are fetched beforehand."""

from sqlite_rig import *

cluster()
create("app", "CREATE VIRTUAL TABLE words USING fts5 (a); INSERT INTO words (rowid, a) VALUES (1, 'x')")
db = connect("app")
rows = db.execute("VALUES (1), (2), (3)")
for (number,) in rows.fetchall() if CONTROL else rows:
    if number == 1:
        print(answer(db, "INSERT INTO words (rowid, a) VALUES (5, 'y'), (3, 'z'), (1, 'x')"))
freeze_during("app", "CREATE TABLE new (a)")
listed = answer(db, "SELECT name FROM sqlite_master WHERE name = 'new'")
db.close()
print(f"a search for the new table gives {listed}")
sys.exit(1 if listed == [] else 0)
