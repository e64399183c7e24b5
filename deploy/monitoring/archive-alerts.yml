# Rules for Prometheus, for a world that has an archive. Scrape `worldkeep archive --metrics` as a job
# whose name has `worldkeep-archive` in it.
groups:
  - name: worldkeep-archive
    rules:
      - alert: WorldkeepArchiveLags
        expr: worldkeep_archive_lag_seconds > 60
        for: 1m
        labels: { severity: critical }
        annotations:
          summary: "The archive on {{ $labels.instance }} is {{ $value | humanizeDuration }} behind. Its output says why. After 15 minutes it may get a gap."
      - alert: WorldkeepArchiveDown
        expr: up{job=~".*worldkeep-archive.*"} == 0 or absent(up{job=~".*worldkeep-archive.*"})
        for: 2m
        labels: { severity: critical }
        annotations:
          summary: "`worldkeep archive` is not running, or is not scraped. Start it within 15 minutes, or it may get a gap."
      - alert: WorldkeepArchiveHasGap
        expr: worldkeep_archive_gap_timestamp_seconds > 0 and time() - worldkeep_archive_gap_timestamp_seconds < 86400
        labels: { severity: warning }
        annotations:
          summary: "The archive on {{ $labels.instance }} has lost some commits in the last day. `worldkeep archive --list` names them."
      - alert: WorldkeepArchiveIsDamaged
        expr: worldkeep_archive_damage_timestamp_seconds > 0 and time() - worldkeep_archive_damage_timestamp_seconds < 86400
        labels: { severity: warning }
        annotations:
          summary: "The archive on {{ $labels.instance }} has met a damaged file in the last day, and gone on from a new image. Check its disk. `worldkeep restore --check` names the file."
