version: 2
steps:
  - {add: inspections.checks.remark, type: string}
