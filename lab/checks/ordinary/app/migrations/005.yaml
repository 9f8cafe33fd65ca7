version: 5
description: A release that is rolled back
steps:
  - { extract: jobs.steps, into: steps, parent: job_id, position: rank }
  - { rename: jobs.notes, to: diary }
