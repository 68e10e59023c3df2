"""Many readers find a dead writer's journal at once.

The first to get a lock must roll it back at its first try, however slow it is. So the others get none until then.
"""

import subprocess
import threading
import time
from concurrent.futures import ThreadPoolExecutor

from calls import here
from volumes import LIBRARY, WRITABLE, answer, connect

READERS = 20
locked, first_may_go_on, deadline = [], threading.Event(), time.monotonic() + 60


def pause():
    assert time.monotonic() < deadline, "a reader gets no lock"
    time.sleep(0.05)


def read(number):
    def wait_with_the_lock(name, call):
        if name == "access" and number not in locked:
            locked.append(number)
            first_may_go_on.wait()
        return call()

    db = connect()
    # No second try may hide a refusal that comes after the lock.
    db.execute("PRAGMA busy_timeout = 0")
    here.watcher = wait_with_the_lock
    while (said := answer(db, "PRAGMA user_version")) != [(0,)] and number not in locked:
        pause()
    db.close()
    return said


spill = "PRAGMA cache_size = 8; BEGIN; UPDATE accounts SET balance = 0 WHERE id < 500"
dying = ["sqlite3", ":memory:", f".load {LIBRARY}", f".open {WRITABLE}", spill, ".shell kill -KILL $PPID"]
assert subprocess.run(dying, check=False).returncode == -9
with ThreadPoolExecutor(READERS) as pool:
    answers = pool.map(read, range(READERS))
    while not locked:
        pause()
    time.sleep(1.5)
    first_may_go_on.set()
    answers = list(answers)
assert answers == [[(0,)]] * READERS, answers
db = connect()
assert answer(db, "SELECT sum(balance) FROM accounts") == [(500_000,)]
db.close()
