# promtool test rules packaging/alerts-test.yml. Every fault starts at minute 4 or 6.
rule_files: [alerts.yml]
tests:
  - interval: 1m
    input_series:
      - {series: 'cirrane_clock_offset_seconds', values: 0x3 -300x9}
      - {series: 'cirrane_signer_connected', values: 1x3 0x9}
      - {series: 'cirrane_peer_duplicate_reports_total', values: 0x5 1x7}
      - {series: 'cirrane_quota_exhausted', values: 0x3 1x9}
      - {series: 'cirrane_declines_to_lead', values: 0x3 1x9}
      - {series: 'cirrane_policy_invalid', values: 0x3 1x9}
      - {series: 'cirrane_policy_webhook_failing', values: 0x3 1x9}
      # Half of the default deadline, at which the proposal expires and stops counting.
      - {series: 'cirrane_policy_oldest_awaiting_seconds', values: 0x3 1800x9}
      - {series: 'disk_free_bytes{job="cirrane"}', values: 50x3 5x9}
      - {series: 'disk_total_bytes{job="cirrane"}', values: 100x13}
      - {series: 'cirrane_voting_weight', values: 100x3 59x9}
      - {series: 'cirrane_ballot_weight', values: 100x3 59x9}
      - {series: 'cirrane_highest_required_weight', values: 80x13}
      - {series: 'cirrane_total_weight', values: 100x13}
      - {series: 'cirrane_commit_quorum_weight', values: 67x13}
      - {series: 'cirrane_pending_proposals', values: 0x3 4x9}
      - {series: 'cirrane_committed_blocks_total', values: 9x13}
    promql_expr_test:
      - {expr: ALERTS, eval_time: 3m, exp_samples: []}
      - expr: count by (alertname) (ALERTS{alertstate="firing"})
        eval_time: 12m
        exp_samples:
          - {labels: '{alertname="CirraneClockWrong"}', value: 1}
          - {labels: '{alertname="CirraneSignerUnreachable"}', value: 1}
          - {labels: '{alertname="CirraneDuplicateNode"}', value: 1}
          - {labels: '{alertname="CirraneQuotaExhausted"}', value: 1}
          - {labels: '{alertname="CirraneDeclinesToLead"}', value: 1}
          - {labels: '{alertname="CirranePolicyInvalid"}', value: 1}
          - {labels: '{alertname="CirraneWebhookFailing"}', value: 1}
          - {labels: '{alertname="CirraneBallotsUnanswered"}', value: 1}
          - {labels: '{alertname="CirraneDiskAlmostFull"}', value: 1}
          - {labels: '{alertname="CirraneQuorumNotConnected"}', value: 1}
          - {labels: '{alertname="CirraneThresholdUnreachable"}', value: 1}
          - {labels: '{alertname="CirraneCommitsStalled"}', value: 1}
