about: settling a conflict
migrations: [examples/fernhollow/migrations]
record: inspections/i1
given:
  - cy v1 creates: {title: Valve, address: "12 Elm, Dover, 19901", status: open}
  - bo goes offline
  - ana v1 writes: {title: Pump, address: "12 Elm, Hull, 19901"}
vectors:
  to keep the winner closes it, and writes nothing:
    - bo v1 writes: {title: Seal}
    - ana keeps the winner
    - open conflicts: []
    - v1 reads: {title: Seal}
  to keep the lost side brings back only what was lost:
    - bo v1 writes: {address: "14 Elm, York, 19901"}
    - ana keeps the lost side
    - open conflicts: []
    - v1 reads: {address: "14 Elm, Hull, 19901"}
  it never undoes later work:
    - bo v1 writes: {title: Seal}
    - cy v1 writes: {title: Hose}
    - ana keeps the lost side
    - open conflicts: [v1 title over keep]
    - v1 reads: {title: Hose}
    - ana keeps the lost side
    - open conflicts: []
    - v1 reads: {title: Pump}
  whoever asks for the other side second is rejected:
    - bo v1 writes: {title: Seal}
    - cy goes offline
    - ana keeps the lost side
    - cy keeps the winner
    - rejected: conflict_closed
    - v1 reads: {title: Pump}
  whoever asks for the same side second changes nothing:
    - bo v1 writes: {title: Seal}
    - cy goes offline
    - ana keeps the lost side
    - ana v1 writes: {title: Hose}
    - cy keeps the lost side
    - open conflicts: []
    - v1 reads: {title: Hose}
  it can be settled when the history has expired:
    - bo v1 writes: {address: "14 Elm, York, 19901"}
    - the retention passes
    - ana keeps the lost side
    - v1 reads: {address: "14 Elm, Hull, 19901"}
  to keep work that a delete hides undeletes the record, and closes every such conflict:
    - di goes offline
    - bo v1 deletes
    - di v1 writes: {status: done}
    - open conflicts: [v1 delete over v1 address, v1 delete over v1 status]
    - di goes offline
    - ana keeps the lost side
    - open conflicts: []
    - v1 reads: {title: Pump, status: done}
    - di keeps the lost side
  a conflict is still found when the history has expired:
    - the retention passes
    - bo v1 writes: {address: "12 Elm, York, 19901"}
    - conflicts: [v1 address over v1 address]
  so it is if the only cell left is the author's own:
    - bo v1 writes: {address: "14 Elm, Dover, 19904"}
    - the retention passes
    - bo v1 writes: {address: "14 Elm, York, 19904"}
    - v2 compares: [{lost: {city: Hull}, won: {city: York}}]
  and parts still merge:
    - the retention passes
    - bo v1 writes: {address: "14 Elm, Dover, 19901"}
    - conflicts: []
    - v1 reads: {address: "14 Elm, Hull, 19901"}
---
about: a figure in doubt
migrations:
  - {version: 1, steps: [{create: c, fields: {n: {type: int, merge: sum}, plain: int}}]}
given:
  - v1 creates: {n: 10}
  - ana goes offline
  - ana v1 edits: [{op: update, collection: c, id: r, set: {n: 500}}, {op: delete, collection: c, id: none}]
  - rejected: record_missing
vectors:
  a correction of a rejected figure is a conflict, which offers what was typed:
    - ana v1 writes: {n: 12}
    - v1 compares: [{lost: {n: 12}, won: {n: -478}}]
    - bo keeps the lost side
    - v1 reads: {n: 12}
  the figure is not applied once the sum has changed:
    - ana v1 writes: {n: 12}
    - bo v1 increments: {n: 1}
    - bo keeps the lost side
    - v1 compares: [{lost: {n: 12}, won: {n: -477}}]
  an increment is never in doubt:
    - ana v1 increments: {n: 2}
    - conflicts: []
    - v1 reads: {n: 12}
  a retry of the rejected edit counts once:
    - ana retries
    - ana retries
    - conflicts: []
    - v1 reads: {n: 500}
  so it does when the history has expired:
    - ana retries
    - the retention passes
    - ana retries
    - v1 reads: {n: 500}
  two creates whose sums combine conflict:
    - bo v1 creates c/fixed: {n: 5}
    - ana v1 creates c/fixed: {n: 7}
    - v1 compares: [{lost: {n: 7}, won: {n: 12}}]
    - ana v1 updates c/fixed: {n: 8}
    - v1 compares: [{lost: {n: 8}, won: {n: 13}}]
    - open conflicts: [v1 n over v1 n]
    - v1 reads c/fixed: {n: 13}
---
about: a whole copy of unknown age
migrations:
  - version: 1
    steps: [{create: c, fields: {city: string, n: {type: int, merge: sum}, tags: {type: array, of: string, merge: set}, notes: {type: string, merge: text}}}]
given:
  - v1 creates: {city: Dover, n: 10, tags: [oil], notes: Pump leaks}
vectors:
  to put back a value that a colleague replaced is a conflict:
    - bo v1 writes: {city: Hull}
    - ana v1 copies: {city: Dover}
    - v1 compares: [{lost: {city: Hull}, won: {city: Dover}}]
  a new value is not:
    - bo v1 writes: {city: Hull}
    - ana v1 copies: {city: York}
    - conflicts: []
  nor is it to undo one's own change:
    - ana v1 writes: {city: Hull}
    - ana v1 copies: {city: Dover}
    - conflicts: []
  an old figure is:
    - bo v1 writes: {n: 15}
    - ana v1 copies: {n: 10}
    - v1 compares: [{lost: {n: 15}, won: {n: 10}}]
  so is a member or a word that a colleague removed or added:
    - bo v1 writes: {tags: [], notes: Pump leaks badly}
    - ana v1 copies: {tags: [oil], notes: Pump leaks}
    - v1 compares: [{lost: {tags: [], notes: Pump leaks badly}, won: {tags: [oil], notes: Pump leaks}}]
  what the record has had from the start may go:
    - ana v1 copies: {tags: [], notes: Pump}
    - conflicts: []
---
about: edits that return after a restore
migrations:
  - {version: 1, steps: [{create: c, fields: {city: string, n: {type: int, merge: sum}, notes: {type: string, merge: text}}}]}
given:
  - v1 creates: {city: Dover, n: 10, notes: Pump}
  - ana v1 writes: {n: 11}
  - back up
  - ana v1 writes: {city: York, n: 12, notes: Pump leaks badly}
  - bo v1 writes: {city: Hull, n: 13, notes: Pump leaks}
  - restore
vectors:
  they count once, and the newer value stands:
    - ana comes back
    - bo comes back
    - v1 reads: {city: Hull, notes: Pump leaks, n: 13}
    - open conflicts: []
  so it does in the other order:
    - bo comes back
    - ana comes back
    - v1 reads: {city: Hull, notes: Pump leaks, n: 13}
  a write since the restore stands too, and its author had not seen them:
    - cy v1 writes: {city: Ely}
    - ana comes back
    - conflicts: [v1 city over v1 city]
    - v1 reads: {city: Ely}
  a word that was cut, typed and cut again stays out, though it returns last:
    - ana comes back
    - bo comes back
    - back up
    - ana v1 writes: {notes: Pump}
    - bo v1 writes: {notes: Pump leaks}
    - cy v1 writes: {notes: Pump}
    - restore
    - cy comes back
    - ana comes back
    - bo comes back
    - v1 reads: {notes: Pump}
---
about: a word that two people add
migrations:
  - {version: 1, steps: [{create: c, fields: {notes: {type: string, merge: text}}}]}
vectors:
  the first to add it cannot take it back in silence:
    - v1 creates: {notes: Pump}
    - ana goes offline
    - bo goes offline
    - ana v1 writes: {notes: Pump leaks}
    - bo v1 writes: {notes: Pump leaks}
    - ana v1 writes: {notes: Pump}
    - v1 compares: [{lost: {notes: Pump leaks}, won: {notes: Pump}}]
---
about: a change on top of a rejected create
migrations:
  - {version: 1, steps: [{create: c, fields: {s: string}}]}
vectors:
  it does not land on a colleague's record with that id:
    - ana goes offline
    - bo v1 creates: {s: theirs}
    - ana v1 edits: [{op: create, collection: c, id: r, set: {s: mine}}, {op: delete, collection: c, id: none}]
    - rejected: record_missing
    - ana v1 updates: {s: changed}
    - rejected: record_missing
    - v1 reads: {s: theirs}
---
about: one edit of two parts
migrations:
  - {version: 1, steps: [{create: c, fields: {a: {type: string, merge: text}, b: string}}]}
  - {version: 2, steps: [{merge: c, from: [a, b], into: w, separator: ","}]}
vectors:
  a part that has merged keeps its place before one that stands as written:
    - v1 creates: {a: pump, b: open}
    - ana goes offline
    - bo v1 writes: {a: old pump}
    - ana v1 writes: {a: pump leaks, b: done}
    - v2 reads: {w: "old pump leaks,done"}
    - v1 keeps: [v1 a, v1 b]
---
about: an HTTP writer
migrations:
  - {version: 1, steps: [{create: c, fields: {s: string, n: {type: int, merge: sum}, l: {type: list, of: {s: string}}}}]}
given:
  - ana v1 creates: {s: x, n: 10, l: [{id: p}]}
vectors:
  with no base it has seen nothing of other writers:
    - api v1 posts: [{op: update, collection: c, id: r, set: {s: y}}]
    - conflicts: [v1 s over v1 s]
    - api v1 posts: [{op: update, collection: c, id: r, set: {s: z}}]
    - conflicts: []
  it has seen what its base holds:
    - api v1 posts: [{op: update, collection: c, id: r, set: {s: y}, base: {s: x}}]
    - conflicts: []
  and has not seen even its own write, unless its base holds that:
    - api v1 posts: [{op: update, collection: c, id: r, set: {s: y}, base: {s: x}}]
    - api v1 posts: [{op: update, collection: c, id: r, set: {s: z}, base: {s: x}}]
    - v1 compares: [{lost: {s: y}, won: {s: z}}]
  a figure with a base is an increment, and one with none is the new figure:
    - api v1 posts: [{op: update, collection: c, id: r, set: {n: 3}, base: {n: 1}}]
    - conflicts: []
    - v1 reads: {n: 12}
    - api v1 posts: [{op: update, collection: c, id: r, set: {n: 3}}]
    - conflicts: [v1 n over v1 n]
    - v1 reads: {n: 3}
  its edit is rejected if all of its records are deleted:
    - ana v1 deletes
    - api v1 posts: [{op: update, collection: c, id: r, set: {s: y}}, {op: update, collection: c.l, id: p, set: {s: y}}]
    - rejected: record_deleted
    - api v1 posts: [{op: create, collection: c.l, id: q, parent: r}]
    - rejected: record_deleted
    - api v1 posts: [{op: restore, collection: c, id: r}, {op: update, collection: c, id: r, set: {s: y}, base: {s: x}}]
    - v1 reads: {s: y}
  but to remove an item again is no fault:
    - ana v1 deletes c.l/p
    - api v1 posts: [{op: delete, collection: c.l, id: p}]
---
about: a sum that starts from a formula
migrations:
  - {version: 1, steps: [{create: c, fields: {planned: int}}]}
  - {version: 2, steps: [{add: c.left, type: int, merge: sum, from: planned}]}
given:
  - v1 creates: {planned: 10}
  - ana goes offline
vectors:
  the formula's value is never merged with:
    - v1 writes: {planned: 15}
    - ana v2 writes: {left: 12}
    - conflicts: []
    - v2 reads: {left: 12}
  two first writes add up:
    - bo v2 writes: {left: 11}
    - ana v2 writes: {left: 12}
    - conflicts: [v2 left over v2 left]
    - v2 reads: {left: 13}
  a write on top of a rejected one starts from the formula:
    - ana v2 edits: [{op: update, collection: c, id: r, set: {left: 500}}, {op: delete, collection: c, id: none}]
    - rejected: record_missing
    - ana v2 increments: {left: 1}
    - v2 reads: {left: 11}
---
about: a sum at the edge of what a number can hold
migrations:
  - {version: 1, steps: [{create: c, fields: {n: {type: number, merge: sum}}}]}
  - {version: 2, steps: [{convert: c.n, to: {n: number}, up: n * 0.0 + 1.0, down: -n}]}
vectors:
  a remainder that overflows is dropped:
    - v1 creates: {n: 1.7e+308}
    - v2 writes: {n: -1.7e+308}
    - v2 reads: {n: -1.7e+308}
---
about: text that has slid from one part to another
migrations:
  - {version: 1, steps: [{create: c, fields: {a: string, b: string}}]}
  - {version: 2, steps: [{merge: c, from: [a, b], into: w, separator: ","}]}
  - {version: 3, steps: [{split: c.w, into: [c, d, e], separator: ","}]}
vectors:
  to clear the whole is a conflict, though every claim on what was typed has since ended:
    - v1 creates: {a: p, b: "q,r,t"}
    - bo goes offline
    - cy v3 writes: {e: s}
    - ana v1 writes: {a: "o,p"}
    - ana v1 writes: {a: null}
    - bo v2 writes: {w: null}
    - v2 compares: [{lost: {w: ",q,s"}, won: {w: null}}]
---
about: a customer whose orders go with it
migrations:
  - {version: 1, steps: [{create: orders, fields: {customer: string, note: string}}]}
  - {version: 2, steps: [{extract: orders, key: customer, into: customers, reference: customer_id}]}
  - {version: 3, steps: [{alter: orders.customer_id, on_delete: cascade}]}
given:
  - v1 creates orders/a: {customer: Wile}
vectors:
  an old app's new order brings it back, with its other orders:
    - ana goes offline
    - v3 deletes customers/Wile
    - v3 lists orders: []
    - ana v1 creates orders/b: {customer: Wile}
    - open conflicts: []
    - v3 lists orders: [a, b]
    - v3 lists customers: [Wile]
    - v3 deletes customers/Wile
    - open conflicts: []
    - v3 lists orders: []
  it is still back when the log has been installed afresh, and after an older delete:
    - bo goes offline
    - v3 deletes customers/Wile
    - v1 creates orders/b: {customer: Wile}
    - back up
    - restore
    - bo v3 deletes customers/Wile
    - rejected: record_in_use
    - v3 lists orders: [a, b]
    - cy v3 deletes customers/Wile
    - open conflicts: []
    - v3 lists orders: []
  an order from the HTTP API brings it back too:
    - v3 deletes customers/Wile
    - api v1 posts: [{op: create, collection: orders, id: b, set: {customer: Wile}}]
    - v3 lists orders: [a, b]
  a change to an order that it hides does not, and is a conflict:
    - ana goes offline
    - v3 deletes customers/Wile
    - ana v1 updates orders/a: {note: late}
    - conflicts: [v3 delete over v1 note]
    - v3 lists orders: []
    - ana v1 creates orders/b: {customer: Wile}
    - open conflicts: []
    - v1 reads orders/a: {note: late}
  a retry of a delete is applied once its author has seen the order:
    - v3 creates customers/Wile: {customer: Wile}
    - bo goes offline
    - v1 creates orders/b: {customer: Wile}
    - bo v3 deletes customers/Wile
    - rejected: record_in_use
    - bo comes back
    - bo retries
    - v3 lists orders: []
  a delete that had not seen an order is rejected:
    - bo goes offline
    - v1 creates orders/b: {customer: Wile}
    - bo v3 deletes customers/Wile
    - rejected: record_in_use
    - open conflicts: []
    - v3 lists orders: [a, b]
---
about: a word that is replaced in two ways
migrations:
  - {version: 1, steps: [{create: c, fields: {notes: {type: string, merge: text}}}]}
given:
  - v1 creates: {notes: Valve is untested}
  - bo goes offline
vectors:
  the first to replace it loses, and her side has the other changes:
    - ana v1 writes: {notes: Valve is safe}
    - cy v1 writes: {notes: Old Valve is safe}
    - bo v1 writes: {notes: Valve 4 is unsafe}
    - v1 compares: [{lost: {notes: Old Valve 4 is safe}, won: {notes: Old Valve 4 is safe unsafe}}]
    - ana keeps the lost side
    - v1 reads: {notes: Old Valve 4 is safe}
    - open conflicts: []
  a third replacement has a conflict only with the second:
    - cy goes offline
    - ana v1 writes: {notes: Valve is safe}
    - bo v1 writes: {notes: Valve is unsafe}
    - cy v1 writes: {notes: Valve is bent}
    - v1 compares: [{lost: {notes: Valve is safe unsafe}, won: {notes: Valve is safe unsafe bent}}]
    - ana keeps the lost side
    - bo comes back
    - bo keeps the lost side
    - v1 reads: {notes: Valve is safe}
    - open conflicts: []
  two equal replacements agree:
    - ana v1 writes: {notes: Valve is safe}
    - bo v1 writes: {notes: Valve is safe now}
    - conflicts: []
  a removal and somebody else's addition are no replacement:
    - ana v1 writes: {notes: Valve is}
    - cy v1 writes: {notes: Valve is new}
    - bo v1 writes: {notes: Valve is unsafe}
    - conflicts: []
  whoever replaced the whole text loses too:
    - api v1 posts: [{op: update, collection: c, id: r, set: {notes: Valve is safe}}]
    - bo v1 writes: {notes: Valve is unsafe}
    - v1 compares: [{lost: {notes: Valve is safe}, won: {notes: Valve is safe unsafe}}]
  to replace a rejected replacement offers what was typed:
    - bo v1 edits: [{op: update, collection: c, id: r, set: {notes: Valve is safe}}, {op: delete, collection: c, id: none}]
    - rejected: record_missing
    - bo v1 writes: {notes: Valve is unsafe}
    - v1 compares: [{lost: {notes: Valve is unsafe}, won: {notes: Valve is untested unsafe}}]
