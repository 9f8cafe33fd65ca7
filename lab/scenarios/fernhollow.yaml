# Fernhollow's fleet, which the other scenarios extend. On its own it loads the records, connects
# every device and checks them. lab/fleet.md describes each key.
nodes: 30
migrations: [../../examples/fernhollow/migrations]

fleet:
  devices: 180000
  depots: 600
  crew_size: 10
  crew_spread: 0.5
  versions: [1, 2, 3, 4, 5]
  roamers: 0.02
  roaming_visits: 0.1
  away: devices # so that a backlog goes out to crewmates who stayed connected
  move: true # as an app does that names its home space

data:
  version: 1
  crew_records: 5000
  depot_records: 500
  record_bytes: 500
  collections: [inspections]
  filler: inspections.notes
  hints:
    inspections.title: "{Valve|Hydrant|Meter|Main|Pump|Sluice} {1..9999} {Name}"
    inspections.address: "{1..240} {Name} {St|Rd|Lane|Way}, {Name}, {LS|YO|HG|BD|WF}{1..29}"
    inspections.street: "{1..240} {Name} {St|Rd|Lane|Way}"
    inspections.city: "{Name}"
    inspections.postcode: "{LS|YO|HG|BD|WF}{1..29}"
    inspections.notes: "{words 4..30}"
    inspections.inspector: "{Name} {Name}"
    inspections.inspectors: "{Name} {Name}"
    inspections.priority: "{1..5}"
    inspections.pressure_psi: "{20.0..120.0}"
    inspections.pressure_kpa: "{140.0..830.0}"
    inspections.depth_cm: "{30..400}"
    inspections.depth_m: "{0.30..4.00}"
    inspections.depth_mm: "{300..4000}"
    inspections.location: "{53.00000..54.50000},{-2.50000..-0.50000}"
    inspections.lat: "{53.00000..54.50000}"
    inspections.lon: "{-2.50000..-0.50000}"
    inspections.risk: "{0..100}"
    inspections.fax: "0113 496 0{100..999}"
    inspections.photos.url: "https://photos.fernhollow.example/{hex 32}.jpg"
    inspections.photos.caption: "{words 2..8}"

edits:
  visit: 20
  zipf: 1
  depot: 0.001
  lensed: 0.333
  corrections: 0.5
  create: 0.05
  delete: 0.005

checks:
  applied: 0.95
  replicas: 0.01
  history_records: 25000
  riders: 2
  sdk: ../../js/client
