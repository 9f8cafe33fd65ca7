version: 1
description: Jobs, with a field for each way of merging
steps:
  - create: jobs
    fields:
      status: string
      permit: bool
      address: string
      contact: string
      notes: { type: string, merge: text }
      hours: { type: int, merge: sum }
      tags: { type: array, of: string, merge: set }
      parts: { type: array, of: { code: string, text: string, done: bool, remark: string } }
      checks: { type: array, of: { text: string, done: bool, remark: string } }
      steps: { type: array, of: { text: string, done: bool, remark: string } }
