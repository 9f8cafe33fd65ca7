version: 1
steps:
  - create: jobs
    fields:
      title: string
      photo: file
      extra: json
