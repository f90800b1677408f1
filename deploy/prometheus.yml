# An example for one cluster. The alert rules and the dashboard need the job name.
# docs/monitoring.md explains how to expose the admin listener.
global:
  scrape_interval: 15s
  evaluation_interval: 15s

rule_files: [alerts.yml]

scrape_configs:
  - job_name: tilelog
    static_configs:
      - targets: [n1.example.com:8401, n2.example.com:8401, n3.example.com:8401]
