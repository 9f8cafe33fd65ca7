# What Jazz 2 and Cambria did with migrations like Fernhollow's, and what happens here.
about: failures of other lens systems
migrations: [examples/fernhollow/migrations]
record: inspections/i1
given:
  - v1 creates: {title: Valve 4}
vectors:
  Jazz refused string to enum:
    - v1 writes: {status: Closed}
    - v3 reads: {status: done}
    - v3 writes: {status: open}
    - v1 reads: {status: open}
  Jazz acknowledged an offline v1 address that never appeared at v2:
    - ana goes offline
    - bo v2 writes: {priority: 1}
    - ana v1 writes: {address: "5 High St, Leeds, LS1"}
    - v2 reads: {street: 5 High St, city: Leeds, postcode: LS1, priority: 1}
  Cambria has no split:
    - v2 writes: {street: 5 High St, city: Leeds, postcode: LS1}
    - v1 reads: {address: "5 High St, Leeds, LS1"}
  Cambria has no extract:
    - v1 creates inspections.photos/p1 in i1: {url: a.jpg}
    - v4 reads photos/p1: {inspection_id: i1, url: a.jpg}
  Cambria has no rollback:
    - publish: examples/fernhollow/incident/006-bad.yaml
    - v6 writes: {depth_m: 1.5}
    - amend: examples/fernhollow/incident/006-amended.yaml
    - roll back: 6
    - v5 reads: {depth_cm: 150}
  Cambria threw away a whole patch for an unmapped enum string:
    - v1 writes: {status: ask Sam, notes: Leak at the flange}
    - v3 reads: {status: other, notes: Leak at the flange}
    - v1 reads: {status: ask Sam}
  Cambria turned [A, B, C] into [X, C] after null and then X:
    - v5 writes: {inspectors: [A, B, C]}
    - v1 writes: {inspector: null}
    - v1 writes: {inspector: X}
    - v5 reads: {inspectors: [X, B, C]}
---
about: a list that gained a field
migrations:
  - version: 1
    steps: [{create: c, fields: {photos: {type: list, of: {url: string}}}}]
  - version: 2
    steps: [{add: c.photos.caption, type: string}]
vectors:
  Cambria blanked the captions when an old client rewrote the list:
    - v2 creates: {photos: [{id: p1, url: a.jpg, caption: North}, {id: p2, url: b.jpg, caption: South}]}
    - v1 creates: {photos: [{id: p1, url: a2.jpg}, {id: p2, url: b.jpg}, {id: p3, url: c.jpg}]}
    - v2 reads:
        photos:
          - {id: p1, url: a2.jpg, caption: North}
          - {id: p2, url: b.jpg, caption: South}
          - {id: p3, url: c.jpg, caption: null}
