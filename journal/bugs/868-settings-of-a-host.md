# 868: A host's own settings travelled with the instance

- **Found by.** An independent review of 0.4.0, case postgres/pg_stays_down_after_fail_back.py and postgres/pg_patroni_gets_no_replica_after_a_move.py
  and postgres/pg_directory_rebuilt_earlier_undoes_newer_settings.py.
- **How it showed.** It stayed down after a fail-back, Patroni got no replica, and a spare directory undid newer settings.
- **Cause.** `move` and `rebuild` wrote the cluster file and volume to `postgresql.auto.conf`.
- **Fix.** They write `onecopy_host`, which neither the volume nor a backup takes. It names the values that it replaces, so a later edit still counts.
  A restart also outlasts an unreadable cluster file.
- **Test.** `tests/cases/run 868`.
- **Cost.** To go back to 0.4.0 after a `move` or `rebuild`, add the two settings by hand.
- **Since.** A `rebuild` whose settings include a missing file writes `onecopy_host` too, and the first start notes what it replaces:
  `a_hosts_cluster_file_stays_there_even_if_its_rebuild_could_not_read_the_settings`.
- **Lines that 0.4.0 wrote** still travel, as nothing tells them from a person's. They cost no data: a start checks the ids of the cluster, the volume and the instance, and is refused.
  postgres/pg_settings_that_0_4_0_wrote_lead_astray.py shows that, and that removing the line mends it.
