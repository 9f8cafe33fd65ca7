about: A sum that is null shows a figure in another version.
migrations:
  - {version: 1, steps: [{create: c, fields: {n: {type: int, merge: sum}, m: {type: int, merge: sum}, k: {type: int, merge: sum, required: true}}}]}
  - version: 2
    steps:
      - {alter: c.n, default: 5}
      - {alter: c.m, from: "m == null ? 1 : m"}
      - {alter: c.k, required: false, older: 1}
given:
  - v1 creates: {k: 3}
vectors:
  a figure that is typed over it reads as typed:
    - v2 updates: {n: 41, m: 41, k: null}
    - v1 updates: {k: 41}
    - v1 reads: {n: 41, m: 41, k: 41}
    - v2 reads: {n: 41, m: 41, k: 41}
    - open conflicts: []
  increments start from it:
    - v2 updates: {k: null}
    - ana goes offline
    - v2 increments: {n: 2, m: 2}
    - v1 increments: {k: 2}
    - ana v2 increments: {n: 1, m: 1}
    - v2 reads: {n: 8, m: 4, k: 3}
    - open conflicts: []
---
about: A sum is empty.
migrations:
  - {version: 1, steps: [{create: c, fields: {n: {type: int, merge: sum}}}]}
given:
  - v1 creates: {n: null}
vectors:
  an increment leaves out a rejected one:
    - ana starts a backlog
    - ana v1 edits: [{op: update, collection: c, id: r, set: {n: 500}}, {op: delete, collection: c, id: none}]
    - rejected: record_missing
    - ana v1 increments: {n: 2}
    - v1 reads: {n: 2}
    - ana retries
    - v1 reads: {n: 502}
    - open conflicts: []
  increments that return from a restore in another order count once:
    - back up
    - ana v1 increments: {n: 12}
    - bo v1 increments: {n: 2}
    - restore
    - bo comes back
    - ana comes back
    - v1 reads: {n: 14}
    - open conflicts: []
  so do typed figures:
    - back up
    - ana v1 updates: {n: 12}
    - bo v1 updates: {n: 14}
    - restore
    - bo comes back
    - ana comes back
    - v1 reads: {n: 14}
  an increment that had not seen it cleared adds only its amount, and the clearer is told:
    - v1 updates: {n: 10}
    - ana goes offline
    - bo v1 updates: {n: null}
    - ana v1 increments: {n: 2}
    - v1 compares: [{lost: {n: null}, won: {n: 2}}]
---
about: An increment starts from what the formula gives on the edits that its author had seen.
migrations:
  - {version: 1, steps: [{create: c, fields: {hours: int}}]}
  - {version: 2, steps: [{add: c.minutes, type: int, merge: sum, from: hours * 6}]}
given:
  - v1 creates: {hours: 2}
  - ana goes offline
vectors:
  so a racing change to the input does not count if it arrives first:
    - v1 updates: {hours: 5}
    - ana v2 increments: {minutes: 15}
    - v2 reads: {minutes: 27, hours: 5}
  nor if it arrives last:
    - ana v2 increments: {minutes: 15}
    - v1 updates: {hours: 5}
    - v2 reads: {minutes: 27, hours: 5}
  but one that its author had seen does:
    - v1 updates: {hours: 5}
    - v2 increments: {minutes: 15}
    - v2 reads: {minutes: 45, hours: 5}
  whatever base a program gives:
    - api v2 posts: [{op: update, collection: c, id: r, set: {minutes: 5}, base: {minutes: 0}}]
    - v2 reads: {minutes: 17}
  if the formula has been amended:
    - amend: {version: 2, steps: [{add: c.minutes, type: int, merge: sum, from: hours * 60}]}
    - ana v2 increments: {minutes: 15}
    - v2 reads: {minutes: 135}
  an amendment repairs it from the record as it was:
    - v2 increments: {minutes: 15}
    - v1 updates: {hours: 5}
    - v2 increments: {minutes: 1}
    - amend: {version: 2, steps: [{add: c.minutes, type: int, merge: sum, from: hours * 60}]}
    - v2 reads: {minutes: 136}
    - open conflicts: []
  but it leaves a figure that somebody has typed since:
    - v2 increments: {minutes: 15}
    - v2 updates: {minutes: 135}
    - amend: {version: 2, steps: [{add: c.minutes, type: int, merge: sum, from: hours * 60}]}
    - v2 reads: {minutes: 135}
  it repairs one whose formula reads a field that is amended:
    - publish: {version: 3, steps: [{add: c.left, type: int, merge: sum, from: minutes}]}
    - v3 increments: {left: -5}
    - amend: {version: 2, steps: [{add: c.minutes, type: int, merge: sum, from: hours * 60}]}
    - v3 reads: {left: 115}
---
about: Two people type figures over one sum.
migrations:
  - {version: 1, steps: [{create: c, fields: {n: {type: int, merge: sum}}}]}
given:
  - v1 creates: {n: 500}
  - bo goes offline
vectors:
  two recounts that would take it below zero are a conflict, which offers the count:
    - ana v1 updates: {n: 12}
    - bo v1 updates: {n: 12}
    - v1 compares: [{lost: {n: 12}, won: {n: -476}}]
    - ana keeps the lost side
    - v1 reads: {n: 12}
  so are those of two programs:
    - ana v1 posts: [{op: update, collection: c, id: r, set: {n: 12}, base: {n: 500}}]
    - api v1 posts: [{op: update, collection: c, id: r, set: {n: 11}, base: {n: 500}}]
    - v1 compares: [{lost: {n: 11}, won: {n: -477}}]
  so is one that meets the office's figure, with an increment between them:
    - api v1 posts: [{op: update, collection: c, id: r, set: {n: 12}}]
    - ana v1 increments: {n: 5}
    - bo v1 updates: {n: 12}
    - v1 compares: [{lost: {n: 12}, won: {n: -471}}]
  so is a recount of what an unseen increment has left:
    - ana v1 increments: {n: -488}
    - bo v1 updates: {n: 12}
    - v1 compares: [{lost: {n: 12}, won: {n: -476}}]
  so is a recount of what an unseen clearing has left, although the author's own increment has replaced that:
    - bo starts a backlog
    - ana v1 updates: {n: null}
    - bo v1 increments: {n: 5}
    - bo v1 updates: {n: 12}
    - v1 reads: {n: -488}
    - v1 compares: [{lost: {n: 12}, won: {n: -488}}]
  a backlog has that conflict once, and it offers the last figure:
    - bo starts a backlog
    - ana v1 updates: {n: 12}
    - bo v1 updates: {n: 12}
    - v1 compares: [{lost: {n: 12}, won: {n: -476}}]
    - bo v1 updates: {n: 10}
    - v1 compares: [{lost: {n: 10}, won: {n: -478}}]
  two typed figures that stay above zero are a conflict too, and both differences count until it is settled:
    - ana v1 updates: {n: 300}
    - bo v1 updates: {n: 300}
    - v1 compares: [{lost: {n: 300}, won: {n: 100}}]
    - v1 reads: {n: 100}
    - ana keeps the lost side
    - v1 reads: {n: 300}
  so are two that raise it, once for a backlog:
    - bo starts a backlog
    - ana v1 updates: {n: 700}
    - bo v1 updates: {n: 700}
    - v1 compares: [{lost: {n: 700}, won: {n: 900}}]
    - bo v1 updates: {n: 701}
    - bo v1 increments: {n: 1}
    - bo v1 updates: {n: 710}
    - v1 compares: [{lost: {n: 710}, won: {n: 910}}]
    - open conflicts: [v1 n over v1 n]
    - ana keeps the lost side
    - v1 reads: {n: 710}
    - open conflicts: []
  so is a lower figure beside a higher one, whatever increments follow that:
    - ana v1 updates: {n: 510}
    - ana v1 increments: {n: 1}
    - bo v1 updates: {n: 300}
    - v1 compares: [{lost: {n: 300}, won: {n: 311}}]
  so is a typed figure that meets a count with no base:
    - api v1 posts: [{op: update, collection: c, id: r, set: {n: 300}}]
    - bo v1 updates: {n: 300}
    - v1 compares: [{lost: {n: 300}, won: {n: 100}}]
  so is one that mends a total which somebody has just mended:
    - ana v1 updates: {n: 300}
    - bo v1 updates: {n: 300}
    - cy goes offline
    - ana keeps the lost side
    - cy v1 updates: {n: 300}
    - v1 compares: [{lost: {n: 300}, won: {n: 500}}]
  a figure that was on show is no rival, although its author's later increment was not:
    - ana v1 updates: {n: 400}
    - cy goes offline
    - ana v1 increments: {n: -10}
    - cy v1 updates: {n: 300}
    - conflicts: []
    - v1 reads: {n: 290}
  a program's change from a base is a difference, before or after a typed figure:
    - api v1 posts: [{op: update, collection: c, id: r, set: {n: 490}, base: {n: 500}}]
    - bo v1 updates: {n: 490}
    - conflicts: []
    - api v1 posts: [{op: update, collection: c, id: r, set: {n: 480}, base: {n: 490}}]
    - conflicts: []
    - v1 reads: {n: 470}
  two withdrawals by increment are no conflict:
    - ana v1 increments: {n: -200}
    - bo v1 increments: {n: -200}
    - conflicts: []
    - v1 reads: {n: 100}
  nor is one typed figure among increments, which gives one total whatever it meant:
    - ana v1 increments: {n: -200}
    - bo v1 updates: {n: 300}
    - conflicts: []
    - v1 reads: {n: 100}
  nor is an increment that overdraws it:
    - ana v1 updates: {n: 12}
    - bo v1 increments: {n: -20}
    - conflicts: []
    - v1 reads: {n: -8}
  nor are two who each take the last few:
    - v1 updates: {n: 2}
    - cy goes offline
    - ana v1 increments: {n: -2}
    - cy v1 increments: {n: -2}
    - conflicts: []
    - v1 reads: {n: -2}
---
about: A recount takes a sum below zero by less than one of its author's units.
migrations:
  - {version: 1, steps: [{create: c, fields: {items: {type: int, merge: sum}}}]}
  - {version: 2, steps: [{convert: c.items, to: {boxes: int}, up: items / 12, down: boxes * 12}]}
given:
  - v1 creates: {items: 29}
  - bo goes offline
  - ana v1 updates: {items: 17}
  - bo v2 updates: {boxes: 0}
vectors:
  its conflict is in units that show the overdraft:
    - v1 compares: [{lost: {items: 0}, won: {items: -7}}]
  its author's keep mends it:
    - bo comes back
    - bo keeps the lost side
    - v1 reads: {items: 0}
    - open conflicts: []
  so does a colleague's:
    - v1 reads: {items: -7}
    - ana keeps the lost side
    - v1 reads: {items: 0}
    - open conflicts: []
---
about: Somebody writes a figure over a sum that a wrong lens shows.
migrations:
  - {version: 1, steps: [{create: c, fields: {cm: {type: number, merge: sum}}}]}
  - {version: 2, steps: [{convert: c, from: [cm], to: {m: number}, up: {m: cm / 10.0}, down: {cm: m * 10.0}}]}
given:
  - v1 creates: {cm: 200}
vectors:
  the true figure stands:
    - api v2 posts: [{op: update, collection: c, id: r, set: {m: 2}, base: {m: 20}}]
    - amend: {version: 2, steps: [{convert: c, from: [cm], to: {m: number}, up: {m: cm / 100.0}, down: {cm: m * 100.0}}]}
    - v1 reads: {cm: 200}
    - open conflicts: []
  so it does if it arrives after the amendment:
    - amend: {version: 2, steps: [{convert: c, from: [cm], to: {m: number}, up: {m: cm / 100.0}, down: {cm: m * 100.0}}]}
    - api v2 posts: [{op: update, collection: c, id: r, set: {m: 2}, base: {m: 20}}]
    - v1 reads: {cm: 200}
    - open conflicts: []
  or follows an increment, however often it is repaired:
    - v2 increments: {m: 1}
    - v2 updates: {m: 3}
    - amend: {version: 2, steps: [{convert: c, from: [cm], to: {m: number}, up: {m: cm / 50.0}, down: {cm: m * 50.0}}]}
    - amend: {version: 2, steps: [{convert: c, from: [cm], to: {m: number}, up: {m: cm / 100.0}, down: {cm: m * 100.0}}]}
    - v1 reads: {cm: 300}
    - open conflicts: []
  an addition that it had not seen is the lost side of a conflict:
    - ana goes offline
    - bo v1 increments: {cm: 50}
    - ana v2 updates: {m: 2}
    - amend: {version: 2, steps: [{convert: c, from: [cm], to: {m: number}, up: {m: cm / 100.0}, down: {cm: m * 100.0}}]}
    - v1 reads: {cm: 200}
    - bo keeps the lost side
    - v1 reads: {cm: 250}
  a program's increment from zero is added:
    - api v2 posts: [{op: update, collection: c, id: r, set: {m: 2}, base: {m: 0}}]
    - amend: {version: 2, steps: [{convert: c, from: [cm], to: {m: number}, up: {m: cm / 100.0}, down: {cm: m * 100.0}}]}
    - v1 reads: {cm: 400}
    - open conflicts: []
---
about: The figure of a sum came with a create that a colleague had not seen.
migrations:
  - {version: 1, steps: [{create: c, fields: {n: {type: int, merge: sum}}}]}
given:
  - bo starts a backlog
  - ana v1 creates: {n: 500}
vectors:
  the conflict of a second create offers its backlog's last figure:
    - bo v1 creates: {n: 300}
    - v1 compares: [{lost: {n: 300}, won: {n: 800}}]
    - bo v1 updates: {n: 310}
    - v1 compares: [{lost: {n: 310}, won: {n: 810}}]
    - open conflicts: [v1 n over v1 n]
    - ana keeps the lost side
    - v1 reads: {n: 310}
  a figure that is typed after a second create races it, whatever increments have followed:
    - ana v1 increments: {n: 1}
    - bo v1 creates: {}
    - bo v1 updates: {n: 300}
    - v1 compares: [{lost: {n: 300}, won: {n: 801}}]
    - bo v1 updates: {n: 310}
    - v1 compares: [{lost: {n: 310}, won: {n: 811}}]
    - open conflicts: [v1 n over v1 n]
  an increment after a second create does not:
    - bo v1 creates: {}
    - bo v1 increments: {n: 5}
    - conflicts: []
    - v1 reads: {n: 505}
