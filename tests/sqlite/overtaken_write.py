"""A writer overtakes a reader in the middle of a write to a temporary table.

Usage: overtaken_write.py LIBRARY READ_ONLY_CLUSTER_FILE. The write copies from a full-text table, which runs a query of
its own for each row. It calls no function, so SQLite keeps no journal for the statement. A collation lets the writer in.
"""

import sqlite3
import sys

library, cluster = sys.argv[1:]
loader = sqlite3.connect(":memory:")
loader.enable_load_extension(True)
loader.load_extension(library)
writer = sqlite3.connect("file:db?vfs=onecopy", uri=True, isolation_level=None, timeout=60)


def compare(left, right):
    if "c" in (left, right):
        writer.execute("INSERT INTO transfers VALUES (NULL)")
    return 1


for has_progress_handler in [False, True]:
    db = sqlite3.connect(f"file:db?vfs=onecopy&cluster={cluster}", uri=True, isolation_level=None, timeout=60)
    db.create_collation("letting_in", compare)
    if has_progress_handler:
        db.set_progress_handler(lambda: 0, 1000)
    db.executescript("""
        ATTACH ':memory:' AS memory; CREATE VIRTUAL TABLE memory.words USING fts5 (word);
        INSERT INTO words VALUES ('a'), ('b'), ('c'), ('d'), ('e');
        CREATE TEMP TABLE ids AS SELECT rowid AS id FROM words; CREATE TEMP TABLE copies (word);
        BEGIN; SELECT count(*) FROM transfers;
    """)
    try:
        db.execute("""
            INSERT INTO copies SELECT word FROM ids CROSS JOIN words ON words.rowid = id
            WHERE word <> '' COLLATE letting_in
        """)
        sys.exit("it was not overtaken")
    except sqlite3.OperationalError as error:
        print(error)
    db.commit()
    assert db.execute("SELECT * FROM copies").fetchall() == [], "half of a failed write was committed"
    db.close()
writer.close()
