"""Many readers find a dead writer's journal at once, and leave as slowly as durable writes of the lock let them.

The first to ask for the exclusive lock must wait for them all. Otherwise, on a busy database, they come back in for ever.
"""

import subprocess
import threading
import time
from concurrent.futures import ThreadPoolExecutor

from calls import here
from volumes import LIBRARY, WRITABLE, answer, connect

READERS, GAP = 20, 0.15
all_have_locks, turns = threading.Barrier(READERS + 1, timeout=60), [threading.Event() for _ in range(READERS)]


def read(turn):
    def wait_with_the_lock(name, call):
        if name == "access" and not turn.is_set():
            all_have_locks.wait()
            turn.wait()
        return call()

    db = connect()
    # No second try may hide a refusal.
    db.execute("PRAGMA busy_timeout = 0")
    here.watcher = wait_with_the_lock
    said = answer(db, "PRAGMA user_version")
    db.close()
    return said


spill = "PRAGMA cache_size = 8; BEGIN; UPDATE accounts SET balance = 0 WHERE id < 500"
dying = ["sqlite3", ":memory:", f".load {LIBRARY}", f".open {WRITABLE}", spill, ".shell kill -KILL $PPID"]
assert subprocess.run(dying, check=False).returncode == -9
with ThreadPoolExecutor(READERS) as pool:
    answers = pool.map(read, turns)
    all_have_locks.wait()
    for turn in turns:
        turn.set()
        time.sleep(GAP)
    answers = list(answers)
# The last few would get through in any case, as nobody is left.
assert [(0,)] in answers[:-5], answers
db = connect()
assert answer(db, "SELECT sum(balance) FROM accounts") == [(500_000,)]
db.close()
