about: A split has been rolled back.
migrations:
  - {version: 1, steps: [{create: c, fields: {address: string}}]}
  - {version: 2, steps: [{split: c.address, into: [street, city], separator: ", ", rest: street}]}
given:
  - v1 creates: {address: "1 Elm, York"}
  - roll back: 2
  - bo goes offline
vectors:
  two texts race as if it had never been published:
    - ana v1 updates: {address: "2 Elm, York"}
    - bo v1 updates: {address: "1 Elm, Hull"}
    - v1 compares: [{lost: {address: "2 Elm, York"}, won: {address: "1 Elm, Hull"}}]
    - ana keeps the lost side
    - v1 reads: {address: "2 Elm, York"}
  so do two that fill an empty field:
    - v1 updates: {address: null}
    - cy goes offline
    - ana v1 updates: {address: "1 Elm, York"}
    - cy v1 updates: {address: The depot}
    - v1 compares: [{lost: {address: "1 Elm, York"}, won: {address: The depot}}]
    - v1 reads: {address: The depot}
  the author of a text that was replaced knowingly keeps no part of it:
    - ana v1 updates: {address: "1 Elm, Hull"}
    - cy v1 updates: {address: "2 Elm, Hull"}
    - bo v1 updates: {address: "9 Oak, Leeds"}
    - v1 compares: [{lost: {address: "2 Elm, Hull"}, won: {address: "9 Oak, Leeds"}}]
  a part that the withdrawn version has written still stays:
    - ana v2 updates: {city: Hull}
    - bo v1 updates: {address: "2 Elm, York"}
    - conflicts: []
    - v1 reads: {address: "2 Elm, Hull"}
  so does one that it writes later:
    - ana v1 updates: {address: "2 Elm, York"}
    - bo v2 updates: {city: Hull}
    - conflicts: []
    - v1 reads: {address: "2 Elm, Hull"}
  a clash with such a part is a conflict:
    - ana v1 updates: {address: "1 Elm, Leeds"}
    - bo v2 updates: {city: Hull}
    - v1 compares: [{lost: {address: "1 Elm, Leeds"}, won: {address: "1 Elm, Hull"}}]
  a version that splits it again merges by its own parts:
    - publish: {version: 3, parent: 1, steps: [{split: c.address, into: [street, city], separator: ", "}]}
    - ana v1 updates: {address: "2 Elm, York"}
    - bo v1 updates: {address: "1 Elm, Hull"}
    - conflicts: []
    - v3 reads: {street: 2 Elm, city: Hull}
---
about: An unwrap has been rolled back.
migrations:
  - {version: 1, steps: [{create: c, fields: {crew: {type: array, of: string}}}]}
  - {version: 2, steps: [{unwrap: c.crew, into: lead}]}
given:
  - v1 creates: {crew: [Ana, Bo]}
  - roll back: 2
  - bo goes offline
vectors:
  two arrays race as if it had never been published:
    - ana v1 updates: {crew: [Cy, Bo]}
    - bo v1 updates: {crew: [Ana, Di]}
    - v1 compares: [{lost: {crew: [Cy, Bo]}, won: {crew: [Ana, Di]}}]
