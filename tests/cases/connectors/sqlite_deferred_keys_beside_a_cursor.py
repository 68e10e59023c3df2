"""`PRAGMA defer_foreign_keys` just before a transaction must hold in it, as on a file, though a cursor is open.

The control has no cursor."""

from sqlite_rig import *

TABLES = """CREATE TABLE parent (id INTEGER PRIMARY KEY); CREATE TABLE child (id REFERENCES parent);
    CREATE TABLE notes AS VALUES (1), (2), (3)"""


def add_child_first(db):
    db.executescript("PRAGMA foreign_keys = ON; SELECT * FROM notes")
    cursor = db.execute("SELECT * FROM notes")
    if CONTROL:
        cursor.close()
    steps = "PRAGMA defer_foreign_keys = ON; BEGIN; INSERT INTO child VALUES (1); INSERT INTO parent VALUES (1); COMMIT"
    found = [answer(db, it) for it in [*steps.split("; "), "SELECT * FROM child"]]
    cursor.close()
    db.close()
    print(found)
    return found


cluster()
create("app", TABLES)
plain = sqlite3.connect("plain.db", isolation_level=None)
plain.executescript(TABLES)
finish(int(add_child_first(plain) != add_child_first(connect("app"))), 1)
