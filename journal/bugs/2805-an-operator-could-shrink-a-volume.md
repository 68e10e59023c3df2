# 2805: the coordinators let an operator shrink a volume, and make a compressed one

**Found by** the review of 0.6.0, with `tests/cases/security/operator_gives_an_administrators_order.py`.

**How it showed.** An operator's program ordered a resize to one block, and it was done. Only the command line had refused that.

**Cause.** Rights are checked by the order alone, and one order both grew and shrank. The old order for a compressed volume had the right of a plain one.

**Fix.** A shrink is an order of its own, which needs an administrator, and from version 8 on the old one only grows. A compressed volume needs an administrator too.
Checking the size beside the right would not do, as the volume may grow between that check and the order's turn.

**Tests.** That script, and `a_sweep_outlasts_snapshots_…` in `rules/map/tests/rewrites.rs`.

**Cost.** After the finalize, 0.6.0's `volume resize` cannot shrink.
