version: 3
steps:
  - {extract: jobs.checks, into: checks, parent: job}
  - {add: checks.remark, type: string}
