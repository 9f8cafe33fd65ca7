version: 2
steps:
  - split: jobs.address
    into: [street, city]
    separator: ", "
    rest: street
