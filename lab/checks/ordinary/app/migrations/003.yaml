version: 3
description: An array with no key becomes a collection, with a field that older apps cannot see
steps:
  - { extract: jobs.checks, into: checks, parent: job_id, position: rank }
  - { add: checks.photo, type: string }
