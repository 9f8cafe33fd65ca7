# Stories for spec/rules.md, on Fernhollow's five versions and any `further` migrations.
#
# Each edit is [subject, version, ops, verdict]. A verdict is `allowed`, `refused RULE` or `held RULE`, worked out from
# the text of the specification. Only an allowed edit is applied. An op is on inspections/i unless it says otherwise.
# sue has the claim role: supervisor, tom has role: technician, and root is an admin.

- about: ownership holds at every version, for lists too
  rules: |
    version: 1
    rules:
      - {name: sign, collection: inspections, on: create, allow: after.inspector == auth.sub}
      - {name: own, collection: inspections, on: [update, delete], allow: before.inspector == auth.sub || auth.role == "supervisor"}
  edits:
    - [tom, 1, [{op: create, set: {title: t, inspector: ana}}], refused sign]
    - [ana, 5, [{op: create, set: {title: t, inspectors: [ana, tom]}}], allowed]
    - [tom, 3, [{op: update, set: {priority: 1}}], refused own] # a field that version 1 has never heard of
    - [tom, 1, [{op: create, set: {title: mine, inspector: tom}}], refused own] # the record exists
    - [bob, 1, [{op: delete}], refused own] # who has no role at all
    - [tom, 4, [{op: create, collection: photos, id: p, set: {inspection_id: i}}], refused own]
    - [ana, 4, [{op: create, collection: photos, id: p, set: {inspection_id: i}}], allowed]
    - [tom, 1, [{op: create, id: j, set: {title: t, inspector: tom, photos: [{id: q, url: u}]}}], allowed]
    - [tom, 4, [{op: update, collection: photos, id: p, set: {inspection_id: j}}], refused own] # out of ana's
    - [tom, 4, [{op: update, collection: photos, id: q, set: {inspection_id: i}}], refused own] # into ana's
    - [ana, 1, [{op: update, set: {inspector: tom}}, {op: update, set: {notes: late}}], refused own]
    - [sue, 5, [{op: update, set: {inspectors: [tom]}}], allowed]
    - [tom, 2, [{op: delete}], allowed]
    - [ana, 1, [{op: restore}, {op: update, set: {inspector: ana}}], refused sign]
    - [root, 1, [{op: restore}], allowed]

- about: a guarded field cannot be reached through a lens
  rules: |
    version: 3
    rules:
      - {name: approve, collection: inspections, fields: status, allow: auth.role == "supervisor"}
      - {name: city, collection: inspections, on: update, fields: [city], allow: "false"}
  edits:
    - [tom, 1, [{op: create, set: {title: t, status: Closed}}], refused approve]
    - [tom, 1, [{op: create, set: {title: t, address: "4 Mill Lane, York, YO1"}}], allowed]
    - [tom, 1, [{op: update, set: {address: "5 Mill Lane, York, YO1"}}], allowed]
    - [tom, 1, [{op: update, set: {address: "5 Mill Lane, Hull, YO1"}}], refused city]
    - [tom, 5, [{op: update, set: {site: {city: Hull}}}], refused city]
    - [sue, 1, [{op: update, set: {status: in progress}}], allowed]
    - [tom, 3, [{op: update, set: {status: in_progress, notes: n}}], allowed] # it does not change
    - [tom, 5, [{op: update, set: {status: escalated}}], refused approve] # though version 3 would see no change
    - [sue, 1, [{op: update, set: {status: ask Sam}}], allowed]
    - [tom, 1, [{op: update, set: {status: GAS LEAK}}], refused approve] # nor here: both are `other`

- about: a value is valid in the rule's own units, for admins too, and an absent one is not invalid
  rules: |
    version: 5
    rules:
      - {name: pressure, collection: inspections, valid: pressure_kpa >= 0.0 && pressure_kpa < 1000.0}
      - {name: open, collection: inspections, valid: status != "done" || notes != null}
      - {name: https, collection: photos, valid: url.startsWith("https:")}
  edits:
    - [tom, 1, [{op: create, set: {title: t}}], allowed]
    - [tom, 1, [{op: update, set: {pressure_psi: 145}}], allowed]
    - [tom, 1, [{op: update, set: {pressure_psi: 146}}], refused pressure]
    - [root, 5, [{op: update, set: {pressure_kpa: -1000000000}}], refused pressure]
    - [tom, 2, [{op: update, set: {status: complete}}], refused open]
    - [tom, 2, [{op: update, set: {status: GAS LEAK}}], allowed] # the fallback is a value like any other
    - [tom, 2, [{op: update, set: {status: complete, notes: sealed}}], allowed]
    - [tom, 2, [{op: update, set: {notes: null}}], refused open]
    - [tom, 1, [{op: create, collection: inspections.photos, id: p, parent: i, set: {url: "http:"}}], refused https]

- about: a rule reads its record's parent, and can guard a list
  rules: |
    version: 3
    rules:
      - {name: sealed, collection: inspections.photos, allow: parent.status != "done"}
      - {name: photos, collection: inspections, fields: photos, allow: has(auth.role)}
  edits:
    - [bob, 1, [{op: create, set: {title: t, photos: [{id: p, url: u}]}}], refused photos]
    - [bob, 1, [{op: create, set: {title: t}}], allowed]
    - [tom, 1, [{op: create, collection: inspections.photos, id: p, parent: i}], allowed]
    - [tom, 1, [{op: update, set: {status: done}}, {op: delete, collection: inspections.photos, id: p}], refused sealed]
    - [tom, 1, [{op: delete, collection: inspections.photos, id: p}, {op: update, set: {status: done}}], allowed]

- about: an edit is held if a lens or the rule fails, unless the rest of the rule decides
  further: [examples/fernhollow/incident/006-amended.yaml]
  rules: |
    version: 6
    rules:
      - {name: north, collection: inspections, fields: lat, on: [create, update], allow: after.lat > 50.0 || auth.role == "supervisor"}
      - {name: risk, collection: inspections, fields: risk, on: update, allow: 100 / after.risk > 1}
      - {name: title, collection: inspections, valid: title != ""}
  edits:
    - [tom, 1, [{op: create, set: {title: t, location: "54,-1"}}], allowed]
    - [tom, 1, [{op: update, set: {location: by the old oak}}], held north]
    - [tom, 1, [{op: update, set: {location: by the old oak, title: ""}}], refused title]
    - [sue, 1, [{op: update, set: {location: by the old oak}}], allowed]
    - [tom, 1, [{op: update, set: {notes: n}}], allowed]
    - [tom, 1, [{op: update, set: {location: "53,-1"}}], allowed]
    - [tom, 6, [{op: update, set: {risk: 0}}], held risk]

- about: a rule whose field has gone holds what could be its replacement, and no more
  further:
    - '{version: 6, steps: [{remove: inspections.priority}, {add: inspections.urgency, type: int}]}'
  rules: |
    version: 5
    rules:
      - {name: priority, collection: inspections, on: update, fields: priority, allow: auth.role == "supervisor"}
  edits:
    - [tom, 6, [{op: create, set: {title: t}}], allowed]
    - [tom, 6, [{op: update, set: {notes: n}}], allowed]
    - [tom, 6, [{op: update, set: {urgency: 1}}], held priority]
    - [sue, 2, [{op: update, set: {priority: 1}}], held priority]

- about: a rule reads values as its own version spells them
  further:
    - '{version: 6, steps: [{alter: inspections.title, from: title.lowerAscii()}]}'
  rules: |
    version: 5
    rules:
      - {name: sign, collection: inspections, on: create, allow: after.title == auth.sub}
      - {name: close, collection: inspections, on: update, fields: title, allow: after.title != "done"}
  edits:
    - [Ana, 5, [{op: create, set: {title: Ana}}], allowed] # although version 6 shows "ana"
    - [Ana, 5, [{op: update, set: {title: DONE}}], allowed]
    - [Ana, 6, [{op: update, set: {title: open}}], allowed]
    - [Ana, 6, [{op: update, set: {title: done}}], refused close]

- about: an item that an old app takes out of a list is deleted, and one that it puts in is created
  further:
    - "{version: 6, steps: [{create: readings, fields: {of: string}}]}"
    - "{version: 7, steps: [{embed: readings, into: inspections, parent: of}]}"
  rules: |
    version: 7
    rules:
      - {name: keep, collection: inspections.readings, on: delete, allow: auth.role == "supervisor"}
      - {name: add, collection: inspections.readings, on: create, allow: has(auth.role)}
  edits:
    - [tom, 6, [{op: create, set: {title: t}}, {op: create, id: k, set: {title: t}}], allowed]
    - [tom, 6, [{op: create, collection: readings, id: r, set: {of: i}}], allowed]
    - [tom, 6, [{op: update, collection: readings, id: r, set: {of: null}}], refused keep]
    - [tom, 6, [{op: update, collection: readings, id: r, set: {of: nowhere}}], refused keep]
    - [tom, 6, [{op: update, collection: readings, id: r, set: {of: k}}], refused keep]
    - [sue, 6, [{op: update, collection: readings, id: r, set: {of: k}}], allowed]
    - [sue, 6, [{op: update, collection: readings, id: r, set: {of: null}}], allowed]
    - [bob, 6, [{op: update, collection: readings, id: r, set: {of: i}}], refused add]

- about: an item that an old app makes before its parent, or after the parent's delete, is still a change to the list
  further:
    - "{version: 6, steps: [{create: readings, fields: {of: string}}]}"
    - "{version: 7, steps: [{embed: readings, into: inspections, parent: of}]}"
  rules: |
    version: 7
    rules:
      - {name: sign, collection: inspections, on: create, allow: after.title == auth.sub}
      - {name: list, collection: inspections, fields: readings, allow: has(auth.role)}
  edits:
    - [bob, 6, [{op: create, collection: readings, id: r, set: {of: i}}, {op: create, set: {title: bob}}], refused list]
    - [bob, 6, [{op: create, collection: readings, id: r, set: {of: i}}], refused list]
    - [tom, 6, [{op: create, collection: readings, id: r, set: {of: i}}], allowed] # sign has nothing to read yet
    - [tom, 6, [{op: create, set: {title: tom}}], allowed]
    - [tom, 6, [{op: create, collection: readings, id: s, set: {of: k}}, {op: create, id: k, set: {title: tom}}], allowed]
    - [tom, 6, [{op: delete}], allowed]
    - [bob, 6, [{op: create, collection: readings, id: t, set: {of: i}}], refused list]

- about: a part is created when it is filled in, and deleted when it is cleared
  further:
    - "{version: 6, steps: [{add: inspections.cost, type: int}, {add: inspections.payer, type: string, default: us}]}"
    - "{version: 7, steps: [{extract: inspections, fields: [cost, payer], into: bills, parent: of}]}"
  rules: |
    version: 7
    rules:
      - {name: keep, collection: bills, on: delete, allow: auth.role == "supervisor"}
      - {name: add, collection: bills, on: create, allow: has(auth.role)}
  edits:
    - [bob, 6, [{op: create, set: {title: t}}], allowed]
    - [bob, 7, [{op: create, collection: bills, set: {cost: 90}}], refused add]
    - [bob, 6, [{op: update, set: {payer: them}}], refused add]
    - [tom, 7, [{op: create, collection: bills, set: {cost: 90}}], allowed]
    - [bob, 7, [{op: update, collection: bills, set: {cost: 80}}], allowed]
    - [tom, 7, [{op: delete, collection: bills}], refused keep]
    - [tom, 6, [{op: update, set: {cost: null}}], refused keep]
    - [sue, 7, [{op: delete, collection: bills}], allowed]

- about: an item that leaves its list for none is judged with the parent that it leaves
  further:
    - "{version: 6, steps: [{create: readings, fields: {of: string}}]}"
    - "{version: 7, steps: [{embed: readings, into: inspections, parent: of}]}"
  rules: |
    version: 7
    rules:
      - {name: own, collection: inspections.readings, on: [create, delete], allow: parent.title == auth.sub}
  edits:
    - [tom, 6, [{op: create, set: {title: tom}}, {op: create, collection: readings, id: r, set: {of: i}}], allowed]
    - [bob, 6, [{op: update, collection: readings, id: r, set: {of: null}}], refused own]
    - [tom, 6, [{op: update, collection: readings, id: r, set: {of: null}}], allowed]
    - [bob, 6, [{op: update, collection: readings, id: r, set: {of: i}}], refused own]
    - [tom, 6, [{op: update, collection: readings, id: r, set: {of: i}}], allowed]

- about: a part with a required field, a sum and an array is blank under any of its names
  further:
    - "{version: 6, steps: [{create: jobs, fields: {name: string, cost: {type: int, required: true}, tags: {type: array, of: string}, n: {type: int, default: 0, merge: sum}}}]}"
    - "{version: 7, steps: [{extract: jobs, fields: [cost, tags, n], into: bills, parent: of}]}"
    - "{version: 8, steps: [{rename: bills.cost, to: price}]}"
  rules: |
    version: 8
    rules:
      - {name: keep, collection: bills, on: delete, allow: auth.role == "supervisor"}
      - {name: add, collection: bills, on: create, allow: has(auth.role)}
  edits:
    - [bob, 7, [{op: create, collection: jobs, set: {name: t}}], allowed]
    - [bob, 6, [{op: create, collection: jobs, id: z, set: {name: t, cost: 4}}], refused add]
    - [bob, 7, [{op: create, collection: bills, set: {cost: 90}}], refused add]
    - [tom, 7, [{op: create, collection: bills, set: {cost: 90, n: 3, tags: [a]}}], allowed]
    - [tom, 8, [{op: delete, collection: bills}], refused keep]
    - [tom, 6, [{op: update, collection: jobs, set: {cost: 0, n: 0, tags: null}}], refused keep]
    - [tom, 6, [{op: update, collection: jobs, set: {cost: 0}}, {op: update, collection: jobs, set: {n: 0, tags: null}}], refused keep]
    - [tom, 6, [{op: update, collection: jobs, set: {name: u}}], allowed]
    - [sue, 8, [{op: delete, collection: bills}], allowed]
    - [bob, 7, [{op: create, collection: bills, set: {cost: 90}}], refused add]

- about: an item of an item whose parent does not exist yet is a change to that parent
  further:
    - "{version: 6, steps: [{create: readings, fields: {of: string}}, {create: marks, fields: {of: string, n: int}}]}"
    - "{version: 7, steps: [{embed: marks, into: readings, parent: of}, {embed: readings, into: inspections, parent: of}]}"
  rules: |
    version: 7
    rules:
      - {name: list, collection: inspections, fields: readings, allow: has(auth.role)}
  edits:
    - [tom, 6, [{op: create, set: {title: tom}}], allowed]
    - [bob, 6, [{op: create, collection: marks, id: m, set: {of: r}}, {op: create, collection: readings, id: r, set: {of: i}}], refused list]
    - [tom, 6, [{op: create, collection: readings, id: r, set: {of: i}}, {op: create, collection: marks, id: m, set: {of: r}}], allowed]
    - [bob, 6, [{op: update, collection: marks, id: m, set: {of: null}}], refused list]
    - [tom, 6, [{op: create, collection: readings, id: q, set: {of: later}}], allowed]
    - [bob, 6, [{op: create, collection: marks, id: n, set: {of: q}}], refused list]

- about: a rule on the outermost of three lists, or on an item's parent, holds in whatever order an old app makes and moves the items
  further:
    - "{version: 6, steps: [{create: readings, fields: {of: string}}, {create: marks, fields: {of: string}}, {create: dots, fields: {of: string}}]}"
    - "{version: 7, steps: [{embed: dots, into: marks, parent: of}, {embed: marks, into: readings, parent: of}, {embed: readings, into: inspections, parent: of}]}"
  rules: |
    version: 7
    rules:
      - {name: list, collection: inspections, fields: readings, allow: has(auth.role)}
      - {name: own, collection: inspections.readings, on: delete, allow: parent.title == auth.sub}
  edits:
    - [tom, 6, [{op: create, set: {title: tom}}, {op: create, collection: readings, id: r, set: {of: i}}, {op: create, collection: readings, id: q, set: {of: later}}], allowed]
    - [bob, 6, [{op: create, collection: dots, id: d, set: {of: m}}, {op: create, collection: marks, id: m, set: {of: q}}], refused list]
    - [tom, 6, [{op: create, collection: marks, id: m, set: {of: q}}], allowed]
    - [bob, 6, [{op: create, collection: dots, id: d, set: {of: m}}], refused list]
    - [bob, 6, [{op: delete, collection: marks, id: m}], refused list]
    - [bob, 6, [{op: create, collection: marks, id: loose}, {op: create, collection: dots, id: e, set: {of: loose}}], allowed]
    - [bob, 6, [{op: update, collection: marks, id: loose, set: {of: q}}], refused list]
    - [sue, 6, [{op: update, collection: readings, id: r, set: {of: nowhere}}], refused own]
    - [tom, 6, [{op: update, collection: readings, id: r, set: {of: nowhere}}], allowed]

- about: a write to a deleted record is judged as an update, since the record may be restored with it
  rules: |
    version: 3
    rules:
      - {name: approve, collection: inspections, on: update, fields: status, allow: auth.role == "supervisor"}
      - {name: keep, collection: inspections, on: delete, allow: has(auth.role)}
  edits:
    - [tom, 3, [{op: create, set: {title: t}}], allowed]
    - [tom, 3, [{op: delete}], allowed]
    - [tom, 3, [{op: update, set: {status: done}}], refused approve]
    - [bob, 3, [{op: update, set: {notes: n}}], allowed]
    - [bob, 3, [{op: delete}], allowed] # it changes nothing

- about: a rule sees the items of an array without their hidden ids, and judges each array that an item moves between
  further:
    - "{version: 6, steps: [{add: inspections.checks, type: array, of: {label: string}}]}"
    - "{version: 7, steps: [{extract: inspections.checks, into: checks, parent: of}]}"
  rules: |
    version: 6
    rules:
      - {name: few, collection: inspections, valid: size(checks) <= 1}
      - {name: plain, collection: inspections, valid: "checks.all(c, size(c) == 1)"}
  edits:
    - [tom, 6, [{op: create, set: {title: t, checks: [{label: a}]}}], allowed]
    - [tom, 7, [{op: create, collection: checks, id: x, set: {of: i, label: b}}], refused few]
    - [tom, 6, [{op: create, id: k, set: {title: t, checks: []}}], allowed]

- about: what else an op changes as it takes a record across a partition is an update on the side that it leaves
  further:
    - "{version: 6, steps: [{create: jobs, fields: {kind: string, price: int, notes: string}}]}"
    - '{version: 7, steps: [{partition: jobs, into: repairs, where: kind == "repair"}]}'
  rules: |
    version: 7
    rules:
      - {name: price, collection: jobs, fields: price, allow: auth.role == "supervisor"}
      - {name: short, collection: jobs, valid: size(notes) < 3}
      - {name: final, collection: repairs, on: update, allow: "false"}
  edits:
    - [sue, 6, [{op: create, collection: jobs, set: {kind: survey, price: 500}}], allowed]
    - [tom, 6, [{op: update, collection: jobs, set: {kind: repair, price: null}}], refused price]
    - [tom, 6, [{op: update, collection: jobs, set: {kind: repair, notes: sealed}}], allowed]
    - [sue, 6, [{op: update, collection: jobs, set: {kind: survey, notes: n}}], refused final]
    - [root, 6, [{op: update, collection: jobs, set: {notes: n}}], allowed]
    - [sue, 6, [{op: update, collection: jobs, set: {kind: survey}}], allowed]

- about: an item that changes parents leaves one list and enters another
  rules: |
    version: 1
    rules:
      - {name: sealed, collection: inspections.photos, on: [create, delete], allow: parent.title != "sealed"}
  edits:
    - [root, 1, [{op: create, set: {title: sealed, photos: [{id: p, url: u}]}}], allowed]
    - [tom, 1, [{op: create, id: j, set: {title: t, photos: [{id: q, url: u}]}}, {op: create, id: k, set: {title: t}}], allowed]
    - [tom, 4, [{op: update, collection: photos, id: p, set: {inspection_id: j}}], refused sealed]
    - [tom, 4, [{op: update, collection: photos, id: q, set: {inspection_id: i}}], refused sealed]
    - [tom, 4, [{op: update, collection: photos, id: q, set: {inspection_id: k}}], allowed]

- about: so does a child in a collection of its own, but only for the rules that read its parent
  rules: |
    version: 5
    rules:
      - {name: keep, collection: photos, on: delete, allow: "false"}
      - {name: sealed, collection: photos, on: delete, allow: parent.title != "sealed"}
      - {name: named, collection: photos, valid: url != parent.title}
  edits:
    - [tom, 1, [{op: create, set: {title: t, photos: [{id: p, url: u}]}}, {op: create, id: j, set: {title: u}}, {op: create, id: k, set: {title: sealed}}], allowed]
    - [tom, 4, [{op: update, collection: photos, id: p, set: {inspection_id: j}}], refused named]
    - [tom, 4, [{op: update, collection: photos, id: p, set: {inspection_id: k}}], allowed]
    - [tom, 4, [{op: update, collection: photos, id: p, set: {inspection_id: i}}], refused sealed]

- about: a change to a parent must leave its children valid
  rules: |
    version: 5
    rules:
      - {name: named, collection: photos, valid: url != parent.title}
      - {name: far, collection: photos, valid: url != parent.site.city}
      - {name: sealed, collection: photos, on: update, allow: parent.title != "sealed"}
  edits:
    - [tom, 1, [{op: create, set: {title: t, photos: [{id: p, url: u}]}}, {op: create, id: j, set: {title: u}}], allowed]
    - [tom, 1, [{op: update, set: {title: u}}], refused named]
    - [root, 5, [{op: update, set: {title: u}}], refused named]
    - [tom, 1, [{op: update, set: {address: "5 High St, u, LS1"}}], refused far] # through a lens
    - [tom, 1, [{op: update, set: {title: sealed}}], allowed] # only rules about values are asked
    - [tom, 4, [{op: update, set: {title: u}}, {op: update, collection: photos, id: p, set: {url: v}}], allowed]
    - [tom, 4, [{op: create, collection: photos, id: q, set: {inspection_id: i, url: w}}, {op: update, set: {title: w}}], refused named]
    - [tom, 4, [{op: update, set: {title: v}}, {op: delete, collection: photos, id: p}], allowed]
    - [tom, 1, [{op: create, id: k, set: {title: y, photos: [{id: r, url: x}]}}], allowed]
    - [tom, 4, [{op: delete, id: k}], allowed]
    - [tom, 4, [{op: create, id: k, set: {title: x}}], refused named] # it stays deleted, but could be restored
    - [tom, 4, [{op: update, collection: photos, id: r, set: {url: y}}], refused named]
    - [tom, 4, [{op: restore, id: k}], allowed]
    - [tom, 4, [{op: update, id: k, set: {title: z}}, {op: update, collection: photos, id: r, set: {url: y}}, {op: update, id: k, set: {title: y}}], refused named]
