version: 1
steps:
  - create: jobs
    fields:
      title: {type: string, required: true}
      status: string
      crew: string
      minutes: {type: int, default: 0, merge: sum}
      notes: {type: string, merge: text}
      cable_cm: number
      parts: {type: list, of: {sku: string, qty: int}}
  - create: visits
    fields:
      job: {type: ref, to: jobs, on_delete: cascade}
      remark: string
  - create: samples
    fields:
      count: int
      ratio: number
      price: decimal
      ok: bool
      day: date
      at: timestamp
      local: timestamp
      data: bytes
      extra: json
      tags: {type: array, of: string}
      site.city: string
      kind: {type: enum, values: [pump, valve]}
  - create: spares
    fields:
      data: string
