"""A program loops over a query that reads no table, and one of its inserts into a full-text table breaks a constraint. The loop ends.
The process is then paused while another makes a table.

Must hold: the loop's other inserts are stored, and a new query of `sqlite_master` lists that table.
With `control` the loop's rows are fetched beforehand."""

from sqlite_rig import *

cluster()
create(
    "app",
    """CREATE TABLE notes (id UNIQUE, a); CREATE VIRTUAL TABLE words USING fts5 (a); INSERT INTO notes VALUES (1, 'x');
    CREATE TRIGGER indexed AFTER INSERT ON notes BEGIN INSERT INTO words (rowid, a) VALUES (new.id, new.a); END""",
)
connections = []
for query in [
    "VALUES (1), (2), (3)",
    "WITH up (n) AS (SELECT 1 UNION SELECT n + 1 FROM up WHERE n < 3) SELECT n FROM up",
]:
    for failing in (1, 2):
        db = connect("app")
        connections.append(db)
        rows = db.execute(query)
        for (number,) in rows.fetchall() if CONTROL else rows:
            if number == failing:
                print(answer(db, "INSERT INTO notes VALUES (105, 'y'), (103, 'z'), (1, 'x')"))
            elif number < 3:
                db.execute("INSERT INTO words VALUES ('kept')")
freeze_during("app", "CREATE TABLE new (a)")
found = [
    (
        answer(db, "SELECT name FROM sqlite_master WHERE name = 'new'"),
        answer(db, "SELECT a FROM words('kept OR y OR z')"),
    )
    for db in connections
]
for db in connections:
    db.close()
print(f"searches for the new table and the inserts give {found}")
sys.exit(0 if all(it == ([("new",)], [("kept",)] * 4) for it in found) else 1)
