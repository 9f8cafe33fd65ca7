version: 2
steps:
  - {rename: jobs.status, to: state}
