# A schema that the generator has no hints for, over bad links, with every mishap that a wave can have.
migrations: [clinic]
fleet:
  devices: 24
  depots: 3
  crew_spread: 0.5
  crew_sizes: {3: 3, 6: 1}
  roamers: 0.3
  roaming_visits: 0.3
  move: true
data: {name: clinic, crew_records: 150, depot_records: 25, record_bytes: 120, crew_records_spread: 0.3, record_bytes_spread: 1}
edits: {fields: 2, zipf: 0.5, depot: 0.05, create: 0.1, delete: 0.003, invalid: 0.02, daily: 20}
live: {rate: 100}
warmup: 500ms
waves:
  - {devices: 8, edits: 100, spread: 0.5, over: 1s, curve: [3, 1], link: {kbit: 2000, round_trip: 20ms, up: 1s, down: 50ms}}
  - {devices: 6, edits: 50, absence: 48h, empty: 0.5, killed: 0.4, upgrading: 0.6, keep_editing: true}
  - {devices: 2, edits: 0, absence: 24h, empty: 1, killed: 1}
checks: {applied: 0.5, replicas: 0.25, history_records: 400}
