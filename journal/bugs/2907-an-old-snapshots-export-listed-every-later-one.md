# 2907: an old snapshot's export listed every later snapshot

**Found by** an independent test of 0.6.0 at its limits, with `limits/an_old_snapshots_export_takes_quadratic_time.py`.

**How it showed.** The oldest of 1,000 snapshots of 16 MiB took 92 s to export, and the newest 0.3 s.

**Cause.** The tool listed each later snapshot in each shard, and read the map after each. Each such listing passed every id in each of 256 regions.

**Fix.** A block that a snapshot has is either still in its volume, or has a version above the cut there. So the tool lists the volume's data, and then its changes since the cuts.
A server begins a region at the wanted id, and passes only the regions that the id may have.

Listing every block that has a version would need no cuts. It lost, as an export would then read all that was ever trimmed.

**Tests.** That script, in which both exports took 0.2 s. `a_snapshot_lists_what_it_has_though_that_was_discarded_later_and_nothing_discarded_earlier` checks the listing.

**Cost.** The newest snapshot's listing passes the volume twice. It also has the blocks that were both written and discarded since, which read as zeros.
