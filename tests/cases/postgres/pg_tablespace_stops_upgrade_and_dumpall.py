"""An instance has a database in a tablespace. docs/postgresql.md says to run `pg_upgrade` on a base backup, and the extension's refusal
of `pg_upgrade` names `pg_dumpall`.

Must hold: `pg_upgrade` of a base backup, and a dump that is restored onto a new volume, each give that database's rows.
Usage: SCRIPT BINARY PG_PREFIX [control]. With `control` there is no tablespace."""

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

backup = copy_of(pg, "backup", 5503, settings="allow_in_place_tablespaces = on", on_volume=False).start()
backup.control("stop")
new = Postgres("new", 5504, settings="allow_in_place_tablespaces = on")
upgrade = run("pg_upgrade", "--no-sync", "-b", f"{PREFIX}/bin", "-d", "backup", "-D", "new")
print(f"pg_upgrade exits {upgrade.returncode}:", *upgrade.stdout.strip().splitlines()[-2:], sep="\n  ")
upgraded = "none" if upgrade.returncode else rows_of(new.start())
verdict(
    restored == upgraded == "100",
    f"of 100 rows, the dump gives {restored if restored.isdigit() else 'none'}, and pg_upgrade {upgraded}",
)
