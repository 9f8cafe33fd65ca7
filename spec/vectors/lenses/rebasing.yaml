about: a write on top of a rejected edit makes only its own change
migrations:
  - version: 1
    steps:
      - create: c
        fields:
          address: string
          notes: {type: string, merge: text}
          tags: {type: array, of: string}
          prices: {type: map, of: int}
          tools: {type: array, of: {name: string, size: int, maker: string}}
          parts: {type: array, of: {sku: string, qty: int}}
          bolts: {type: array, of: {id: string, qty: int}}
  - version: 2
    steps:
      - {split: c.address, into: [street, city], separator: ", "}
      - {alter: c.parts, type: list, key: sku}
      - {alter: c.bolts, type: list}
given:
  - cy v1 creates: {address: "12 Elm, Dover", notes: Pump worn, tags: [a, b], prices: {seal: 1}, tools: [{name: saw, size: 1, maker: Bahco}], parts: [{sku: seal, qty: 1}], bolts: [{id: m8, qty: 1}]}
  - ana starts a backlog
vectors:
  an array leaves out a rejected item, and keeps one whose removal was rejected:
    - ana v1 edits: [{op: update, collection: c, id: r, set: {tags: [b, x]}}, {op: delete, collection: c, id: none}]
    - rejected: record_missing
    - ana v1 updates: {tags: [y, b, x, z]}
    - conflicts: []
    - v1 reads: {tags: [y, a, b, z]}
    - ana v1 updates: {tags: [y, x, z]}
    - v1 reads: {tags: [y, a, z]}
  an item stays where its author put it, if nothing was rejected:
    - ana v1 updates: {bolts: [{id: m8, qty: 1}, {id: m12, qty: 1}]}
    - ana v2 updates: {bolts: [{id: m8, qty: 1}, {id: m10, qty: 1}, {id: m12, qty: 1}]}
    - v1 reads: {bolts: [{id: m8, qty: 1}, {id: m10, qty: 1}, {id: m12, qty: 1}]}
  an item that replaces a rejected one comes first, as an app that sees only the first must read it:
    - ana v1 edits: [{op: update, collection: c, id: r, set: {tags: [x]}}, {op: delete, collection: c, id: none}]
    - rejected: record_missing
    - ana v1 updates: {tags: [y]}
    - v1 reads: {tags: [y, a, b]}
  a map goes member by member:
    - ana v1 edits: [{op: update, collection: c, id: r, set: {prices: {seal: 2, bolt: 3}}}, {op: delete, collection: c, id: none}]
    - rejected: record_missing
    - ana v1 updates: {prices: {seal: 2, bolt: 3, nut: 4}}
    - conflicts: []
    - v1 reads: {prices: {seal: 1, nut: 4}}
  an item goes field by field:
    - ana v1 edits: [{op: update, collection: c, id: r, set: {tools: [{name: saw, size: 2, maker: Bahco}]}}, {op: delete, collection: c, id: none}]
    - rejected: record_missing
    - ana v1 updates: {tools: [{name: saw, size: 2, maker: Irwin}]}
    - conflicts: []
    - v1 reads: {tools: [{name: saw, size: 1, maker: Irwin}]}
  a change to a rejected item is a conflict, and to keep it adds the item:
    - ana v1 edits: [{op: update, collection: c, id: r, set: {tools: [{name: saw, size: 1, maker: Bahco}, {name: awl, size: 2, maker: Osborne}]}}, {op: delete, collection: c, id: none}]
    - rejected: record_missing
    - ana v1 updates: {tools: [{name: saw, size: 1, maker: Bahco}, {name: awl, size: 3, maker: Osborne}]}
    - conflicts: [v1 tools over v1 tools]
    - v1 reads: {tools: [{name: saw, size: 1, maker: Bahco}]}
    - ana comes back
    - ana keeps the lost side
    - v1 reads: {tools: [{name: saw, size: 1, maker: Bahco}, {name: awl, size: 3, maker: Osborne}]}
  an old app's array leaves a rejected item out of the list that it has become:
    - ana v1 edits: [{op: update, collection: c, id: r, set: {parts: [{sku: seal, qty: 1}, {sku: hose, qty: 5}]}}, {op: delete, collection: c, id: none}]
    - rejected: record_missing
    - ana v1 updates: {parts: [{sku: seal, qty: 1}, {sku: hose, qty: 5}, {sku: valve, qty: 7}]}
    - conflicts: []
    - v1 reads: {parts: [{sku: seal, qty: 1}, {sku: valve, qty: 7}]}
    - ana v1 updates: {parts: [{sku: seal, qty: 1}, {sku: hose, qty: 6}, {sku: valve, qty: 7}]}
    - conflicts: [v1 parts over v1 parts]
  a whole leaves out a rejected part:
    - ana v1 edits: [{op: update, collection: c, id: r, set: {address: "14 Elm, Dover"}}, {op: delete, collection: c, id: none}]
    - rejected: record_missing
    - ana v1 updates: {address: "14 Elm, Ely"}
    - conflicts: []
    - v2 reads: {street: 12 Elm, city: Ely}
  but a part that is written again stands:
    - ana v1 edits: [{op: update, collection: c, id: r, set: {address: "14 Elm, Dover"}}, {op: delete, collection: c, id: none}]
    - rejected: record_missing
    - ana v1 updates: {address: "16 Elm, Dover"}
    - conflicts: []
    - v2 reads: {street: 16 Elm, city: Dover}
  a text leaves out rejected words:
    - ana v1 edits: [{op: update, collection: c, id: r, set: {notes: Pump badly worn}}, {op: delete, collection: c, id: none}]
    - rejected: record_missing
    - ana v1 updates: {notes: Pump badly worn and replaced}
    - conflicts: []
    - v1 reads: {notes: Pump worn and replaced}
  two old apps that change an item with an id of its own do not make two of it:
    - bo v1 updates: {bolts: [{id: m8, qty: 2}]}
    - ana v1 updates: {bolts: [{id: m8, qty: 3}]}
    - conflicts: [v1 bolts over v1 bolts]
    - v2 reads: {bolts: [{id: m8, qty: 3}]}
  a new app's first write to a list leaves out a rejected field, though it races with an old app's:
    - publish: {version: 3, steps: [{add: c.parts.colour, type: string}, {add: c.parts.bin, type: string}]}
    - bo v1 updates: {parts: [{sku: seal, qty: 2}]}
    - ana v3 edits: [{op: update, collection: c, id: r, set: {parts: [{id: "~_1oi9pk0", sku: seal, qty: 1, colour: red}]}}, {op: delete, collection: c, id: none}]
    - rejected: record_missing
    - ana v3 updates: {parts: [{id: "~_1oi9pk0", sku: seal, qty: 1, colour: red, bin: A}]}
    - conflicts: []
    - v3 reads: {parts: [{id: "~_1oi9pk0", sku: seal, qty: 2, bin: A}]}
