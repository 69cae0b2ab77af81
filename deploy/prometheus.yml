# Scrapes the four validators of `morrow devnet` with its default ports.
global:
  scrape_interval: 5s
  evaluation_interval: 5s

rule_files:
  - alerts.yml

scrape_configs:
  - job_name: morrow
    static_configs:
      - targets: ["127.0.0.1:7002", "127.0.0.1:7005", "127.0.0.1:7008", "127.0.0.1:7011"]
