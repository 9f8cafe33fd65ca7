version: 1
steps:
  - create: jobs
    fields:
      title: {type: string, required: true}
      status: {type: enum, values: [open, done], default: open}
      photos: {type: list, of: {file: file, caption: string}}
