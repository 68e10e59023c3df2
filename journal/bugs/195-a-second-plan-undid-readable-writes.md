# 195: a second restore plan undid writes that could be read

**How it showed.** A disk misread writes that it had acknowledged alone. A plan that undid them was accepted and applied. Before any process started, the fault was mended and another plan was made.
That one named no risk, and 7 or 8 blocks then read as their older versions.

**Cause.** The second form of [197](197-restore-buries-blocks-under-spoiled-writes.md) had `apply` note those writes as torn in the store, which nothing withdraws. A survey does not read a torn write, and takes it for unacknowledged.

**Fix.** `apply` leaves the store alone, and puts the list in `restore.undone` with the plan's mark. The server notes the writes as torn when it starts at that mark, so the list of a replaced plan does nothing.
Once a server has started under the plan, even with no coordinator up, they stay given up. A survey then reports them as unreadable, so a later plan names the risk again.

**Tests.** `a_second_plan_keeps_the_writes_that_can_be_read_again` and `a_second_plan_names_the_risk_again_after_a_start_that_reached_no_coordinator`, with real processes.

**Cost.** One more small file, only where a plan undoes something. The store's extra opening moves from `apply` to that server's first start.

## A damaged list

The fix took a `restore.undone` that could not be read for no file. With one bit flipped before the first start, 171 blocks failed their reads, as in 197. No answer was wrong.

Until the server has run in the plan's history, it now refuses to start on such a file, and `apply` writes the list again, even an empty one.
A survey in that time reports every torn write as unreadable, since any of them may have been given up. Later the file is not needed, and its damage stops nothing.

`a_damaged_list_of_undone_writes_stops_the_first_start_until_the_plan_is_applied_again` and `a_second_plan_names_the_risk_though_the_list_of_undone_writes_is_damaged` fail without this.
A list that has been removed still passes for none.

Found by: a separate check of the fix of 197, and the damaged list by a separate check of this fix.
