"""A program forbids `ATTACH` inside a transaction, by setting its limit to 0.

Must hold: the limit is still 0 after the commit.
With `control` it is set before the transaction."""

from sqlite_rig import *

cluster()
create("app", "CREATE TABLE notes (a)")
db = connect("app")
if CONTROL:
    db.setlimit(sqlite3.SQLITE_LIMIT_ATTACHED, 0)
db.execute("BEGIN IMMEDIATE")
db.setlimit(sqlite3.SQLITE_LIMIT_ATTACHED, 0)
db.execute("COMMIT")
limit = db.getlimit(sqlite3.SQLITE_LIMIT_ATTACHED)
db.close()
print(f"the limit is {limit}")
sys.exit(1 if limit else 0)
