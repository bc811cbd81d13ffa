# Each alert fires for the instance "bad", not before its time, and never for "good".
rule_files:
  - alerts.yml

tests:
  - interval: 1m
    input_series:
      - series: up{instance="bad",job="quorumpay-relay"}
        values: 1x4 0x10
      - series: up{instance="good",job="quorumpay-relay"}
        values: 1x4 0 1x10
    alert_rule_test:
      - {alertname: QuorumPayProcessDown, eval_time: 5m}
      - alertname: QuorumPayProcessDown
        eval_time: 7m
        exp_alerts:
          - exp_labels: {instance: bad, severity: critical, job: quorumpay-relay}
            exp_annotations:
              summary: The process does not answer scrapes.
              runbook: docs/operations/runbook.md#quorumpayprocessdown

  - interval: 1m
    input_series:
      - series: quorumpay_validator_active{instance="bad"}
        values: 0x20
      - series: quorumpay_validator_active{instance="good"}
        values: 0 0 1x20
    alert_rule_test:
      - {alertname: QuorumPayValidatorNotActive, eval_time: 4m}
      - alertname: QuorumPayValidatorNotActive
        eval_time: 6m
        exp_alerts:
          - exp_labels: {instance: bad, severity: critical}
            exp_annotations:
              summary: The validator does not vote, and counts as faulty.
              runbook: docs/operations/runbook.md#quorumpayvalidatornotactive

  - interval: 1m
    input_series:
      - series: quorumpay_validator_incarnation{instance="bad"}
        values: 0x4 1x20
      - series: quorumpay_validator_incarnation{instance="good"}
        values: 2x25
    alert_rule_test:
      - {alertname: QuorumPayValidatorRecovered, eval_time: 4m}
      - alertname: QuorumPayValidatorRecovered
        eval_time: 6m
        exp_alerts:
          - exp_labels: {instance: bad, severity: warning}
            exp_annotations:
              summary: The validator found an old or empty disk, or a later signature of its own.
              runbook: docs/operations/runbook.md#quorumpayvalidatorrecovered

  - interval: 1m
    input_series:
      - series: quorumpay_validator_disk_full{instance="bad"}
        values: 0x4 1x5
      - series: quorumpay_validator_disk_full{instance="good"}
        values: 0x10
    alert_rule_test:
      - {alertname: QuorumPayDiskFull, eval_time: 4m}
      - alertname: QuorumPayDiskFull
        eval_time: 5m
        exp_alerts:
          - exp_labels: {instance: bad, severity: critical}
            exp_annotations:
              summary: The validator does not vote, because a disk has less than min_free_bytes free.
              runbook: docs/operations/runbook.md#quorumpaydiskfull

  - interval: 1m
    input_series:
      - series: quorumpay_ready{instance="bad"}
        values: 0x20
      - series: quorumpay_ready{instance="good"}
        values: 0 0 1x20
    alert_rule_test:
      - {alertname: QuorumPayNotReady, eval_time: 4m}
      - alertname: QuorumPayNotReady
        eval_time: 6m
        exp_alerts:
          - exp_labels: {instance: bad, severity: critical}
            exp_annotations:
              summary: The process runs, and cannot do its job.
              runbook: docs/operations/runbook.md#quorumpaynotready

  - interval: 1m
    input_series:
      - series: quorumpay_validator_recovery_time_seconds{instance="bad"}
        values: _x100 5990x70
      - series: quorumpay_validator_recovery_time_seconds{instance="good"}
        values: _x100 0x70
    alert_rule_test:
      - {alertname: QuorumPayValidatorRecovered, eval_time: 165m}
      - alertname: QuorumPayValidatorRecovered
        eval_time: 101m
        exp_alerts:
          - exp_labels: {instance: bad, severity: warning}
            exp_annotations:
              summary: The validator found an old or empty disk, or a later signature of its own.
              runbook: docs/operations/runbook.md#quorumpayvalidatorrecovered

  - interval: 1m
    input_series:
      - series: quorumpay_validator_repair_time_seconds{instance="bad"}
        values: _x100 5990x70
      - series: quorumpay_validator_repair_time_seconds{instance="good"}
        values: _x100 0x70
    alert_rule_test:
      - {alertname: QuorumPayArchiveUnreadable, eval_time: 165m}
      - alertname: QuorumPayArchiveUnreadable
        eval_time: 101m
        exp_alerts:
          - exp_labels: {instance: bad, severity: warning}
            exp_annotations:
              summary: The disk has damaged stored data.
              runbook: docs/operations/runbook.md#quorumpayarchiveunreadable

  - interval: 1m
    input_series:
      - series: quorumpay_validator_disk_fault{instance="bad"}
        values: 0x4 1x5
    alert_rule_test:
      - {alertname: QuorumPayDiskFault, eval_time: 4m}
      - alertname: QuorumPayDiskFault
        eval_time: 5m
        exp_alerts:
          - exp_labels: {instance: bad, severity: critical}
            exp_annotations:
              summary: A disk hangs, or a file that a restart needs has vanished.
              runbook: docs/operations/runbook.md#quorumpaydiskfault

  - interval: 1m
    input_series:
      - series: quorumpay_validator_disk_headroom_bytes{instance="bad"}
        values: 100000000000-100000000x60
      - series: quorumpay_validator_disk_headroom_bytes{instance="good"}
        values: 100000000000-10000000x60
    alert_rule_test:
      - {alertname: QuorumPayDiskFillsSoon, eval_time: 20m}
      - alertname: QuorumPayDiskFillsSoon
        eval_time: 40m
        exp_alerts:
          - exp_labels: {instance: bad, severity: warning}
            exp_annotations:
              summary: At the present rate, a disk is full within a day.
              runbook: docs/operations/runbook.md#quorumpaydiskfillssoon

  - interval: 1m
    input_series:
      - series: quorumpay_validator_archive_required_bytes{instance="a"}
        values: 0+2x60
      - series: quorumpay_validator_archive_limit_bytes{instance="a"}
        values: 100x60
    alert_rule_test:
      - {alertname: QuorumPayArchiveNotPrunable, eval_time: 30m}
      - alertname: QuorumPayArchiveNotPrunable
        eval_time: 40m
        exp_alerts:
          - exp_labels: {instance: a, severity: warning}
            exp_annotations:
              summary: Over half of archive_limit_bytes waits for a checkpoint, an exporter or an indexer.
              runbook: docs/operations/runbook.md#quorumpayarchivenotprunable

  - interval: 1m
    input_series:
      - series: quorumpay_validator_commit_seconds_bucket{instance="bad",le="0.005"}
        values: 0+90x60
      - series: quorumpay_validator_commit_seconds_bucket{instance="bad",le="0.05"}
        values: 0+100x60
      - series: quorumpay_validator_commit_seconds_bucket{instance="bad",le="+Inf"}
        values: 0+100x60
      - series: quorumpay_validator_commit_seconds_bucket{instance="good",le="0.005"}
        values: 0+100x60
      - series: quorumpay_validator_commit_seconds_bucket{instance="good",le="0.05"}
        values: 0+100x60
      - series: quorumpay_validator_commit_seconds_bucket{instance="good",le="+Inf"}
        values: 0+100x60
    alert_rule_test:
      - {alertname: QuorumPaySlowCommits, eval_time: 5m}
      - alertname: QuorumPaySlowCommits
        eval_time: 15m
        exp_alerts:
          - exp_labels: {instance: bad, severity: warning}
            exp_annotations:
              summary: The p99 of a commit, with its two fdatasync calls, is above 10 ms.
              runbook: docs/operations/runbook.md#quorumpayslowcommits

  - interval: 1m
    input_series:
      - series: quorumpay_validator_repairs_total{instance="bad"}
        values: 0x4 1x20
      - series: quorumpay_validator_damaged_items{instance="good"}
        values: 0x25
    alert_rule_test:
      - {alertname: QuorumPayArchiveUnreadable, eval_time: 4m}
      - alertname: QuorumPayArchiveUnreadable
        eval_time: 6m
        exp_alerts:
          - exp_labels: {instance: bad, severity: warning}
            exp_annotations:
              summary: The disk has damaged stored data.
              runbook: docs/operations/runbook.md#quorumpayarchiveunreadable

  - interval: 1m
    input_series:
      - series: quorumpay_validator_rejected_requests_total{instance="bad",reason="overloaded"}
        values: 0+600x30
      - series: quorumpay_validator_rejected_requests_total{instance="good",reason="not_active"}
        values: 0+600x30
    alert_rule_test:
      - {alertname: QuorumPayValidatorShedsLoad, eval_time: 5m}
      - alertname: QuorumPayValidatorShedsLoad
        eval_time: 15m
        exp_alerts:
          - exp_labels: {instance: bad, severity: warning, reason: overloaded}
            exp_annotations:
              summary: The validator rejects requests as overloaded.
              runbook: docs/operations/runbook.md#quorumpayvalidatorshedsload

  - interval: 1m
    input_series:
      - series: quorumpay_validator_deferred_transfers{instance="bad"}
        values: 7x20
      - series: quorumpay_validator_deferred_transfers{instance="good"}
        values: 7 7 0 7 7 0 7 7 0 7 7 0
    alert_rule_test:
      - {alertname: QuorumPayTransfersStayDeferred, eval_time: 4m}
      - alertname: QuorumPayTransfersStayDeferred
        eval_time: 9m
        exp_alerts:
          - exp_labels: {instance: bad, severity: warning}
            exp_annotations:
              summary: Certified transfers wait for earlier certificates that the relay does not deliver.
              runbook: docs/operations/runbook.md#quorumpaytransfersstaydeferred

  - interval: 1m
    input_series:
      - series: quorumpay_validator_locks{instance="bad"}
        values: 200000x30
      - series: quorumpay_validator_locks{instance="good"}
        values: 4000x30
    alert_rule_test:
      - {alertname: QuorumPayLocksAccumulate, eval_time: 5m}
      - alertname: QuorumPayLocksAccumulate
        eval_time: 15m
        exp_alerts:
          - exp_labels: {instance: bad, severity: warning}
            exp_annotations:
              summary: Over 100,000 slots have a vote and no certificate.
              runbook: docs/operations/runbook.md#quorumpaylocksaccumulate

  - interval: 1m
    input_series:
      - series: quorumpay_relay_lag_records{instance="bad"}
        values: 50000x20
      - series: quorumpay_relay_lag_records{instance="good"}
        values: 50000 50000 300x20
    alert_rule_test:
      - {alertname: QuorumPayValidatorLags, eval_time: 4m}
      - alertname: QuorumPayValidatorLags
        eval_time: 6m
        exp_alerts:
          - exp_labels: {instance: bad, severity: warning}
            exp_annotations:
              summary: The validator is over 10,000 records behind the other validators.
              runbook: docs/operations/runbook.md#quorumpayvalidatorlags

  - interval: 1m
    input_series:
      - series: quorumpay_gateway_quorum_margin{instance="bad"}
        values: 0x10
      - series: quorumpay_relay_quorum_margin{instance="good"}
        values: 0 7x10
      - series: quorumpay_relay_quorum_margin{instance="bad",job="quorumpay-relay"}
        values: 6x10
      - series: quorumpay_gateway_max_quorum_margin{instance="bad"}
        values: 1x10
      - series: quorumpay_relay_max_quorum_margin{instance="good"}
        values: 13x11
      - series: quorumpay_relay_max_quorum_margin{instance="bad",job="quorumpay-relay"}
        values: 13x10
    alert_rule_test:
      - {alertname: QuorumPayQuorumMarginLow, eval_time: 1m}
      - alertname: QuorumPayQuorumMarginLow
        eval_time: 3m
        exp_alerts:
          - exp_labels: {instance: bad, severity: warning}
            exp_annotations:
              summary: At least half of the tolerated validator failures have occurred. Postpone maintenance.
              runbook: docs/operations/runbook.md#quorumpayquorummarginlow
          - exp_labels: {instance: bad, severity: warning, job: quorumpay-relay}
            exp_annotations:
              summary: At least half of the tolerated validator failures have occurred. Postpone maintenance.
              runbook: docs/operations/runbook.md#quorumpayquorummarginlow

  - interval: 1m
    input_series:
      - series: quorumpay_relay_quorum_margin{instance="bad"}
        values: 1 1 -1x10
      - series: quorumpay_gateway_quorum_margin{instance="good"}
        values: 0x12
    alert_rule_test:
      - {alertname: QuorumPayQuorumLost, eval_time: 2m}
      - alertname: QuorumPayQuorumLost
        eval_time: 4m
        exp_alerts:
          - exp_labels: {instance: bad, severity: critical}
            exp_annotations:
              summary: Fewer than a quorum of validators are reachable and active.
              runbook: docs/operations/runbook.md#quorumpayquorumlost

  - interval: 1m
    input_series:
      - series: quorumpay_gateway_finality_seconds_bucket{instance="bad",le="0.25"}
        values: 0+90x60
      - series: quorumpay_gateway_finality_seconds_bucket{instance="bad",le="1"}
        values: 0+100x60
      - series: quorumpay_gateway_finality_seconds_bucket{instance="bad",le="+Inf"}
        values: 0+100x60
      - series: quorumpay_gateway_finality_seconds_bucket{instance="good",le="0.25"}
        values: 0+100x60
      - series: quorumpay_gateway_finality_seconds_bucket{instance="good",le="1"}
        values: 0+100x60
      - series: quorumpay_gateway_finality_seconds_bucket{instance="good",le="+Inf"}
        values: 0+100x60
    alert_rule_test:
      - {alertname: QuorumPaySlowFinality, eval_time: 4m}
      - alertname: QuorumPaySlowFinality
        eval_time: 10m
        exp_alerts:
          - exp_labels: {instance: bad, severity: warning}
            exp_annotations:
              summary: The p99 time to finality is above 500 ms.
              runbook: docs/operations/runbook.md#quorumpayslowfinality

  - interval: 1m
    input_series:
      - series: quorumpay_gateway_replies_total{instance="bad",result="overloaded"}
        values: 0+100x30
      - series: quorumpay_gateway_replies_total{instance="good",result="overloaded"}
        values: 0+1x30
      - series: quorumpay_gateway_replies_total{instance="bad",result="final"}
        values: 0+1000x30
      - series: quorumpay_gateway_replies_total{instance="good",result="final"}
        values: 0+1000x30
    alert_rule_test:
      - {alertname: QuorumPayGatewayShedsLoad, eval_time: 4m}
      - alertname: QuorumPayGatewayShedsLoad
        eval_time: 10m
        exp_alerts:
          - exp_labels: {instance: bad, severity: warning}
            exp_annotations:
              summary: The gateway sheds over 1% of its operations.
              runbook: docs/operations/runbook.md#quorumpaygatewayshedsload

  - interval: 1m
    input_series:
      - series: quorumpay_exporter_errors_total{instance="bad"}
        values: 0+4x30
    alert_rule_test:
      - {alertname: QuorumPayExportFailing, eval_time: 10m}
      - alertname: QuorumPayExportFailing
        eval_time: 20m
        exp_alerts:
          - exp_labels: {instance: bad, severity: warning}
            exp_annotations:
              summary: The exporter has been failing for 15 minutes.
              runbook: docs/operations/runbook.md#quorumpayexportfailing

  - interval: 1m
    input_series:
      - series: quorumpay_exporter_discontinuities_total{instance="bad"}
        values: 1x5 0x5
    alert_rule_test:
      - {alertname: QuorumPayExportDiscontinuous, eval_time: 8m}
      - alertname: QuorumPayExportDiscontinuous
        eval_time: 2m
        exp_alerts:
          - exp_labels: {instance: bad, severity: warning}
            exp_annotations:
              summary: The export may lack records.
              runbook: docs/operations/runbook.md#quorumpayexportdiscontinuous

  - interval: 1m
    input_series:
      - series: quorumpay_indexer_delegation_expiry_time_seconds{instance="bad"}
        values: 1209900x30
    alert_rule_test:
      - {alertname: QuorumPayDelegationExpiring, eval_time: 4m}
      - alertname: QuorumPayDelegationExpiring
        eval_time: 10m
        exp_alerts:
          - exp_labels: {instance: bad, severity: warning}
            exp_annotations:
              summary: The indexer's delegation expires within two weeks.
              runbook: docs/operations/runbook.md#quorumpaydelegationexpiring

  - interval: 1m
    input_series:
      - series: quorumpay_validator_double_signing_evidence{instance="bad"}
        values: 0x4 1x20
      - series: quorumpay_validator_double_signing_evidence{instance="good"}
        values: 1x25
    alert_rule_test:
      - {alertname: QuorumPayDoubleSigning, eval_time: 4m}
      - alertname: QuorumPayDoubleSigning
        eval_time: 6m
        exp_alerts:
          - exp_labels: {instance: bad, severity: critical}
            exp_annotations:
              summary: There is new evidence that a validator has voted twice or has run as two processes.
              runbook: docs/operations/runbook.md#quorumpaydoublesigning

  - interval: 1m
    input_series:
      - series: quorumpay_validator_duplicate{instance="bad"}
        values: 0x4 1x20
      - series: quorumpay_validator_duplicate{instance="good"}
        values: 0x25
    alert_rule_test:
      - {alertname: QuorumPayDuplicateInstance, eval_time: 4m}
      - alertname: QuorumPayDuplicateInstance
        eval_time: 6m
        exp_alerts:
          - exp_labels: {instance: bad, severity: critical}
            exp_annotations:
              summary: A second process has run with the validator's key, and neither votes until an operator acts.
              runbook: docs/operations/runbook.md#quorumpayduplicateinstance

  - interval: 1m
    input_series:
      - series: quorumpay_validator_checkpoint_overdue_seconds{instance="bad"}
        values: 0+60x70
      - series: quorumpay_validator_applied_transfers_total{instance="bad"}
        values: 0+5x70
      - series: quorumpay_validator_checkpoint_overdue_seconds{instance="idle"}
        values: 0+60x70
      - series: quorumpay_validator_applied_transfers_total{instance="idle"}
        values: 5x70
    alert_rule_test:
      - {alertname: QuorumPayCheckpointOverdue, eval_time: 55m}
      - alertname: QuorumPayCheckpointOverdue
        eval_time: 65m
        exp_alerts:
          - exp_labels: {instance: bad, severity: warning}
            exp_annotations:
              summary: The validator has applied transfers for an hour without storing the checkpoint that is due.
              runbook: docs/operations/runbook.md#quorumpaycheckpointoverdue

  - interval: 1m
    input_series:
      - series: quorumpay_indexer_parquet_errors_total{instance="bad"}
        values: 0+12x30
      - series: quorumpay_indexer_overdue_records{instance="bad"}
        values: 20x70
      - series: quorumpay_indexer_overdue_records{instance="released"}
        values: 20x30 0x40
      - series: quorumpay_indexer_missing_entries{instance="bad"}
        values: 1 51x30
      - series: quorumpay_indexer_missing_entries{instance="unchanged"}
        values: 3x30
    alert_rule_test:
      - {alertname: QuorumPayParquetFailing, eval_time: 10m}
      - alertname: QuorumPayParquetFailing
        eval_time: 20m
        exp_alerts:
          - exp_labels: {instance: bad, severity: warning}
            exp_annotations:
              summary: The indexer has failed to write Parquet files for 15 minutes.
              runbook: docs/operations/runbook.md#quorumpayparquetfailing
      - alertname: QuorumPayHistoryGapGrew
        eval_time: 20m
        exp_alerts:
          - exp_labels: {instance: bad, severity: warning}
            exp_annotations:
              summary: The indexer lacks more payments than it did within the last day.
              runbook: docs/operations/runbook.md#quorumpayhistorygapgrew
      - alertname: QuorumPayRetentionBlocked
        eval_time: 65m
        exp_alerts:
          - exp_labels: {instance: bad, severity: warning}
            exp_annotations:
              summary: The indexer's retention has waited an hour for a resubmission or a Parquet file.
              runbook: docs/operations/runbook.md#quorumpayretentionblocked

  - interval: 1m
    input_series:
      - series: quorumpay_validator_rejected_requests_total{instance="validator",reason="wrong_store"}
        values: 1+4x10 41x20
      - series: quorumpay_validator_rejected_requests_total{instance="once",reason="wrong_store"}
        values: 1x2 2x28
      - series: quorumpay_validator_rejected_requests_total{instance="good",reason="not_active"}
        values: 0+4x30
      - series: quorumpay_indexer_store_refused{instance="indexer",source="0"}
        values: 1x10 0x20
      - series: quorumpay_indexer_store_refused{instance="indexer",source="1"}
        values: 0x30
    alert_rule_test:
      - {alertname: QuorumPayHistoryStoreRefused, eval_time: 4m}
      - alertname: QuorumPayHistoryStoreRefused
        eval_time: 8m
        exp_alerts:
          - exp_labels: {instance: validator, reason: wrong_store, severity: warning}
            exp_annotations:
              summary: A validator refuses the store of an indexer or exporter, so its pruning waits.
              runbook: docs/operations/runbook.md#quorumpayhistorystorerefused
          - exp_labels: {instance: indexer, source: "0", severity: warning}
            exp_annotations:
              summary: A validator refuses the store of an indexer or exporter, so its pruning waits.
              runbook: docs/operations/runbook.md#quorumpayhistorystorerefused
      - {alertname: QuorumPayHistoryStoreRefused, eval_time: 15m}

  - interval: 1m
    input_series:
      - series: quorumpay_wallet_service_payment_results_total{instance="bad",status="indeterminate"}
        values: 0x2 1x28
      - series: quorumpay_wallet_service_payment_results_total{instance="bad",status="final"}
        values: 7x30
      - series: quorumpay_wallet_service_payment_results_total{instance="good",status="indeterminate"}
        values: 0x30
      - series: quorumpay_wallet_service_payment_results_total{instance="good",status="final"}
        values: 0+9x30
      - series: quorumpay_wallet_service_payment_results_total{instance="idle",status="final"}
        values: 0x30
      - series: quorumpay_wallet_service_active_accounts{instance="bad"}
        values: 90x30
      - series: quorumpay_wallet_service_active_accounts{instance="good"}
        values: 70x30
      - series: quorumpay_wallet_service_active_accounts{instance="idle"}
        values: 0x30
      - series: quorumpay_wallet_service_max_active_accounts{instance="bad"}
        values: 100x30
      - series: quorumpay_wallet_service_max_active_accounts{instance="good"}
        values: 100x30
      - series: quorumpay_wallet_service_group_commit_seconds_bucket{instance="bad",le="0.5"}
        values: 0x30
      - series: quorumpay_wallet_service_group_commit_seconds_bucket{instance="bad",le="1"}
        values: 0+9x30
      - series: quorumpay_wallet_service_group_commit_seconds_bucket{instance="bad",le="+Inf"}
        values: 0+9x30
      - series: quorumpay_wallet_service_group_commit_seconds_bucket{instance="good",le="0.5"}
        values: 0+9x30
      - series: quorumpay_wallet_service_group_commit_seconds_bucket{instance="good",le="1"}
        values: 0+9x30
      - series: quorumpay_wallet_service_group_commit_seconds_bucket{instance="good",le="+Inf"}
        values: 0+9x30
      - series: quorumpay_wallet_service_needs_restore{instance="bad"}
        values: 1x30
      - series: quorumpay_wallet_service_needs_restore{instance="good"}
        values: 0x30
    alert_rule_test:
      - alertname: QuorumPayWalletStoreNeedsRestore
        eval_time: 20m
        exp_alerts:
          - exp_labels: {instance: bad, severity: critical}
            exp_annotations:
              summary: The wallet service's store has lost confirmed commits, so new payments are refused.
              runbook: docs/operations/runbook.md#quorumpaywalletstoreneedsrestore
      - alertname: QuorumPayPaymentsIndeterminate
        eval_time: 20m
        exp_alerts:
          - exp_labels: {instance: bad, status: indeterminate, severity: critical}
            exp_annotations:
              summary: Payments have ended without a known outcome in the last hour.
              runbook: docs/operations/runbook.md#quorumpaypaymentsindeterminate
      - alertname: QuorumPayPaymentsStalled
        eval_time: 20m
        exp_alerts:
          - exp_labels: {instance: bad, severity: warning}
            exp_annotations:
              summary: Accounts have had work for 5 minutes, and no payment has ended.
              runbook: docs/operations/runbook.md#quorumpaypaymentsstalled
      - alertname: QuorumPayActiveAccountsNearLimit
        eval_time: 20m
        exp_alerts:
          - exp_labels: {instance: bad, severity: warning}
            exp_annotations:
              summary: Over 80% of max_active_accounts are in memory.
              runbook: docs/operations/runbook.md#quorumpayactiveaccountsnearlimit
      - alertname: QuorumPaySlowWalletStore
        eval_time: 20m
        exp_alerts:
          - exp_labels: {instance: bad, severity: warning}
            exp_annotations:
              summary: The p99 of a group commit is above 500 ms.
              runbook: docs/operations/runbook.md#quorumpayslowwalletstore

  - interval: 1m
    input_series:
      - series: quorumpay_webhooks_pending_messages{endpoint="bad"}
        values: 3x30
      - series: quorumpay_webhooks_pending_messages{endpoint="good"}
        values: 3x30
      - series: quorumpay_webhooks_pending_messages{endpoint="idle"}
        values: 0x30
      - series: quorumpay_webhooks_attempts_total{endpoint="bad",result="failed"}
        values: 0+1x30
      - series: quorumpay_webhooks_attempts_total{endpoint="good",result="delivered"}
        values: 0+9x30
      - series: quorumpay_webhooks_feed_current{endpoint="bad"}
        values: 0x30
      - series: quorumpay_webhooks_feed_current{endpoint="good"}
        values: 1x30
    alert_rule_test:
      - alertname: QuorumPayWebhooksUndelivered
        eval_time: 20m
        exp_alerts:
          - exp_labels: {endpoint: bad, severity: warning}
            exp_annotations:
              summary: An endpoint has undelivered payments, and has accepted none for 10 minutes.
              runbook: docs/operations/runbook.md#quorumpaywebhooksundelivered
      - alertname: QuorumPayWebhooksFeedStale
        eval_time: 20m
        exp_alerts:
          - exp_labels: {endpoint: bad, severity: warning}
            exp_annotations:
              summary: No indexer supplies a current and complete feed, so payments go unreported.
              runbook: docs/operations/runbook.md#quorumpaywebhooksfeedstale
