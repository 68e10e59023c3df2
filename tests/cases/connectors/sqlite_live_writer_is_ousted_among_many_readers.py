"""340 connections keep a read transaction open, of the 350 that the manual allows, and the servers' syncs take 10 ms. One more is in a
write transaction that has not touched the file, and a rival waits for the lock. Nothing dies or freezes. But every holder rewrites
block 0 four times a second, so each change of a lock waits for seconds, and the live writer is taken for dead.
Must hold: a SELECT of one row takes under 5 s, and "a transaction that is merely long keeps its lock".
Usage: SCRIPT BINARY [control]. With `control` there are 10 readers."""

from slow_sync import *

CONTROL = sys.argv[-1] == "control"
READERS, PROCESSES = 10 if CONTROL else 340, 5
OPEN = f"""
import signal, sqlite3, sys, time
from concurrent.futures import ThreadPoolExecutor
loader = sqlite3.connect(":memory:"); loader.enable_load_extension(True)
loader.load_extension({os.path.dirname(BIN) + "/libonecopy_sqlite"!r})
def connect():
    return sqlite3.connect("file:db?vfs=onecopy", uri=True, isolation_level=None, timeout=5, check_same_thread=False)
"""
APPLICATION = f"""
readers, writer = [connect() for _ in range({READERS // PROCESSES})], connect()
for it in readers: it.execute("select * from t").fetchall()
print("open"); input()
def read(it): it.execute("begin"); it.execute("select * from t").fetchall()
list(ThreadPoolExecutor(len(readers)).map(read, readers))
print("reading"); input()
writer.execute("begin immediate"); writer.execute("update t set n = n + 1")
print("writing"); input()
for it in readers: it.close()
try: writer.execute("commit"); print("committed")
except sqlite3.Error as error: print(error)
"""
RIVAL = """
began = time.monotonic(); signal.alarm(20)
try: connect().execute("begin immediate"); print(f"took the lock after {time.monotonic() - began:.1f} s")
except sqlite3.Error as error: print("was refused")
"""
SELECT = """
signal.alarm(15); began = time.monotonic()
connect().execute("select * from t").fetchall(); print(time.monotonic() - began)
"""


def python(program):
    return spawn("app", sys.executable, "-uc", OPEN + program, stdin=subprocess.PIPE, stdout=subprocess.PIPE, text=True)


def step(*kids):
    for kid in kids:
        kid.stdin.write("\n"), kid.stdin.flush()
    return [kid.stdout.readline().strip() for kid in kids]


form_slowable(3)
python("connect().executescript('create table t (n); insert into t values (0)')").wait()
apps = [python(APPLICATION) for _ in range(PROCESSES)]
need(all(it.stdout.readline() == "open\n" for it in apps), "the connections did not open")
began = time.monotonic()
need(step(*apps) == ["reading"] * PROCESSES, "the readers did not begin")
print(f"{READERS} readers began in {time.monotonic() - began:.1f} s")
need(step(apps[0]) == ["writing"], "the writer did not begin")
for k in range(3):
    delay(f"server-{k}", 10)
time.sleep(2)
waited = float(python(SELECT).stdout.readline() or 15)
rival = python(RIVAL).stdout.readline().strip() or "still waited after 20 s"
for k in range(3):
    delay(f"server-{k}", 0)
stop(*apps[1:], how=signal.SIGKILL)
(commit,) = step(apps[0])
print(last_words("app", 1))
print(f"a SELECT took {waited:.1f} s, the rival {rival}, and the live writer's COMMIT gave: {commit}")
sys.exit(waited > 5 or commit != "committed")
