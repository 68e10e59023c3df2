# 896: a shrink never ended while other volumes changed

**Found by** an independent review of 0.4.0, case stuck/shrink_never_ends_while_other_volumes_change.py.

**How it showed.** A shrink still ran after 60 s, where it takes 2 s alone. One that had been interrupted failed once an engine had attached.

**Cause.** The order that ends a shrink was stale after a change to any volume, and the tool then swept again. And primaries refused its discards in an attached volume.

**Fix.** An order for a volume is stale only if that volume may have changed. Each revision of the volumes leaves a receipt, so the last 1,024 show which did, with no new state.
A primary takes a conditional discard past the end from any node that may write. No volume shrinks while it is attached, so the engine has never had such a block.

Refusing to attach a shrinking volume would keep a database down [for as long as a mirror is](1007-a-shrink-waits-for-every-copy.md). That was not built.

**Tests.** `an_order_is_stale_only_if_its_own_volume_may_have_changed` and `an_interrupted_shrink_is_finished_beside_an_engine_that_has_attached_since`.
The case made five volumes a second, and an optimized build swept between two of them. It now changes another volume without a pause, and fails without the fix.

**Cost, and what is left.** None was seen. A sweep is still repeated if over 1,024 orders came during it.
