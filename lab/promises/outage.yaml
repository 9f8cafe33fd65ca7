# The required outage (B10), with as many devices as it names, but short backlogs and small spaces, so that one machine can play it.
extends: ../scenarios/fernhollow.yaml
fleet: { devices: 60000, depots: 204 }
data: { crew_records: 20, depot_records: 20 }
waves:
  - { devices: 60000, edits: 20, over: 100s }
checks: { riders: 0, history_records: 2000 }
