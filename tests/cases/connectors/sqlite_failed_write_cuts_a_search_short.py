"""A program loops over a full-text search, and adds a row for each hit. Its first insert breaks a constraint.

Must hold: Q4. As on a file, the search gives all its 3,000 rows, and a sound database is not called malformed.
With `control` the insert breaks none."""

from sqlite_rig import *

cluster()
create(
    "app",
    """CREATE TABLE notes (id UNIQUE, a); CREATE VIRTUAL TABLE words USING fts5 (a);
    CREATE TRIGGER indexed AFTER INSERT ON notes BEGIN INSERT INTO words (rowid, a) VALUES (new.id, new.a); END;
    INSERT INTO notes SELECT value, 'x w' || value FROM generate_series(1, 3000)""",
)
db, seen = connect("app"), 0
earlier = db.execute("SELECT 1 FROM notes")
hits = db.execute("SELECT rowid FROM words('x')")
earlier.close()
try:
    for (hit,) in hits:
        seen += 1
        if hit == 1:
            print(answer(db, f"INSERT INTO notes VALUES (9005, 'y'), (9003, 'z'), ({9001 if CONTROL else 1}, 'y')"))
        elif hit < 30:
            db.execute("INSERT INTO words VALUES ('other')")
except sqlite3.Error as error:
    print(error)
db.close()
print(f"the search gave {seen} of 3000 rows")
sys.exit(0 if seen == 3000 else 1)
