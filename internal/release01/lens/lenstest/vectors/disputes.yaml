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
bases: true
given:
  - cy v1 creates: {tags: [oil], parts: [{id: seal, qty: 1}], bolts: [{size: m8, qty: 1}]}
  - ana starts a backlog
vectors:
  each such write conflicts with the one that it had not seen:
    - bo v1 updates: {tags: []}
    - ana is disputed
    - ana v1 updates: {tags: [oil, gas]}
    - conflicts: [v1 tags over v1 tags]
    - ana v1 updates: {tags: [oil, gas, wet]}
    - v1 compares: [{lost: {tags: [gas]}, won: {tags: [gas, wet]}}]
    - v1 reads: {tags: [gas, wet]}
  so it does through a lens:
    - bo v2 updates: {labels: []}
    - ana is disputed
    - ana v1 updates: {tags: [oil, gas]}
    - conflicts: [v1 tags over v2 labels]
    - v2 reads: {labels: [gas]}
  one that has seen everything conflicts with the last write:
    - ana is disputed
    - ana v1 updates: {tags: [oil, gas]}
    - v1 compares: [{lost: {tags: [oil]}, won: {tags: [oil, gas]}}]
  a sum that has merged conflicts with the figure that was written:
    - ana v1 updates: {used: 10}
    - ana v1 edits: [{op: update, collection: c, id: r, set: {used: 500}}, {op: delete, collection: c, id: none}]
    - rejected: record_missing
    - ana is disputed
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
    - conflicts: [v1 parts over v3 parts, v1 parts over v1 parts]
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
