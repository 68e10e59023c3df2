"""An instance has a database in a tablespace. docs/postgresql.md says to run `pg_upgrade` on a base backup, and the extension's refusal
of `pg_upgrade` names `pg_dumpall`.

Must hold: `pg_upgrade` of a base backup, and a dump that is restored onto a new volume, each give that database's rows.
The manual's recipe gives a backup that a stock `pg_upgrade` takes.
Usage: SCRIPT BINARY PG_PREFIX [control]. With `control` there is no tablespace."""

from pathlib import Path

from pg_replicas import *


def rows_of(pg):
    return pg.ask("select count(*) from t", db="shop")


small_cluster()
pg = Postgres("data", volume=new_volume("pg")).start()
if not CONTROL:
    must("mkdir", "space")
    pg.do(f"create tablespace fast location '{DIR}/space'")
pg.do("create database shop" + ("" if CONTROL else " tablespace fast"))
pg.do("create table t as select generate_series(1, 100) n", db="shop")

dump = must("pg_dumpall", "-p", pg.port)
target = Postgres("target", 5502, volume=new_volume("target")).start()
restore = run("psql", "-qp", target.port, data=dump)
print(
    f"psql exits {restore.returncode}:",
    *[it for it in restore.stderr.splitlines() if "already exists" not in it][:3],
    sep="\n  ",
)
restored = rows_of(target)

backup = copy_of(pg, "backup", 5503, on_volume=False)
must("cp", "-a", "backup", "old")
Postgres("old", 5504, fresh=False, settings="allow_in_place_tablespaces = on").start().control("stop")
new = Postgres("new", 5505)
upgrade = run("pg_upgrade", "--no-sync", "--jobs=2", "-b", f"{PREFIX}/bin", "-d", "old", "-D", "new")
upgraded = upgrade.stdout if upgrade.returncode else rows_of(new.start())

manual = (Path(__file__).parents[3] / "docs/postgresql-backups.md").read_text()
recipe = manual.partition("## Another major version")[2].split("```")[1].removeprefix("sh")
must("sh", "-ec", recipe.replace("/spaces", f"{DIR}/spaces"))
linked = rows_of(backup.start())
# pg_upgrade wants each tablespace to have a location, and another version than this to go to.
unplaced = backup.do("select count(*) from pg_tablespace where pg_tablespace_location(oid) ~ '^[^/]'")
verdict(
    restored == upgraded == linked == "100" and unplaced == "0",
    f"of 100 rows, the dump gives {restored}, pg_upgrade {upgraded}, and the recipe {linked}, with {unplaced} left in place",
)
