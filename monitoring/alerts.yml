# Prometheus alert rules for one cluster, scraped as the job "onecopy".
# docs/operations.md has the next step for each.
groups:
  - name: onecopy
    rules:
      - alert: OnecopyShardsNotServing
        # With no server and no leader, nobody gives the total.
        expr: (sum(onecopy_server_shards{duty="serving"}) or vector(0)) < (max(onecopy_shards) or vector(1))
        for: 30s
        labels: { severity: critical }
        annotations:
          summary: Only {{ $value }} shards have a primary in service. Reads and writes of the rest wait.
      - alert: OnecopyNoLeader
        expr: (max(onecopy_leader) or vector(0)) == 0
        for: 30s
        labels: { severity: critical }
        annotations:
          summary: The coordinators have no leader. Without a majority of them, every read and write waits.
      - alert: OnecopyDiskBehind
        expr: onecopy_server_shards{duty="behind"} > 0
        labels: { severity: critical }
        annotations:
          summary: Server {{ $labels.server }} lacks acknowledged writes that no other server has.
      - alert: OnecopyBlocksLost
        expr: sum(onecopy_lost_blocks) > 0
        labels: { severity: critical }
        annotations:
          summary: "{{ $value }} blocks have no good copy in service. `onecopy lost-blocks` lists them."
      - alert: OnecopyDiskFailing
        expr: onecopy_disk_failing == 1
        labels: { severity: critical }
        annotations:
          summary: The disk of server {{ $labels.server }} fails most reads. Stop no other server.
      - alert: OnecopyDiskSuspect
        expr: onecopy_disk_suspect == 1
        labels: { severity: critical }
        annotations:
          summary: The disk of server {{ $labels.server }} is suspect. Replace it once `onecopy ok-to-stop` agrees, or run `onecopy clear-suspect` if it was not at fault.
      - alert: OnecopyDiskFull
        expr: onecopy_disk_full == 1
        labels: { severity: critical }
        annotations:
          summary: The disk of server {{ $labels.server }} is full, so writes fail.
      - alert: OnecopyDiskFilling
        expr: onecopy_disk_used_bytes / onecopy_disk_capacity_bytes > 0.8
        for: 5m
        labels: { severity: warning }
        annotations:
          summary: The disk of server {{ $labels.server }} is {{ $value | humanizePercentage }} full. Add a server, or delete or shrink a volume.
      - alert: OnecopyDiskFullSoon
        # A move fills a disk quickly too, and stops by itself.
        expr: >
          predict_linear(onecopy_disk_used_bytes[1h], 24 * 3600) > onecopy_disk_capacity_bytes
          unless on () max(max_over_time(onecopy_moving_shards[1h]) + max_over_time(onecopy_unprotected_shards[1h])) > 0
        for: 15m
        labels: { severity: warning }
        annotations:
          summary: At the last hour's rate, the disk of server {{ $labels.server }} is full within a day. Add a server, or delete or shrink a volume.
      - alert: OnecopyNoRoom
        expr: max(onecopy_unplaced_shards) > 0
        for: 5m
        labels: { severity: critical }
        annotations:
          summary: "{{ $value }} shards must move, and no disk has room. Bring a missing server back, or add one."
      - alert: OnecopyNoSpareRoom
        expr: max(onecopy_room_shortfall_bytes) > 0
        for: 15m
        labels: { severity: warning }
        annotations:
          summary: The disks lack {{ $value | humanize1024 }}B to make up for a lost server or domain. Add a server, or delete or shrink a volume.
      - alert: OnecopyDiskHung
        expr: onecopy_disk_hung == 1
        labels: { severity: warning }
        annotations:
          summary: The disk of server {{ $labels.server }} has stopped answering.
      - alert: OnecopyServerSick
        expr: onecopy_sick_server == 1
        labels: { severity: warning }
        annotations:
          summary: Server {{ $labels.server }} was put out ({{ $labels.cause }}). `onecopy status` has the evidence and the next step.
      - alert: OnecopyFilesGone
        expr: onecopy_files_gone == 1
        labels: { severity: critical }
        annotations:
          summary: The files of server {{ $labels.server }} have gone. Leave it running, and start its partners.
      - alert: OnecopyMapRefused
        expr: onecopy_map_refused == 1
        labels: { severity: critical }
        annotations:
          summary: Server {{ $labels.server }} refuses the coordinators' map, so it cannot fail over.
      - alert: OnecopyUnprotected
        expr: max(onecopy_unprotected_shards) > 0
        for: 5m
        labels: { severity: warning }
        annotations:
          summary: "{{ $value }} shards have only one current copy."
      - alert: OnecopyReplicaBehind
        expr: onecopy_replica_lag_seconds > onecopy_replica_lag_limit_seconds
        labels: { severity: warning }
        annotations:
          summary: Replica {{ $labels.name }} is {{ $value }} s behind. See its `onecopy volume replicate`.
      - alert: OnecopyProcessDown
        expr: up{job="onecopy"} == 0
        for: 1m
        labels: { severity: warning }
        annotations:
          summary: "{{ $labels.instance }} does not answer."
      - alert: OnecopyNotReady
        expr: onecopy_ready == 0
        for: 30m
        labels: { severity: warning }
        annotations:
          summary: "{{ $labels.instance }} runs but is not ready. Its /readyz says why."
      - alert: OnecopyCredentialExpiring
        expr: max(onecopy_expiring_credentials) > 0
        labels: { severity: warning }
        annotations:
          summary: A credential that is in use ends within a week, or has ended. `onecopy status` names it.
      - alert: OnecopyRepairsStalled
        expr: onecopy_damaged_blocks > 0
        for: 5m
        labels: { severity: warning }
        annotations:
          summary: Server {{ $labels.server }} cannot read {{ $value }} blocks, and no repair has come.
      - alert: OnecopyDamagedBlocks
        expr: increase(onecopy_repairs_total[1h]) > 0
        labels: { severity: warning }
        annotations:
          summary: Server {{ $labels.server }} has repaired damaged blocks. Its disk may be failing.
      - alert: OnecopyDiskErrors
        # Not an increase, since what a server meets as it starts is counted before the first scrape.
        expr: onecopy_failed_reads_total + onecopy_bookkeeping_repairs_total > 0
        labels: { severity: warning }
        annotations:
          summary: The disk of server {{ $labels.server }} has failed {{ $value }} reads since the server started.
      - alert: OnecopyPopulationsDropped
        expr: >
          sum(rate(onecopy_dropped_populations_total{reason="overload"}[5m]))
          > 0.05 * sum(rate(onecopy_evictions_total[5m]))
        for: 15m
        labels: { severity: warning }
        annotations:
          summary: Overload keeps over 5% of evicted blocks out of storage RAM.
