version: 1
steps:
  - create: jobs
    fields:
      title: {type: string, required: true}
      status: {type: enum, values: [open, done], default: open}
      site.city: string
      photo: file
      parts: {type: array, of: {sku: string, count: int}}
      steps: {type: list, fields: {what: {type: string, required: true}}}
