version: 2
steps:
  - remove: jobs.photo
  - add: jobs.signatures
    type: {type: array, of: file}
