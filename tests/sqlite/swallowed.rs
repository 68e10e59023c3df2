//! Failures that SQLite itself passes over.

use crate::read_only::run_as_reader;

fn serialize(case: &str) {
    run_as_reader(include_str!("serialize.py"), &[case]);
}

fn beside_a_cursor(case: &str) {
    run_as_reader(include_str!("beside_a_cursor.py"), &[case]);
}

fn after_a_failed_commit(case: &str) {
    run_as_reader(include_str!("failed_commit.py"), &[case]);
}

#[test]
#[ignore = "needs python3"]
fn a_serialized_image_is_whole_though_a_writer_comes() {
    serialize("during");
}

#[test]
#[ignore = "needs python3"]
fn an_overtaken_transaction_is_not_serialized() {
    serialize("before");
}

#[test]
#[ignore = "needs python3"]
fn nor_is_it_serialized_beside_a_cursor_under_the_programs_own_progress_handler() {
    serialize("cursor");
}

#[test]
#[ignore = "needs python3"]
fn a_serialized_image_is_whole_though_the_schema_has_changed() {
    serialize("changed_schema");
}

/// A known issue: inside a transaction, only the trace sees the call begin.
#[test]
#[ignore = "needs python3"]
#[should_panic(expected = "the image has zeroed pages")]
fn nor_is_it_serialized_under_the_programs_own_trace() {
    serialize("traced");
}

#[test]
#[ignore = "needs python3"]
fn a_serialized_image_has_the_transactions_own_changes() {
    serialize("uncommitted");
}

/// A known issue: after a spill has failed, SQLite asks the volume for no page.
#[test]
#[ignore = "needs python3"]
#[should_panic(expected = "the image has zeroed pages")]
fn a_serialized_image_is_whole_though_a_spill_fails() {
    serialize("spilling");
}

#[test]
#[ignore = "needs python3"]
fn counting_the_pages_reads_none() {
    serialize("counted");
}

#[test]
#[ignore = "needs python3"]
fn a_failed_commit_leaves_no_old_answer() {
    after_a_failed_commit("query");
}

#[test]
#[ignore = "needs python3"]
fn nor_does_it_leave_one_to_the_next_transaction() {
    after_a_failed_commit("begin");
}

#[test]
#[ignore = "needs python3"]
fn nor_does_a_commit_that_fails_as_its_statement_is_reset() {
    after_a_failed_commit("reset");
    after_a_failed_commit("reset_and_begin");
}

#[test]
#[ignore = "needs python3"]
fn nor_does_one_whose_authorizer_ignores_pragmas() {
    after_a_failed_commit("ignored");
}

/// A known issue: only the trace sees the commit end.
#[test]
#[ignore = "needs python3"]
#[should_panic(expected = "the answer is old")]
fn nor_does_a_failed_commit_under_the_programs_own_trace() {
    after_a_failed_commit("traced");
}

#[test]
#[ignore = "needs python3"]
fn a_query_of_no_table_runs_after_a_commit_has_failed_in_a_reset() {
    after_a_failed_commit("reset_and_ping");
}

/// A known issue: SQLite makes no call as it fails to prepare a statement.
#[test]
#[ignore = "needs python3"]
#[should_panic(expected = "the schema is old")]
fn a_new_table_is_found_after_a_commit_has_failed_in_a_reset() {
    after_a_failed_commit("reset_and_new_table");
}

/// A known issue: SQLite ends no read transaction while a cursor is open.
#[test]
#[ignore = "needs python3"]
#[should_panic(expected = "the answer is old")]
fn a_failed_commit_leaves_no_old_answer_beside_a_cursor() {
    after_a_failed_commit("beside_a_cursor");
}

/// A known issue: SQLite ends no read transaction while a cursor is open.
#[test]
#[ignore = "needs python3"]
#[should_panic(expected = "the answer is old")]
fn an_overtaken_reader_gets_no_old_answer_beside_a_cursor() {
    beside_a_cursor("query");
    beside_a_cursor("begin");
}

/// A known issue: SQLite ends no read transaction while a cursor is open.
#[test]
#[ignore = "needs python3"]
#[should_panic(expected = "the answer is old")]
fn nor_does_it_get_an_old_blob() {
    beside_a_cursor("blob");
}

/// A known issue: only the progress handler can stop one statement alone.
#[test]
#[ignore = "needs python3"]
#[should_panic(expected = "the answer is old")]
fn nor_does_it_get_an_old_header_under_its_own_progress_handler() {
    beside_a_cursor("own_handler");
}

/// A known issue: a backup is no statement, and this one finds every page among SQLite's own.
#[test]
#[ignore = "needs python3"]
#[should_panic(expected = "the answer is old")]
fn nor_does_it_back_up_old_pages() {
    beside_a_cursor("backup");
}
