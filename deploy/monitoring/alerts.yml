# The thresholds are starting points. docs/operations.md is the guide.
groups:
  - name: shapeshift
    rules:
      - alert: ShapeshiftNodeDown
        expr: up{job="shapeshift"} == 0
        for: 2m
        labels: { severity: page }
        annotations:
          summary: "{{ $labels.instance }} does not answer, or Prometheus's token has expired. Restart no other node until it is back."

      - alert: ShapeshiftReplicasFenced
        expr: shapeshift_cluster_replicas_fenced > 0
        for: 5m
        labels: { severity: page }
        annotations:
          summary: "{{ $labels.instance }} is waiting for another node. `shapeshift cluster status` says which."

      - alert: ShapeshiftReplicasBehind
        expr: shapeshift_cluster_replicas - shapeshift_cluster_replicas_current > 0
        for: 15m
        labels: { severity: page }
        annotations:
          summary: "{{ $labels.instance }} has replicas that are behind or know no leader."

      - alert: ShapeshiftDiskLow
        expr: shapeshift_cluster_disk_pressure > 0
        for: 1m
        labels: { severity: page }
        annotations:
          summary: "{{ $labels.instance }} is nearly out of disk, and will soon store no more edits."

      - alert: ShapeshiftReplicasDiffer
        expr: increase(shapeshift_scrub_mismatches_total[1h]) > 0
        labels: { severity: page }
        annotations:
          summary: "Two replicas held different bytes at one revision of a space. Read the log of {{ $labels.instance }}, and suspect bad memory or a bug."

      - alert: ShapeshiftReplicaRebuilt
        expr: increase(shapeshift_cluster_rebuilds_total[1h]) > 0
        labels: { severity: ticket }
        annotations:
          summary: "{{ $labels.instance }} threw away a replica that it could not trust. Check its disk."

      - alert: ShapeshiftDevicesAhead
        expr: increase(shapeshift_cursors_past_head_total[1h]) > 0
        labels: { severity: page }
        annotations:
          summary: "Devices have seen changes that {{ $labels.instance }} does not hold. It may have been started on an old copy of its data."

      - alert: ShapeshiftRuleDoesNotFit
        expr: max(shapeshift_rules_misfit) > 0
        labels: { severity: page }
        annotations:
          summary: "A rule no longer fits the schema, so edits are being held. `shapeshift rules status` says which."

      - alert: ShapeshiftSlowAcks
        expr: histogram_quantile(0.99, sum by (le) (rate(shapeshift_ack_seconds_bucket{push="live"}[5m]))) > 0.5
        for: 10m
        labels: { severity: ticket }
        annotations:
          summary: "One live edit in a hundred waits over half a second for its verdict."

      - alert: ShapeshiftPushesDelayed
        expr: sum(rate(shapeshift_pushes_delayed_total[5m])) > 1
        for: 15m
        labels: { severity: ticket }
        annotations:
          summary: "Devices keep being told to wait. The cluster is overloaded, a shard has no quorum, or an app's version is unpublished."

      - alert: ShapeshiftHTTPUnavailable
        expr: sum(rate(shapeshift_http_request_seconds_count{code="503",route!="/readyz"}[5m])) > 0.1
        for: 10m
        labels: { severity: page }
        annotations:
          summary: "HTTP callers keep getting 503."

      - alert: ShapeshiftManyRejections
        expr: sum(rate(shapeshift_device_edits_total{status="rejected"}[15m])) / sum(rate(shapeshift_device_edits_total[15m])) > 0.05
        for: 15m
        labels: { severity: ticket }
        annotations:
          summary: "Over 5% of edits from devices are rejected. Suspect a new app or changed tokens."

      - alert: ShapeshiftFileStoreFailing
        expr: sum(rate(shapeshift_files_total{event=~"store_full|store_failed"}[5m])) > 0
        for: 15m
        labels: { severity: ticket }
        annotations:
          summary: "The file store is full or failing, so photos are staying on their devices."

      - alert: ShapeshiftFoldBehind
        expr: shapeshift_fold_debt_edits > 1000000
        for: 15m
        labels: { severity: ticket }
        annotations:
          summary: "{{ $labels.instance }} takes edits faster than it folds them, so its reads are slowing."

      - alert: ShapeshiftCatalogBehind
        expr: max(shapeshift_catalog_revision) - min(shapeshift_catalog_revision) > 0
        for: 5m
        labels: { severity: ticket }
        annotations:
          summary: "Some node has not heard of the latest migration."

      - alert: ShapeshiftLeadersFlapping
        expr: increase(shapeshift_cluster_leader_changes_total[10m]) > 3 * shapeshift_cluster_replicas
        for: 10m
        labels: { severity: ticket }
        annotations:
          summary: "The shards on {{ $labels.instance }} keep electing leaders. Check its network and disk."

      - alert: ShapeshiftFewDescriptors
        expr: process_open_fds{job="shapeshift"} / process_max_fds > 0.8
        for: 5m
        labels: { severity: ticket }
        annotations:
          summary: "{{ $labels.instance }} has used four fifths of its file descriptors."

      - alert: ShapeshiftCertificateExpiring
        expr: shapeshift_certificate_expiry_seconds < 21 * 86400
        labels: { severity: ticket }
        annotations:
          summary: "A certificate of {{ $labels.instance }}, or its authority, expires within three weeks. Renew it in place."

      - alert: ShapeshiftBudgetFull
        expr: shapeshift_budget_used_ratio > 0.7
        for: 10m
        labels: { severity: ticket }
        annotations:
          summary: "Requests hold most of the memory budget of {{ $labels.instance }}, so devices are told to wait."

      - alert: ShapeshiftWorkStuckOnDevices
        expr: sum(shapeshift_devices_stuck{state!="offline"}) > 0
        for: 2h
        labels: { severity: ticket }
        annotations:
          summary: "{{ $value }} devices that are refused or connected hold unsent work over a day old. `shapeshift migrate status VERSION` lists them."

      - alert: ShapeshiftWorkUnsentForAWeek
        expr: max(shapeshift_device_oldest_unsent_seconds) > 7 * 86400
        for: 2h
        labels: { severity: ticket }
        annotations:
          summary: "A device last reported unsent work that is now over a week old. `shapeshift migrate status VERSION` lists such work."

      - alert: ShapeshiftManyDevicesRefused
        expr: sum(shapeshift_devices{state="refused"}) > 5 + 0.05 * sum(shapeshift_devices)
        for: 15m
        labels: { severity: ticket }
        annotations:
          summary: "{{ $value }} devices were turned away when they last tried. `shapeshift migrate status VERSION` says why."

      - alert: ShapeshiftRejectedEditsRising
        expr: sum(shapeshift_device_work{kind="rejected"}) > 100 + 1.5 * sum(shapeshift_device_work{kind="rejected"} offset 1h)
        for: 15m
        labels: { severity: ticket }
        annotations:
          summary: "Devices hold many more rejected edits than an hour ago. Check the latest rules and tokens."

      - alert: ShapeshiftDevicesSyncSlowly
        expr: histogram_quantile(0.9, sum by (le) (rate(shapeshift_device_sync_seconds_bucket[15m]))) > 60
        for: 30m
        labels: { severity: ticket }
        annotations:
          summary: "One connection in ten takes over a minute to get its device synced."

      # These need the address of `shapeshift source postgres --metrics` among the targets. An instance that stands by reports 0.
      - alert: ShapeshiftSourceBehind
        expr: time() - max by (job) (shapeshift_source_sent_as_of_seconds) > 120
        for: 5m
        labels: { severity: page }
        annotations:
          summary: "The database's changes are not reaching devices. The source's log says why."

      - alert: ShapeshiftSourceWriteBackBehind
        expr: time() - max by (job) (shapeshift_source_written_as_of_seconds) > 120
        for: 5m
        labels: { severity: page }
        annotations:
          summary: "Work from the field is not reaching the database. The source's log says why."

      - alert: ShapeshiftSourceSlotHoldsMuchWAL
        expr: max by (job) (shapeshift_source_slot_bytes) > 5 * 2 ^ 30
        for: 15m
        labels: { severity: page }
        annotations:
          summary: "The source's replication slot holds {{ $value | humanize1024 }}B of WAL, which can fill the database's disk."

      - alert: ShapeshiftSourceRowsNeedAttention
        expr: max by (job) (shapeshift_source_problems) > 0
        for: 15m
        labels: { severity: ticket }
        annotations:
          summary: "{{ $value }} rows differ from their records. The table of problems in its schema says why."

      - alert: ShapeshiftSourceJournalLarge
        expr: max by (job) (shapeshift_source_journal_bytes) > 20 * 2 ^ 30
        labels: { severity: ticket }
        annotations:
          summary: "The source's journal takes {{ $value | humanize1024 }}B. Give the source --backups, so that it can forget what they have."
