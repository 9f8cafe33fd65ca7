version: 2
description: Lenses that Fernhollow does not use
steps:
  - {merge: owners, from: [first, last], into: name, separator: " "}
  - {split: owners.code, into: [area, number], pattern: '^(?P<area>\w+)-(?P<number>\w+)$'}
  - {extract: pets.visits, into: visits, parent: pet}
  - create: rooms
    fields: {label: string}
