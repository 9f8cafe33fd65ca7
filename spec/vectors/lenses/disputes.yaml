about: a disputed write merges as any other does, and is a conflict
migrations:
  - version: 1
    steps:
      - create: c
        fields:
          tags: {type: array, of: string, merge: set}
          used: {type: int, merge: sum}
          parts: {type: array, of: {id: string, qty: int}}
          bolts: {type: array, of: {size: string, qty: int}}
  - version: 2
    steps:
      - {rename: c.tags, to: labels}
      - {alter: c.parts, type: list}
      - {alter: c.bolts, type: list, key: size}
  - version: 3
    steps:
      - {rename: c.parts.qty, to: count}
given:
  - cy v1 creates: {tags: [oil], parts: [{id: seal, qty: 1}], bolts: [{size: m8, qty: 1}]}
  - ana starts a backlog
vectors:
  a sum that has merged conflicts with the figure that was written:
    - ana v1 updates: {used: 10}
    - ana v1 edits: [{op: update, collection: c, id: r, set: {used: 500}}, {op: delete, collection: c, id: none}]
    - rejected: record_missing
    - ana v1 updates: {used: 12}
    - v1 compares: [{lost: {used: 12}, won: {used: -478}}]
    - v1 reads: {used: -478}
  to add an item again is disputed if that fills a field which is null:
    - ana v2 edits: [{op: update, collection: c, id: r, set: {parts: []}}, {op: delete, collection: c, id: none}]
    - rejected: record_missing
    - bo v2 updates: {parts: [{id: seal}]}
    - ana v2 updates: {parts: [{id: seal, qty: 3}]}
    - conflicts: [v2 parts over v2 parts]
    - v2 reads: {parts: [{id: seal, qty: 3}]}
  so it is if the item goes by a key:
    - ana v1 edits: [{op: update, collection: c, id: r, set: {bolts: []}}, {op: delete, collection: c, id: none}]
    - rejected: record_missing
    - bo v1 updates: {bolts: [{size: m8}]}
    - ana v1 updates: {bolts: [{size: m8, qty: 3}]}
    - conflicts: [v1 bolts over v1 bolts]
  so it is if the field has another name:
    - ana v1 edits: [{op: update, collection: c, id: r, set: {parts: []}}, {op: delete, collection: c, id: none}]
    - rejected: record_missing
    - bo v3 updates: {parts: [{id: seal}]}
    - ana v1 updates: {parts: [{id: seal, qty: 3}]}
    - conflicts: [v1 parts over v3 parts]
  it is not if the field stays null:
    - ana v2 edits: [{op: update, collection: c, id: r, set: {parts: []}}, {op: delete, collection: c, id: none}]
    - rejected: record_missing
    - bo v2 updates: {parts: [{id: seal}]}
    - ana v2 updates: {parts: [{id: seal}]}
    - conflicts: []
  so it is if its author has written the list in between:
    - ana v1 edits: [{op: update, collection: c, id: r, set: {parts: []}}, {op: delete, collection: c, id: none}]
    - rejected: record_missing
    - bo v3 updates: {parts: [{id: seal}]}
    - ana v1 updates: {parts: [{id: hose, qty: 1}]}
    - conflicts: []
    - ana v1 updates: {parts: [{id: hose, qty: 1}, {id: seal, qty: 3}]}
    - conflicts: [v1 parts over v3 parts]
  so it is if a third has written the list since:
    - di goes offline
    - ana v1 edits: [{op: update, collection: c, id: r, set: {parts: []}}, {op: delete, collection: c, id: none}]
    - rejected: record_missing
    - bo v3 updates: {parts: [{id: seal}]}
    - di v1 updates: {parts: [{id: seal, qty: 1}, {id: hose, qty: 1}]}
    - conflicts: []
    - ana v1 updates: {parts: [{id: seal, qty: 3}]}
    - conflicts: [v1 parts over v3 parts]
  it is not if its author's removal of the item has been applied:
    - bo v3 updates: {parts: [{id: seal}]}
    - ana v1 updates: {parts: []}
    - ana v1 updates: {parts: [{id: seal, qty: 3}]}
    - conflicts: []
  it is not if the field was never set, and the item has been removed:
    - cy v1 updates: {parts: [{id: seal}]}
    - ana comes back
    - ana starts a backlog
    - bo v3 updates: {parts: [{id: seal}, {id: hose}]}
    - ana v1 updates: {parts: []}
    - ana v1 updates: {parts: [{id: valve, qty: 1}]}
    - ana v1 updates: {parts: [{id: valve, qty: 1}, {id: seal, qty: 3}]}
    - conflicts: []
---
about: An amendment leaves a settlement as it is in the fields that have no amended lens.
migrations:
  - {version: 1, steps: [{create: c, fields: {s: string, notes: string}}]}
  - {version: 2, steps: [{split: c.s, into: [p, q], separator: "-"}]}
vectors:
  the sides no longer clash in the amended field:
    - v1 creates: {s: a b, notes: To do}
    - bo goes offline
    - ana v1 updates: {s: x b, notes: Gas leak}
    - bo v1 updates: {s: a y, notes: Looks fine}
    - ana keeps the lost side
    - amend: {version: 2, steps: [{split: c.s, into: [p, q], separator: " "}]}
    - v1 reads: {s: x y, notes: Gas leak}
    - open conflicts: []
  they only now clash there, and that alone is a conflict:
    - v1 creates: {s: a-b, notes: To do}
    - bo goes offline
    - ana v1 updates: {s: x-b, notes: Gas leak}
    - bo v1 updates: {s: a-y, notes: Looks fine}
    - ana keeps the lost side
    - amend: {version: 2, steps: [{split: c.s, into: [p, q], separator: " "}]}
    - v1 reads: {s: a-y, notes: Gas leak}
    - open conflicts: [v1 s over v1 s]
    - ana keeps the lost side
    - amend: {version: 2, steps: [{split: c.s, into: [p, q], separator: "+"}]}
    - v1 reads: {s: x-b, notes: Gas leak}
    - open conflicts: []
---
about: To amend a lens and amend it back leaves a settlement as it was.
migrations:
  - {version: 1, steps: [{create: c, fields: {s: string, notes: string}}]}
  - {version: 2, steps: [{split: c.s, into: [p, q], separator: "-"}]}
given:
  - v1 creates: {s: a-b, notes: To do}
  - bo goes offline
vectors:
  the lost side was kept:
    - ana v1 updates: {s: x-b, notes: Gas leak}
    - bo v1 updates: {s: z-y, notes: Looks fine}
    - ana keeps the lost side
    - v1 reads: {s: x-y, notes: Gas leak}
    - amend: {version: 2, steps: [{split: c.s, into: [p, q], separator: " "}]}
    - amend: {version: 2, steps: [{split: c.s, into: [p, q], separator: "-"}]}
    - v1 reads: {s: x-y, notes: Gas leak}
    - open conflicts: []
  the winning side was kept:
    - ana v1 updates: {s: x-b, notes: Gas leak}
    - bo v1 updates: {s: z-y, notes: Looks fine}
    - ana keeps the winner
    - v1 reads: {s: z-y, notes: Looks fine}
    - amend: {version: 2, steps: [{split: c.s, into: [p, q], separator: " "}]}
    - amend: {version: 2, steps: [{split: c.s, into: [p, q], separator: "-"}]}
    - v1 reads: {s: z-y, notes: Looks fine}
    - open conflicts: []
  only the other lens made the sides clash in its field:
    - ana v1 updates: {s: x-b, notes: Gas leak}
    - bo v1 updates: {s: a-y, notes: Looks fine}
    - ana keeps the lost side
    - v1 reads: {s: x-y, notes: Gas leak}
    - amend: {version: 2, steps: [{split: c.s, into: [p, q], separator: " "}]}
    - amend: {version: 2, steps: [{split: c.s, into: [p, q], separator: "-"}]}
    - v1 reads: {s: x-y, notes: Gas leak}
    - open conflicts: []
---
about: The lost side of a map has the winner's changes to other keys.
migrations:
  - {version: 1, steps: [{create: c, fields: {stock: {type: map, of: int}}}]}
vectors:
  to keep it undoes only what clashed:
    - v1 creates: {stock: {bolts: 1, nuts: 1, pins: 1}}
    - ana goes offline
    - bo v1 updates: {stock: {bolts: 1, nuts: 2, seals: 7}}
    - ana v1 updates: {stock: {bolts: 9, nuts: 3, pins: 1}}
    - bo keeps the lost side
    - v1 reads: {stock: {bolts: 9, nuts: 2, seals: 7}}
    - open conflicts: []
---
about: A later version names a key for the items of an array.
migrations:
  - {version: 1, steps: [{create: c, fields: {name: string, rows: {type: array, merge: set, of: {k: string, n: int}}}}]}
  - {version: 2, steps: [{split: c.name, into: [first, last], separator: "-"}]}
given:
  - v1 creates: {name: Ada Lee, rows: []}
  - bo goes offline
  - ana v1 updates: {name: Ida Lee, rows: [{k: seal, n: 1}]}
  - bo v1 updates: {rows: [{k: seal, n: 2}]}
  - publish: {version: 3, steps: [{add: c.rows.note, type: string, key: k}]}
vectors:
  a repair does not join the items that were added before that:
    - amend: {version: 2, steps: [{split: c.name, into: [first, last], separator: " "}]}
    - v1 reads: {rows: [{k: seal, n: 1}, {k: seal, n: 2}]}
    - open conflicts: []
    - bo comes back
    - bo v1 updates: {rows: [{k: seal, n: 1}, {k: seal, n: 3}]}
    - conflicts: []
    - v1 reads: {rows: [{k: seal, n: 1}, {k: seal, n: 3}]}
