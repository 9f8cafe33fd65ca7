about: who overwrote whom
migrations:
  - version: 1
    steps:
      - {create: c, fields: {s: string, t: string, who: string}}
  - version: 2
    steps:
      - {split: c.s, into: [a, b], separator: " "}
      - {wrap: c.who, into: crew}
  - version: 3
    steps:
      - {rename: c.t, to: u}
given:
  - bo v1 creates: {s: x z, t: start}
  - ana goes offline
vectors:
  the later write in the log wins, and the other is reported:
    - bo v1 writes: {t: bo}
    - ana v1 writes: {t: ana}
    - conflicts: [v1 t over v1 t]
    - v1 compares: [{lost: {t: bo}, won: {t: ana}}]
    - v1 reads: {t: ana}
  a write that was seen is no conflict:
    - bo v1 writes: {t: bo}
    - cy v1 writes: {t: cy}
    - conflicts: []
  an author has seen its own writes:
    - ana v1 writes: {t: one}
    - ana v1 writes: {t: two}
    - conflicts: []
  different fields do not conflict:
    - bo v1 writes: {s: p q}
    - ana v1 writes: {t: ana}
    - conflicts: []
  different parts do not conflict:
    - bo v2 writes: {a: p}
    - ana v2 writes: {b: q}
    - conflicts: []
    - v1 reads: {s: p q}
  a whole conflicts with each unseen part:
    - bo v2 writes: {a: p, b: q}
    - ana v1 writes: {s: w z}
    - conflicts: [v1 s over v2 a, v1 s over v2 b]
  a part conflicts with an unseen whole, which survives:
    - bo v1 writes: {s: p q}
    - ana v2 writes: {b: z}
    - conflicts: [v2 b over v1 s]
    - v1 reads: {s: p z}
  a conflict is translated for each reader:
    - bo v2 writes: {b: q}
    - ana v1 writes: {s: w z}
    - v1 compares: [{lost: {s: w q}, won: {s: w z}}]
    - v2 compares: [{lost: {b: q}, won: {b: z}}]
  a head conflicts with an unseen array:
    - bo v2 writes: {crew: [A, B]}
    - ana v1 writes: {who: C}
    - conflicts: [v1 who over v2 crew]
    - v2 reads: {crew: [C, B]}
  a rename hides no conflict:
    - bo v3 writes: {u: bo}
    - ana v1 writes: {t: ana}
    - conflicts: [v1 t over v3 u]
    - v3 compares: [{lost: {u: bo}, won: {u: ana}}]
  only the last unseen write is reported:
    - bo v1 writes: {t: bo}
    - cy v2 writes: {t: cy}
    - ana v1 writes: {t: ana}
    - conflicts: [v1 t over v2 t]
  a conflict is reported once:
    - bo v1 writes: {t: bo}
    - ana v1 writes: {t: one}
    - ana v1 writes: {t: two}
    - conflicts: []
  clearing a field conflicts too:
    - bo v1 writes: {t: bo}
    - ana v1 writes: {t: null}
    - conflicts: [v1 t over v1 t]
  a delete hides an unseen write, and overwrites nothing:
    - bo v1 writes: {t: bo}
    - ana v1 deletes
    - conflicts: [v1 delete over v1 t]
    - bo v1 restores
    - v1 reads: {t: bo}
