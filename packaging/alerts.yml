# Example Prometheus alerting rules. docs/operators/monitoring.md describes the metrics.
groups:
  - name: cirrane
    rules:
      - record: cirrane:replaying
        # A node that catches up shows the weights, quotas and open proposals of the past.
        expr: cirrane_phase{phase="ready"} == 0 and ignoring (phase) increase(cirrane_committed_blocks_total[1m]) > 0
      - alert: CirraneNodeDown
        expr: up{job="cirrane"} == 0
        for: 1m
        labels: {severity: critical}
        annotations:
          summary: The node does not answer. Its last log line says why it stopped.
      - alert: CirraneNodeNotVoting
        expr: cirrane_phase{phase="ready"} == 0
        for: 5m
        labels: {severity: critical}
        annotations:
          summary: The node is still recovering, or the snapshot does not hold its keys.
      - alert: CirraneQuorumNotConnected
        expr: cirrane_voting_weight < cirrane_commit_quorum_weight unless ignoring (phase) cirrane:replaying
        for: 1m
        labels: {severity: critical}
        annotations:
          summary: The nodes that this one hears from and that vote have less weight than a commit needs. Run cirrane status.
      - alert: CirraneHighThresholdsAtRisk
        expr: cirrane_ballot_weight < cirrane_highest_required_weight + (cirrane_total_weight - cirrane_highest_required_weight) / 4 unless ignoring (phase) cirrane:replaying
        for: 10m
        labels: {severity: warning}
        annotations:
          summary: Three quarters of the weight that the highest threshold can spare is missing. Run cirrane status.
      - alert: CirraneThresholdUnreachable
        expr: cirrane_ballot_weight < cirrane_highest_required_weight unless ignoring (phase) cirrane:replaying
        for: 1m
        labels: {severity: critical}
        annotations:
          summary: Too little weight casts ballots for some type to pass. Run cirrane status.
      - alert: CirraneCommitsStalled
        # An idle ledger produces no blocks, so only a stall with pending work counts.
        expr: min_over_time(cirrane_pending_proposals[1m]) > 0 and increase(cirrane_committed_blocks_total[1m]) == 0
        labels: {severity: critical}
        annotations:
          summary: Proposals are pending, but no block was committed for a minute.
      - alert: CirranePolicyInvalid
        expr: cirrane_policy_invalid == 1
        for: 1m
        labels: {severity: critical}
        annotations:
          summary: The policy file is invalid, so the node casts no automatic ballot. Run cirrane ballots list.
      - alert: CirranePolicyUnknownType
        expr: cirrane_policy_unknown_types > 0
        for: 1m
        labels: {severity: critical}
        annotations:
          summary: The policy names a type that the ledger lacks, so its default casts no yes. Run cirrane status.
      - alert: CirraneNotificationsFailing
        expr: cirrane_policy_notifications_failing == 1
        for: 1m
        labels: {severity: warning}
        annotations:
          summary: The node cannot post its notifications. Its log has the cause.
      - alert: CirranePolicyRuleFailing
        expr: time() - (cirrane_policy_last_rule_failure_timestamp_seconds > 0) < 600
        labels: {severity: warning}
        annotations:
          summary: A rule failed and left ballots to the operator. Run cirrane ballots list.
      - alert: CirraneWebhookFailing
        expr: avg_over_time(cirrane_policy_webhook_failing[2m]) > 0.5
        labels: {severity: critical}
        annotations:
          summary: The requests to the member's webhook fail. Run cirrane ballots list.
      - alert: CirraneBallotsUnanswered
        # Set the limit to the time within which this member means to answer, well below the proposals' deadline (1 h by default).
        expr: cirrane_policy_oldest_awaiting_seconds > 900 unless ignoring (phase) cirrane:replaying
        for: 1m
        labels: {severity: warning}
        annotations:
          summary: A proposal has awaited the operator or the webhook for 15 minutes. Run cirrane ballots list.
      - alert: CirraneOffenseRecorded
        # The counter of offenses also rises when a node replays old ones.
        expr: time() - (cirrane_last_offense_timestamp_seconds > 0) < 600
        labels: {severity: critical}
        annotations:
          summary: The ledger recorded evidence that a node signed conflicting statements.
      - alert: CirraneLeadersFailing
        expr: increase(cirrane_nullified_windows_total[5m]) > 30 unless ignoring (phase) max_over_time(cirrane:replaying[5m])
        labels: {severity: warning}
        annotations:
          summary: Many leader windows end early.
      - alert: CirraneSlowSync
        expr: rate(cirrane_batch_seconds_sum[5m]) / rate(cirrane_batch_seconds_count[5m]) > 0.1
        for: 5m
        labels: {severity: warning}
        annotations:
          summary: "Thread {{ $labels.thread }} needs more than 100 ms per sync."
      - alert: CirraneOverloaded
        expr: rate(cirrane_replica_delay_seconds_sum[5m]) / rate(cirrane_replica_delay_seconds_count[5m]) > 0.1
        for: 5m
        labels: {severity: warning}
        annotations:
          summary: Tasks wait more than 100 ms for the replica thread.
      - alert: CirraneInvalidPeerInput
        expr: rate(cirrane_peer_invalid_inputs_total[5m]) > 0.1
        for: 15m
        labels: {severity: warning}
        annotations:
          summary: A peer keeps sending malformed frames or an unknown key. The log names it.
      - alert: CirraneDiskAlmostFull
        expr: disk_free_bytes{job="cirrane"} / disk_total_bytes{job="cirrane"} < 0.1
        for: 5m
        labels: {severity: warning}
        annotations:
          summary: The node stops when its data directory is full.
      - alert: CirraneArchiveFailing
        expr: cirrane_archive_failing > 0
        for: 10m
        labels: {severity: warning}
        annotations:
          summary: The archive tier is down, slow or damaged; cirrane status names the cause.
      - alert: CirranePrunedHistoryUnconfirmed
        expr: cirrane_storage_unconfirmed_pruned_blocks > 0
        for: 10m
        labels: {severity: critical}
        annotations:
          summary: Too few nodes hold the blocks that this node has pruned. Keep the disks of removed nodes, and start nodes without retention.
      - alert: CirraneClockWrong
        expr: abs(cirrane_clock_offset_seconds) > 1
        for: 1m
        labels: {severity: critical}
        annotations:
          summary: The node's clock differs from its peers' clocks. At 2 s it stops voting.
      - alert: CirraneSignerUnreachable
        expr: cirrane_signer_connected == 0
        for: 30s
        labels: {severity: critical}
        annotations:
          summary: The node cannot reach its signer, so it does not vote.
      - alert: CirraneDuplicateNode
        expr: increase(cirrane_peer_duplicate_reports_total[10m]) > 0
        labels: {severity: critical}
        annotations:
          summary: A second process uses this node's keys. Stop it before the two sign conflicting votes.
      - alert: CirraneQuotaExhausted
        expr: cirrane_quota_exhausted > 0 unless ignoring (phase) cirrane:replaying
        for: 1m
        labels: {severity: warning}
        annotations:
          summary: A quota refuses this member's proposals. Run cirrane status.
      - alert: CirraneDeclinesToLead
        expr: avg_over_time(cirrane_declines_to_lead[5m]) > 0.5
        labels: {severity: warning}
        annotations:
          summary: The node is too slow or too far behind to lead. Run cirrane status.
      - alert: CirraneApiCertificateExpiring
        # Raise the limit to what a renewal needs, and keep it below the certificate's lifetime.
        expr: cirrane_api_certificate_expiry_timestamp_seconds - time() < 2 * 86400
        labels: {severity: critical}
        annotations:
          summary: The API's TLS certificate expires within two days. Replace its files; the node reloads them.
