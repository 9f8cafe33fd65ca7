version: 1
steps:
  - create: jobs
    fields:
      title: string
      address: string
      photo: file
      notes: { type: string, merge: text }
      hours: { type: int, default: 0, merge: sum }
      tags: { type: array, items: string, merge: set }
      parts: { type: array, merge: list, items: { type: object, fields: { name: string, count: int } } }
