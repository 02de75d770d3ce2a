# Scrapes every node. A keeper runs with these flags, and a worker node with port 7481, so that they can share a machine:
#   --http 0.0.0.0:7480 --http-tls /etc/seine/http.pem --http-tokens /etc/seine/tokens
global:
  scrape_interval: 10s
  evaluation_interval: 10s

rule_files:
  - seine-rules.yml

scrape_configs:
  - job_name: seine
    scheme: https
    authorization:
      credentials_file: /etc/prometheus/seine-token
    static_configs:
      - targets: [k1.example.net:7480, k2.example.net:7480, k3.example.net:7480]
      - targets: [w1.example.net:7481, w2.example.net:7481]
