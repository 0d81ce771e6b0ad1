# Scrapes the coordinator of a cluster whose file says coordinator.address = "control".
global:
  scrape_interval: 15s
  evaluation_interval: 15s
rule_files: [alerts.yml]
scrape_configs:
  - job_name: stamphunt
    scheme: https
    tls_config:
      ca_file: /etc/stamphunt/credentials/authority.pem
      cert_file: /etc/stamphunt/credentials/certificate.pem
      key_file: /etc/stamphunt/credentials/key.pem
      server_name: localhost
    static_configs:
      # One more than the port of each coordinator in `endpoints` of run.json.
      - targets: ["control:6903"]
