"""Writes to full-text tables and R*Trees are rolled back, in each way that once left a read transaction over.
The process is then paused while another makes a table and changes a row.

Must hold: each write reports its own error, and each connection's next queries see both changes.
With `control` each connection is opened again first."""

from sqlite_rig import *

KINDS = {"fts5 (a, b)": "rowid", "fts4 (a, b)": "docid", "rtree (id, a, b)": "id"}


def alone(db):
    return answer(db, "INSERT INTO feed SELECT id FROM notes")


def inside_begin(db):
    db.execute("BEGIN")
    answer(db, "SELECT * FROM goods")
    return alone(db)


def beside_a_cursor(db):
    db.execute("BEGIN")
    answer(db, "SELECT * FROM goods")
    cursor = db.execute("VALUES (1), (2), (3)")
    error = alone(db)
    cursor.close()
    return error


cluster()
tables = "".join(f"CREATE VIRTUAL TABLE by_{key} USING {kind};" for kind, key in KINDS.items())
tables += "CREATE TABLE notes (id); INSERT INTO notes VALUES (5), (3), (0); CREATE TABLE goods AS SELECT 10 price"
create("app", tables)
connections, failures = {}, []
for write in (alone, inside_begin, beside_a_cursor):
    for kind, key in KINDS.items():
        for table in ("scratch", f"by_{key}"):
            name, db = (write.__name__, kind, table), connect("app")
            db.executescript(
                f"""CREATE VIRTUAL TABLE temp.scratch USING {kind}; CREATE TEMP TABLE feed (id);
                CREATE TEMP TRIGGER fed AFTER INSERT ON feed BEGIN INSERT INTO {table} ({key}, a, b) VALUES (new.id, 1, 2);
                SELECT raise(ROLLBACK, 'refused') WHERE new.id = 0; END"""
            )
            if (error := write(db)) != "refused" or db.in_transaction:
                failures.append((name, error))
            if CONTROL:
                db.close()
                db = connect("app")
            connections[name] = db
freeze_during("app", "CREATE TABLE new (a); UPDATE goods SET price = 20")
for name, db in connections.items():
    found = [answer(db, "SELECT name FROM sqlite_master WHERE name = 'new'"), answer(db, "SELECT price FROM goods")]
    if found != [[("new",)], [(20,)]]:
        failures.append((name, found))
    db.close()
print(*failures, f"{len(failures)} failures on {len(connections)} connections", sep="\n")
sys.exit(1 if failures else 0)
