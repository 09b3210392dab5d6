# Scrapes the daemons of the systemd units in this directory. docs/operations.md shows how to copy the tokens.
global:
  scrape_interval: 15s
  evaluation_interval: 15s
rule_files: [alerts.yml]
scrape_configs:
  - job_name: pollen-supervisor
    authorization: {credentials_file: pollen-supervisor.token}
    static_configs: [{targets: ["127.0.0.1:7480"]}]
  # Remove this job on a machine without a bootstrap peer.
  - job_name: pollen-peer
    authorization: {credentials_file: pollen-peer.token}
    static_configs: [{targets: ["127.0.0.1:7481"]}]
