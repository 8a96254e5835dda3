# Prometheus alerting rules for one Permacode cluster.
groups:
  - name: permacode
    rules:
      - alert: PermacodeLoadsCannotCommit
        expr: absent(permacode_cluster_ready == 1)
        for: 1m
        labels: { severity: page }
        annotations: { summary: "There is no leader, a shard lacks its majority, or too many loads are open. See the status page." }
      - alert: PermacodeVoterDown
        expr: permacode_cluster_voters_down > 0
        for: 5m
        labels: { severity: page }
        annotations: { summary: "No other voter can restart until this one is started or drained." }
      - alert: PermacodeShardsDegraded
        expr: min_over_time(permacode_cluster_shards_degraded[15m]) > 0
        for: 15m
        labels: { severity: ticket }
        annotations: { summary: "Repair is not making up for lost replicas." }
      - alert: PermacodeUpkeepFailing
        expr: permacode_upkeep_failing == 1
        for: 10m
        labels: { severity: ticket }
        annotations: { summary: "The node's background work fails. See its log." }
      - alert: PermacodeNotChecked
        expr: time() - permacode_checked_timestamp_seconds > 2 * 86400
        for: 12h
        labels: { severity: ticket }
        annotations: { summary: "The node's files have not all been checked for two days. See its log." }
      - alert: PermacodeDiskFilling
        expr: permacode_disk_free_bytes < permacode_stored_bytes / 2
        for: 10m
        labels: { severity: ticket }
        annotations: { summary: "Merges and repairs need room. Add nodes." }
      - alert: PermacodeDictionaryStale
        expr: time() - (permacode_dictionary_changed_timestamp_seconds > 0) > 3 * 3600
        labels: { severity: ticket }
        annotations: { summary: "No load has committed for three hours. Leave out dictionaries that are not loaded hourly." }
      - alert: PermacodeBackupOld
        expr: time() - permacode_dictionary_backup_timestamp_seconds > 86400
        for: 6h
        labels: { severity: ticket }
        annotations: { summary: "The dictionary has had no backup for over a day. Run 'permacode backup'." }
      - alert: PermacodePurgeLate
        expr: (permacode_cluster_purge_deadline_timestamp_seconds > 0) - time() < 86400
        for: 12h
        labels: { severity: ticket }
        annotations: { summary: "The bytes of erased values are still on disks, and their deadline is near or past. See 'permacode status'." }
      - alert: PermacodeCredentialExpiring
        expr: permacode_credential_expiry_timestamp_seconds - time() < 30 * 86400
        labels: { severity: ticket }
        annotations: { summary: "Issue a new credential, and restart the node or gateway." }
