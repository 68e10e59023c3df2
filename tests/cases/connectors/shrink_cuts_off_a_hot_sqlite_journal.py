"""A shrink that spares an SQLite database cuts off a dead writer's journal, and part of its transaction then stands.

A writer is killed before it commits an UPDATE of every row. The volume is shrunk to just over twice the database's
size. Statements then fail as out of range, so the operator grows the volume again.
Must hold: no row shows the uncommitted update, or the query fails, or the shrink is refused. The control does not shrink.
With `header` or `record`, that block of the journal is zeroed instead, as by a shrink that could not look.
"""

from sqlite_rig import *

BLOCK, STRIPE = 8192, 16


def ask(sql):
    done = subprocess.run(shell("db", sql), capture_output=True, text=True)
    return done.stdout.split() if not done.returncode else done.stderr.splitlines()[0]


cluster()
create(
    "db",
    """CREATE TABLE t (id INTEGER PRIMARY KEY, v, pad); WITH RECURSIVE n (i) AS (SELECT 1 UNION ALL SELECT i + 1 FROM n
    WHERE i < 3000) INSERT INTO t SELECT i, 'old', zeroblob(900) FROM n""",
    size="64MiB",
)
size = int(ask("PRAGMA page_count")[0]) * int(ask("PRAGMA page_size")[0])
if (pid := os.fork()) == 0:
    db = connect("db")
    db.executescript("PRAGMA cache_size = 5; BEGIN; UPDATE t SET v = 'new'")
    os.kill(os.getpid(), signal.SIGKILL)
os.waitpid(pid, 0)

if zeroed := {"header": 2 * STRIPE, "record": 4 * STRIPE}.get(sys.argv[-1]):
    subprocess.run([BIN, "write", "db", str(zeroed)], input=bytes(BLOCK), capture_output=True, check=True)
elif not CONTROL:
    last = (size - 1) // BLOCK
    end = (STRIPE + last // STRIPE * 2 * STRIPE + last % STRIPE + 1) * BLOCK
    print(f"{end / size:.2f} times the database:", oc("volume", "resize", "db", "--size", f"{end}B", "--yes").text)
    print(ask("SELECT count(*) FROM t"))
    oc("volume", "resize", "db", "--size", "64MiB", check=True)
found = ask("SELECT v, count(*) FROM t GROUP BY v; PRAGMA integrity_check")
print(found)
sys.exit(0 if isinstance(found, str) or found == ["old|3000", "ok"] else 1)
