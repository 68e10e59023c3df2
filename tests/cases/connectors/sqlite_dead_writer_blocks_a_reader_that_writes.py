"""A program reads in a transaction. Another process tries to commit, waits for that reader, and is killed. 8 s later the
program writes, with a busy timeout of 10 s, and tries once a second.

Must hold: a holder that dies loses its lock after 3 s, so the first try succeeds, as it does on a file.
With `control` the other process is killed before it asks to commit."""

from sqlite_rig import *

cluster()
create("app", "CREATE TABLE jobs AS SELECT value AS id, 0 AS done FROM generate_series(1, 100)")
db = connect("app")
cursor = db.execute("SELECT id FROM jobs")
cursor.fetchone()
ending = "WITH n (i) AS (VALUES (1) UNION ALL SELECT i FROM n) SELECT count(*) FROM n" if CONTROL else "COMMIT"
other = spawn("other", *shell("app", "BEGIN; INSERT INTO jobs VALUES (101, 0)", ending))
time.sleep(2)
kill(other)
died = time.monotonic()
time.sleep(8)
refusals = 0
while (said := answer(db, "UPDATE jobs SET done = 1 WHERE id = 1")) != [] and refusals < 60:
    refusals += 1
    last = said
    time.sleep(1)
if refusals:
    print(last)
print(
    f"{refusals} writes were refused, and one succeeded {time.monotonic() - died:.0f} s after the only other process had died"
)
sys.exit(1 if refusals else 0)
