"""The shell reads a dump, of a table and a full-text table, into a volume. Another process has a read open for the first 2 s.

Must hold: the shell waits for the reader within its busy timeout and restores every row, as it does on a file.
With `control` there is no reader."""

from sqlite_rig import *

ROWS = 20_000

cluster()
create("app", "CREATE TABLE other AS SELECT 1")
subprocess.run(
    [
        "sqlite3",
        "source.db",
        f"""CREATE TABLE notes (body); CREATE VIRTUAL TABLE words USING fts5 (body);
    INSERT INTO words SELECT hex(randomblob(100)) FROM generate_series(1, {ROWS})""",
        ".once dump.sql",
        ".dump",
    ],
    check=True,
)
db = connect("app")
if not CONTROL:
    db.executescript("BEGIN; SELECT * FROM other")
restore = spawn("restore", *shell("app", ".read dump.sql"))
time.sleep(2)
db.rollback()
code = restore.wait()
print(last_words("restore"))
found = answer(db, "SELECT count(*) FROM words")
print(f"the shell exited with {code}, and the restored table gives: {found}")
sys.exit(0 if code == 0 and found == [(ROWS,)] else 1)
