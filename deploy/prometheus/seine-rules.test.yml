# promtool test rules seine-rules.test.yml
rule_files: [seine-rules.yml]
evaluation_interval: 10s

tests:
  - name: one keeper that is cut off is no outage, and all of them are
    interval: 1m
    input_series:
      - { series: 'up{job="seine", instance="k1"}', values: 1x9 }
      - { series: 'seine_cluster_reachable{job="seine", instance="k1"}', values: 0x9 }
      - { series: 'seine_cluster_reachable{job="seine", instance="k2"}', values: 1x3 0x5 }
    alert_rule_test:
      - { eval_time: 3m, alertname: SeineUnreachable }
      - eval_time: 6m
        alertname: SeineUnreachable
        exp_alerts:
          - exp_labels: { job: seine, severity: critical }
            exp_annotations:
              summary: No keeper gets an answer from control, so nothing is accepted or saved.

  - name: refusals that two keepers report are one alert
    interval: 10s
    input_series:
      - series: 'seine_cluster_packets_refused_total{job="seine", instance="k1", reason="late"}'
        values: 0x12 5x12
      - series: 'seine_cluster_packets_refused_total{job="seine", instance="k2", reason="late"}'
        values: 0x12 5x12
    alert_rule_test:
      - { eval_time: 1m, alertname: SeineRefusingPackets }
      - eval_time: 150s
        alertname: SeineRefusingPackets
        exp_alerts:
          - exp_labels: { job: seine, reason: late, severity: warning }
            exp_annotations:
              summary: Ingress refuses packets as late, and they are not inspected.

  - name: a wait for a dead keeper fires without control, and one that ends by itself does not
    interval: 10s
    input_series:
      - series: 'seine_replica_awaited_keepers{job="seine", instance="k1", group="control"}'
        values: 1 0x5 1x9
      - { series: 'seine_cluster_reachable{job="seine", instance="k1"}', values: 0x16 }
    alert_rule_test:
      - { eval_time: 40s, alertname: SeineWaitingForKeeper }
      - eval_time: 2m
        alertname: SeineWaitingForKeeper
        exp_alerts:
          - exp_labels: { job: seine, severity: critical }
            exp_annotations:
              summary: >-
                Restarted keepers wait for one that is down, which `seine status` names. Start it, or
                if it is gone for good, run `seine keepers presume-lost NAME`.

  # The Rust tests check that every kind of problem fires its rule.
  - name: a problem's alert names its subject
    interval: 10s
    input_series:
      - { series: 'seine_cluster_problem{job="seine", kind="keeper_down", subject="k2"}', values: 1x9 }
    alert_rule_test:
      - eval_time: 1m
        alertname: SeineKeeperDown
        exp_alerts:
          - exp_labels: { job: seine, kind: keeper_down, subject: k2, keeper: k2, severity: warning }
            exp_annotations:
              summary: The keeper k2 is down.

  - name: a keeper stays down when control loses its quorum, until that outage fires
    interval: 10s
    input_series:
      - { series: 'up{job="seine", instance="k1"}', values: 1x20 }
      - { series: 'seine_cluster_reachable{job="seine", instance="k1"}', values: 1x6 0x13 }
      - series: 'seine_cluster_problem{job="seine", kind="keeper_down", subject="k2"}'
        values: 1x6 stale
    promql_expr_test:
      - expr: count_over_time(count(ALERTS{alertstate="firing"})[95s:10s])
        eval_time: 150s
        exp_samples: [{ labels: "{}", value: 10 }]

  - name: events that are withheld between two scrapes fire
    interval: 10s
    input_series:
      - { series: 'seine_cluster_withheld_events_total{job="seine", instance="k1"}', values: 0x6 3x20 }
    promql_expr_test:
      - expr: count(ALERTS{alertname="SeineEventsWithheld", alertstate="firing"})
        eval_time: 80s
        exp_samples: [{ labels: "{}", value: 1 }]
      - { expr: ALERTS, eval_time: 3m, exp_samples: [] }
