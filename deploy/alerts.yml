# Prometheus alert rules for the jobs in prometheus.yml. `make test-alerts` tests them.
groups:
  - name: pollen
    rules:
      - alert: PollenRangeUnavailable
        expr: pollen_ranges{health="unavailable"} > 0
        labels: {severity: critical}
        annotations: {summary: "A supervisor reaches no quorum in some ranges. Run pollen ring status."}
      - alert: PollenRangeReadOnly
        expr: pollen_ranges{health="read_only"} > 0
        for: 1m
        labels: {severity: critical}
        annotations: {summary: "Writes fail in some ranges. Run pollen ring status."}
      - alert: PollenRangeAtRisk
        expr: pollen_ranges{health=~"degraded|unknown"} > 0
        for: 10m
        labels: {severity: warning}
        annotations: {summary: "Some ranges stay {{ $labels.health }}. Run pollen ring status."}
      - alert: PollenDaemonDown
        expr: up{job=~"pollen-.*"} == 0
        for: 1m
        labels: {severity: critical}
        annotations: {summary: "The daemon has stopped or hangs. Without a supervisor, no range is monitored."}
      - alert: PollenListsLate
        expr: pollen_late_lists > 0
        for: 5m
        labels: {severity: warning}
        annotations: {summary: "Candidate lists are overdue. Check that peers register."}
      - alert: PollenSupervisorClockWrong
        expr: abs(pollen_clock_offset_seconds) > 30
        for: 1m
        labels: {severity: critical}
        annotations: {summary: "The supervisor's clock differs from the peers'. Correct it."}
      - alert: PollenStorageFailing
        expr: pollen_storage_failing == 1
        labels: {severity: critical}
        annotations: {summary: "Writes to the disk fail. Free or replace it."}
      - alert: PollenPeerNotRegistered
        expr: pollen_registered == 0
        for: 10m
        labels: {severity: warning}
        annotations: {summary: "The peer holds no lease. pollen status gives the cause."}
      - alert: PollenLookupsSlow
        expr: >-
          sum by (job) (rate(pollen_lookup_duration_seconds_bucket{le=~"2|2.0", outcome!~"unavailable|cancelled"}[5m]))
          / sum by (job) (rate(pollen_lookup_duration_seconds_count{outcome!="cancelled"}[5m])) < 0.99
        for: 5m
        labels: {severity: warning}
        annotations: {summary: "More than 1% of lookups fail or take over 2 s."}
      - alert: PollenSupervisorUnreachable
        expr: pollen_supervisors{state="down"} > 0
        for: 1m
        labels: {severity: warning}
        annotations: {summary: "Another supervisor does not answer this one. Restart or remove it."}
      - alert: PollenSupervisorNotSigning
        expr: pollen_supervisor_running == 0
        for: 15m
        labels: {severity: warning}
        annotations: {summary: "The supervisor signs no candidate lists. Run pollen ring status."}
      - alert: PollenProbeRangeFailing
        expr: pollen_probe_range_failing
        for: 1m
        labels: {severity: critical}
        annotations: {summary: "The probe's {{ $labels.operation }} fails in range {{ $labels.prefix }}. Run pollen ring status."}
      - alert: PollenProbeLookupsSlow
        expr: >-
          sum by (instance) (rate(pollen_probe_duration_seconds_bucket{le=~"2|2.0", operation="lookup", outcome="ok"}[5m]))
          / sum by (instance) (rate(pollen_probe_duration_seconds_count{operation="lookup"}[5m])) < 0.99
        for: 5m
        labels: {severity: critical}
        annotations: {summary: "More than 1% of the probe's lookups fail or take over 2 s."}
      - alert: PollenProbeWritesFailing
        expr: >-
          sum by (instance) (rate(pollen_probe_duration_seconds_count{operation="write", outcome="ok"}[5m]))
          / sum by (instance) (rate(pollen_probe_duration_seconds_count{operation="write"}[5m])) < 0.99
        for: 5m
        labels: {severity: warning}
        annotations: {summary: "More than 1% of the probe's writes fail."}
      - alert: PollenProbeWrongAnswer
        expr: increase(pollen_probe_duration_seconds_count{outcome="wrong"}[1h]) > 0
        labels: {severity: critical}
        annotations: {summary: "A lookup has missed a saved write. Unless a reset has rolled the range back, this is a bug or an attack."}
      - alert: PollenProbeStalled
        expr: sum by (instance) (rate(pollen_probe_duration_seconds_count[5m])) == 0
        for: 5m
        labels: {severity: warning}
        annotations: {summary: "The probe measures nothing. Check its connection."}
