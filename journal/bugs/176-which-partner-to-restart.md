# With both directories of a pair deleted, nothing said which server to restart

**Shown by** deleting both directories during a hand-over. Each server then waits for the other to take its shards, so an operator must restart one.
In 11 of over 200 runs one had become the only copy of some shards, and restarting that one loses them. `status` gave both the same warning.

**Cause.** The tools count no copy whose files have gone, so the two looked alike.

**Fix.** The warning `partners-files-gone` names one server whose shards are all in sync and undamaged on another running server, or says that each holds a last copy.
It names none while there is no leader or one of their shards does not serve, as a hand-over may yet commit. `ok-to-stop` still refuses both, since scripts act on it.

**Test.** `status_says_when_one_of_two_partners_without_files_holds_no_last_copy` goes through all three findings, follows the advice, and reads every block.

**Cost.** One more warning code.

**A partner that cannot take over.** At first the warning named a server whose partner was cut from the coordinators. After that restart 64 of 64 reads failed, until the cut healed.
It now shares the test of `ok-to-stop`, so the other copy counts only if its server can go on alone.
That named the server that was cut off, and every read failed after its restart too: it cannot start without the coordinators, and its partner waits for it.
So the warning names none while one of them is cut off, and says to mend the link first. `of_two_partners_without_files_status_names_none_while_one_is_cut_from_the_coordinators` shows it.
`nor_does_it_count_on_the_copies_of_a_third_server_that_is_cut_from_the_coordinators` covers the test for going on alone, and fails without it.

Found by: a separate check of 107's fix, and the wrong names by separate checks of the fix.
