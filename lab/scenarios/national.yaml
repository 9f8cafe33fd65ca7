# The national fleet. On top of the day's edits, 200,000 of its 600,000 devices return in two minutes with 180 million
# edits. It is meant for 18 nodes of 8 cores, in three zones and with TLS. lab/bench/national.sh plays a slice on one machine.
extends: fernhollow.yaml
nodes: 18
migrations:
  - national/001-initial.yaml
  - ../../examples/fernhollow/migrations/002-split-address.yaml
  - ../../examples/fernhollow/migrations/003-status-enum.yaml
  - national/004-collections.yaml
  - ../../examples/fernhollow/migrations/005-metric-and-crews.yaml
rules: national/rules.yaml

fleet:
  devices: 600000
  depots: 2000
  large_crews:
    - {name: hot, crews: 60, devices: 200, records: 10000}
    - {name: vast, crews: 120, devices: 10, records: 50000}
  links:
    - {name: good, share: 80, kbit_down: 20000, kbit_up: 5000, round_trip: 60ms, slow_start: true}
    - {name: slow, share: 15, kbit: 1000, round_trip: 100ms, slow_start: true}
    - {name: dropping, share: 5, kbit: 256, round_trip: 200ms, slow_start: true, up: 10s, down: 2s}

data: {name: national}
edits: {items: 0.15}
live: {rate: 130000}
warmup: 30s
timeout: 20m # the largest space takes over ten minutes on the worst link

waves:
  - {name: outage, devices: 150000, edits: 600, over: 120s}
  - {name: two weeks, devices: 45000, edits: 2000, over: 120s, absence: 336h}
  - {name: empty, devices: 5000, edits: 0, over: 120s, empty: 1}

targets:
  - {name: outage, waves: [outage], links: [good], crews: [ordinary, vast], p99: 1s}
  - {name: away_or_empty, waves: [two weeks, empty], links: [good], crews: [ordinary, vast], p99: 5s}
  - {name: slow_links, links: [slow, dropping], p99: 2s, transfer: 1.5}
  - {name: hot, links: [good], crews: [hot], p99: 3s}
  - {name: beside_hot, waves: [outage], links: [good], beside: hot, p99: 1s}
  # In a run in which a zone fails, or every node is restarted, this takes the place of the first.
  - {name: outage_with_faults, waves: [outage], links: [good], crews: [ordinary, vast], p99: 3s, slowest: 10s}
