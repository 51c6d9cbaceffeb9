# Prometheus rules for an operator's nodes, scraped as the job "noterelay". docs/runbook.md says what to do for each.
# A scrape renames a metric's label if the target has one of the same name, so no expression names a label of ours.
groups:
  - name: noterelay
    rules:
      - alert: NoterelayNoMajority
        # A node that votes knows by itself. One that waits to vote goes by the others' word.
        expr: >-
          noterelay_shards_writable < noterelay_shards_current
          or (noterelay_shards_writable < noterelay_shards_wanted and noterelay_operators_voting < noterelay_operators_needed)
        for: 1m
        labels: {severity: page}
        annotations: {summary: "{{ $labels.instance }} reaches too few voting operators, so it refuses writes."}

      - alert: NoterelayNoSpareOperator
        expr: >-
          (noterelay_shards_without_spare > 0 and noterelay_operators > noterelay_operators_needed)
          or (noterelay_operators_voting == noterelay_operators_needed and noterelay_operators_voting < noterelay_operators)
        for: 2m
        labels: {severity: page}
        annotations: {summary: "One more failed operator stops writes."}

      - alert: NoterelayOperatorNotVoting
        expr: max without (instance) (noterelay_operator_voting) == 0
        for: 10m
        labels: {severity: ticket}
        annotations: {summary: "{{ or $labels.exported_name $labels.name }} is down, cut off or catching up."}

      - alert: NoterelayNodeDown
        # A pod that no machine takes is no target, so the charts record which pods they expect.
        expr: up{job="noterelay"} == 0 or noterelay:expected_pods{job="noterelay"} unless on (namespace, pod) up{job="noterelay"}
        for: 1m
        labels: {severity: page}
        annotations: {summary: "{{ or $labels.instance $labels.pod }} does not answer on its admin port."}

      - alert: NoterelayNodeNotReady
        expr: noterelay_ready == 0
        for: 10m
        labels: {severity: page}
        annotations: {summary: "{{ $labels.instance }} is not ready. /readyz says why."}

      - alert: NoterelayLagging
        expr: min_over_time(noterelay_lag_entries[5m]) > 1000
        labels: {severity: ticket}
        annotations: {summary: "{{ $labels.instance }} has stayed behind its peers for five minutes."}

      - alert: NoterelayRootIsOld
        expr: noterelay_root_age_seconds > 10
        for: 1m
        labels: {severity: page}
        annotations: {summary: "A commit has waited {{ $value | humanizeDuration }} for a root."}

      - alert: NoterelayOrdersWait
        # A node that lags still holds orders that are done.
        expr: noterelay_oldest_order_seconds > 10 and on (job, namespace, instance) noterelay_lag_entries < 1000
        for: 1m
        labels: {severity: ticket}
        annotations: {summary: "An order has waited {{ $value | humanizeDuration }} for the teller {{ $labels.teller }}."}

      - alert: NoterelayDisksMayBeOld
        expr: time() - noterelay_unproven_resume_timestamp_seconds < 3600
        labels: {severity: ticket}
        annotations: {summary: "Writes resumed from disks that too few other operators could vouch for. Ask whether those were restored."}

      - alert: NoterelayDiskFull
        # A node that keeps running into a quota may be up again at every scrape.
        expr: noterelay_disk_full == 1 or increase(noterelay_disk_ran_out_total[5m]) > 0
        labels: {severity: page}
        annotations: {summary: "{{ $labels.instance }} lacks the bytes, inodes or quota for new notes."}

      - alert: NoterelayTooManyDisksFull
        expr: noterelay_shards_taking_notes < noterelay_shards_writable and noterelay_disk_full == 0
        for: 1m
        labels: {severity: page}
        annotations: {summary: "{{ $labels.instance }} has room, and declines new notes since too few other operators do."}

      - alert: NoterelayDiskHung
        expr: noterelay_disk_hung == 1
        for: 1m
        labels: {severity: page}
        annotations: {summary: "The disk of {{ $labels.instance }} does not answer, so the node takes no writes."}

      - alert: NoterelayDiskFilling
        expr: >-
          predict_linear(noterelay_disk_free_bytes[1h], 6 * 3600) < 0 or noterelay_disk_free_bytes / noterelay_disk_size_bytes < 0.15
          or predict_linear(noterelay_disk_free_inodes[1h], 6 * 3600) < 0 or noterelay_disk_free_inodes / noterelay_disk_inodes < 0.15
        for: 15m
        labels: {severity: ticket}
        annotations: {summary: "The disk of {{ $labels.instance }} is low, or will be full in six hours."}

      - alert: NoterelayHistoryOwed
        expr: noterelay_archive_owed_chains > 0
        for: 5m
        labels: {severity: page}
        annotations: {summary: "The archive of {{ $labels.instance }} lacks history. It counts as a lost disk until that is back."}

      - alert: NoterelayCopyNotWhole
        expr: noterelay_copy_lacking == 1 unless noterelay_archive_owed_chains > 0
        for: 30m
        labels: {severity: page}
        annotations: {summary: "{{ $labels.instance }} cannot show that it holds all history, so it counts as a lost disk. node ready says why."}

      - alert: NoterelayArchiveFailing
        expr: noterelay_archive_failing == 1
        for: 15m
        labels: {severity: ticket}
        annotations: {summary: "{{ $labels.instance }} cannot use its archive, so its store grows. node status says why."}

      - alert: NoterelaySlowAcks
        expr: histogram_quantile(0.99, rate(noterelay_ack_seconds_bucket[5m])) > 0.25
        for: 10m
        labels: {severity: ticket}
        annotations: {summary: "Receipts from {{ $labels.instance }} take {{ $value | humanizeDuration }} at the 99th percentile."}

      - alert: NoterelaySlowDisk
        expr: histogram_quantile(0.99, rate(noterelay_sync_seconds_bucket[5m])) > 0.1
        for: 10m
        labels: {severity: ticket}
        annotations: {summary: "Syncs on {{ $labels.instance }} take {{ $value | humanizeDuration }} at the 99th percentile."}

      - alert: NoterelayDecliningWrites
        expr: rate(noterelay_declined_in_trouble_total[5m]) > 1
        for: 5m
        labels: {severity: ticket}
        annotations: {summary: "{{ $labels.instance }} keeps declining requests. noterelay_declined_total has the reasons."}

      - alert: NoterelayConnectionsNearLimit
        expr: noterelay_connections / noterelay_connections_limit > 0.9
        for: 5m
        labels: {severity: ticket}
        annotations: {summary: "{{ $labels.instance }} is near max_connections."}

      # Wallets may take only some of the places, and a visit by POST takes three. It is for gateways too.
      - alert: NoterelayClientsTurnedAway
        expr: rate(noterelay_no_place_total[5m]) > 0
        for: 10m
        labels: {severity: ticket}
        annotations: {summary: "{{ $labels.instance }} keeps turning clients away for lack of places."}

      - alert: NoterelayCertificateExpiring
        expr: (noterelay_web_certificate_expiry_timestamp_seconds > 0) - time() < 14 * 86400
        labels: {severity: ticket}
        annotations: {summary: "The web certificate of {{ $labels.instance }} has under two weeks left."}

      - alert: NoterelayCertificateExpired
        expr: (noterelay_web_certificate_expiry_timestamp_seconds > 0) < time()
        labels: {severity: page}
        annotations: {summary: "Browsers refuse {{ $labels.instance }}, since its web certificate has expired."}

  # Gateways, scraped as the job "noterelay-gateway". The two alerts on certificates cover them too.
  - name: noterelay-gateway
    rules:
      - alert: NoterelayGatewayDown
        expr: >-
          up{job="noterelay-gateway"} == 0 or noterelay_gateway_ready == 0
          or (sum by (namespace) (noterelay:expected_pods{job="noterelay-gateway"})
            unless sum by (namespace) (noterelay:expected_pods{job="noterelay-gateway"}) <= count by (namespace) (up{job="noterelay-gateway"}))
        for: 2m
        labels: {severity: page}
        annotations: {summary: "{{ or $labels.instance `A gateway` }} takes no connections. If it runs, /readyz says why."}

      - alert: NoterelayGatewayLacksANode
        expr: (noterelay_gateway_nodes_answering > 0) < noterelay_gateway_nodes
        for: 10m
        labels: {severity: ticket}
        annotations: {summary: "{{ $labels.instance }} cannot reach one of its nodes. Its log says which."}

      - alert: NoterelayGatewayNearLimit
        expr: noterelay_gateway_connections / noterelay_gateway_connections_limit > 0.9
        for: 5m
        labels: {severity: ticket}
        annotations: {summary: "{{ $labels.instance }} is near max_connections."}

  # Desks, scraped as the job "noterelay-desk". Give a desk and its standbys the same label "desk".
  # Namesakes in another "namespace" or "release" are other desks.
  # docs/desks.md says what to do for each.
  - name: noterelay-desk
    rules:
      - alert: NoterelayDeskDown
        # A target that has vanished counts as down for as long as a chart expects it, or else for an hour.
        expr: >-
          max by (namespace, release, desk) (up{job="noterelay-desk"} or 0 * noterelay:expected_pods{job="noterelay-desk"}
            or (0 * max_over_time(up{job="noterelay-desk"}[1h]) unless on (namespace, desk) noterelay:expected_pods{job="noterelay-desk"})) == 0
        for: 1m
        labels: {severity: page}
        annotations: {summary: "Desk {{ $labels.desk }} runs on none of its machines."}

      - alert: NoterelayDeskCutOff
        expr: noterelay_desk_healthy == 0
        for: 1m
        labels: {severity: page}
        annotations: {summary: "No majority of the operators answers desk {{ $labels.desk }}."}

      - alert: NoterelayDeskTokenExpiring
        expr: (noterelay_desk_token_expiry_timestamp_seconds > 0) - time() < 7 * 86400
        labels: {severity: ticket}
        annotations: {summary: "The access token of desk {{ $labels.desk }} has under a week left."}

      - alert: NoterelayDeskPaymentsInDoubt
        expr: increase(noterelay_desk_payments_in_doubt_total[2m]) > 0
        for: 5m
        labels: {severity: page}
        annotations: {summary: "Desk {{ $labels.desk }} keeps leaving payments in doubt."}

      - alert: NoterelayDeskUnhandledNotes
        expr: noterelay_desk_unhandled_bytes / noterelay_desk_unhandled_limit_bytes > 0.5 and noterelay_desk_unhandled_notes > 0
        for: 1m
        labels: {severity: ticket}
        annotations: {summary: "The software of desk {{ $labels.desk }} is far behind with its bookmark."}

      - alert: NoterelayDeskAwaitsBookmark
        expr: noterelay_desk_awaits_bookmark == 1
        for: 1m
        labels: {severity: page}
        annotations: {summary: "Desk {{ $labels.desk }} consumes nothing until its software moves the bookmark."}

      - alert: NoterelayDeskUncreditedNotes
        # A desk consumes its backlog before the first scrape, which increase() cannot see.
        expr: >-
          increase(noterelay_desk_uncredited_notes_total[1h]) > 0
          or (noterelay_desk_uncredited_notes_total > 0 and time() - process_start_time_seconds < 3600)
        labels: {severity: ticket}
        annotations: {summary: "Desk {{ $labels.desk }} did not credit some notes. Its statement lists them."}

  # Hosts of tellers, scraped as the job "noterelay-teller". Give the hosts of the same keys the same labels "tellers" and "namespace".
  # docs/running-tellers.md says what to do for each.
  - name: noterelay-teller
    rules:
      - alert: NoterelayTellersDown
        expr: >-
          max by (namespace, tellers) (up{job="noterelay-teller"} or 0 * max_over_time(up{job="noterelay-teller"}[1h])
            or 0 * noterelay:expected_pods{job="noterelay-teller"}) == 0
        labels: {severity: page}
        annotations: {summary: "The tellers {{ $labels.tellers }} run on no host, so their wallets cannot pay."}

      - alert: NoterelayTellersNoStandby
        expr: sum by (namespace, tellers) (up{job="noterelay-teller"}) == 1
        for: 10m
        labels: {severity: ticket}
        annotations: {summary: "The tellers {{ $labels.tellers }} run on only one host."}

      - alert: NoterelayTellerUnhealthy
        expr: min by (namespace, tellers, instance) (noterelay_teller_healthy) == 0
        for: 1m
        labels: {severity: page}
        annotations: {summary: "A teller on {{ $labels.instance }} is in trouble. Its /healthz says which."}

      - alert: NoterelayTellerHostsTakeTurns
        expr: max by (namespace, tellers) (increase(noterelay_teller_takeovers_total[10m])) > 3
        labels: {severity: ticket}
        annotations: {summary: "The hosts of the tellers {{ $labels.tellers }} keep taking over from each other."}

      - alert: NoterelayTellerTokenExpiring
        expr: (noterelay_teller_token_expiry_timestamp_seconds > 0) - time() < 7 * 86400
        labels: {severity: ticket}
        annotations: {summary: "The access token of the tellers on {{ $labels.instance }} has under a week left."}
