# The token comes from:  shapeshift token --subject prometheus --metrics --ttl 2160h
scrape_configs:
  - job_name: shapeshift
    scheme: https
    authorization: { credentials_file: shapeshift.token }
    static_configs:
      - targets: ["n1:7400", "n2:7400", "n3:7400"]

rule_files: [alerts.yml]
