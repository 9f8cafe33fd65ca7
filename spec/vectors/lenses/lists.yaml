about: items
migrations:
  - version: 1
    steps:
      - {create: c, fields: {t: string, l: {type: list, of: {s: string}}}}
  - version: 2
    steps:
      - {split: c.l.s, into: [a, b], separator: " "}
      - {add: c.l.n, type: int, default: 1}
  - version: 3
    steps:
      - {convert: c.l, from: [b], to: {k: int}, up: {k: int(b)}, down: {b: string(k)}}
given:
  - v1 creates: {t: parent}
vectors:
  an empty list is an empty array:
    - v1 reads: {l: []}
  unplaced items stand in log order:
    - v1 creates c.l/z in r: {s: one}
    - v1 creates c.l/a in r: {s: two}
    - v1 reads: {l: [{id: z, s: one}, {id: a, s: two}]}
  items of one edit stand in the order of its ops:
    - v1 creates: {l: [{id: z, s: one}, {id: a, s: two}]}
    - v1 reads: {l: [{id: z, s: one}, {id: a, s: two}]}
  a position comes before log order:
    - v1 creates c.l/p in r: {}
    - v1 creates c.l/q in r at a0: {}
    - v1 reads: {l: [{id: q, s: null}, {id: p, s: null}]}
  an item can be moved:
    - v1 creates c.l/p in r at a0: {}
    - v1 creates c.l/q in r at a1: {}
    - v1 updates c.l/p at a2
    - v1 reads: {l: [{id: q, s: null}, {id: p, s: null}]}
  positions compare as bytes:
    - v1 creates c.l/p in r at a0: {}
    - v1 creates c.l/q in r at Zz: {}
    - v1 reads: {l: [{id: q, s: null}, {id: p, s: null}]}
  equal positions are ordered by id:
    - v1 creates c.l/q in r at a0: {}
    - v1 creates c.l/p in r at a0: {}
    - v1 reads: {l: [{id: p, s: null}, {id: q, s: null}]}
  ids compare by code point:
    - v1 creates c.l/😀 in r at a0: {}
    - v1 creates c.l/～ in r at a0: {}
    - v1 reads: {l: [{id: ～, s: null}, {id: 😀, s: null}]}
  an unplaced item has the key of its birth:
    - v1 creates c.l/p in r: {}
    - v1 creates c.l/q in r at i000000287: {}
    - v1 creates c.l/o in r at i000000289: {}
    - v1 reads: {l: [{id: q, s: null}, {id: p, s: null}, {id: o, s: null}]}
  creating an item again does not move it:
    - v1 creates c.l/p in r: {}
    - v1 creates c.l/q in r: {}
    - v1 creates c.l/p in r: {s: x}
    - v1 reads: {l: [{id: p, s: x}, {id: q, s: null}]}
  concurrent appends both stay:
    - ana goes offline
    - bo v1 creates c.l/p in r: {}
    - ana v1 creates c.l/q in r: {}
    - conflicts: []
    - v1 lists c.l: [p, q]
  a deleted item comes back in its place:
    - v1 creates: {l: [{id: p}, {id: q}]}
    - v1 deletes c.l/p
    - v1 reads: {l: [{id: q, s: null}]}
    - v1 restores c.l/p
    - v1 reads: {l: [{id: p, s: null}, {id: q, s: null}]}
  a position for a deleted item is no conflict, and holds when the item is restored:
    - v1 creates: {l: [{id: p}, {id: q}]}
    - v1 deletes c.l/q
    - v1 updates c.l/q at a0
    - conflicts: []
    - v1 reads: {l: [{id: p, s: null}]}
    - v1 restores c.l/q
    - v1 reads: {l: [{id: q, s: null}, {id: p, s: null}]}
  a position for a missing item is dropped:
    - v1 creates c.l/p in r: {}
    - v1 updates c.l/q at a0
    - v1 restores c.l/q
    - rejected: record_missing
    - v1 creates c.l/q in r: {}
    - v1 reads: {l: [{id: p, s: null}, {id: q, s: null}]}
  a position does not excuse a field:
    - v1 updates c.l/p at a0: {s: x}
    - rejected: record_missing
    - v1 creates c.l/p in r: {}
    - v1 deletes c.l/p
    - v1 updates c.l/p at a0: {s: x}
    - conflicts: [v1 delete over v1 s]
  a position does not excuse a parent:
    - v1 updates c.l/p in r at a0
    - rejected: record_missing
  to move an item within a deleted parent is no conflict:
    - v1 creates c.l/p in r: {}
    - v1 deletes
    - v1 updates c.l/p at a0
    - conflicts: []
  lenses work inside items:
    - v1 creates c.l/p in r: {s: x z}
    - v2 reads: {l: [{id: p, a: x, b: z, n: 1}]}
    - v2 writes c.l/p: {b: w}
    - v1 reads: {l: [{id: p, s: x w}]}
  an old edit keeps an item's new field:
    - v2 creates c.l/p in r: {n: 9}
    - v1 writes c.l/p: {s: x}
    - v2 reads c.l/p: {a: x, n: 9}
  a failure in an item is flagged by its path:
    - v1 creates: {l: [{id: p, s: x 1}, {id: q, s: x z}]}
    - v3 flags: {l.1.k: [v1 s: x z]}
  an item can move to another parent:
    - v1 creates c/r2: {}
    - v1 creates c.l/p in r: {s: x}
    - v1 updates c.l/p in r2
    - v1 reads: {l: []}
    - v1 reads c/r2: {l: [{id: p, s: x}]}
---
about: of scalars
migrations:
  - version: 1
    steps:
      - {create: c, fields: {tags: {type: list, of: string}}}
vectors:
  items show as their values:
    - v1 creates: {tags: [x, z, x]}
    - v1 reads: {tags: [x, z, x]}
  an item can be edited and deleted:
    - v1 creates: {}
    - v1 creates c.tags/p in r: {value: x}
    - v1 creates c.tags/q in r: {value: z}
    - v1 writes c.tags/q: {value: w}
    - v1 deletes c.tags/p
    - v1 reads: {tags: [w]}
  an item needs a value:
    - v1 creates: {}
    - v1 creates c.tags/p in r: {}
    - rejected: invalid
---
about: inside objects and other lists
migrations:
  - version: 1
    steps:
      - {create: c, fields: {box: {type: object, fields: {l: {type: list, of: {m: {type: list, of: {n: int}}}}}}}}
given:
  - v1 creates: {box: {l: [{id: p, m: [{id: q, n: 1}]}]}}
vectors:
  lists nest:
    - v1 reads: {box: {l: [{id: p, m: [{id: q, n: 1}]}]}}
  deleting an item hides its own items:
    - v1 deletes c.box.l/p
    - v1 reads c.box.l.m/q: null
  deleting the root hides them all:
    - v1 deletes
    - v1 lists c.box.l.m: []
  an edit under a deleted grandparent is a conflict:
    - v1 deletes
    - v1 writes c.box.l.m/q: {n: 2}
    - conflicts: [v1 delete over v1 n]
---
about: extract and embed
migrations:
  - version: 1
    steps:
      - {create: c, fields: {l: {type: list, of: {s: string}}}}
  - version: 2
    steps:
      - {extract: c.l, into: d, parent: c_id}
  - version: 3
    steps:
      - {embed: d, into: c.again, parent: c_id}
given:
  - v1 creates: {l: [{id: p, s: x}]}
vectors:
  an item is a record of the collection:
    - v2 shows d/p: {id: p, c_id: r, s: x}
    - v2 shows: {id: r}
  a record of the collection is an item:
    - v2 creates d/q: {c_id: r, s: z}
    - v1 reads: {l: [{id: p, s: x}, {id: q, s: z}]}
  changing the reference moves the item:
    - v1 creates c/r2: {}
    - v2 writes d/p: {c_id: r2}
    - v1 reads: {l: []}
    - v3 reads c/r2: {again: [{id: p, s: x}]}
  deleting the record removes the item:
    - v2 deletes d/p
    - v1 reads: {l: []}
  deleting the parent hides the record:
    - v1 deletes
    - v2 reads d/p: null
  a record needs its reference:
    - v2 creates d/q: {s: z}
    - rejected: invalid
  the reference must exist:
    - v2 creates d/q: {c_id: nobody}
    - rejected: record_missing
  the order outlives extract and embed:
    - v1 creates c.l/q in r at a0: {s: z}
    - v2 writes d/q: {s: w}
    - v3 reads: {again: [{id: q, s: w}, {id: p, s: x}]}
---
about: a plain collection, embedded
migrations:
  - version: 1
    steps:
      - {create: c, fields: {t: string}}
      - {create: d, fields: {c_id: string, s: string}}
  - version: 2
    steps:
      - {embed: d, into: c.l, parent: c_id}
given:
  - v1 creates: {}
vectors:
  its records become items:
    - v1 creates d/p: {c_id: r, s: x}
    - v2 reads: {l: [{id: p, s: x}]}
  a record with no parent is in no list, and is not lost:
    - v1 creates d/p: {s: x}
    - v2 lists c.l: []
    - v1 lists d: [p]
    - open conflicts: [v1 s over v1 s]
    - v1 writes d/p: {c_id: r}
    - open conflicts: []
    - v2 reads: {l: [{id: p, s: x}]}
  a record may name a parent that comes later, and has a conflict until then:
    - v1 creates d/p: {c_id: r2, s: x}
    - conflicts: [v1 c_id over v1 c_id]
    - v2 lists c.l: []
    - v1 creates c/r2: {}
    - open conflicts: []
    - v2 lists c.l: [p]
  it has none if its own edit creates the parent:
    - v1 edits: [{op: create, collection: d, id: p, set: {c_id: r2}}, {op: create, collection: c, id: r2}]
    - conflicts: []
  to take a record out of every list is such a conflict too:
    - v1 creates d/p: {c_id: r, s: x}
    - v1 writes d/p: {c_id: r2}
    - conflicts: [v1 c_id over v1 c_id]
    - v1 writes d/p: {s: y}
    - conflicts: []
    - v1 writes d/p: {c_id: null}
    - open conflicts: [v1 c_id over v1 c_id]
  an orphan has no conflict while it is deleted:
    - v1 creates d/p: {c_id: r2, s: x}
    - v1 deletes d/p
    - open conflicts: []
    - v1 restores d/p
    - open conflicts: [v1 restore over v1 restore]
  a reader hides children by its own links:
    - v1 creates d/p: {c_id: r}
    - v1 deletes
    - v1 lists d: [p]
    - v2 lists c.l: []
  a write that any version hides is a conflict:
    - v1 creates d/p: {c_id: r}
    - v1 deletes
    - v1 writes d/p: {s: x}
    - conflicts: [v1 delete over v1 s]
    - v2 writes c.l/p: {s: z}
    - conflicts: [v1 delete over v2 s]
---
about: a collection whose parents are items of an embedded list
migrations:
  - version: 1
    steps:
      - {create: c, fields: {t: string}}
      - {create: d, fields: {c_id: string, m: {type: list, of: {s: string}}}}
  - version: 2
    steps:
      - {embed: d, into: c.l, parent: c_id}
  - version: 3
    steps:
      - {extract: c.l.m, into: e, parent: d_id}
given:
  - v1 creates: {}
  - v1 creates d/p: {}
  - v3 creates e/q: {d_id: p, s: x}
vectors:
  a record is shown although its parent is in no list:
    - v3 lists c.l: []
    - v3 lists e: [q]
    - v2 lists c.l.m: []
  it is still hidden when that parent is deleted:
    - v1 deletes d/p
    - v3 lists e: []
