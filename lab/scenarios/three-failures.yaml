# The three failures that appear only at scale, in the same two minutes. Version 6 lands while a quarter of the fleet has been away for two
# weeks. They return along with 60,000 devices from an outage, of which 10,000 bring ten million edits of that version. It is then rolled back.
extends: fernhollow.yaml
fleet:
  link: {round_trip: 60ms}
live: {rate: 40000}
warmup: 30s
timeout: 10m
events:
  - {at: -20s, publish: ../../examples/fernhollow/incident/006-bad.yaml}
  - {at: 70s, rollback: 6, amend: ../../examples/fernhollow/incident/006-amended.yaml}
waves:
  - {name: outage, devices: 50000, edits: 600, over: 120s}
  - {name: the bad version, devices: 10000, edits: 1000, versions: [6], over: 60s}
  - {name: two weeks, devices: 45000, edits: 2000, spread: 0.7, absence: 336h, over: 120s}
