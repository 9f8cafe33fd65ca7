version: 1
steps:
  - create: patients
    fields:
      {
        name: string,
        kind: { type: enum, values: [adult, child], required: true },
        fee: decimal,
        status: int,
      }
  - create: readings
    fields: { patient: string, value: int }
  - create: albums
    fields: { photos: { type: list, of: { url: string } } }
  - create: visits
    fields:
      ward: string
      day: date
      scans: { type: array, of: { url: string, note: string } }
      doctors: { type: list, of: { name: string } }
  - { create: calls, fields: { who: string } }
  - { create: emails, fields: { who: string } }
