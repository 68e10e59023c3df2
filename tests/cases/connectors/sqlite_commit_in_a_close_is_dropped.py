"""Outside any transaction, Python writes through a blob handle, or takes the first id of an `INSERT ... RETURNING` of three rows.
Its process is paused before it closes the handle or cursor, while another commits. Python drops the result of the call that commits.

Must hold: the write is stored, or the program gets an error by the time that it has committed and recorded its success.
With `control` it is not paused."""

from sqlite_rig import *


def pause(volume):
    if not CONTROL:
        freeze_during(volume, "INSERT INTO notes VALUES ('rival')")


def blob(db):
    with db.blobopen("files", "body", 1) as handle:
        handle.write(b"new")
        pause("blob")


def returning(db):
    cursor = db.execute("INSERT INTO files VALUES (?), (1), (2) RETURNING rowid", [b"new"])
    cursor.fetchone()
    pause("returning")
    cursor.close()


cluster()
lost = 0
for write in (blob, returning):
    create(write.__name__, "CREATE TABLE files (body); INSERT INTO files VALUES (zeroblob(3)); CREATE TABLE notes (a)")
    db, told = connect(write.__name__), "no error"
    try:
        write(db)
        db.commit()
        db.execute("INSERT INTO notes VALUES ('saved')")
    except sqlite3.Error as error:
        told = str(error)
    db.close()
    db = connect(write.__name__)
    is_stored = (b"new",) in answer(db, "SELECT body FROM files")
    db.close()
    print(f"{write.__name__}: the program got {told}, and its write is {'stored' if is_stored else 'missing'}")
    lost += told == "no error" and not is_stored
print(f"{lost} of 2 writes are lost with no error")
sys.exit(1 if lost else 0)
