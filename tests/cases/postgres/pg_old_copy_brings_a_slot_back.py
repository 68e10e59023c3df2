"""The data directory is copied while the instance runs. A logical slot is then dropped, and the instance stops cleanly. "An old copy of the
directory also starts, with all commits on the volume": the slot must stay dropped.
Usage: SCRIPT BINARY PG_PREFIX [control]. In the control the instance's own directory starts."""

from pg_replicas import *

small_cluster()
pg = Postgres("pg", 5501, new_volume("pg"), settings="wal_level = logical").start()
pg.do(
    "create table t (n int primary key)",
    "create publication p for table t",
    "select pg_create_logical_replication_slot('s', 'pgoutput')",
)
must("cp", "-a", "pg", "old"), os.remove("old/postmaster.pid")
pg.do("insert into t select generate_series(1, 100)")
INSERTS = "select count(*) from pg_logical_slot_peek_binary_changes('s', null, null, 'proto_version', '1', 'publication_names', 'p') where get_byte(data, 0) = 73"
assert pg.do(INSERTS) == "100"
pg.do("select pg_drop_replication_slot('s')", "alter publication p drop table t", "vacuum pg_publication_rel")
pg.control("stop")
if not CONTROL:
    shutil.rmtree("pg"), os.rename("old", "pg")
if pg.start().do("select count(*) from pg_replication_slots") == "0":
    verdict(True, "the slot stays dropped")
verdict(False, f"the dropped slot is back, and decodes {pg.ask(INSERTS)} of its 100 inserts")
