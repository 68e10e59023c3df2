"""An instance's host is lost just after a commit, so that no later block of WAL vouches for it. Both copies of one of its blocks rot,
and the block is written again as docs/operations.md says under Damage. `small` chooses a commit that fills no block.
Must hold: the rebuilt instance has the commit, or is refused with `of its WAL is missing`.
Usage: SCRIPT BINARY PG_PREFIX [small|salvage|control]. With `salvage` the rest goes to a new volume, and with `raw` too through a raw image.
With `control` only one copy rots."""

from pg_rotting import *
from pg_sessions import Session

small_cluster()
pg = Postgres("data", volume=new_volume("pg")).start()
pg.do("create table t (n int)", "checkpoint")
(holder,), words = pg.child("onecopy-postgres-agent"), 100 if "small" in sys.argv else 600
session = Session()
for word in ["warming up", "last word "]:
    session(f"insert into t select 1 from pg_logical_emit_message(true, '', repeat('{word}', {words}))")
os.kill(holder, signal.SIGSTOP)
crash(pg)
rot(lambda block: b"last word " in block)
shutil.rmtree("data")
if "salvage" in sys.argv:
    oc("volume", "detach", "pg", check=True)
    is_raw = "raw" in sys.argv
    oc("volume", "export", "pg", "image", "--salvage", *["--raw"] * is_raw)
    oc("volume", "import", "salvaged", "image", *["--size", os.path.getsize("image")] * is_raw)
    agent("rebuild", "salvaged", "data")
else:
    agent("rebuild", "pg", "data")
    if not pg.control("start"):
        write_lost_blocks()
if not (pg.control("status") or pg.control("start")):
    verdict("of its WAL is missing" in (why := log_lines(pg, "FATAL", "PANIC")[-1]), why)
rows = pg.ask("select count(*) from t")
verdict(rows == "2", f"it runs with {rows} of 2 confirmed commits")
