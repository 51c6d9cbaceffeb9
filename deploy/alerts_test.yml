# For 'promtool test rules'. Each test lists all the alerts that fire.
rule_files: [alerts.yml]
tests:
  - name: all is well
    interval: 1m
    input_series:
      - {series: 'noterelay_shards_wanted', values: 8x9}
      - {series: 'noterelay_shards_current', values: 8x9}
      - {series: 'noterelay_shards_writable', values: 8x9}
      - {series: 'noterelay_shards_taking_notes', values: 8x9}
      - {series: 'noterelay_shards_without_spare', values: 0x9}
      - {series: 'noterelay_disk_full', values: 0x9}
      - {series: 'noterelay_disk_hung', values: 0x9}
      - {series: 'noterelay_operators_needed', values: 3x9}
      - {series: 'noterelay_operator_voting{operator="0"}', values: 1x9}
      - {series: 'noterelay_operator_voting{operator="1"}', values: 1x9}
      - {series: 'noterelay_operator_voting{operator="2"}', values: 1x9}
      - {series: 'noterelay_operator_voting{operator="3"}', values: 1x9}
      - {series: 'noterelay_operator_voting{operator="4"}', values: 1x9}
      - {series: 'noterelay_operators_voting', values: 5x9}
      - {series: 'noterelay_operators', values: 5x9}
    promql_expr_test:
      - expr: count by (alertname) (ALERTS{alertstate="firing"})
        eval_time: 5m
        exp_samples: []

  - name: pods that are expected, or ran before, are no targets
    interval: 1m
    input_series:
      - {series: 'noterelay:expected_pods{job="noterelay", namespace="a", pod="acme-0"}', values: 1x9}
      - {series: 'noterelay:expected_pods{job="noterelay", namespace="a", pod="acme-1"}', values: 1x9}
      - {series: 'up{job="noterelay", namespace="a", pod="acme-0"}', values: 1x9}
      - {series: 'noterelay:expected_pods{job="noterelay-gateway", namespace="a"}', values: 2x9}
      - {series: 'noterelay:expected_pods{job="noterelay-gateway", namespace="b"}', values: 1x9}
      - {series: 'up{job="noterelay-gateway", namespace="a"}', values: 1x9}
      - {series: 'up{job="noterelay-gateway", namespace="b"}', values: 1x9}
      - {series: 'noterelay:expected_pods{job="noterelay-desk", desk="never"}', values: 1x9}
      - {series: 'up{job="noterelay-desk", desk="gone"}', values: 1 stale}
      - {series: 'up{job="noterelay-desk", desk="moved", instance="old"}', values: 1 stale}
      - {series: 'up{job="noterelay-desk", desk="moved", instance="new"}', values: _ 1x8}
      - {series: 'noterelay:expected_pods{job="noterelay-teller", tellers="never"}', values: 2x9}
      - {series: 'up{job="noterelay-teller", tellers="gone"}', values: 1 stale}
    promql_expr_test:
      - expr: count by (alertname) (ALERTS{alertstate="firing"})
        eval_time: 5m
        exp_samples:
          - {labels: '{alertname="NoterelayNodeDown"}', value: 1}
          - {labels: '{alertname="NoterelayGatewayDown"}', value: 1}
          - {labels: '{alertname="NoterelayDeskDown"}', value: 2}
          - {labels: '{alertname="NoterelayTellersDown"}', value: 2}

  - name: namesakes hide no dead member, and a desk that gains its release's label is not missed
    interval: 1m
    input_series:
      - {series: 'up{job="noterelay-desk", namespace="a", release="north", desk="fx"}', values: 1x19}
      - {series: 'up{job="noterelay-desk", namespace="a", release="south", desk="fx"}', values: 0x19}
      - {series: 'up{job="noterelay-desk", namespace="b", release="north", desk="fx"}', values: 0x19}
      - {series: 'up{job="noterelay-desk", namespace="c", desk="fx"}', values: 1 stale}
      - {series: 'up{job="noterelay-desk", namespace="c", release="north", desk="fx"}', values: _ 1x18}
      - {series: 'noterelay:expected_pods{job="noterelay-desk", namespace="c", release="north", desk="fx"}', values: _ 1x18}
      - {series: 'up{job="noterelay-teller", namespace="a", tellers="north"}', values: 1x19}
      - {series: 'up{job="noterelay-teller", namespace="b", tellers="north"}', values: 1x19}
      - {series: 'up{job="noterelay-teller", namespace="c", tellers="north"}', values: 0x19}
    promql_expr_test:
      - expr: count by (alertname) (ALERTS{alertstate="firing"})
        eval_time: 15m
        exp_samples:
          - {labels: '{alertname="NoterelayDeskDown"}', value: 2}
          - {labels: '{alertname="NoterelayTellersDown"}', value: 1}
          - {labels: '{alertname="NoterelayTellersNoStandby"}', value: 2}

  - name: one gateway is cut off, and the other is nearly full and lacks a node
    interval: 1m
    input_series:
      - {series: 'noterelay_gateway_ready{instance="a"}', values: 0x20}
      - {series: 'noterelay_gateway_nodes{instance="a"}', values: 2x20}
      - {series: 'noterelay_gateway_nodes_answering{instance="a"}', values: 0x20}
      - {series: 'noterelay_gateway_ready{instance="b"}', values: 1x20}
      - {series: 'noterelay_gateway_nodes{instance="b"}', values: 2x20}
      - {series: 'noterelay_gateway_nodes_answering{instance="b"}', values: 1x20}
      - {series: 'noterelay_gateway_connections{instance="b"}', values: 95x20}
      - {series: 'noterelay_gateway_connections_limit{instance="b"}', values: 100x20}
    promql_expr_test:
      - expr: count by (alertname) (ALERTS{alertstate="firing"})
        eval_time: 16m
        exp_samples:
          - {labels: '{alertname="NoterelayGatewayDown"}', value: 1}
          - {labels: '{alertname="NoterelayGatewayLacksANode"}', value: 1}
          - {labels: '{alertname="NoterelayGatewayNearLimit"}', value: 1}

  - name: one port keeps turning wallets away, and another did so once
    interval: 1m
    input_series:
      - {series: 'noterelay_no_place_total{instance="a"}', values: 0+20x20}
      - {series: 'noterelay_no_place_total{instance="b"}', values: 0x10 500x10}
    promql_expr_test:
      - expr: count by (alertname) (ALERTS{alertstate="firing"})
        eval_time: 16m
        exp_samples:
          - {labels: '{alertname="NoterelayClientsTurnedAway"}', value: 1}

  - name: an archive is lost, and cannot be written
    interval: 1m
    input_series:
      - {series: 'noterelay_archive_owed_chains', values: 3x20}
      - {series: 'noterelay_archive_failing', values: 1x20}
    promql_expr_test:
      - expr: count by (alertname) (ALERTS{alertstate="firing"})
        eval_time: 16m
        exp_samples:
          - {labels: '{alertname="NoterelayHistoryOwed"}', value: 1}
          - {labels: '{alertname="NoterelayArchiveFailing"}', value: 1}

  - name: the others answer, and take no write
    interval: 1m
    input_series:
      - {series: 'noterelay_shards_wanted', values: 8x9}
      - {series: 'noterelay_shards_current', values: 8x9}
      - {series: 'noterelay_shards_writable', values: 0x9}
      - {series: 'noterelay_operators_needed', values: 3x9}
      - {series: 'noterelay_operator_voting{operator="0"}', values: 1x9}
      - {series: 'noterelay_operator_voting{operator="1"}', values: 1x9}
      - {series: 'noterelay_operator_voting{operator="2"}', values: 1x9}
      - {series: 'noterelay_operator_voting{operator="3"}', values: 1x9}
      - {series: 'noterelay_operator_voting{operator="4"}', values: 0x9}
      - {series: 'noterelay_operators_voting', values: 4x9}
      - {series: 'noterelay_operators', values: 5x9}
    promql_expr_test:
      - expr: count by (alertname) (ALERTS{alertstate="firing"})
        eval_time: 30s
        exp_samples: []
      - expr: count by (alertname) (ALERTS{alertstate="firing"})
        eval_time: 1m
        exp_samples:
          - {labels: '{alertname="NoterelayNoMajority"}', value: 1}

  - name: a node catches up from a majority
    interval: 1m
    input_series:
      - {series: 'noterelay_shards_wanted', values: 8x9}
      - {series: 'noterelay_shards_current', values: 0x9}
      - {series: 'noterelay_shards_writable', values: 0x9}
      - {series: 'noterelay_operators_needed', values: 3x9}
      - {series: 'noterelay_operator_voting{operator="0"}', values: 0x9}
      - {series: 'noterelay_operator_voting{operator="1"}', values: 1x9}
      - {series: 'noterelay_operator_voting{operator="2"}', values: 1x9}
      - {series: 'noterelay_operator_voting{operator="3"}', values: 1x9}
      - {series: 'noterelay_operator_voting{operator="4"}', values: 1x9}
      - {series: 'noterelay_operators_voting', values: 4x9}
      - {series: 'noterelay_operators', values: 5x9}
    promql_expr_test:
      - expr: count by (alertname) (ALERTS{alertstate="firing"})
        eval_time: 5m
        exp_samples: []

  - name: a node waits for a majority
    interval: 1m
    input_series:
      - {series: 'noterelay_shards_wanted', values: 8x9}
      - {series: 'noterelay_shards_current', values: 0x9}
      - {series: 'noterelay_shards_writable', values: 0x9}
      - {series: 'noterelay_operators_needed', values: 3x9}
      - {series: 'noterelay_operator_voting{operator="0"}', values: 0x9}
      - {series: 'noterelay_operator_voting{operator="1"}', values: 1x9}
      - {series: 'noterelay_operator_voting{operator="2"}', values: 1x9}
      - {series: 'noterelay_operator_voting{operator="3"}', values: 0x9}
      - {series: 'noterelay_operator_voting{operator="4"}', values: 0x9}
      - {series: 'noterelay_operators_voting', values: 2x9}
      - {series: 'noterelay_operators', values: 5x9}
    promql_expr_test:
      - expr: count by (alertname) (ALERTS{alertstate="firing"})
        eval_time: 1m
        exp_samples:
          - {labels: '{alertname="NoterelayNoMajority"}', value: 1}

  - name: all vote, and two have full disks
    interval: 1m
    input_series:
      - {series: 'noterelay_shards_without_spare', values: 8x9}
      - {series: 'noterelay_operators_needed', values: 3x9}
      - {series: 'noterelay_operator_voting{operator="0"}', values: 1x9}
      - {series: 'noterelay_operator_voting{operator="1"}', values: 1x9}
      - {series: 'noterelay_operator_voting{operator="2"}', values: 1x9}
      - {series: 'noterelay_operator_voting{operator="3"}', values: 1x9}
      - {series: 'noterelay_operator_voting{operator="4"}', values: 1x9}
      - {series: 'noterelay_operators_voting', values: 5x9}
      - {series: 'noterelay_operators', values: 5x9}
    promql_expr_test:
      - expr: count by (alertname) (ALERTS{alertstate="firing"})
        eval_time: 1m
        exp_samples: []
      - expr: count by (alertname) (ALERTS{alertstate="firing"})
        eval_time: 2m
        exp_samples:
          - {labels: '{alertname="NoterelayNoSpareOperator"}', value: 1}

  - name: two are down
    interval: 1m
    input_series:
      - {series: 'noterelay_shards_without_spare', values: 8x9}
      - {series: 'noterelay_operators_needed', values: 3x9}
      - {series: 'noterelay_operator_voting{operator="0"}', values: 1x9}
      - {series: 'noterelay_operator_voting{operator="1"}', values: 1x9}
      - {series: 'noterelay_operator_voting{operator="2"}', values: 1x9}
      - {series: 'noterelay_operator_voting{operator="3"}', values: 0x9}
      - {series: 'noterelay_operator_voting{operator="4"}', values: 0x9}
      - {series: 'noterelay_operators_voting', values: 3x9}
      - {series: 'noterelay_operators', values: 5x9}
    promql_expr_test:
      - expr: count by (alertname) (ALERTS{alertstate="firing"})
        eval_time: 2m
        exp_samples:
          - {labels: '{alertname="NoterelayNoSpareOperator"}', value: 1}

  - name: a sole operator never has a spare
    interval: 1m
    input_series:
      - {series: 'noterelay_shards_without_spare', values: 8x9}
      - {series: 'noterelay_operators_needed', values: 1x9}
      - {series: 'noterelay_operator_voting{operator="0"}', values: 1x9}
      - {series: 'noterelay_operators_voting', values: 1x9}
      - {series: 'noterelay_operators', values: 1x9}
    promql_expr_test:
      - expr: count by (alertname) (ALERTS{alertstate="firing"})
        eval_time: 5m
        exp_samples: []

  - name: three other disks are full
    interval: 1m
    input_series:
      - {series: 'noterelay_shards_writable', values: 8x9}
      - {series: 'noterelay_shards_taking_notes', values: 0x9}
      - {series: 'noterelay_disk_full', values: 0x9}
    promql_expr_test:
      - expr: count by (alertname) (ALERTS{alertstate="firing"})
        eval_time: 1m
        exp_samples:
          - {labels: '{alertname="NoterelayTooManyDisksFull"}', value: 1}

  - name: its own disk is full
    interval: 1m
    input_series:
      - {series: 'noterelay_shards_writable', values: 8x9}
      - {series: 'noterelay_shards_taking_notes', values: 0x9}
      - {series: 'noterelay_disk_full', values: 1x9}
    promql_expr_test:
      - expr: count by (alertname) (ALERTS{alertstate="firing"})
        eval_time: 0m
        exp_samples:
          - {labels: '{alertname="NoterelayDiskFull"}', value: 1}
      - expr: count by (alertname) (ALERTS{alertstate="firing"})
        eval_time: 5m
        exp_samples:
          - {labels: '{alertname="NoterelayDiskFull"}', value: 1}

  - name: its disk hangs
    interval: 1m
    input_series:
      - {series: 'noterelay_disk_hung', values: 1x9}
    promql_expr_test:
      - expr: count by (alertname) (ALERTS{alertstate="firing"})
        eval_time: 1m
        exp_samples:
          - {labels: '{alertname="NoterelayDiskHung"}', value: 1}

  - name: a desk starts with notes that it does not credit
    interval: 1m
    input_series:
      - {series: 'process_start_time_seconds{desk="one"}', values: 0x70}
      - {series: 'noterelay_desk_uncredited_notes_total{desk="one"}', values: 1x70}
    promql_expr_test:
      - expr: count by (alertname) (ALERTS{alertstate="firing"})
        eval_time: 1m
        exp_samples:
          - {labels: '{alertname="NoterelayDeskUncreditedNotes"}', value: 1}
      - expr: count by (alertname) (ALERTS{alertstate="firing"})
        eval_time: 20m
        exp_samples:
          - {labels: '{alertname="NoterelayDeskUncreditedNotes"}', value: 1}
      - expr: count by (alertname) (ALERTS{alertstate="firing"})
        eval_time: 70m
        exp_samples: []

  - name: a desk starts again, and comes to the same count
    interval: 1m
    input_series:
      - {series: 'process_start_time_seconds{desk="one"}', values: 0x99 6000x9}
      - {series: 'noterelay_desk_uncredited_notes_total{desk="one"}', values: 1x109}
    promql_expr_test:
      - expr: count by (alertname) (ALERTS{alertstate="firing"})
        eval_time: 90m
        exp_samples: []
      - expr: count by (alertname) (ALERTS{alertstate="firing"})
        eval_time: 102m
        exp_samples:
          - {labels: '{alertname="NoterelayDeskUncreditedNotes"}', value: 1}

  - name: a running desk does not credit a note
    interval: 1m
    input_series:
      - {series: 'process_start_time_seconds{desk="one"}', values: 0x109}
      - {series: 'noterelay_desk_uncredited_notes_total{desk="one"}', values: 0x99 1x9}
    promql_expr_test:
      - expr: count by (alertname) (ALERTS{alertstate="firing"})
        eval_time: 5m
        exp_samples: []
      - expr: count by (alertname) (ALERTS{alertstate="firing"})
        eval_time: 102m
        exp_samples:
          - {labels: '{alertname="NoterelayDeskUncreditedNotes"}', value: 1}

  - name: two are down, and the target has the labels operator and name
    interval: 1m
    input_series:
      - {series: 'noterelay_operators_needed{operator="acme", name="x"}', values: 3x12}
      - {series: 'noterelay_operators_voting{operator="acme", name="x"}', values: 3x12}
      - {series: 'noterelay_operators{operator="acme", name="x"}', values: 5x12}
      - {series: 'noterelay_operator_voting{operator="acme", name="x", exported_operator="0", exported_name="acme"}', values: 1x12}
      - {series: 'noterelay_operator_voting{operator="acme", name="x", exported_operator="3", exported_name="birch"}', values: 0x12}
      - {series: 'noterelay_operator_voting{operator="acme", name="x", exported_operator="4", exported_name="cove"}', values: 0x12}
    promql_expr_test:
      - expr: count by (alertname) (ALERTS{alertstate="firing"})
        eval_time: 11m
        exp_samples:
          - {labels: '{alertname="NoterelayNoSpareOperator"}', value: 1}
          - {labels: '{alertname="NoterelayOperatorNotVoting"}', value: 2}

  - name: writes are declined, and a desk's payments end in doubt
    interval: 1m
    input_series:
      - {series: 'noterelay_declined_in_trouble_total{reason="audit"}', values: 0+600x9}
      - {series: 'noterelay_desk_payments_in_doubt_total{outcome="any"}', values: 0+1x9}
    promql_expr_test:
      - expr: count by (alertname) (ALERTS{alertstate="firing"})
        eval_time: 8m
        exp_samples:
          - {labels: '{alertname="NoterelayDecliningWrites"}', value: 1}
          - {labels: '{alertname="NoterelayDeskPaymentsInDoubt"}', value: 1}

  - name: few inodes are left, and the node runs out of room between scrapes
    interval: 1m
    input_series:
      - {series: 'noterelay_disk_full', values: 0x20}
      - {series: 'noterelay_disk_ran_out_total', values: 0+1x20}
      - {series: 'noterelay_disk_free_inodes', values: 10x20}
      - {series: 'noterelay_disk_inodes', values: 100x20}
    promql_expr_test:
      - expr: count by (alertname) (ALERTS{alertstate="firing"})
        eval_time: 16m
        exp_samples:
          - {labels: '{alertname="NoterelayDiskFull"}', value: 1}
          - {labels: '{alertname="NoterelayDiskFilling"}', value: 1}

  - name: web certificates are absent, good, near their end and past it
    interval: 1m
    input_series:
      - {series: 'noterelay_web_certificate_expiry_timestamp_seconds{instance="none"}', values: 0x9}
      - {series: 'noterelay_web_certificate_expiry_timestamp_seconds{instance="15 days"}', values: 1296000x9}
      - {series: 'noterelay_web_certificate_expiry_timestamp_seconds{instance="13 days"}', values: 1123200x9}
      - {series: 'noterelay_web_certificate_expiry_timestamp_seconds{instance="past"}', values: 60x9}
    promql_expr_test:
      - expr: count by (alertname, instance) (ALERTS{alertstate="firing"})
        eval_time: 5m
        exp_samples:
          - {labels: '{alertname="NoterelayCertificateExpiring", instance="13 days"}', value: 1}
          - {labels: '{alertname="NoterelayCertificateExpiring", instance="past"}', value: 1}
          - {labels: '{alertname="NoterelayCertificateExpired", instance="past"}', value: 1}

  - name: desks' tokens are endless, good and near their end
    interval: 1m
    input_series:
      - {series: 'noterelay_desk_token_expiry_timestamp_seconds{desk="endless"}', values: 0x9}
      - {series: 'noterelay_desk_token_expiry_timestamp_seconds{desk="8 days"}', values: 691200x9}
      - {series: 'noterelay_desk_token_expiry_timestamp_seconds{desk="6 days"}', values: 518400x9}
    promql_expr_test:
      - expr: count by (alertname, desk) (ALERTS{alertstate="firing"})
        eval_time: 5m
        exp_samples:
          - {labels: '{alertname="NoterelayDeskTokenExpiring", desk="6 days"}', value: 1}

  - name: tellers have no host, one that is in trouble, and two that take turns
    interval: 1m
    input_series:
      - {series: 'up{job="noterelay-teller", tellers="none", instance="a"}', values: 0x12}
      - {series: 'up{job="noterelay-teller", tellers="one", instance="b"}', values: 0x12}
      - {series: 'up{job="noterelay-teller", tellers="one", instance="c"}', values: 1x12}
      - {series: 'up{job="noterelay-teller", tellers="two", instance="d"}', values: 1x12}
      - {series: 'up{job="noterelay-teller", tellers="two", instance="e"}', values: 1x12}
      - {series: 'noterelay_teller_healthy{tellers="one", instance="c", address="x"}', values: 1x12}
      - {series: 'noterelay_teller_healthy{tellers="one", instance="c", address="y"}', values: 0x12}
      - {series: 'noterelay_teller_takeovers_total{tellers="one", instance="c"}', values: 0 0 0 1x9}
      - {series: 'noterelay_teller_takeovers_total{tellers="two", instance="d"}', values: 0+1x12}
      - {series: 'noterelay_teller_token_expiry_timestamp_seconds{tellers="one"}', values: 0x12}
      - {series: 'noterelay_teller_token_expiry_timestamp_seconds{tellers="two"}', values: 518400x12}
    promql_expr_test:
      - expr: count by (alertname, tellers) (ALERTS{alertstate="firing"})
        eval_time: 11m
        exp_samples:
          - {labels: '{alertname="NoterelayTellersDown", tellers="none"}', value: 1}
          - {labels: '{alertname="NoterelayTellersNoStandby", tellers="one"}', value: 1}
          - {labels: '{alertname="NoterelayTellerUnhealthy", tellers="one"}', value: 1}
          - {labels: '{alertname="NoterelayTellerHostsTakeTurns", tellers="two"}', value: 1}
          - {labels: '{alertname="NoterelayTellerTokenExpiring", tellers="two"}', value: 1}

  - name: orders that wait for a teller
    interval: 1m
    input_series:
      - {series: 'noterelay_oldest_order_seconds{instance="level", teller="stopped"}', values: 0+60x5}
      - {series: 'noterelay_oldest_order_seconds{instance="level", teller="running"}', values: 0.1x5}
      - {series: 'noterelay_oldest_order_seconds{instance="lagging", teller="running"}', values: 0+60x5}
      - {series: 'noterelay_lag_entries{instance="level"}', values: 3x5}
      - {series: 'noterelay_lag_entries{instance="lagging"}', values: 50000x5}
    promql_expr_test:
      - expr: count by (teller) (ALERTS{alertname="NoterelayOrdersWait", alertstate="firing"})
        eval_time: 4m
        exp_samples:
          - {labels: '{teller="stopped"}', value: 1}
