# A woken server escaped its epoch if its partner was back with other lanes

**How it showed.** As in [166](166-a-woken-server-under-restored-coordinators.md), but the partner had restarted with more lanes. It told the woken server its table,
and died before it answered a heartbeat. That server then took shards over under coordinators from a backup, and answered reads without the partner's writes.

**Cause.** The epoch from before the pause is kept for each lane of a partner, and the new lanes had none.

**Fix.** A link that replaces another takes over its epoch.

**Test.** `nor_if_its_partner_was_back_with_other_lanes` runs real processes, and fails without the fix.

**Cost.** The wait of 166 now applies to such a partner too.

Found by: a separate check of the core, by reading.
