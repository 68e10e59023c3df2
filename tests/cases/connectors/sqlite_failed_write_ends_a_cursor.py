"""A program loops over a query of a temporary table, and one of its inserts into a full-text table breaks a constraint.

Must hold: Q4. As on a file, the loop goes on to its last row.
With `control` the insert breaks none."""

from sqlite_rig import *

cluster()
create("app", "CREATE VIRTUAL TABLE words USING fts5 (a); INSERT INTO words (rowid, a) VALUES (1, 'x')")
db, seen = connect("app"), []
db.execute("CREATE TEMP TABLE staged AS VALUES (1), (2), (3), (4)")
try:
    for (rank,) in db.execute("SELECT (SELECT count(*) FROM staged b WHERE b.column1 < a.column1) FROM staged a"):
        seen.append(rank)
        if rank == 0:
            print(answer(db, f"INSERT INTO words (rowid, a) VALUES (5, 'y'), (3, 'z'), ({2 if CONTROL else 1}, 'x')"))
except sqlite3.Error as error:
    seen.append(str(error))
db.close()
print(f"the loop saw {seen}")
sys.exit(0 if seen == [0, 1, 2, 3] else 1)
