# 542: a dry run saw no risk beside two old disks

**Shown by** `accept-loss K --dry-run` when both disks of a shard were behind. It printed "no acknowledged write is at risk" and exited 0, while the real command refused and named the remedy.

**Cause.** The dry run returned before that check.

**Fix.** It makes both checks of the real command. A separate check showed that one was not enough beside a frozen partner. So it now asks for the cluster's status first, and waits as long for a silent process as `status` does.
With three servers, shards whose two disks were both old were left out, or listed as `survived`. They now count as at risk, and the text says what they need.

**Tests.** `when_both_mirrors_lost_a_page_nothing_is_served_until_that_is_accepted` fails without the first part, and `a_shard_whose_two_disks_are_both_old_is_not_said_to_survive` looks for that text.

**Left.** Beside a mirror that does not answer, its shards are still listed as `survived`, and also as `unproven`. The text omits them. That has no test.

Found by: a separate check.
