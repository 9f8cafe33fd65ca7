# A third of the small storm, with the national fleet's fields and rules, so that a rule reads the record of every edit.
extends: small-storm.yaml
migrations:
  - national/001-initial.yaml
  - ../../examples/fernhollow/migrations/002-split-address.yaml
  - ../../examples/fernhollow/migrations/003-status-enum.yaml
  - national/004-collections.yaml
  - ../../examples/fernhollow/migrations/005-metric-and-crews.yaml
rules: national/rules.yaml
fleet: {devices: 600, depots: 2}
data: {name: national, crew_records: 2000}
edits: {items: 0.15}
live: {rate: 130}
waves:
  - {devices: 50, edits: 2000, over: 15s}
  - {devices: 150, edits: 600, over: 15s}
