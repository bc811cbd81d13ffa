# Each `runbook` annotation is the path of the alert's entry in the source repository.
groups:
  - name: quorumpay
    rules:
      - alert: QuorumPayProcessDown
        expr: up{job=~"quorumpay-.+"} == 0
        for: 1m
        labels: {severity: critical}
        annotations:
          summary: The process does not answer scrapes.
          runbook: docs/operations/runbook.md#quorumpayprocessdown

      - alert: QuorumPayNotReady
        expr: quorumpay_ready == 0
        for: 5m
        labels: {severity: critical}
        annotations:
          summary: The process runs, and cannot do its job.
          runbook: docs/operations/runbook.md#quorumpaynotready

      - alert: QuorumPayValidatorNotActive
        expr: quorumpay_validator_active == 0
        for: 5m
        labels: {severity: critical}
        annotations:
          summary: The validator does not vote, and counts as faulty.
          runbook: docs/operations/runbook.md#quorumpayvalidatornotactive

      - alert: QuorumPayValidatorRecovered
        expr: >-
          delta(quorumpay_validator_incarnation[1h]) > 0
          or time() - max_over_time(quorumpay_validator_recovery_time_seconds[1h]) < 3600
        labels: {severity: warning}
        annotations:
          summary: The validator found an old or empty disk, or a later signature of its own.
          runbook: docs/operations/runbook.md#quorumpayvalidatorrecovered

      - alert: QuorumPayDuplicateInstance
        expr: quorumpay_validator_duplicate == 1
        labels: {severity: critical}
        annotations:
          summary: A second process has run with the validator's key, and neither votes until an operator acts.
          runbook: docs/operations/runbook.md#quorumpayduplicateinstance

      - alert: QuorumPayDoubleSigning
        expr: delta(quorumpay_validator_double_signing_evidence[1h]) > 0
        labels: {severity: critical}
        annotations:
          summary: There is new evidence that a validator has voted twice or has run as two processes.
          runbook: docs/operations/runbook.md#quorumpaydoublesigning

      - alert: QuorumPayDiskFull
        expr: quorumpay_validator_disk_full == 1
        labels: {severity: critical}
        annotations:
          summary: The validator does not vote, because a disk has less than min_free_bytes free.
          runbook: docs/operations/runbook.md#quorumpaydiskfull

      - alert: QuorumPayDiskFault
        expr: quorumpay_validator_disk_fault == 1
        labels: {severity: critical}
        annotations:
          summary: A disk hangs, or a file that a restart needs has vanished.
          runbook: docs/operations/runbook.md#quorumpaydiskfault

      - alert: QuorumPayDiskFillsSoon
        expr: predict_linear(quorumpay_validator_disk_headroom_bytes[6h], 24 * 3600) < 0
        for: 30m
        labels: {severity: warning}
        annotations:
          summary: At the present rate, a disk is full within a day.
          runbook: docs/operations/runbook.md#quorumpaydiskfillssoon

      - alert: QuorumPayArchiveNotPrunable
        expr: quorumpay_validator_archive_required_bytes > quorumpay_validator_archive_limit_bytes / 2
        for: 10m
        labels: {severity: warning}
        annotations:
          summary: Over half of archive_limit_bytes waits for a checkpoint, an exporter or an indexer.
          runbook: docs/operations/runbook.md#quorumpayarchivenotprunable

      # A refused indexer or exporter retries at least every 15 s.
      - alert: QuorumPayHistoryStoreRefused
        expr: >-
          increase(quorumpay_validator_rejected_requests_total{reason="wrong_store"}[3m]) > 0
          or quorumpay_indexer_store_refused == 1
        for: 5m
        labels: {severity: warning}
        annotations:
          summary: A validator refuses the store of an indexer or exporter, so its pruning waits.
          runbook: docs/operations/runbook.md#quorumpayhistorystorerefused

      - alert: QuorumPayCheckpointOverdue
        expr: quorumpay_validator_checkpoint_overdue_seconds > 3600 and increase(quorumpay_validator_applied_transfers_total[1h]) > 0
        labels: {severity: warning}
        annotations:
          summary: The validator has applied transfers for an hour without storing the checkpoint that is due.
          runbook: docs/operations/runbook.md#quorumpaycheckpointoverdue

      - alert: QuorumPaySlowCommits
        expr: histogram_quantile(0.99, rate(quorumpay_validator_commit_seconds_bucket[5m])) > 0.01
        for: 10m
        labels: {severity: warning}
        annotations:
          summary: The p99 of a commit, with its two fdatasync calls, is above 10 ms.
          runbook: docs/operations/runbook.md#quorumpayslowcommits

      - alert: QuorumPayArchiveUnreadable
        expr: >-
          quorumpay_validator_damaged_items > 0 or increase(quorumpay_validator_repairs_total[1h]) > 0
          or time() - max_over_time(quorumpay_validator_repair_time_seconds[1h]) < 3600
        labels: {severity: warning}
        annotations:
          summary: The disk has damaged stored data.
          runbook: docs/operations/runbook.md#quorumpayarchiveunreadable

      - alert: QuorumPayValidatorShedsLoad
        expr: rate(quorumpay_validator_rejected_requests_total{reason="overloaded"}[5m]) > 1
        for: 10m
        labels: {severity: warning}
        annotations:
          summary: The validator rejects requests as overloaded.
          runbook: docs/operations/runbook.md#quorumpayvalidatorshedsload

      - alert: QuorumPayTransfersStayDeferred
        expr: min_over_time(quorumpay_validator_deferred_transfers[5m]) > 0
        for: 5m
        labels: {severity: warning}
        annotations:
          summary: Certified transfers wait for earlier certificates that the relay does not deliver.
          runbook: docs/operations/runbook.md#quorumpaytransfersstaydeferred

      - alert: QuorumPayLocksAccumulate
        expr: min_over_time(quorumpay_validator_locks[10m]) > 100000
        for: 10m
        labels: {severity: warning}
        annotations:
          summary: Over 100,000 slots have a vote and no certificate.
          runbook: docs/operations/runbook.md#quorumpaylocksaccumulate

      - alert: QuorumPayValidatorLags
        expr: quorumpay_relay_lag_records > 10000
        for: 5m
        labels: {severity: warning}
        annotations:
          summary: The validator is over 10,000 records behind the other validators.
          runbook: docs/operations/runbook.md#quorumpayvalidatorlags

      - alert: QuorumPayQuorumMarginLow
        # With 40 validators the margin is at most 13, so this fires once 7 do not vote.
        expr: >-
          (quorumpay_relay_quorum_margin >= 0) <= quorumpay_relay_max_quorum_margin / 2
          or (quorumpay_gateway_quorum_margin >= 0) <= quorumpay_gateway_max_quorum_margin / 2
        for: 2m
        labels: {severity: warning}
        annotations:
          summary: At least half of the tolerated validator failures have occurred. Postpone maintenance.
          runbook: docs/operations/runbook.md#quorumpayquorummarginlow

      - alert: QuorumPayQuorumLost
        expr: quorumpay_relay_quorum_margin < 0 or quorumpay_gateway_quorum_margin < 0
        for: 1m
        labels: {severity: critical}
        annotations:
          summary: Fewer than a quorum of validators are reachable and active.
          runbook: docs/operations/runbook.md#quorumpayquorumlost

      - alert: QuorumPaySlowFinality
        expr: histogram_quantile(0.99, rate(quorumpay_gateway_finality_seconds_bucket[5m])) > 0.5
        for: 5m
        labels: {severity: warning}
        annotations:
          summary: The p99 time to finality is above 500 ms.
          runbook: docs/operations/runbook.md#quorumpayslowfinality

      - alert: QuorumPayGatewayShedsLoad
        expr: >-
          sum without (result) (rate(quorumpay_gateway_replies_total{result="overloaded"}[5m]))
          / sum without (result) (rate(quorumpay_gateway_replies_total[5m])) > 0.01
        for: 5m
        labels: {severity: warning}
        annotations:
          summary: The gateway sheds over 1% of its operations.
          runbook: docs/operations/runbook.md#quorumpaygatewayshedsload

      - alert: QuorumPayDelegationExpiring
        expr: quorumpay_indexer_delegation_expiry_time_seconds - time() < 14 * 86400
        labels: {severity: warning}
        annotations:
          summary: The indexer's delegation expires within two weeks.
          runbook: docs/operations/runbook.md#quorumpaydelegationexpiring

      - alert: QuorumPayParquetFailing
        expr: increase(quorumpay_indexer_parquet_errors_total[5m]) > 0
        for: 15m
        labels: {severity: warning}
        annotations:
          summary: The indexer has failed to write Parquet files for 15 minutes.
          runbook: docs/operations/runbook.md#quorumpayparquetfailing

      - alert: QuorumPayHistoryGapGrew
        expr: quorumpay_indexer_missing_entries > min_over_time(quorumpay_indexer_missing_entries[1d])
        for: 15m
        labels: {severity: warning}
        annotations:
          summary: The indexer lacks more payments than it did within the last day.
          runbook: docs/operations/runbook.md#quorumpayhistorygapgrew

      - alert: QuorumPayRetentionBlocked
        expr: quorumpay_indexer_overdue_records > 0
        for: 1h
        labels: {severity: warning}
        annotations:
          summary: The indexer's retention has waited an hour for a resubmission or a Parquet file.
          runbook: docs/operations/runbook.md#quorumpayretentionblocked

      - alert: QuorumPayExportFailing
        expr: increase(quorumpay_exporter_errors_total[5m]) > 0
        for: 15m
        labels: {severity: warning}
        annotations:
          summary: The exporter has been failing for 15 minutes.
          runbook: docs/operations/runbook.md#quorumpayexportfailing

      # A discontinuity at a start precedes the first scrape, so this alert lasts until a restart.
      - alert: QuorumPayExportDiscontinuous
        expr: quorumpay_exporter_discontinuities_total > 0
        labels: {severity: warning}
        annotations:
          summary: The export may lack records.
          runbook: docs/operations/runbook.md#quorumpayexportdiscontinuous

      - alert: QuorumPayPaymentsIndeterminate
        expr: increase(quorumpay_wallet_service_payment_results_total{status="indeterminate"}[1h]) > 0
        labels: {severity: critical}
        annotations:
          summary: Payments have ended without a known outcome in the last hour.
          runbook: docs/operations/runbook.md#quorumpaypaymentsindeterminate

      - alert: QuorumPayWalletStoreNeedsRestore
        expr: quorumpay_wallet_service_needs_restore > 0
        labels: {severity: critical}
        annotations:
          summary: The wallet service's store has lost confirmed commits, so new payments are refused.
          runbook: docs/operations/runbook.md#quorumpaywalletstoreneedsrestore

      - alert: QuorumPayPaymentsStalled
        expr: >-
          min_over_time(quorumpay_wallet_service_active_accounts[5m]) > 0
          and sum without (status) (increase(quorumpay_wallet_service_payment_results_total[5m])) == 0
        for: 5m
        labels: {severity: warning}
        annotations:
          summary: Accounts have had work for 5 minutes, and no payment has ended.
          runbook: docs/operations/runbook.md#quorumpaypaymentsstalled

      - alert: QuorumPayActiveAccountsNearLimit
        expr: quorumpay_wallet_service_active_accounts > 0.8 * quorumpay_wallet_service_max_active_accounts
        for: 5m
        labels: {severity: warning}
        annotations:
          summary: Over 80% of max_active_accounts are in memory.
          runbook: docs/operations/runbook.md#quorumpayactiveaccountsnearlimit

      - alert: QuorumPaySlowWalletStore
        expr: histogram_quantile(0.99, rate(quorumpay_wallet_service_group_commit_seconds_bucket[5m])) > 0.5
        for: 10m
        labels: {severity: warning}
        annotations:
          summary: The p99 of a group commit is above 500 ms.
          runbook: docs/operations/runbook.md#quorumpayslowwalletstore

      - alert: QuorumPayWebhooksUndelivered
        expr: >-
          quorumpay_webhooks_pending_messages > 0
          unless ignoring (result) increase(quorumpay_webhooks_attempts_total{result="delivered"}[5m]) > 0
        for: 10m
        labels: {severity: warning}
        annotations:
          summary: An endpoint has undelivered payments, and has accepted none for 10 minutes.
          runbook: docs/operations/runbook.md#quorumpaywebhooksundelivered

      - alert: QuorumPayWebhooksFeedStale
        expr: quorumpay_webhooks_feed_current == 0
        for: 5m
        labels: {severity: warning}
        annotations:
          summary: No indexer supplies a current and complete feed, so payments go unreported.
          runbook: docs/operations/runbook.md#quorumpaywebhooksfeedstale
