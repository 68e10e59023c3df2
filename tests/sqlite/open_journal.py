"""Writes under an open cursor, after another writer has died. Usage: open_journal.py LIBRARY ONECOPY."""

import os
import re
import sqlite3
import subprocess
import sys

loader = sqlite3.connect(":memory:")
loader.enable_load_extension(True)
loader.load_extension(sys.argv[1])


def connect():
    db = sqlite3.connect("file:db?vfs=onecopy", uri=True, isolation_level=None, timeout=60)
    db.execute("PRAGMA journal_mode = TRUNCATE")
    return db


def journal_length():
    control = subprocess.check_output([sys.argv[2], "read", "db", "0"]).removeprefix(b"onecopy sqlite\n\x02")
    _database, journal, *_ = re.findall(rb"[\x80-\xff]*[\x00-\x7f]", control)
    return sum((byte & 127) << 7 * place for place, byte in enumerate(journal))


db = connect()
cursor = db.execute("SELECT id FROM accounts")
db.execute("INSERT INTO transfers VALUES (1)")
if os.fork() == 0:
    # The cursor keeps it from the database, but so long a journal is written all the same.
    doomed = connect()
    doomed.executescript("PRAGMA cache_size = 5000; BEGIN; UPDATE accounts SET balance = 0")
    os._exit(0)
assert os.wait()[1] == 0
left = journal_length()
db.executescript("PRAGMA cache_size = 8; BEGIN; UPDATE accounts SET balance = 0 WHERE id < 400")
assert 0 < journal_length() < left, (journal_length(), left)
db.rollback()
assert db.execute("SELECT min(balance) FROM accounts").fetchone() == (100,)
cursor.close()
db.close()
