# For `promtool test rules`.
rule_files: [alerts.yml]
tests:
  - name: a busy world that is well raises nothing, and nor does a voter that holds no world yet
    interval: 30s
    input_series:
      - { series: 'up{job="worldkeep", instance="a"}', values: 1x60 }
      - { series: 'worldkeep_serving{job="worldkeep", instance="a"}', values: 1x60 }
      - { series: 'worldkeep_primary{job="worldkeep", instance="a"}', values: 1x60 }
      - { series: 'worldkeep_delivery_seconds_bucket{job="worldkeep", instance="a", le="0.05"}', values: 0+999x60 }
      - { series: 'worldkeep_delivery_seconds_bucket{job="worldkeep", instance="a", le="1"}', values: 0+1000x60 }
      - { series: 'worldkeep_delivery_seconds_bucket{job="worldkeep", instance="a", le="+Inf"}', values: 0+1000x60 }
      - { series: 'worldkeep_call_errors_total{job="worldkeep", outcome="rejected", reason="error"}', values: 0+900x60 }
      - { series: 'worldkeep_call_errors_total{job="worldkeep", outcome="refused", reason="over_budget"}', values: 0+90x60 }
      - { series: 'worldkeep_sign_ins_refused_total{job="worldkeep", reason="expired"}', values: 0+3x60 }
      - { series: 'worldkeep_certificate_expiry_seconds{job="worldkeep", instance="a"}', values: 2600000-30x60 }
      - { series: 'worldkeep_survives{job="worldkeep", loss="zone"}', values: 1x60 }
      - { series: 'worldkeep_survives{job="worldkeep", loss="region"}', values: 0x60 }
      - { series: 'worldkeep_copy_lag_seconds{job="worldkeep", copy="5"}', values: 0.2x60 }
      - { series: 'worldkeep_copy_working{job="worldkeep", copy="5"}', values: 1x60 }
      - { series: 'worldkeep_held{job="worldkeep", instance="a"}', values: 0x60 }
      - { series: 'worldkeep_calls_refused_by_clients_total{job="worldkeep", instance="a"}', values: 0+3x60 }
      - { series: 'worldkeep_outgoing_attempts_total{job="worldkeep", host="h", result="2xx"}', values: 0+9x60 }
      - { series: 'worldkeep_outgoing_attempts_total{job="worldkeep", host="h", result="4xx"}', values: 0+90x60 }
      - { series: 'worldkeep_outgoing_attempts_total{job="worldkeep", host="h", result="5xx"}', values: 0+9x60 }
      - { series: 'worldkeep_world_bytes{job="worldkeep", instance="b"}', values: 100x60 }
      - { series: 'worldkeep_world_max_bytes{job="worldkeep", instance="b"}', values: 0x60 }
    promql_expr_test:
      - { expr: "count_over_time(ALERTS[30m])", eval_time: 30m, exp_samples: [] }

  - name: what players feel
    interval: 30s
    input_series:
      - { series: 'worldkeep_delivery_seconds_bucket{job="worldkeep", instance="a", le="0.05"}', values: 0+98x60 }
      - { series: 'worldkeep_delivery_seconds_bucket{job="worldkeep", instance="a", le="0.25"}', values: 0+100x60 }
      - { series: 'worldkeep_delivery_seconds_bucket{job="worldkeep", instance="a", le="+Inf"}', values: 0+100x60 }
      - { series: 'worldkeep_call_errors_total{job="worldkeep", call="buy", outcome="failed", reason="panic"}', values: 0+1x60 }
      - { series: 'worldkeep_call_errors_total{job="worldkeep", outcome="refused", reason="overloaded"}', values: 0+9x60 }
      - { series: 'worldkeep_sign_ins_refused_total{job="worldkeep", reason="bad_signature"}', values: 0+500x60 }
      - { series: 'worldkeep_client_loss_ratio_sum{job="worldkeep", instance="a"}', values: 0+10x60 }
      - { series: 'worldkeep_client_loss_ratio_count{job="worldkeep", instance="a"}', values: 0+100x60 }
      - { series: 'worldkeep_clients{job="worldkeep", instance="a"}', values: 300x60 }
      - { series: 'worldkeep_certificate_expiry_seconds{job="worldkeep", instance="a"}', values: 600-30x60 }
    promql_expr_test:
      - expr: count by (alertname) (ALERTS{alertstate="firing"})
        eval_time: 30m
        exp_samples:
          - { labels: '{alertname="WorldkeepPlayersDelayed"}', value: 1 }
          - { labels: '{alertname="WorldkeepCallsRefused"}', value: 1 }
          - { labels: '{alertname="WorldkeepCallsFail"}', value: 1 }
          - { labels: '{alertname="WorldkeepSignInsRefused"}', value: 1 }
          - { labels: '{alertname="WorldkeepPacketsLost"}', value: 1 }
          - { labels: '{alertname="WorldkeepCertificateExpiresSoon"}', value: 1 }
          - { labels: '{alertname="WorldkeepCertificateExpires"}', value: 1 }
    alert_rule_test:
      - alertname: WorldkeepCallsFail
        eval_time: 30m
        exp_alerts:
          - exp_labels: { job: worldkeep, call: buy, reason: panic, severity: warning }
            exp_annotations: { summary: "The call buy fails by a panic. The module's log says where." }

  - name: troubles in which no node refuses or fails a call
    interval: 30s
    input_series:
      - { series: 'worldkeep_held{job="worldkeep", instance="a"}', values: 1x90 }
      - { series: 'worldkeep_calls_refused_by_clients_total{job="worldkeep", instance="a"}', values: 0+900x90 }
      - { series: 'worldkeep_outgoing_attempts_total{job="worldkeep", host="h", result="error"}', values: 0+1x90 }
    promql_expr_test:
      - expr: count by (alertname) (ALERTS{alertstate="firing"})
        eval_time: 40m
        exp_samples:
          - { labels: '{alertname="WorldkeepHeld"}', value: 1 }
          - { labels: '{alertname="WorldkeepClientsRefuseCalls"}', value: 1 }
          - { labels: '{alertname="WorldkeepRequestsFail"}', value: 1 }

  - name: a call that fails only once is told of, for a while
    interval: 30s
    input_series:
      - { series: 'worldkeep_call_errors_total{job="worldkeep", call="buy", outcome="failed", reason="panic"}', values: _x20 1x40 }
    promql_expr_test:
      - { expr: count(ALERTS), eval_time: 12m, exp_samples: [{ labels: "{}", value: 1 }] }
      - { expr: count(ALERTS), eval_time: 20m, exp_samples: [] }

  - name: a voter with every trouble
    interval: 30s
    input_series:
      - { series: 'up{job="worldkeep"}', values: 0x60 }
      - { series: 'worldkeep_serving{job="worldkeep"}', values: 0x60 }
      - { series: 'worldkeep_primary{job="worldkeep"}', values: 1x60 }
      - { series: 'worldkeep_voter_silent_seconds{job="worldkeep"}', values: 0+30x60 }
      - { series: 'worldkeep_voters_out{job="worldkeep"}', values: 1x60 }
      - { series: 'worldkeep_survives{job="worldkeep", loss="zone"}', values: 1x10 0x49 }
      - { series: 'worldkeep_copy_lag_seconds{job="worldkeep", copy="5"}', values: 0+30x60 }
      - { series: 'worldkeep_copy_working{job="worldkeep", copy="5"}', values: 0x60 }
      - { series: 'worldkeep_spare_missing{job="worldkeep"}', values: 1x60 }
      - { series: 'worldkeep_elections_total{job="worldkeep"}', values: 0+1x60 }
      - { series: 'worldkeep_world_bytes{job="worldkeep"}', values: 80x60 }
      - { series: 'worldkeep_world_max_bytes{job="worldkeep"}', values: 100x60 }
      - { series: 'worldkeep_writer_busy_seconds_total{job="worldkeep"}', values: 0+25x60 }
      - { series: 'worldkeep_timer_errors_total{job="worldkeep"}', values: 0+1x60 }
      - { series: 'worldkeep_timer_failures{job="worldkeep"}', values: 1x60 }
      - { series: 'worldkeep_lag_seconds{job="worldkeep"}', values: 1x60 }
      - { series: 'worldkeep_frame_hold_seconds{job="worldkeep"}', values: 0.035x60 }
      - { series: 'worldkeep_voter_lag_entries{job="worldkeep"}', values: 0+900x60 }
      - { series: 'worldkeep_disk_low{job="worldkeep"}', values: 1x60 }
      - { series: 'worldkeep_slow_syncs_total{job="worldkeep"}', values: 0+20x60 }
      - { series: 'worldkeep_syncs_total{job="worldkeep"}', values: 0+100x60 }
      - { series: 'worldkeep_damage_found_total{job="worldkeep"}', values: 0+1x60 }
      - { series: 'worldkeep_scrubbed_bytes_total{job="worldkeep"}', values: 5x60 }
      - { series: 'worldkeep_clock_error_seconds{job="worldkeep"}', values: -2x60 }
      - { series: 'worldkeep_serving{job="worldkeep", instance="edge"}', values: 1x60 }
      - { series: 'worldkeep_timer_delay_seconds{job="worldkeep", instance="edge"}', values: 0+30x60 }
    promql_expr_test:
      - expr: count by (alertname) (ALERTS{alertstate="firing"})
        eval_time: 30m
        exp_samples:
          - { labels: '{alertname="WorldkeepNoPrimary"}', value: 1 }
          - { labels: '{alertname="WorldkeepVoterSilent"}', value: 1 }
          - { labels: '{alertname="WorldkeepVoterOut"}', value: 1 }
          - { labels: '{alertname="WorldkeepSpareMissing"}', value: 1 }
          - { labels: '{alertname="WorldkeepSurvivesLess"}', value: 1 }
          - { labels: '{alertname="WorldkeepCopyLags"}', value: 1 }
          - { labels: '{alertname="WorldkeepCopyDown"}', value: 1 }
          - { labels: '{alertname="WorldkeepElectionsRepeat"}', value: 1 }
          - { labels: '{alertname="WorldkeepMemoryFills"}', value: 1 }
          - { labels: '{alertname="WorldkeepWriterFills"}', value: 1 }
          - { labels: '{alertname="WorldkeepTimersLate"}', value: 1 }
          - { labels: '{alertname="WorldkeepTimersGoWrong"}', value: 1 }
          - { labels: '{alertname="WorldkeepTimersAwaitYou"}', value: 1 }
          - { labels: '{alertname="WorldkeepNodeDown"}', value: 1 }
          - { labels: '{alertname="WorldkeepNodeNotServing"}', value: 1 }
          - { labels: '{alertname="WorldkeepNodeLags"}', value: 1 }
          - { labels: '{alertname="WorldkeepFramesHeld"}', value: 1 }
          - { labels: '{alertname="WorldkeepVoterLags"}', value: 1 }
          - { labels: '{alertname="WorldkeepDiskLow"}', value: 1 }
          - { labels: '{alertname="WorldkeepDiskSlow"}', value: 1 }
          - { labels: '{alertname="WorldkeepDiskDamaged"}', value: 1 }
          - { labels: '{alertname="WorldkeepScrubStands"}', value: 1 }
          - { labels: '{alertname="WorldkeepClockWrong"}', value: 1 }

  - name: an upgrade may stay unfinished for a week
    interval: 4m
    input_series:
      - { series: 'worldkeep_format_level{job="worldkeep", instance="a"}', values: 5x3000 }
      - { series: 'worldkeep_format_level_max{job="worldkeep", instance="a"}', values: 6x3000 }
    promql_expr_test:
      - { expr: 'count(ALERTS{alertstate="firing"})', eval_time: 6d, exp_samples: [] }
      - expr: count by (alertname) (ALERTS{alertstate="firing"})
        eval_time: 7d1h
        exp_samples:
          - { labels: '{alertname="WorldkeepUpgradeUnfinished"}', value: 1 }
