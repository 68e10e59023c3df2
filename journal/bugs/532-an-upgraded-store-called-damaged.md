# 532: an earlier build called an upgraded store damaged

**How it showed.** 317d1f6, started again after an upgrade, said that `blocks` was damaged, and advised `declare-lost` and an empty directory. It changed nothing.

**Cause.** The journal had new kinds of entry, and the format's number was still 2.

**Fix.** Heads and pages are written as format 3, and those of format 2 are read as they are. A start writes all heads before any entry, so the earlier build says to run the release that wrote the file.

**Tests.** `a_power_cut_at_any_step_loses_nothing_nor_does_another_during_the_next_attempt` wants format 3 in the first heads. It and `a_known_history_gives_known_bytes` fail if 2 is written. The archives in `tests/stored` have format 2.

**Cost.** A new number for the format, with the same layout.

Found by: a separate check of the operator's tools.
