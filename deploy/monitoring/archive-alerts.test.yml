# For `promtool test rules`.
rule_files: [archive-alerts.yml]
tests:
  - name: an archive that keeps up raises nothing
    interval: 30s
    input_series:
      - { series: 'up{job="worldkeep-archive"}', values: 1x60 }
      - { series: 'worldkeep_archive_lag_seconds{job="worldkeep-archive"}', values: 3x60 }
      - { series: 'worldkeep_archive_gap_timestamp_seconds{job="worldkeep-archive"}', values: 0x60 }
    promql_expr_test:
      - { expr: "count_over_time(ALERTS[30m])", eval_time: 30m, exp_samples: [] }

  - name: each fault raises its alert
    interval: 30s
    input_series:
      - { series: 'up{job="worldkeep-archive", instance="a"}', values: 0x60 }
      - { series: 'worldkeep_archive_lag_seconds{job="worldkeep-archive", instance="b"}', values: 0+30x60 }
      - { series: 'worldkeep_archive_gap_timestamp_seconds{job="worldkeep-archive", instance="b"}', values: 60x60 }
      - { series: 'worldkeep_archive_damage_timestamp_seconds{job="worldkeep-archive", instance="b"}', values: 60x60 }
    promql_expr_test:
      - expr: count by (alertname) (ALERTS{alertstate="firing"})
        eval_time: 30m
        exp_samples:
          - { labels: '{alertname="WorldkeepArchiveLags"}', value: 1 }
          - { labels: '{alertname="WorldkeepArchiveDown"}', value: 1 }
          - { labels: '{alertname="WorldkeepArchiveHasGap"}', value: 1 }
          - { labels: '{alertname="WorldkeepArchiveIsDamaged"}', value: 1 }
