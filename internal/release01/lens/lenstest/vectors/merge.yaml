about: by separator
migrations:
  - version: 1
    steps:
      - {create: c, fields: {first: string, last: string}}
  - version: 2
    steps:
      - {merge: c, from: [first, last], into: name, separator: " "}
vectors:
  parts are joined:
    - v1 writes: {first: Ann, last: Lee}
    - v2 reads: {name: Ann Lee}
  the whole is split:
    - v2 writes: {name: Ann Lee}
    - v1 reads: {first: Ann, last: Lee}
  the last part takes the surplus:
    - v2 writes: {name: Ann de la Mare}
    - v1 reads: {first: Ann, last: de la Mare}
  one part can be edited after the whole:
    - v2 writes: {name: Ann Lee}
    - v1 writes: {last: Ray}
    - v2 reads: {name: Ann Ray}
  a separator inside a part stays there:
    - v1 writes: {first: Mary Jo, last: Lee}
    - v1 writes: {last: Ray}
    - v1 reads: {first: Mary Jo}
    - v2 reads: {name: Mary Jo Ray}
  only a first part:
    - v1 writes: {first: Ann}
    - v2 reads: {name: Ann}
  only a last part keeps its place:
    - v1 writes: {last: Lee}
    - v2 reads: {name: " Lee"}
  null clears both parts:
    - v1 writes: {first: Ann, last: Lee}
    - v2 writes: {name: null}
    - v1 reads: {first: null, last: null}
---
about: by pattern
migrations:
  - version: 1
    steps:
      - {create: c, fields: {w: string, h: string}}
  - version: 2
    steps:
      - {merge: c, from: [w, h], into: size, pattern: '\((?P<w>\d+)x(?P<h>\d+)\)'}
vectors:
  literals go before, between and after:
    - v1 writes: {w: "4", h: "3"}
    - v2 reads: {size: (4x3)}
  the whole is matched:
    - v2 writes: {size: (16x9)}
    - v1 reads: {w: "16", h: "9"}
  a whole that does not match loses no text:
    - v2 writes: {size: large}
    - v1 reads: {w: null, h: large}
    - v2 reads: {size: large}
---
about: and then a split
migrations:
  - version: 1
    steps:
      - {create: c, fields: {a: string, b: string}}
  - version: 2
    steps:
      - {merge: c, from: [a, b], into: s, separator: "-"}
  - version: 3
    steps:
      - {split: c.s, into: [d, e], separator: "/"}
vectors:
  parts cross both lenses upwards:
    - v1 writes: {a: p/q, b: r}
    - v3 reads: {d: p, e: q-r}
  parts cross both lenses downwards:
    - v3 writes: {d: p-q, e: r}
    - v1 reads: {a: p, b: q/r}
  the two ends take turns:
    - v1 writes: {a: p/q, b: r}
    - v3 writes: {d: x}
    - v1 writes: {b: z}
    - v2 reads: {s: x/q-z}
