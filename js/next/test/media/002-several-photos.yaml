version: 2
steps:
  - wrap: jobs.photo
    into: photos
