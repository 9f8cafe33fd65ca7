# `home` is the space in which a record was created, so whoever reads the record knows its address.
version: 1
steps:
  - create: jobs
    fields:
      home: string
      tag: string
      never: int
      total: { type: int, default: 0, merge: sum }
  - create: notes
    fields:
      job: { type: ref, to: jobs, on_delete: cascade }
      home: string
      tag: string
      never: int
      total: { type: int, default: 0, merge: sum }
