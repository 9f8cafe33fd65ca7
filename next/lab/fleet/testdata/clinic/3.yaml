version: 3
description: A collection becomes a list, by a field that was plain text
steps:
  - {embed: pets, into: owners.pets, parent: owner}
