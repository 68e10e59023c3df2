# 4333: 0.6.0's `replicate` overwrote a volume that this release had promoted

- **Found by.** An independent test of the documented upgrade. It is what was left of 2401.
- **How it showed.** The old service was paused as it started. The replica was promoted, with or without a finalize, and written. The service woke, and undid 256 of 256 writes.
- **Cause.** It takes a replica by `Follow` and then by an ordinary `Attach`, which any open volume allows.
- **Fix.** That state shows in the map, as the closure names another node than the attachment. `promote` and the finalize are refused in it. For a host that is gone, `promote` takes `--older-libraries-stopped`.
  Remembering such nodes and refusing their `Attach` lost, as version 7 has no place to store them. Refusing every older `Attach` of a promoted volume would shut older databases out.
- **Test.** `tests/cases/run --slow 4333`, which needs 0.6.0, and `the_finalize_waits_while_a_service…`.
- **Cost.** Either command is refused while an old service starts. If that was stopped there, as when the replica's servers were down, it lasts until the service runs again.
- **What is left.** If a second old service takes over while the first is paused there, the map no longer shows the first. Nor does it show one that began just after a restore, or on a new replica.
