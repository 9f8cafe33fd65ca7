about: add and remove
migrations:
  - version: 1
    steps:
      - {create: c, fields: {a: string, b: string}}
  - version: 2
    steps:
      - {add: c.n, type: int, default: 3}
      - {add: c.o, type: string}
      - {remove: c.b}
  - version: 3
    steps:
      - {add: c.b, type: int}
  - version: 4
    steps:
      - {remove: c.a}
  - version: 5
    steps:
      - {restore: c.a}
vectors:
  an absent value is null:
    - v1 writes: {}
    - v1 shows: {id: r, a: null, b: null}
  an added field shows its default, or null:
    - v1 writes: {a: x}
    - v2 shows: {id: r, a: x, n: 3, o: null}
  an old write keeps added fields:
    - v2 writes: {n: 1, o: z}
    - v1 writes: {a: x, b: w}
    - v2 reads: {n: 1, o: z}
  a new write keeps removed fields:
    - v1 writes: {b: w}
    - v2 writes: {a: x}
    - v1 reads: {a: x, b: w}
  a reused name is another field:
    - v1 writes: {b: w}
    - v3 reads: {b: null}
    - v3 writes: {b: 7}
    - v1 reads: {b: w}
  a restored field has its old value:
    - v1 writes: {a: x}
    - v4 writes: {n: 1}
    - v5 reads: {a: x}
  a restored field is the same field:
    - v5 writes: {a: z}
    - v1 reads: {a: z}
---
about: required fields added later
migrations:
  - version: 1
    steps:
      - {create: c, fields: {a: string}}
  - version: 2
    steps:
      - {add: c.s, type: string, required: true}
      - {add: c.i, type: int, required: true}
      - {add: c.n, type: number, required: true}
      - {add: c.b, type: bool, required: true}
      - {add: c.t, type: timestamp, required: true}
      - {add: c.j, type: json, required: true}
      - {add: c.e, type: enum, values: [low, high], required: true}
      - {add: c.l, type: array, of: int, required: true}
vectors:
  each shows its zero on an old record:
    - v1 writes: {a: x}
    - v2 shows: {id: r, a: x, s: "", i: 0, n: 0, b: false, t: "1970-01-01T00:00:00Z", j: {}, e: low, l: []}
  an update need not give them:
    - v1 writes: {a: x}
    - v2 writes: {i: 4}
    - v2 reads: {i: 4, s: ""}
---
about: rename
migrations:
  - version: 1
    steps:
      - {create: c, fields: {a: string, b: string, box: {type: object, fields: {p: int, q: int}}}}
  - version: 2
    steps:
      - {rename: c.a, to: t}
      - {rename: c.b, to: a}
      - {rename: c.t, to: b}
  - version: 3
    steps:
      - {rename: c.a, to: x.deep.a}
      - {rename: c.box.p, to: p}
  - version: 4
    steps:
      - {rename: c.box, to: crate}
      - {rename: c, to: d}
vectors:
  two names can be swapped:
    - v1 writes: {a: one, b: two}
    - v2 reads: {a: two, b: one}
  a field can be nested:
    - v2 writes: {a: z}
    - v3 reads: {x: {deep: {a: z}}}
  a nested write reaches the flat field:
    - v3 writes: {x.deep.a: z}
    - v1 reads: {b: z}
  a field can be hoisted:
    - v1 writes: {box: {p: 1, q: 2}}
    - v3 reads: {p: 1, box: {q: 2}}
  an empty object shows its fields:
    - v1 writes: {}
    - v1 reads: {box: {p: null, q: null}}
  an object is merged field by field:
    - v1 writes: {box: {p: 1}}
    - v2 writes: {box: {q: 2}}
    - v1 reads: {box: {p: 1, q: 2}}
  clearing an object spares what was hoisted out of it:
    - v1 writes: {box: {p: 1, q: 2}}
    - v3 writes: {box: null}
    - v1 reads: {box: {p: 1, q: null}}
  an object and a collection can be renamed:
    - v1 writes: {box: {q: 2}}
    - v4 reads d/r: {crate: {q: 2}}
    - v4 writes d/r: {p: 5}
    - v1 reads: {box: {p: 5, q: 2}}
---
about: collections
migrations:
  - version: 1
    steps:
      - {create: c, fields: {a: string}}
      - {create: k, fields: {z: int}}
  - version: 2
    steps:
      - {drop: c}
  - version: 3
    steps:
      - {restore: c}
  - version: 4
    steps:
      - {drop: c}
      - {create: c, fields: {a: string}}
vectors:
  a dropped collection still takes old edits:
    - v1 writes: {a: x}
    - v1 lists c: [r]
  a restored collection has its records:
    - v1 writes: {a: x}
    - v3 reads: {a: x}
  a reused name is another collection:
    - v1 writes: {a: x}
    - v4 lists c: []
    - v4 creates: {a: z}
    - v1 reads: {a: x}
  one id in two collections is two records:
    - v1 creates: {a: x}
    - v1 creates k/r: {z: 1}
    - v1 deletes
    - v2 reads k/r: {z: 1}
---
about: awkward names
migrations:
  - version: 1
    steps:
      - {create: c, fields: {constructor: string, toString: {type: object, fields: {valueOf: int}}, j: json}}
vectors:
  fields may be named like JavaScript's own properties:
    - v1 writes: {toString.valueOf: 1}
    - v1 shows: {id: r, constructor: null, toString: {valueOf: 1}, j: null}
  json keeps any key:
    - v1 writes: {j: {__proto__: {x: 1}, "": 2, a.b: 3}}
    - v1 reads: {j: {__proto__: {x: 1}, "": 2, a.b: 3}}
  json is replaced whole:
    - v1 writes: {j: {a: 1}}
    - v1 writes: {j: {b: 2}}
    - v1 reads: {j: {b: 2}}
---
about: a deleted entity
migrations:
  - {version: 1, steps: [{create: orders, fields: {customer: string}}]}
  - {version: 2, steps: [{extract: orders, key: customer, into: customers, reference: customer_id}, {add: customers.note, type: string}]}
given:
  - v1 creates orders/a: {customer: Daffy}
  - v2 creates customers/Wile: {note: Pays late}
  - v2 deletes customers/Wile
vectors:
  shows again, with its values, once an order is given to it:
    - v1 updates orders/a: {customer: Wile}
    - v2 reads customers/Wile: {note: Pays late}
