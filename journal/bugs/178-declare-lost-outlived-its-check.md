# 178: `declare-lost` went through on a server that had come back

**How it showed.** The command had passed its checks when its host lost the coordinators for 3 s. Meanwhile the server finished a reboot and served again.
`declare-lost --accept-data-loss` then exited 0, and 500 blocks went back to their old bytes.

**Cause.** The order took its basis after the checks, and a new one whenever the map had changed.

**Fix.** The basis comes first, and after any change to the server's shards the checks run again. The same script now ends in a refusal, with no old block.

**Test.** `a_server_that_returns_after_the_check_is_not_declared_lost_on_its_word` fails if the order is retried without the check.

**What the first fix missed.** A cut during the checks made the coordinators' silence pass for the server's, and with `--force` a server that had never stopped was given up: 479 of 600 blocks went back.
A round of questions now counts as silent only if most coordinators answer it, and the same script loses none. `coordinators_that_do_not_answer_are_no_sign_that_a_server_has_stopped` failed before.

**What that broke.** A round asked only the cluster file's coordinators, and one answer cannot vouch for a newer set. So with an old file that listed one running coordinator, the command found no majority, and refused.
A round now also asks the members that an earlier answer has named, and counts a majority of the set that it believes. `a_server_is_declared_lost_with_an_old_file_that_lists_one_running_coordinator` failed before.

**Cost.** The command takes longer while that server's shards keep changing. With `--yes`, it prints the stakes before a refusal.

**Limit.** A server that has woken but changed no shard yet cannot be told from one that wakes just after the order. It then loses what the operator agreed to give up.
`accept-loss` is unchanged: it merges every disk that answers, so one that returns meanwhile costs only what `--force` gave up.

Found by: a separate check of the operator's tools, and the rest by a separate check of the fix.
