version: 1
description: Every kind of list
steps:
  - create: jobs
    fields:
      name: { type: string, required: true }
      size: string
      extra: json
      tags: { type: list, of: string }
      stages:
        type: list
        of:
          name: string
          steps: { type: list, of: { text: string } }
