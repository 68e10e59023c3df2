//! The tests of faults again, on what a store writes until an upgrade to version 7 is finalized.

use super::medium::STAYS_IN_VERSION_6;

macro_rules! again {
    ($($module:ident::$test:ident)*) => {$(
        #[test]
        fn $test() {
            STAYS_IN_VERSION_6.set(true);
            super::$module::$test();
        }
    )*};
}

again! {
    damage::damage_to_any_one_slot_costs_at_most_the_block_in_it
    damage::one_bad_copy_of_the_last_commits_head_or_page_does_not_undo_it
    damage::a_bad_stretch_of_a_quarter_megabyte_costs_only_its_blocks
    damage::a_misdirected_write_costs_at_most_the_block_that_it_lands_on
    damage::a_disk_that_loses_or_misdirects_a_write_never_gives_other_bytes
    damage::damage_to_a_write_that_was_reported_durable_is_never_taken_for_a_tear
    damage::a_wrong_block_costs_no_other_of_an_unsealed_commit_that_is_known_to_be_flushed
    damage::damage_is_no_torn_tail_once_another_commit_or_a_quiet_moment_has_followed
    power::a_power_cut_leaves_a_prefix_while_the_journal_is_compacted
    power::a_power_cut_while_space_is_given_back_or_taken_again_loses_nothing
    power::power_cuts_in_one_start_after_another_need_no_salvage
    power::a_start_does_not_tear_the_one_head_that_shows_the_newest_to_be_the_last
    replaced::a_power_cut_at_any_step_leaves_the_version_before_an_uncommitted_write
}
