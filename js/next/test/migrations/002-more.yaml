version: 2
description: A lens that can fail, a required field, and a field that version 1 cannot see
steps:
  - convert: jobs
    from: [size]
    to: { metres: number }
    up: { metres: double(size) }
    down: { size: string(metres) }
  - { add: jobs.owner, type: string, required: true }
  - { add: jobs.stages.steps.done, type: bool }
