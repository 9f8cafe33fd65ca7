about: One value is written on top of a rejected edit.
migrations:
  - {version: 1, steps: [{create: c, fields: {status: string, n: int, price: decimal, due: date, name: string, rows: {type: array, of: {k: string, remark: string}}}}]}
  - {version: 2, steps: [{split: c.name, into: [first, last], separator: " "}]}
given:
  - v1 creates: {status: not checked, n: 10, price: "1.50", due: "2026-01-01", name: Lee Ada, rows: [{k: seal, remark: worn}]}
  - ana starts a backlog
vectors:
  a text that keeps a rejected word is a conflict:
    - ana v1 edits: [{op: update, collection: c, id: r, set: {status: not checked approved}}, {op: delete, collection: c, id: none}]
    - rejected: record_missing
    - ana v1 updates: {status: not checked approved today}
    - v1 compares: [{lost: {status: not checked}, won: {status: not checked approved today}}]
    - ana comes back
    - ana keeps the lost side
    - v1 reads: {status: not checked}
  so is one that still lacks a word:
    - ana v1 edits: [{op: update, collection: c, id: r, set: {status: checked}}, {op: delete, collection: c, id: none}]
    - rejected: record_missing
    - ana v1 updates: {status: checked today}
    - v1 compares: [{lost: {status: not checked}, won: {status: checked today}}]
  a correction of the rejected word is not:
    - ana v1 edits: [{op: update, collection: c, id: r, set: {status: not chekked}}, {op: delete, collection: c, id: none}]
    - rejected: record_missing
    - ana v1 updates: {status: not tested}
    - conflicts: []
    - v1 reads: {status: not tested}
  nor is another text:
    - ana v1 edits: [{op: update, collection: c, id: r, set: {status: approved}}, {op: delete, collection: c, id: none}]
    - rejected: record_missing
    - ana v1 updates: {status: blocked}
    - conflicts: []
  a space at the end is no word:
    - ana v1 edits: [{op: update, collection: c, id: r, set: {status: "fully approved "}}, {op: delete, collection: c, id: none}]
    - rejected: record_missing
    - ana v1 updates: {status: "still blocked "}
    - conflicts: []
    - v1 reads: {status: "still blocked "}
  a number is chosen whole, even if it goes on from a rejected one:
    - ana v1 edits: [{op: update, collection: c, id: r, set: {n: 500}}, {op: delete, collection: c, id: none}]
    - rejected: record_missing
    - ana v1 updates: {n: 501}
    - conflicts: []
    - v1 reads: {n: 501}
  so is a decimal:
    - ana v1 edits: [{op: update, collection: c, id: r, set: {price: "150"}}, {op: delete, collection: c, id: none}]
    - rejected: record_missing
    - ana v1 updates: {price: "151"}
    - conflicts: []
    - v1 reads: {price: "151"}
  so is a correction of the number:
    - ana v1 edits: [{op: update, collection: c, id: r, set: {n: 500}}, {op: delete, collection: c, id: none}]
    - rejected: record_missing
    - ana v1 updates: {n: 12}
    - conflicts: []
    - v1 reads: {n: 12}
  a date is chosen whole:
    - ana v1 edits: [{op: update, collection: c, id: r, set: {due: "2027-03-01"}}, {op: delete, collection: c, id: none}]
    - rejected: record_missing
    - ana v1 updates: {due: "2027-03-02"}
    - conflicts: []
  a field of an item is doubted too:
    - ana v1 edits: [{op: update, collection: c, id: r, set: {rows: [{k: seal, remark: worn approved}]}}, {op: delete, collection: c, id: none}]
    - rejected: record_missing
    - ana v1 updates: {rows: [{k: seal, remark: worn approved today}]}
    - conflicts: [v1 rows over v1 rows]
    - ana comes back
    - ana keeps the lost side
    - v1 reads: {rows: [{k: seal, remark: worn}]}
  after a rejected swap of two parts, the text stays whole:
    - ana v1 edits: [{op: update, collection: c, id: r, set: {name: Ada Lee}}, {op: delete, collection: c, id: none}]
    - rejected: record_missing
    - ana v1 updates: {name: Ida Lee}
    - v1 compares: [{lost: {name: Lee Ada}, won: {name: Ida Lee}}]
  an amendment finds the conflict again:
    - ana v1 edits: [{op: update, collection: c, id: r, set: {status: not checked approved}}, {op: delete, collection: c, id: none}]
    - rejected: record_missing
    - ana v1 updates: {status: not checked approved today, name: Lea Ada}
    - amend: {version: 2, steps: [{split: c.name, into: [first, last], separator: "-"}]}
    - open conflicts: [v1 status over v1 status]
  another field is not in doubt:
    - ana v1 edits: [{op: update, collection: c, id: r, set: {n: 500}}, {op: delete, collection: c, id: none}]
    - rejected: record_missing
    - ana v1 updates: {status: not checked today}
    - conflicts: []
