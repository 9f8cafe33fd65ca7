about: nullable becomes required, with a default
migrations:
  - {version: 1, steps: [{create: c, fields: {n: int}}]}
  - {version: 2, steps: [{alter: c.n, required: true, default: 3}]}
  - {version: 3, steps: [{convert: c.n, to: {twice: int}, up: n * 2, down: twice / 2}]}
vectors:
  a record without a value shows the default, and later lenses receive it:
    - v1 creates: {}
    - v1 reads: {n: null}
    - v2 reads: {n: 3}
    - v3 reads: {twice: 6}
  an old app may still clear it:
    - v2 creates: {n: 7}
    - v1 reads: {n: 7}
    - v1 updates: {n: null}
    - v2 reads: {n: 3}
  a new app may not:
    - v2 creates: {n: null}
    - rejected: invalid
  the two versions write one field:
    - v1 creates: {n: 1}
    - ana goes offline
    - v2 updates: {n: 2}
    - ana v1 updates: {n: 4}
    - conflicts: [v1 n over v2 n]
    - v2 reads: {n: 4}
---
about: a default changes
migrations:
  - {version: 1, steps: [{create: c, fields: {a: {type: int, default: 1}, b: {type: int, default: 1}, d: {type: int, default: 1}}}]}
  - version: 2
    steps:
      - {alter: c.a, default: 5}
      - {alter: c.b, default: null}
      - {convert: c.d, to: {d: {type: int, default: 5}}, up: d, down: d}
vectors:
  records of the old version keep the old default:
    - v1 creates: {}
    - v2 reads: {a: 1, b: 1, d: 1}
  records of the new version get the new one:
    - v2 creates: {}
    - v2 reads: {a: 5, b: null, d: 5}
    - v1 reads: {a: 5, b: 1, d: 5}
  an update writes no default:
    - v1 creates: {}
    - v2 updates: {b: 2}
    - v2 reads: {a: 1, b: 2, d: 1}
---
about: required becomes nullable
migrations:
  - {version: 1, steps: [{create: c, fields: {zoom: {type: number, required: true}}}]}
  - {version: 2, steps: [{alter: c.zoom, required: false, older: 1}]}
vectors:
  old apps read the chosen value for null:
    - v1 creates: {zoom: 4}
    - v2 updates: {zoom: null}
    - v2 reads: {zoom: null}
    - v1 reads: {zoom: 1}
  and for a field that a create left out:
    - v2 creates: {}
    - v2 reads: {zoom: null}
    - v1 reads: {zoom: 1}
  an amendment chooses another:
    - v2 creates: {}
    - amend: {version: 2, steps: [{alter: c.zoom, required: false, older: 2}]}
    - v1 reads: {zoom: 2}
  a rollback keeps what was written:
    - v2 creates: {zoom: 3}
    - roll back: 2
    - v1 reads: {zoom: 3}
---
about: an expression that tests for null
migrations:
  - {version: 1, steps: [{create: c, fields: {x: int, y: {type: int, required: true}, z: string}}]}
  - version: 2
    steps:
      - {convert: c.x, to: {x: {type: int, required: true}}, up: "x == null ? 3 : x", down: x}
      - {convert: c.y, to: {y: int}, up: y, down: "y == null ? -1 : y"}
      - {convert: c.z, to: {z: bool}, up: 'z != "no"', down: 'z ? "yes" : "no"'}
vectors:
  up runs on a field that was never set:
    - v1 creates: {y: 2}
    - v2 reads: {x: 3}
  up runs on a field that is cleared:
    - v1 creates: {x: 8, y: 2}
    - v1 updates: {x: null}
    - v2 reads: {x: 3}
  down runs on a field that is cleared:
    - v2 creates: {x: 1, y: 2}
    - v2 updates: {y: null}
    - v1 reads: {y: -1}
  down runs on a field that a create left out:
    - v2 creates: {x: 1}
    - v1 reads: {y: -1}
    - v2 reads: {y: null}
  one that does not test for null gives null:
    - v1 creates: {y: 2, z: null}
    - v2 reads: {z: null}
    - v2 flags: {}
---
about: a create of a record that exists, after a default has changed
migrations:
  - {version: 1, steps: [{create: c, fields: {title: string, priority: {type: int, default: 3}}}]}
  - {version: 2, steps: [{alter: c.priority, default: 5}]}
vectors:
  it leaves alone the fields that it does not name:
    - v2 creates: {priority: 1}
    - v2 creates: {title: Pump}
    - v2 reads: {title: Pump, priority: 1}
  even if its author had not seen the record:
    - ana goes offline
    - v2 creates: {priority: 1}
    - ana v2 creates: {title: Pump}
    - conflicts: []
    - v2 reads: {title: Pump, priority: 1}
  it can still name the default:
    - v2 creates: {priority: 1}
    - v2 creates: {priority: 5}
    - v2 reads: {priority: 5}
---
about: a default changes in a part and in an entity
migrations:
  - {version: 1, steps: [{create: c, fields: {site: string, note: string, priority: {type: int, default: 3}}}]}
  - version: 2
    steps:
      - {extract: c, fields: [note, priority], into: plans}
      - {extract: c, key: [site], into: sites, reference: site_id}
      - {add: sites.name, type: string}
      - {add: sites.risk, type: int, default: 3}
  - {version: 3, steps: [{alter: plans.priority, default: 5}, {alter: sites.risk, default: 5}]}
given:
  - v1 creates: {site: york, priority: 1}
vectors:
  a create of a part is an update:
    - v3 creates plans/r: {note: Soon}
    - v3 reads plans/r: {priority: 1}
  an update of an entity that was only implied changes nothing else:
    - v3 reads sites/york: {risk: 3}
    - v3 updates sites/york: {name: York}
    - v3 reads sites/york: {risk: 3}
