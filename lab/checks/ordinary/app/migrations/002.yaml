version: 2
description: The address has parts, and the array that has a key becomes a collection
steps:
  - { split: jobs.address, into: [street, city, postcode], separator: ", " }
  - { extract: jobs.parts, into: parts, parent: job_id, position: rank, key: code }
