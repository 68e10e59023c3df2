"""A daemon with a read-only credential opens the database, and closes its standard error once it has started. While it runs a report,
another process rewrites the table of 27 MB. Now and then the daemon tries to note its progress, which is refused.

Must hold: the report gives every row as it was when the report began.
With `control` the daemon points its standard error at /dev/null."""

from sqlite_rig import *

ROWS, BODY = 3000, b"a" * 9000

cluster()
create(
    "app",
    f"""CREATE TABLE progress (n);
    CREATE TABLE t AS SELECT CAST(printf('%.*c', {len(BODY)}, 'a') AS BLOB) AS body FROM generate_series(1, {ROWS})""",
)
oc("credential", "issue", "node", "reader", "--volumes", "app", "--read-only", check=True)
os.environ["ONECOPY_CREDENTIAL"] = f"{DIR}/credentials/node-reader.pem"
db = connect("app")
db.execute("SELECT count(*) FROM t").fetchall()
del os.environ["ONECOPY_CREDENTIAL"]

writer = spawn(
    "writer", "sh", "-c", 'sleep 1; "$@"', "sh", *shell("app", f"UPDATE t SET body = randomblob({len(BODY)})")
)
os.close(2)
if CONTROL:
    os.open(os.devnull, os.O_WRONLY)
report = db.execute("SELECT rowid, body FROM t")
writer.wait()

right, wrong = 0, 0
try:
    for number, body in report:
        if body == BODY:
            right += 1
        else:
            wrong += 1
            print(f"row {number} has {body.strip(b'a')[:80]}")
        if number % 300 == 1:
            answer(db, f"INSERT INTO progress VALUES ({number})")
except sqlite3.Error as error:
    print("the report fails:", error)
print(f"{right} of {ROWS} rows are right, and {wrong} are wrong with no error")
sys.exit(0 if right == ROWS else 1)
