"""A program loops over an R*Tree. In the loop an insert into a full-text table breaks a constraint, and then one box is moved.

Must hold: Q4. The query gives each of the 3,000 ids once. On a file, the move is refused as "table is locked".
With `control` the insert breaks none."""

from sqlite_rig import *

cluster()
create(
    "app",
    """CREATE VIRTUAL TABLE words USING fts5 (a); INSERT INTO words VALUES ('x');
    CREATE VIRTUAL TABLE boxes USING rtree (id, x, y); INSERT INTO boxes SELECT value, value, value FROM generate_series(1, 3000)""",
)
db, seen = connect("app"), []
earlier = db.execute("SELECT 1 FROM sqlite_master")
boxes = db.execute("SELECT id FROM boxes")
earlier.close()
for (box,) in boxes:
    if not seen:
        print(answer(db, f"INSERT INTO words (rowid, a) VALUES (5, 'y'), (3, 'z'), ({2 if CONTROL else 1}, 'x')"))
        print(answer(db, f"UPDATE boxes SET x = 2000, y = 2000 WHERE id = {box}"))
    seen.append(box)
db.close()
print(f"the query gave {len(seen)} rows, with {len(set(seen))} ids")
sys.exit(0 if sorted(seen) == list(range(1, 3001)) else 1)
