# A Prometheus configuration for a site. Make its credentials with
#   kestrel site user prometheus --site site.yaml --out /etc/prometheus/kestrel
# They last a year. The alarm credentials_expiring asks for new ones a month ahead.
# For a cluster on loopback, leave out scheme and tls_config.
global:
  scrape_interval: 5s
  evaluation_interval: 5s
rule_files: [alerts.yaml]
scrape_configs:
  - job_name: kestrel
    scheme: https
    tls_config:
      server_name: node.kestrel
      ca_file: kestrel/credentials/authority.pem
      cert_file: kestrel/credentials/reader.pem
      key_file: kestrel/credentials/reader.pem
    static_configs:
      - targets: ["control0.example:11303", "control1.example:11303", "control2.example:11303"]
