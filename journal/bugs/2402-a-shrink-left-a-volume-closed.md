# 2402 and 2302: an interrupted shrink left a volume closed for good

**Found by** the review of 0.6.0, with `promotion_is_stuck_after_a_round_that_was_shrinking.py`, `rounds_fail_for_good_after_one_that_was_shrinking.py` and `rollback_killed_in_its_shrink_refuses_another_snapshot.py` in `tests/cases`.

**How it showed.** A round or a rollback had shrunk the closed volume, and was killed. Whatever had to grow it again was refused, and so was the resize that the refusal named.

**Cause.** The volume shrank first, so it was smaller than the moment that it would open with.

**What failed.** [1641](1641-a-replica-was-stuck-in-a-shrink.md) finished the shrink before growing. With one server down that still barred a promotion, as no shrink ends without every mirror.

**Fix.** A closed volume shrinks only in the order that opens it, or that ends a round. That order trims the moment's size too. So a promotion never grows.

**Tests.** Those scripts, `promotions::a_round_that_shrinks_beside_a_dead_server_bars_no_promotion`, and `a_closed_volume_is_never_smaller_than_its_goal` in `rules/map/tests/rewrites.rs`.
