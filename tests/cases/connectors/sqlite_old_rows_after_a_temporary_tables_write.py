"""A program fills a temporary full-text table from a table on the volume, and the statement breaks a constraint. It has no transaction
and no cursor open. Its process is then paused, while another commits a new price. Woken, it runs a new query.

Must hold: that query gives the new price, or an error.
With `control` the statement breaks no constraint."""

from sqlite_rig import *

cluster()
old = 0
KINDS = {
    "fts5": ("fts5 (body)", "INSERT INTO found (rowid, body) SELECT id, name FROM goods"),
    "rtree": ("rtree (id, low, high)", "INSERT INTO found SELECT id, price, price FROM goods"),
}
for volume, (module, fill_it) in KINDS.items():
    last = 3 if CONTROL else 2
    create(
        volume,
        f"CREATE TABLE goods (id, name, price); INSERT INTO goods VALUES (1, 'a', 10), (2, 'b', 10), ({last}, 'c', 10)",
    )
    db = connect(volume)
    db.execute(f"CREATE VIRTUAL TABLE temp.found USING {module}")
    print(f"{volume}: filling it gives {answer(db, fill_it)}, and in_transaction is {db.in_transaction}")
    freeze_during(volume, "UPDATE goods SET price = 20")
    price = answer(db, "SELECT price FROM goods WHERE id = 1")
    print(f"{volume}: after another's commit of 20, a new query gives {price}")
    old += price == [(10,)]
    db.close()
print(f"{old} of {len(KINDS)} answers are old")
sys.exit(1 if old else 0)
