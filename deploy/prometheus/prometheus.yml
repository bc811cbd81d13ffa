# One operator's processes, scraped on their own host. The alert rules rely on these job names.
# Remove the job of a process that you do not run.
global:
  scrape_interval: 15s
  evaluation_interval: 15s

rule_files:
  - alerts.yml

scrape_configs:
  - job_name: quorumpay-validator
    static_configs:
      - targets: ["127.0.0.1:9700"]
  - job_name: quorumpay-relay
    static_configs:
      - targets: ["127.0.0.1:9701"]
  - job_name: quorumpay-gateway
    static_configs:
      - targets: ["127.0.0.1:9702"]
  - job_name: quorumpay-indexer
    static_configs:
      - targets: ["127.0.0.1:9703"]
  - job_name: quorumpay-exporter
    static_configs:
      - targets: ["127.0.0.1:9704"]
  - job_name: quorumpay-wallet-service
    static_configs:
      - targets: ["127.0.0.1:9705"]
  - job_name: quorumpay-webhooks
    static_configs:
      - targets: ["127.0.0.1:9706"]
