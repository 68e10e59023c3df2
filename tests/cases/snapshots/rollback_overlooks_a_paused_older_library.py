"""An idle SQLite connection of 0.6.0's extension is paused, the coordinators are restarted in turn, and its volume is rolled back.

`snapshot rollback` refuses while such a library is connected, but forgets one whose link to the coordinators has ended.
Must hold: the rollback is refused, or the connection's later DELETE on an undone table leaves another table alone.
The second argument is 0.6.0's binary, beside its libonecopy_sqlite.so. The control uses this release's extension.
With `servers`, those are restarted too.
"""

from two_sites import *

PROGRAM = """
import sqlite3, sys
loader = sqlite3.connect(":memory:")
loader.enable_load_extension(True)
loader.load_extension(sys.argv[1])
db = sqlite3.connect("file:db?vfs=onecopy", uri=True, isolation_level=None, timeout=20)
for sql in sys.stdin:
    try:
        print(db.execute(sql).fetchall(), flush=True)
    except sqlite3.Error as error:
        print(error, flush=True)
db.close()
"""
LIB = os.path.dirname(BIN) + "/libonecopy_sqlite"


def elsewhere(sql):
    return sh("sqlite3", "-bail", ":memory:", f".load {LIB}", ".open file:db?vfs=onecopy", ".timeout 20000", sql).split()


def say(sql):
    print(sql, file=old.stdin, flush=True)
    print(sql, "gives", old.stdout.readline().strip())


site = Site("A", 1, shards=16)
os.environ["ONECOPY_CLUSTER"] = site.file
site.must("volume", "create", "db", "--size", "64MiB")
elsewhere("CREATE TABLE t (word TEXT)")
site.must("snapshot", "create", "db@base")
elsewhere("CREATE TABLE scratch (word TEXT)")
library = LIB if IS_CONTROL else os.path.dirname(sys.argv[2]) + "/libonecopy_sqlite"
pipes = {"stdin": subprocess.PIPE, "stdout": subprocess.PIPE, "text": True}
old = prelude.spawn("old", sys.executable, "-c", PROGRAM, library, **pipes)
say("SELECT * FROM scratch")
time.sleep(1)
old.send_signal(signal.SIGSTOP)
for name in [*site.coordinators, *(site.servers if "servers" in sys.argv else [])]:
    site.stop(name, how=signal.SIGTERM), site.start(name), time.sleep(2), site.settle()
if site.show("snapshot", "rollback", "db@base", "--yes").returncode:
    verdict(True, "the rollback is refused")
elsewhere("CREATE TABLE orders (word TEXT); INSERT INTO orders VALUES ('confirmed')")
old.send_signal(signal.SIGCONT)
time.sleep(3)
say("SELECT * FROM scratch")
say("DELETE FROM scratch")
old.stdin.close()
old.wait()
rows = elsewhere("SELECT * FROM orders")
verdict(rows == ["confirmed"], f"orders has {rows}")
