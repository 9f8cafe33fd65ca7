version: 4
description: The contact has parts
steps:
  # The separator is wrong. The run amends it to a slash.
  - { split: jobs.contact, into: [person, phone], separator: " | " }
