# 542: a dry run saw no risk beside two old disks

**Shown by** `accept-loss K --dry-run` when both disks of a shard were behind. It printed "no acknowledged write is at risk" and exited 0, while the real command refused and named the remedy.

**Cause.** The dry run returned before that check.

**Fix.** It makes both checks of the real command. A tester showed that one was not enough beside a frozen partner. So it now asks for the cluster's status first, and waits as long for a silent process as `status` does.

**Test.** `when_both_mirrors_lost_a_page_nothing_is_served_until_that_is_accepted` fails without it.

Found by: a tester.
