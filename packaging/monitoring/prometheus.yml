# Scrapes a secured cluster with a credential from `varve client issue prometheus --monitor`.
rule_files:
  - alerts.yml
scrape_configs:
  - job_name: varve
    scrape_interval: 15s
    scheme: https
    tls_config:
      ca_file: varve/credentials/ca-cert.pem
      cert_file: varve/credentials/client-cert.pem
      key_file: varve/credentials/client-key.pem
    static_configs:
      - targets: ["192.0.2.1:10814", "192.0.2.2:10814", "192.0.2.3:10814"]
