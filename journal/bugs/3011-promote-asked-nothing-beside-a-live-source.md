# 3011: `volume promote` asked nothing beside a live source

**Found by** the review of 0.6.0, with `tests/cases/backups/promotion_beside_a_live_source_asks_nothing.py`.

**How it showed.** It exited 0 while rounds ran, without the source's last 100 writes, and ended the replication.

**Cause.** It took the replica over without looking whether its holder was alive.

**Fix.** It asks, or needs `--yes`, if the servers go on hearing that holder for 4 s.

**Tests.** That script, and `replicas::rounds_go_on_through_an_outage_and_end_at_a_promotion`.

**Cost.** A promotion just after the source's end waits up to 3 s.
