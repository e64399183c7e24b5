# Rules for Prometheus. Scrape each world as one job, whose name has `worldkeep` in it.
groups:
  - name: worldkeep-players
    rules:
      - alert: WorldkeepPlayersDelayed
        expr: histogram_quantile(0.99, rate(worldkeep_delivery_seconds_bucket[2m])) > 0.1
        for: 5m
        labels: { severity: critical }
        annotations:
          summary: "Players on {{ $labels.instance }} wait {{ $value | humanizeDuration }} at p99. The dashboard shows in which step."
      - alert: WorldkeepCallsRefused
        expr: sum by (job, reason) (rate(worldkeep_call_errors_total{outcome="refused", reason=~"overloaded|disk_full|memory_full"}[1m])) > 0
        for: 2m
        labels: { severity: critical }
        annotations:
          summary: "Calls are refused as {{ $labels.reason }}."
      - alert: WorldkeepClientsRefuseCalls
        # Any client can report any number, so this alone wakes nobody.
        expr: sum by (job) (rate(worldkeep_calls_refused_by_clients_total[1m])) > 1
        for: 2m
        labels: { severity: warning }
        annotations:
          summary: "Clients say that they refuse calls as overloaded, under their nodes' limits. `worldkeep status` says what is full."
      - alert: WorldkeepCallsFail
        # A call's first failure makes a new series, in which `rate` sees no rise.
        expr: >-
          sum by (job, call, reason) (
            rate(worldkeep_call_errors_total{outcome="failed"}[5m]) > 0
            or worldkeep_call_errors_total{outcome="failed"} unless last_over_time(worldkeep_call_errors_total[1h] offset 5m)
          )
        labels: { severity: warning }
        annotations:
          summary: "The call {{ $labels.call }} fails by a {{ $labels.reason }}. The module's log says where."
      - alert: WorldkeepSignInsRefused
        expr: sum by (job, reason) (rate(worldkeep_sign_ins_refused_total[2m])) > 1
        for: 5m
        labels: { severity: warning }
        annotations:
          summary: "Tokens are refused as {{ $labels.reason }}. Check the login service."
      - alert: WorldkeepPacketsLost
        expr: rate(worldkeep_client_loss_ratio_sum[5m]) / rate(worldkeep_client_loss_ratio_count[5m]) > 0.05 and worldkeep_clients >= 20
        for: 10m
        labels: { severity: warning }
        annotations:
          summary: "Clients of {{ $labels.instance }} lose {{ $value | humanizePercentage }} of their packets. Check its network."
      - alert: WorldkeepCertificateExpiresSoon
        expr: worldkeep_certificate_expiry_seconds < 14 * 86400
        for: 5m
        labels: { severity: warning }
        annotations:
          summary: "The certificate of {{ $labels.instance }} expires within two weeks. Renew it."
      - alert: WorldkeepCertificateExpires
        expr: worldkeep_certificate_expiry_seconds < 86400
        labels: { severity: critical }
        annotations:
          summary: "The certificate of {{ $labels.instance }} expires within a day, or has expired. Renew it."
  - name: worldkeep-world
    rules:
      - alert: WorldkeepNoPrimary
        expr: max by (job) (worldkeep_primary * worldkeep_serving) == 0
        for: 30s
        labels: { severity: critical }
        annotations:
          summary: "No call can run. `worldkeep status` says what the voters wait for."
      - alert: WorldkeepHeld
        expr: max by (job) (worldkeep_held) > 0
        for: 30m
        labels: { severity: warning }
        annotations:
          summary: "The world is still held after its restore, so no player gets in. Run `worldkeep open` once it is mended."
      - alert: WorldkeepVoterSilent
        expr: min by (job, voter) (worldkeep_voter_silent_seconds) > 10
        for: 1m
        labels: { severity: critical }
        annotations:
          summary: "Voter {{ $labels.voter }} is silent, so the loss of another stops the world. Start or replace it."
      - alert: WorldkeepVoterOut
        expr: max by (job) (worldkeep_voters_out) > 0
        for: 5m
        labels: { severity: critical }
        annotations:
          summary: "A voter is out, or its seat is empty. Start or replace it."
      - alert: WorldkeepSpareMissing
        expr: max by (job) (worldkeep_spare_missing) > 0
        for: 5m
        labels: { severity: warning }
        annotations:
          summary: "No spare could take a voter's seat. `worldkeep status` names the machine to start or mend."
      - alert: WorldkeepSurvivesLess
        expr: max by (job, loss) (worldkeep_survives) < max by (job, loss) (max_over_time(worldkeep_survives[7d]))
        for: 5m
        labels: { severity: warning }
        annotations:
          summary: "The world would no longer survive the loss of a {{ $labels.loss }}. `worldkeep status` shows where each voter runs, and whom it does not hear."
      - alert: WorldkeepCopyLags
        expr: max by (job, copy) (worldkeep_copy_lag_seconds) > 10
        for: 2m
        labels: { severity: warning }
        annotations:
          summary: "Copy {{ $labels.copy }} is over 10 s behind, so promoting it would lose that much. Check it and its link."
      - alert: WorldkeepCopyDown
        expr: max by (job, copy) (worldkeep_copy_working) == 0
        for: 5m
        labels: { severity: warning }
        annotations:
          summary: "Copy {{ $labels.copy }} does not work. `worldkeep status` says what it waits for."
      - alert: WorldkeepUpgradeUnfinished
        expr: worldkeep_format_level_max - worldkeep_format_level > 0
        for: 7d
        labels: { severity: warning }
        annotations:
          summary: "{{ $labels.instance }} has run a newer program for a week. Run `worldkeep finish-upgrade`, or go back."
      - alert: WorldkeepElectionsRepeat
        expr: sum by (job) (increase(worldkeep_elections_total[15m])) > 4
        labels: { severity: warning }
        annotations:
          summary: "The primary keeps changing. Check the voters' links, disks and CPUs."
      - alert: WorldkeepMemoryFills
        expr: max by (job) (worldkeep_world_bytes / (worldkeep_world_max_bytes > 0)) > 0.75
        for: 5m
        labels: { severity: warning }
        annotations:
          summary: "The world takes {{ $value | humanizePercentage }} of its memory, and may not grow past 87%."
      - alert: WorldkeepWriterFills
        expr: rate(worldkeep_writer_busy_seconds_total[2m]) > 0.7
        for: 10m
        labels: { severity: warning }
        annotations:
          summary: "The one writer is {{ $value | humanizePercentage }} busy. The dashboard shows with which calls."
      - alert: WorldkeepTimersLate
        expr: min by (job) (worldkeep_timer_delay_seconds and worldkeep_serving == 1) > 5
        for: 2m
        labels: { severity: warning }
        annotations:
          summary: "Timers have stopped or cannot keep up, or one that catches up keeps failing."
      - alert: WorldkeepTimersGoWrong
        expr: sum by (job, call) (rate(worldkeep_timer_errors_total[5m])) > 0
        for: 10m
        labels: { severity: warning }
        annotations:
          summary: "The timer or hook {{ $labels.call }} keeps going wrong. The module's log says why."
      - alert: WorldkeepTimersAwaitYou
        expr: max by (job) (worldkeep_timer_failures) > 0
        for: 5m
        labels: { severity: warning }
        annotations:
          summary: "Failed timers wait for `worldkeep timer retry` or `cancel`."
      - alert: WorldkeepRequestsFail
        expr: >-
          sum by (job, host) (rate(worldkeep_outgoing_attempts_total{result=~"error|5xx"}[5m]))
          / sum by (job, host) (rate(worldkeep_outgoing_attempts_total[5m])) > 0.5
        for: 10m
        labels: { severity: warning }
        annotations:
          summary: "Most of the game's requests to {{ $labels.host }} fail. The tables `$requests` and `$failed_requests` say why."
  - name: worldkeep-nodes
    rules:
      - alert: WorldkeepNodeDown
        expr: up{job=~".*worldkeep.*"} == 0
        for: 1m
        labels: { severity: critical }
        annotations:
          summary: "{{ $labels.instance }} does not answer, or refuses Prometheus's token."
      - alert: WorldkeepNodeNotServing
        expr: worldkeep_serving == 0
        for: 2m
        labels: { severity: warning }
        annotations:
          summary: "{{ $labels.instance }} takes no clients. `worldkeep status` says what it waits for."
      - alert: WorldkeepNodeLags
        expr: worldkeep_lag_seconds > 0.1
        for: 5m
        labels: { severity: warning }
        annotations:
          summary: "{{ $labels.instance }} cannot apply the log as fast as it comes."
      - alert: WorldkeepFramesHeld
        expr: avg_over_time(worldkeep_frame_hold_seconds[5m]) > 0.025
        for: 5m
        labels: { severity: warning }
        annotations:
          summary: "{{ $labels.instance }} holds frames for want of packets or CPU. Add edges."
      - alert: WorldkeepVoterLags
        expr: worldkeep_voter_lag_entries > 1000 and deriv(worldkeep_voter_lag_entries[5m]) > 0
        for: 5m
        labels: { severity: warning }
        annotations:
          summary: "Voter {{ $labels.voter }} falls further and further behind the primary."
      - alert: WorldkeepDiskLow
        expr: worldkeep_disk_low == 1
        labels: { severity: critical }
        annotations:
          summary: "The disk of {{ $labels.instance }} is nearly full. Calls are refused once two are."
      - alert: WorldkeepDiskSlow
        expr: rate(worldkeep_slow_syncs_total[5m]) / rate(worldkeep_syncs_total[5m]) > 0.1
        for: 10m
        labels: { severity: warning }
        annotations:
          summary: "{{ $value | humanizePercentage }} of the syncs on {{ $labels.instance }} take 10 ms or more."
      - alert: WorldkeepDiskDamaged
        expr: increase(worldkeep_damage_found_total[1h]) > 0 or worldkeep_damage_unrepaired > 0
        labels: { severity: warning }
        annotations:
          summary: "{{ $labels.instance }} has found damaged files. If that goes on, replace its disk."
      - alert: WorldkeepScrubStands
        expr: rate(worldkeep_scrubbed_bytes_total[5m]) == 0 and rate(worldkeep_syncs_total[5m]) > 0
        for: 10m
        labels: { severity: warning }
        annotations:
          summary: "{{ $labels.instance }} no longer checks its files for damage."
      - alert: WorldkeepClockWrong
        expr: abs(worldkeep_clock_error_seconds) > 1
        for: 5m
        labels: { severity: warning }
        annotations:
          summary: "Set the clock of {{ $labels.instance }}. A second wrong one can move the world's time."
