about: two lenses on one field
migrations:
  - version: 1
    steps:
      - {create: c, fields: {s: string, t: string}}
  - version: 2
    steps:
      - {split: c.s, into: [a, b], separator: "-"}
      - {add: c.k, type: int}
      - {add: c.lost, type: int}
given:
  - roll back: 2
  - publish: {version: 3, parent: 1, steps: [{split: c.s, into: [d, e], separator: /}, {restore: c.k, from: 2}]}
vectors:
  a write crosses from the withdrawn branch:
    - v2 writes: {a: p/q, b: r}
    - v3 reads: {d: p, e: q-r}
  a write crosses to the withdrawn branch:
    - v3 writes: {d: p-q, e: r}
    - v2 reads: {a: p, b: q/r}
  the root feeds both:
    - v1 writes: {s: p/q-r}
    - v2 reads: {a: p/q, b: r}
    - v3 reads: {d: p, e: q-r}
  the branches take turns:
    - v1 writes: {s: p/q-r}
    - v2 writes: {b: z}
    - v3 writes: {d: x}
    - v2 writes: {b: w}
    - v1 reads: {s: x/q-w}
  an overwritten part lives on in its neighbour:
    - v2 writes: {a: p/q, b: r}
    - v3 writes: {d: y-z}
    - v2 writes: {a: x}
    - v2 reads: {a: x, b: z/q-r}
    - v1 keeps: [v2 a, v2 b, v3 d, v2 a]
  a part that holds the separator outlasts a write on the other branch:
    - v2 writes: {a: p-q, b: r}
    - v3 writes: {e: z}
    - v2 reads: {a: p-q, b: r/z}
  a restored field is shared:
    - v2 writes: {k: 1}
    - v3 reads: {k: 1}
    - v3 writes: {k: 2}
    - v2 reads: {k: 2}
  what only the withdrawn version sees is kept:
    - v2 writes: {lost: 7}
    - v3 writes: {t: x}
    - publish: {version: 4, steps: [{restore: c.lost, from: 2}]}
    - v4 reads: {lost: 7}
  a restored field can get a lens:
    - v2 writes: {k: 4}
    - publish: {version: 4, steps: [{wrap: c.k, into: ks}]}
    - v4 reads: {ks: [4]}
    - v4 writes: {ks: [5, 6]}
    - v2 reads: {k: 5}
  writes conflict across the fork:
    - v1 writes: {s: p/q-r}
    - ana goes offline
    - bo v2 writes: {b: z}
    - ana v3 writes: {d: x}
    - conflicts: [v3 d over v2 b]
---
about: migrating with data in place
migrations:
  - version: 1
    steps:
      - {create: c, fields: {s: string}}
vectors:
  a migration changes no older view:
    - v1 writes: {s: " p  q "}
    - publish: {version: 2, steps: [{split: c.s, into: [a, b], separator: " "}]}
    - v1 reads: {s: " p  q "}
    - v2 reads: {a: null, b: "p  q "}
  an amendment can change a separator:
    - v1 writes: {s: p-q/r}
    - publish: {version: 2, steps: [{split: c.s, into: [a, b], separator: "-"}]}
    - v2 writes: {a: x}
    - v1 reads: {s: x-q/r}
    - amend: {version: 2, steps: [{split: c.s, into: [a, b], separator: /}]}
    - v1 reads: {s: x/r}
  an amendment can swap the parts:
    - v1 writes: {s: p q}
    - publish: {version: 2, steps: [{split: c.s, into: [a, b], separator: " "}]}
    - amend: {version: 2, steps: [{split: c.s, into: [b, a], separator: " "}]}
    - v2 reads: {a: q, b: p}
  an amendment reaches later versions:
    - v1 writes: {s: p-q/r}
    - publish: {version: 2, steps: [{split: c.s, into: [a, b], separator: "-"}]}
    - publish: {version: 3, steps: [{wrap: c.a, into: all}]}
    - amend: {version: 2, steps: [{split: c.s, into: [a, b], separator: /}]}
    - v3 reads: {all: [p-q]}
  lenses of one version run in order:
    - publish: {version: 2, steps: [{split: c.s, into: [a, b], separator: " "}, {wrap: c.b, into: all}]}
    - v2 writes: {a: p, all: [q, r]}
    - v1 reads: {s: p q}
    - v1 writes: {s: x z}
    - v2 reads: {a: x, all: [z, r]}
  a removed part still goes back into the whole:
    - v1 writes: {s: p q}
    - publish: {version: 2, steps: [{split: c.s, into: [a, b], separator: " "}, {remove: c.b}]}
    - v2 writes: {a: x}
    - v1 reads: {s: x q}
