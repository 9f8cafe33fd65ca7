version: 1
steps:
  - create: inspections
    fields:
      checks: {type: list, of: {reading: number}}
