version: 2
steps:
  - { alter: readings.patient, type: ref, to: patients, on_delete: cascade }
  - { add: patients.highest, type: int, from: "math.greatest([0] + readings.value)" }
  - { add: readings.whose, type: string, from: patient.name }
  - { filter: readings, where: value != 0 }
  - { extract: patients, fields: [status], into: downloads, parent: patient_id }
  - { partition: patients, into: children, where: 'kind == "child"' }
  - { remove: children.kind }
  - { extract: albums.photos, into: photos, parent: album, position: rank }
  - { extract: visits.scans, parent: visit, key: url }
  - { extract: visits, key: [ward, day], into: rounds, reference: round }
  - { add: rounds.leader, type: string }
  - { unwrap: visits.doctors, field: name, into: doctor }
  - { union: [calls, emails], into: contacts, by: kind }
