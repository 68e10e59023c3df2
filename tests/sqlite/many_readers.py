"""Keeps many read transactions open until its input ends."""

import signal
import sqlite3
import sys

# If the test fails, its cluster is gone, and a statement would wait for ever.
signal.alarm(170)
loader = sqlite3.connect(":memory:")
loader.enable_load_extension(True)
loader.load_extension(sys.argv[1])
readers = [sqlite3.connect("file:db?vfs=onecopy", uri=True, isolation_level=None) for _ in range(64)]
for reader in readers:
    reader.execute("BEGIN")
    reader.execute("SELECT count(*) FROM transfers").fetchall()
print("reading", flush=True)
sys.stdin.read()
for reader in readers:
    # A reader whose lock was broken cannot write.
    reader.execute("INSERT INTO transfers VALUES (NULL)")
    reader.execute("ROLLBACK")
    reader.close()
print("each has kept its lock")
