//! The files that are run, and why the others are not. A name gets a letter ahead of its number.
//!
//! `lost` has those that start a node a second time.

/// A file, the start of a passage that cannot pass on a volume, and the text after that passage.
pub const OMITTED: &[(&str, &str, &str)] = &[
    // `pg_backup_start` is refused.
    ("001_stream_rep.pl", "# This test requires a replication", "note \"testing BASE_BACKUP c"),
    // Its standbys are copies of the primary's directory.
    ("020_archive_status.pl", "# Test standby with archive_mode = on", "done_testing"),
    // A start replaces the file that the test has spoilt with the volume's.
    (
        "029_stats_restart.pl",
        "# regular shutdown\n$node->stop();\n\n\n## check an",
        "## checks rel",
    ),
    // `wal_level = minimal` is refused.
    ("001_rep_changes.pl", "# CREATE PUBLICATION while wal_level=minimal", "done_testing"),
    // It unlinks a tablespace's link in a backup, which has a directory there.
    ("003_corruption.pl", "'name' => 'missing_tablespace'", "'name' => 'append_to_file'"),
];

macro_rules! suite {
    ($name:ident in $dir:literal: $($module:ident on $hosts:ident [$($test:ident)*])*) => {
        mod $name {$(
            mod $module {
                use crate::suites::{Hosts, assert_passes};
                $(
                    #[test]
                    #[ignore = "needs PostgreSQL"]
                    fn $test() {
                        assert_passes($dir, &stringify!($test)[1..], Hosts::$hosts);
                    }
                )*
            }
        )*}
    };
}

// Left out:
// - 010_logical_decoding_timelines, 026_overwrite_contrecord: They start a copy of a data directory
//   beside the original, which is refused.
// - 018_wal_optimize, 024_archive_recovery: They are about `wal_level = minimal`, which is refused.
// - 042_low_level_backup: `pg_backup_start` is refused.
// - 022_crash_temp_files: A start removes the directory of temporary files, whatever the setting.
// - 039_end_of_wal: A start erases the forged records, so the log gives another reason for the same
//   end.
// - 017_shm: It needs a killed postmaster's id to stay unused, and the tests go through all ids in
//   seconds.
// - 027_stream_regress: It runs the regression suite again, which takes too long on one core.
// - 041_checkpoint_at_promote, 046_checkpoint_logical_slot, 047_checkpoint_physical_slot: They need
//   a build with injection points.
suite! {
    recovery in "test/recovery":
    kept on Kept [
        t001_stream_rep t002_archiving t003_recovery_targets t004_timeline_switch t005_replay_delay
        t006_logical_decoding t007_sync_rep t008_fsm_truncation t009_twophase t012_subtransactions
        t013_crash_restart t014_unlogged_reinit t015_promotion_pages t016_min_consistency
        t019_replslot_limit t020_archive_status t021_row_visibility t023_pitr_prepared_xact
        t025_stuck_on_old_timeline t028_pitr_timelines t029_stats_restart t030_stats_cleanup_replica
        t031_recovery_conflict t032_relfilenode_reuse t033_replay_tsp_drops t034_create_database
        t035_standby_logical_decoding t036_truncated_dropped t037_invalid_database
        t038_save_logical_slots_shutdown t040_standby_failover_slots_sync t043_no_contrecord_switch
        t045_archive_restartpoint t048_vacuum_horizon_floor t053_standby_login_event_trigger
        t054_unlogged_sequence_promotion t055_cascade_reconnect t056_standby_snapshot_export
        t060_multixact_crashed_updater
    ]
    lost on Lost [
        t001_stream_rep t004_timeline_switch t006_logical_decoding t007_sync_rep t008_fsm_truncation
        t009_twophase t012_subtransactions t013_crash_restart t014_unlogged_reinit
        t015_promotion_pages t019_replslot_limit t020_archive_status t023_pitr_prepared_xact
        t029_stats_restart t030_stats_cleanup_replica t031_recovery_conflict t033_replay_tsp_drops
        t034_create_database t035_standby_logical_decoding t036_truncated_dropped
        t038_save_logical_slots_shutdown t040_standby_failover_slots_sync t055_cascade_reconnect
        t060_multixact_crashed_updater
    ]
    no_full_pages on LostWithoutFullPages [
        t008_fsm_truncation t009_twophase t015_promotion_pages t036_truncated_dropped
    ]
}

// Left out:
// - 012_collation: It needs a build with ICU.
suite! {
    subscription in "test/subscription":
    kept on Kept [
        t001_rep_changes t002_types t003_constraints t004_sync t005_encoding t006_rewrite t007_ddl
        t008_diff_schema t009_matviews t010_truncate t011_generated t013_partition t014_binary
        t015_stream t016_stream_subxact t017_stream_ddl t018_stream_subxact_abort
        t019_stream_subxact_ddl_abort t020_messages t021_twophase t022_twophase_cascade
        t023_twophase_stream t024_add_drop_pub t025_rep_changes_for_schema t026_stats
        t027_nosuperuser t028_row_filter t029_on_error t030_origin t031_column_list
        t032_subscribe_use_index t033_run_as_table_owner t100_bugs
    ]
    lost on Lost [
        t001_rep_changes t021_twophase t023_twophase_stream t100_bugs
    ]
}

// Left out:
// - 010_pg_basebackup: It plants files and spoils tables in the data directory, whose files are
//   only copies.
// - 040_pg_createsubscriber: That tool is refused.
suite! {
    pg_basebackup in "bin/pg_basebackup":
    kept on Kept [
        t011_in_place_tablespace t012_incremental_progress t020_pg_receivewal t030_pg_recvlogical
    ]
}

// Left out:
// - 001_basic: It starts no node.
// - 007_wal_level_minimal: That level is refused.
suite! {
    pg_combinebackup in "bin/pg_combinebackup":
    kept on Kept [
        t002_compare_backups t003_timeline t004_manifest t005_integrity t006_db_file_copy
        t008_promote t009_no_full_file t011_ib_truncation t012_vm_consistency t013_summary_order
        t014_vm_truncation
    ]
}

// Left out:
// - 001_basic, 005_bad_manifest: They start no node.
suite! {
    pg_verifybackup in "bin/pg_verifybackup":
    kept on Kept [
        t002_algorithm t003_corruption t004_options t006_encoding t007_wal t008_untar t009_extract
        t010_client_untar
    ]
    lost on Lost [
        t007_wal
    ]
}
