about: validation
migrations:
  - version: 1
    steps:
      - {create: c, fields: {s: {type: string, required: true}, i: int, n: number, b: bool, t: timestamp, e: {type: enum, values: [x, z]}, d: {type: int, default: 1}, a: {type: array, of: int}, o: {type: array, of: {k: int}}, l: {type: list, of: {s: string}}}}
given:
  - v1 creates: {s: first}
vectors:
  a create needs its required fields:
    - v1 creates c/r2: {i: 1}
    - rejected: invalid
    - v1 lists c: [r]
  a required field cannot be null:
    - v1 writes: {s: null}
    - rejected: invalid
  a required field may be empty:
    - v1 writes: {s: ""}
    - v1 reads: {s: ""}
  a field with a default cannot be null:
    - v1 writes: {d: null}
    - rejected: invalid
  a number is not a string:
    - v1 writes: {s: 1}
    - rejected: invalid
  a string is not a number:
    - v1 writes: {n: "1"}
    - rejected: invalid
  a fraction is not an int:
    - v1 writes: {i: 1.5}
    - rejected: invalid
  an int must be safe:
    - v1 writes: {i: 9007199254740992}
    - rejected: invalid
    - v1 writes: {i: -9007199254740991}
  an int is a number:
    - v1 writes: {n: 2}
    - v1 reads: {n: 2}
  zero is not false:
    - v1 writes: {b: 0}
    - rejected: invalid
  a timestamp is kept as written:
    - v1 writes: {t: "2027-01-01T09:00:00.50+05:45"}
    - v1 reads: {t: "2027-01-01T09:00:00.50+05:45"}
  a date is not a timestamp:
    - v1 writes: {t: "2027-01-01"}
    - rejected: invalid
  an enum is exact:
    - v1 writes: {e: X}
    - rejected: invalid
  an array's items are checked:
    - v1 writes: {a: [1, x]}
    - rejected: invalid
  an array holds no nulls:
    - v1 writes: {a: [1, null]}
    - rejected: invalid
  an object in an array may lack a field:
    - v1 writes: {o: [{}, {k: null}, {k: 1}]}
    - v1 reads: {o: [{}, {k: null}, {k: 1}]}
  an object in an array may not have others:
    - v1 writes: {o: [{constructor: 1}]}
    - rejected: invalid
  an item needs a parent:
    - v1 creates c.l/p: {s: x}
    - rejected: invalid
  a position is ASCII:
    - v1 creates c.l/p in r at é: {}
    - rejected: invalid
  an id is not empty:
    - v1 edits: [{op: create, collection: c, id: "", set: {s: x}}]
    - rejected: invalid
  a delete sets nothing:
    - v1 deletes: {i: 1}
    - rejected: invalid
  a rejected edit has no effect:
    - v1 writes: {i: 1, b: maybe}
    - rejected: invalid
    - v1 reads: {i: null}
---
about: records that come and go
migrations:
  - version: 1
    steps:
      - {create: c, fields: {s: string, t: string, l: {type: list, of: {s: string}}}}
given:
  - v1 creates: {s: x, l: [{id: p, s: w}]}
vectors:
  an unknown record cannot be updated:
    - v1 updates c/r2: {s: x}
    - rejected: record_missing
  or deleted:
    - v1 deletes c/r2
    - rejected: record_missing
  or restored:
    - v1 restores c/r2
    - rejected: record_missing
  or be a parent:
    - v1 creates c.l/q in r2: {}
    - rejected: record_missing
  creating a live id is an update:
    - v1 creates: {t: z}
    - v1 reads: {s: x, t: z}
  restoring a live record changes nothing:
    - v1 restores
    - v1 reads: {s: x}
  a deleted record is hidden:
    - v1 deletes
    - v1 reads: null
    - v1 lists c: []
  a late edit is rejected:
    - v1 deletes
    - v1 updates: {s: z}
    - rejected: record_deleted
  a deleted id cannot be created:
    - v1 deletes
    - v1 creates: {s: z}
    - rejected: record_deleted
  or deleted again:
    - v1 deletes
    - v1 deletes
    - rejected: record_deleted
  but an item can be, and the rest of the edit applies:
    - v1 deletes c.l/p
    - v1 edits: [{op: update, collection: c, id: r, set: {s: z}}, {op: delete, collection: c.l, id: p}]
    - v1 reads: {s: z, l: []}
  a restore brings back fields and items:
    - v1 deletes
    - v1 restores
    - v1 reads: {s: x, l: [{id: p, s: w}]}
  but not items that were deleted on their own:
    - v1 deletes c.l/p
    - v1 deletes
    - v1 restores
    - v1 reads: {l: []}
  a late item is rejected:
    - v1 deletes
    - v1 creates c.l/q in r: {}
    - rejected: record_deleted
  an item cannot be restored under a deleted parent:
    - v1 deletes c.l/p
    - v1 deletes
    - v1 restores c.l/p
    - rejected: record_deleted
  an item cannot leave a deleted parent:
    - v1 creates c/r2: {}
    - v1 deletes
    - v1 updates c.l/p in r2
    - rejected: record_deleted
  an item cannot move under a deleted parent:
    - v1 creates c/r2: {}
    - v1 deletes c/r2
    - v1 updates c.l/p in r2
    - rejected: record_deleted
  an op sees an earlier create:
    - v1 edits: [{op: create, collection: c, id: r2}, {op: create, collection: c.l, id: q, parent: r2}]
    - v1 lists c.l: [p, q]
  an op does not see a later create:
    - v1 edits: [{op: create, collection: c.l, id: q, parent: r2}, {op: create, collection: c, id: r2}]
    - rejected: record_missing
  an op sees an earlier delete:
    - v1 edits: [{op: delete, collection: c, id: r}, {op: delete, collection: c.l, id: p}]
    - rejected: record_deleted
    - v1 lists c: [r]
  an op sees an earlier restore:
    - v1 deletes
    - v1 edits: [{op: restore, collection: c, id: r}, {op: update, collection: c, id: r, set: {s: z}}]
    - v1 reads: {s: z}
  the later op of an edit wins:
    - v1 edits: [{op: update, collection: c, id: r, set: {s: p}}, {op: update, collection: c, id: r, set: {s: q}}]
    - v1 reads: {s: q}
  an edit is atomic:
    - v1 edits: [{op: update, collection: c, id: r, set: {s: z}}, {op: delete, collection: c, id: r2}]
    - rejected: record_missing
    - v1 reads: {s: x}
