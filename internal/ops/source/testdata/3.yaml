version: 3
steps:
  - {convert: jobs.cable_cm, to: {cable_m: number}, up: cable_cm / 10.0, down: cable_m * 10.0}
