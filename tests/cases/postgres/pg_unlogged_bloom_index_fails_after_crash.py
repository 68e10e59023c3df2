"""An unlogged table gets a bloom index, and PostgreSQL crashes before its next checkpoint. A standby is promoted too.
Must hold: both take rows again. Usage: SCRIPT BINARY PG_PREFIX [control]. With `control` the index is a hash index. FILES=1 uses no volume."""

from pg_replicas import *

small_cluster()
on_volume = not os.environ.get("FILES")
pg = Postgres("data", volume=on_volume and new_volume("pg")).start()
standby = copy_of(pg, "standby", 5502, "-R", on_volume=on_volume).start()
pg.do("create extension bloom", "create unlogged table u (n int)")
pg.do(f"create index on u using {'hash' if CONTROL else 'bloom'} (n)")
catch_up(standby, pg)
crash(pg), pg.start(), standby.control("promote")
answers = [it.ask("insert into u values (1)") for it in (pg, standby)]
verdict(not any(answers), f"after the crash: {answers[0] or 'works'}; on the promoted standby: {answers[1] or 'works'}")
