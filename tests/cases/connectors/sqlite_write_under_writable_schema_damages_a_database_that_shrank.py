"""A connection has set `writable_schema = ON`, and `secure_delete = OFF`, which is SQLite's own default. It polls for a job.
Another process adds the job in a commit that also shrinks the database. The first then stores a value, deletes it again, and commits.

Must hold: the database is sound after each such round. The first connection may be told "database is locked", and then tries again.
With `control` it does not set `writable_schema`."""

from sqlite_rig import *

SCHEMA = """PRAGMA auto_vacuum = INCREMENTAL; CREATE TABLE jobs (a); CREATE TABLE scratch (a);
    CREATE TABLE old AS SELECT randomblob(60000)"""
SHRINK = "PRAGMA secure_delete = OFF; BEGIN IMMEDIATE; INSERT INTO jobs VALUES (1); DELETE FROM old; PRAGMA incremental_vacuum; COMMIT"
ROUNDS = 60


def do_the_job(db):
    """Says whether there was one, and it was done."""
    db.execute("BEGIN")
    try:
        if not db.execute("SELECT * FROM jobs").fetchall():
            return False
        db.execute("INSERT INTO scratch VALUES (randomblob(30000))")
        db.execute("DELETE FROM scratch")
        db.execute("DELETE FROM jobs")
        db.execute("COMMIT")
        return True
    except sqlite3.OperationalError as error:
        assert "locked" in str(error), error
        return False
    finally:
        db.rollback()


cluster()
damaged = 0
for number in range(ROUNDS):
    volume = f"app{number}"
    create(volume, SCHEMA)
    db = connect(volume)
    db.execute("PRAGMA secure_delete = OFF").fetchall()
    if not CONTROL:
        db.execute("PRAGMA writable_schema = ON")
    other = spawn("other", *shell(volume, SHRINK))
    while not do_the_job(db):
        pass
    assert other.wait() == 0, "set-up failed: " + last_words("other")
    db.close()
    db = connect(volume)
    check = answer(db, "PRAGMA integrity_check")
    if check != [("ok",)]:
        print(
            f"round {number}: a new connection's integrity_check: {check}. Its SELECT: {answer(db, 'SELECT count(*) FROM jobs')}"
        )
        damaged += 1
    db.close()
print(f"{damaged} of {ROUNDS} databases are damaged")
sys.exit(1 if damaged else 0)
