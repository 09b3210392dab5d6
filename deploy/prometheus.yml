# Scrapes the --metrics-listen ports of the systemd units in this directory. List every host, and remove the jobs that you do not run.
global:
  scrape_interval: 15s
  evaluation_interval: 15s
rule_files: [alerts.yml]
scrape_configs:
  - job_name: pollen-supervisor
    static_configs: [{targets: ["127.0.0.1:7490"]}]
  - job_name: pollen-peer
    static_configs: [{targets: ["127.0.0.1:7491"]}]
  - job_name: pollen-probe
    static_configs: [{targets: ["127.0.0.1:7492"]}]
