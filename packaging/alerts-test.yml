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
      - {series: 'cirrane_policy_unknown_types', values: 0x3 2x9}
      - {series: 'cirrane_policy_notifications_failing', values: 0x3 1x9}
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
          - {labels: '{alertname="CirranePolicyUnknownType"}', value: 1}
          - {labels: '{alertname="CirraneNotificationsFailing"}', value: 1}
          - {labels: '{alertname="CirraneWebhookFailing"}', value: 1}
          - {labels: '{alertname="CirraneBallotsUnanswered"}', value: 1}
          - {labels: '{alertname="CirraneDiskAlmostFull"}', value: 1}
          - {labels: '{alertname="CirraneQuorumNotConnected"}', value: 1}
          - {labels: '{alertname="CirraneThresholdUnreachable"}', value: 1}
          - {labels: '{alertname="CirraneCommitsStalled"}', value: 1}
  # The node replays a history whose events are an hour old from minute 60 to 63, and meets new events at minute 70.
  - interval: 1m
    input_series:
      - {series: 'cirrane_phase{phase="ready"}', values: 1x59 0x3 1x20}
      - {series: 'cirrane_committed_blocks_total', values: 0+1x59 1000+1000x3 4001+1x20}
      - {series: 'cirrane_offenses_total', values: 0x59 1x9 2x14}
      - {series: 'cirrane_last_offense_timestamp_seconds', values: 0x59 60x9 4200x14}
      - {series: 'cirrane_policy_rule_failures_total', values: 0x59 1x9 2x14}
      - {series: 'cirrane_policy_last_rule_failure_timestamp_seconds', values: 0x59 60x9 4200x14}
      - {series: 'cirrane_nullified_windows_total', values: 0x59 100x9 200x14}
      - {series: 'cirrane_policy_oldest_awaiting_seconds', values: 0x59 3000x3 0x5 1000x14}
      - {series: 'cirrane_quota_exhausted', values: 0x59 1x3 0x5 1x14}
      - {series: 'cirrane_voting_weight', values: 100x59 10x3 100x20}
      - {series: 'cirrane_ballot_weight', values: 100x59 10x3 100x20}
      - {series: 'cirrane_highest_required_weight', values: 80x84}
      - {series: 'cirrane_commit_quorum_weight', values: 67x84}
    promql_expr_test:
      - {expr: 'count by (alertname) (max_over_time(ALERTS{alertstate="firing"}[1h]))', eval_time: 69m, exp_samples: []}
      - expr: count by (alertname) (ALERTS{alertstate="firing"})
        eval_time: 72m
        exp_samples:
          - {labels: '{alertname="CirraneOffenseRecorded"}', value: 1}
          - {labels: '{alertname="CirranePolicyRuleFailing"}', value: 1}
          - {labels: '{alertname="CirraneLeadersFailing"}', value: 1}
          - {labels: '{alertname="CirraneBallotsUnanswered"}', value: 1}
          - {labels: '{alertname="CirraneQuotaExhausted"}', value: 1}
  - interval: 1h
    input_series:
      - {series: 'cirrane_api_certificate_expiry_timestamp_seconds', values: 180000x5}
    promql_expr_test:
      - {expr: ALERTS, eval_time: 1h, exp_samples: []}
      - expr: count by (alertname) (ALERTS{alertstate="firing"})
        eval_time: 3h
        exp_samples:
          - {labels: '{alertname="CirraneApiCertificateExpiring"}', value: 1}
