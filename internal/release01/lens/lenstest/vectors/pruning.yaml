about: what survives
migrations:
  - version: 1
    steps:
      - {create: c, fields: {s: string, t: string, who: string}}
  - version: 2
    steps:
      - {split: c.s, into: [a, b], separator: " "}
      - {wrap: c.who, into: crew}
      - {remove: c.t}
vectors:
  a plain field keeps its last cell:
    - v1 writes: {t: p}
    - v1 writes: {t: q}
    - v1 keeps: [v1 t]
  a null is a cell:
    - v1 writes: {t: p}
    - v1 writes: {t: null}
    - v1 keeps: [v1 t]
  a removed field keeps its cell:
    - v1 writes: {t: p}
    - v2 writes: {a: q}
    - v1 keeps: [v1 t, v2 a]
  a whole survives while a part depends on it:
    - v1 writes: {s: p q}
    - v2 writes: {a: x}
    - v2 writes: {a: z}
    - v1 keeps: [v1 s, v2 a]
  a whole goes once every part is written:
    - v1 writes: {s: p q}
    - v2 writes: {a: x}
    - v2 writes: {b: z}
    - v1 keeps: [v2 a, v2 b]
  a whole drops every part:
    - v2 writes: {a: x, b: z}
    - v1 writes: {s: p q}
    - v1 keeps: [v1 s]
  an array survives for its tail:
    - v2 writes: {crew: [A, B]}
    - v1 writes: {who: C}
    - v1 writes: {who: D}
    - v1 keeps: [v2 crew, v1 who]
  an array drops the head:
    - v1 writes: {who: C}
    - v2 writes: {crew: [A]}
    - v1 keeps: [v2 crew]
  a deleted record keeps its cells:
    - v1 writes: {t: p}
    - v1 deletes
    - v1 keeps: [v1 t]
---
about: the last cell of each slot is not enough
migrations:
  - version: 1
    steps:
      - {create: c, fields: {a: int, b: int}}
  - version: 2
    steps:
      - {convert: c, from: [a, b], to: {sum: int, gap: int}, up: {sum: a + b, gap: a - b}, down: {a: (sum + gap) / 2, b: (sum - gap) / 2}}
given:
  - v1 writes: {a: 10, b: 4}
  - v2 writes: {sum: 20}
vectors:
  an overwritten cell lives on in its neighbour:
    - v1 writes: {a: 1}
    - v1 reads: {a: 1, b: 7}
    - v2 reads: {sum: 8, gap: -6}
    - v1 keeps: [v1 a, v1 b, v2 sum, v1 a]
  each turn keeps one more cell:
    - v1 writes: {a: 1}
    - v2 writes: {sum: 10}
    - v1 reads: {a: 2, b: 8}
    - v1 keeps: [v1 a, v1 b, v2 sum, v1 a, v2 sum]
  writing all of one side drops the chain:
    - v1 writes: {a: 1}
    - v1 writes: {b: 2}
    - v1 keeps: [v1 a, v1 b]
  the chain is what lets an amendment replay:
    - v1 writes: {a: 1}
    - amend: {version: 2, steps: [{convert: c, from: [a, b], to: {sum: int, gap: int}, up: {sum: a + b, gap: a}, down: {a: gap, b: sum - gap}}]}
    - v1 reads: {a: 1, b: 10}
    - v2 reads: {sum: 11, gap: 1}
---
about: pruning does not look inside a lens
migrations:
  - version: 1
    steps:
      - {create: c, fields: {a: string, b: string}}
  - version: 2
    steps:
      - {convert: c, from: [a, b], to: {s: string, t: string}, up: {s: a, t: b}, down: {a: s, b: t}}
vectors:
  a cell that this lens ignores is there for the next:
    - v1 writes: {a: p, b: q}
    - v2 writes: {s: x}
    - v1 writes: {a: z}
    - v1 reads: {b: q}
    - amend: {version: 2, steps: [{convert: c, from: [a, b], to: {s: string, t: string}, up: {s: a, t: a}, down: {a: s, b: t}}]}
    - v1 reads: {a: z, b: p}
