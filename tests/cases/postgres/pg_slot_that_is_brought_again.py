"""A logical slot is copied into a stopped standby, as Patroni does. Later it is copied again, as Patroni does when the standby's is of no more use.
Must hold: the standby starts with the slot that was brought, as on files.
Usage: SCRIPT BINARY PG_PREFIX [control]. With `control` the standby is in files."""

from pg_replicas import *

SLOT = "select confirmed_flush_lsn from pg_replication_slots"


def bring():
    primary.do("insert into t values (1)", "select pg_replication_slot_advance('feed', pg_current_wal_lsn())")
    primary.control("restart")
    catch_up(standby, primary)
    standby.control("stop")
    must("rm", "-rf", "standby/pg_replslot/feed"), must("cp", "-a", "primary/pg_replslot/feed", "standby/pg_replslot")
    return primary.do(SLOT), standby.start().do(SLOT)


small_cluster()
primary = Postgres("primary", 5501, settings="wal_level = logical").start()
primary.do("create table t (n int)", "select pg_create_logical_replication_slot('feed', 'test_decoding')")
standby = copy_of(primary, "standby", 5502, "-R", settings="hot_standby_feedback = on", on_volume=not CONTROL).start()
bring()
brought, found = bring()
verdict(brought == found, f"the slot that was brought is at {brought}, and the standby's at {found}")
