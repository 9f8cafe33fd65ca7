version: 1
steps:
  - {create: inspections, fields: {point: string}}
