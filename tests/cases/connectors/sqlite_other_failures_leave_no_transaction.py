"""With no trace, profiler or authorizer, a failed write must leave no read transaction over (1050).

The process is paused while another makes a table and changes a row. Must hold: no old answer. `control` reopens first."""

from sqlite_rig import *


def quietly(work):
    try:
        work()
    except (sqlite3.Error, MemoryError) as error:
        return repr(error)


def commit_finds_temp_full(db):
    db.executescript("""CREATE VIRTUAL TABLE temp.words USING fts5 (a); CREATE VIRTUAL TABLE temp.boxes USING rtree (id, a, b);
        BEGIN; SELECT * FROM goods; INSERT INTO words VALUES ('a'); INSERT INTO boxes VALUES (1, 1, 2)""")
    db.execute("INSERT INTO words VALUES (?)", [" ".join(f"w{k}" for k in range(8000))])
    answer(db, "PRAGMA temp.max_page_count = 1")
    db.execute("COMMIT")


def returning_is_reset(db):
    db.executescript("""PRAGMA foreign_keys = ON; CREATE VIRTUAL TABLE temp.boxes USING rtree (id, a, b);
        CREATE TEMP TABLE p (id INTEGER PRIMARY KEY); CREATE TEMP TABLE feed (id REFERENCES p DEFERRABLE INITIALLY DEFERRED);
        CREATE TEMP TRIGGER fed AFTER INSERT ON feed BEGIN INSERT INTO boxes VALUES (new.id, 1, 2); END""")
    db.execute("INSERT INTO feed SELECT id FROM notes RETURNING id").close()


def out_of_memory(db, begins=False, target="temp.boxes SELECT f(id), 1, 2"):
    def f(id):
        if id == 0:
            raise MemoryError
        return id

    db.create_function("f", 1, f)
    if "temp" in target:
        db.execute("CREATE VIRTUAL TABLE temp.boxes USING rtree (id, a, b)")
    if begins:
        db.executescript("BEGIN; SELECT * FROM goods")
    db.execute(f"INSERT INTO {target} FROM notes")


def query_runs_out_of_memory(db):
    db.create_function("f", 1, lambda _: bytes(1 << 62))
    db.executescript(
        "CREATE VIRTUAL TABLE temp.boxes USING rtree (id, a, b); BEGIN; INSERT INTO boxes VALUES (1, 1, 2)"
    )
    db.execute("SELECT f(id) FROM notes")


def out_of_memory_with_no_temporary_table(db):
    out_of_memory(db, True, "feeder SELECT f(id)")


cluster()
create(
    "app",
    """CREATE TABLE notes (id); INSERT INTO notes VALUES (5), (3), (0); CREATE TABLE goods AS SELECT 10 price;
    CREATE VIRTUAL TABLE texts USING fts5 (a); CREATE TABLE feeder (id);
    CREATE TRIGGER indexed AFTER INSERT ON feeder BEGIN INSERT INTO texts (rowid, a) VALUES (new.id, 'w'); END""",
)
connections, old = {}, 0
QUERIES = {"SELECT name FROM sqlite_master WHERE name = 'new'": [("new",)], "SELECT price FROM goods": [(20,)]}
WRITES = [commit_finds_temp_full, out_of_memory, query_runs_out_of_memory, out_of_memory_with_no_temporary_table]
for write in [returning_is_reset] if "reset" in sys.argv else WRITES:
    for query in QUERIES:
        db = connect("app")
        error = quietly(lambda: write(db))
        assert error or write is returning_is_reset, write
        if db.in_transaction:
            db.execute("ROLLBACK")
        if CONTROL:
            db.close()
            db = connect("app")
        connections[write.__name__, error, query] = db
freeze_during("app", "CREATE TABLE new (a); UPDATE goods SET price = 20")
for (name, error, query), db in connections.items():
    found = answer(db, query)
    old += (is_old := isinstance(found, list) and found != QUERIES[query])
    print("OLD" if is_old else "ok ", name, error, query, found)
    db.close()
finish(old, len(connections))
