# In each case no alert fires at 20 minutes, and the named one fires afterwards.
rule_files: [alerts.yml]
tests:
  - interval: 1m
    input_series:
      - {series: 'pollen_ranges{health="unavailable"}', values: 0x20 1x20}
      - {series: 'pollen_ranges{health="ok"}', values: 8x20 7x20}
    promql_expr_test:
      - {eval_time: 20m, expr: &firing 'count by (alertname) (ALERTS{alertstate="firing"})', exp_samples: []}
      - {eval_time: 21m, expr: *firing, exp_samples: [{labels: '{alertname="PollenRangeUnavailable"}', value: 1}]}
  - interval: 1m
    input_series:
      - {series: 'pollen_ranges{health="read_only"}', values: 0x20 1x20}
    promql_expr_test:
      - {eval_time: 20m, expr: *firing, exp_samples: []}
      - {eval_time: 22m, expr: *firing, exp_samples: [{labels: '{alertname="PollenRangeReadOnly"}', value: 1}]}
  - interval: 1m
    input_series:
      - {series: 'pollen_ranges{health="unknown"}', values: 0x15 1x25}
    promql_expr_test:
      - {eval_time: 20m, expr: *firing, exp_samples: []}
      - {eval_time: 26m, expr: *firing, exp_samples: [{labels: '{alertname="PollenRangeAtRisk"}', value: 1}]}
  - interval: 1m
    input_series:
      - {series: 'up{job="pollen-supervisor"}', values: 1x20 0x20}
      - {series: 'up{job="other"}', values: 0x40}
    promql_expr_test:
      - {eval_time: 20m, expr: *firing, exp_samples: []}
      - {eval_time: 22m, expr: *firing, exp_samples: [{labels: '{alertname="PollenDaemonDown"}', value: 1}]}
  - interval: 1m
    input_series:
      - {series: 'pollen_late_lists', values: 0x20 3x20}
    promql_expr_test:
      - {eval_time: 20m, expr: *firing, exp_samples: []}
      - {eval_time: 26m, expr: *firing, exp_samples: [{labels: '{alertname="PollenListsLate"}', value: 1}]}
  - interval: 1m
    input_series:
      - {series: 'pollen_clock_offset_seconds', values: 2x20 -45x20}
    promql_expr_test:
      - {eval_time: 20m, expr: *firing, exp_samples: []}
      - {eval_time: 22m, expr: *firing, exp_samples: [{labels: '{alertname="PollenSupervisorClockWrong"}', value: 1}]}
  - interval: 1m
    input_series:
      - {series: 'pollen_storage_failing', values: 0x20 1x20}
    promql_expr_test:
      - {eval_time: 20m, expr: *firing, exp_samples: []}
      - {eval_time: 21m, expr: *firing, exp_samples: [{labels: '{alertname="PollenStorageFailing"}', value: 1}]}
  - interval: 1m
    input_series:
      - {series: 'pollen_registered', values: 1x15 0x25}
    promql_expr_test:
      - {eval_time: 20m, expr: *firing, exp_samples: []}
      - {eval_time: 26m, expr: *firing, exp_samples: [{labels: '{alertname="PollenPeerNotRegistered"}', value: 1}]}
  - interval: 1m
    input_series:
      - {series: 'pollen_lookup_duration_seconds_bucket{outcome="ok",le="2"}', values: 0+100x40}
      - {series: 'pollen_lookup_duration_seconds_count{outcome="ok"}', values: 0+100x40}
      - {series: 'pollen_lookup_duration_seconds_bucket{outcome="unavailable",le="2"}', values: 0x20 10+10x19}
      - {series: 'pollen_lookup_duration_seconds_count{outcome="unavailable"}', values: 0x20 10+10x19}
    promql_expr_test:
      - {eval_time: 20m, expr: *firing, exp_samples: []}
      - {eval_time: 30m, expr: *firing, exp_samples: [{labels: '{alertname="PollenLookupsSlow"}', value: 1}]}
  - interval: 1m
    input_series:
      - {series: 'pollen_supervisors{state="down"}', values: 0x20 1x20}
    promql_expr_test:
      - {eval_time: 20m, expr: *firing, exp_samples: []}
      - {eval_time: 22m, expr: *firing, exp_samples: [{labels: '{alertname="PollenSupervisorUnreachable"}', value: 1}]}
  - interval: 1m
    input_series:
      - {series: 'pollen_supervisor_running', values: 0x10 1x9 0x20}
    promql_expr_test:
      - {eval_time: 20m, expr: *firing, exp_samples: []}
      - {eval_time: 36m, expr: *firing, exp_samples: [{labels: '{alertname="PollenSupervisorNotSigning"}', value: 1}]}
  - interval: 1m
    input_series:
      - {series: 'pollen_probe_range_failing{prefix="01*",operation="lookup"}', values: _x21 1x20}
    promql_expr_test:
      - {eval_time: 20m, expr: *firing, exp_samples: []}
      - {eval_time: 22m, expr: *firing, exp_samples: [{labels: '{alertname="PollenProbeRangeFailing"}', value: 1}]}
  - interval: 1m
    input_series:
      - {series: 'pollen_probe_duration_seconds_bucket{operation="lookup",outcome="ok",le="2"}', values: 0+100x20 2090+90x19}
      - {series: 'pollen_probe_duration_seconds_count{operation="lookup",outcome="ok"}', values: 0+100x40}
    promql_expr_test:
      - {eval_time: 20m, expr: *firing, exp_samples: []}
      - {eval_time: 30m, expr: *firing, exp_samples: [{labels: '{alertname="PollenProbeLookupsSlow"}', value: 1}]}
  - interval: 1m
    input_series:
      - {series: 'pollen_probe_duration_seconds_count{operation="write",outcome="ok"}', values: 0+100x40}
      - {series: 'pollen_probe_duration_seconds_count{operation="write",outcome="failed"}', values: 0x20 10+10x19}
    promql_expr_test:
      - {eval_time: 20m, expr: *firing, exp_samples: []}
      - {eval_time: 30m, expr: *firing, exp_samples: [{labels: '{alertname="PollenProbeWritesFailing"}', value: 1}]}
  - interval: 1m
    input_series:
      - {series: 'pollen_probe_duration_seconds_count{outcome="ok"}', values: 0+100x40}
      - {series: 'pollen_probe_duration_seconds_count{outcome="wrong"}', values: 0x20 1x20}
    promql_expr_test:
      - {eval_time: 20m, expr: *firing, exp_samples: []}
      - {eval_time: 21m, expr: *firing, exp_samples: [{labels: '{alertname="PollenProbeWrongAnswer"}', value: 1}]}
  - interval: 1m
    input_series:
      - {series: 'pollen_probe_duration_seconds_count{outcome="ok"}', values: 0+100x20 2000x20}
    promql_expr_test:
      - {eval_time: 20m, expr: *firing, exp_samples: []}
      - {eval_time: 32m, expr: *firing, exp_samples: [{labels: '{alertname="PollenProbeStalled"}', value: 1}]}
