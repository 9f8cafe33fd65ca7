about: An old app removes an item, an entry or a member with a value that it cannot show.
migrations:
  - version: 1
    steps:
      - create: c
        fields:
          due: {type: array, of: {text: string}}
          steps: {type: list, of: {text: string}}
          valves: {type: map, of: {text: string}}
  - version: 2
    steps:
      - {add: c.due.photo, type: string}
      - {add: c.steps.photo, type: string}
      - {add: c.steps.photos, type: list, of: {url: string}}
      - {add: c.valves.photo, type: string}
given:
  - bo v2 creates:
      due: [{text: Seal, photo: a.jpg}, {text: Vent}]
      steps: [{id: s, text: Drain, photo: b.jpg}, {id: t, text: Flush}]
      valves: {inlet: {text: Open, photo: c.jpg}, outlet: {text: Shut}}
vectors:
  an item comes back with its photo:
    - ana v1 updates: {due: [{text: Vent}]}
    - conflicts: [v1 due over v2 due]
    - bo keeps the lost side
    - v2 reads: {due: [{text: Seal, photo: a.jpg}, {text: Vent}]}
    - open conflicts: []
  so does an entry:
    - ana v1 deletes c.steps/s
    - conflicts: [v1 delete over v2 photo]
    - bo keeps the lost side
    - v2 reads c.steps/s: {text: Drain, photo: b.jpg}
    - open conflicts: []
  and an entry whose list the old app lacks:
    - bo v2 creates c.steps.photos/p in t: {url: d.jpg}
    - ana v1 deletes c.steps/t
    - bo keeps the lost side
    - v2 reads c.steps/t: {photos: [{id: p, url: d.jpg}]}
  a member comes back beside the remover's other changes:
    - ana v1 updates: {valves: {outlet: {text: Ajar}, bypass: {text: Open}}}
    - conflicts: [v1 valves over v2 valves]
    - bo keeps the lost side
    - v2 reads: {valves: {inlet: {text: Open, photo: c.jpg}, outlet: {text: Ajar}, bypass: {text: Open}}}
    - open conflicts: []
  a program's removal is the same:
    - ana v1 posts: [{op: update, collection: c, id: r, set: {due: [{text: Vent}]}}]
    - conflicts: [v1 due over v2 due]
  there is no conflict over what has no such value:
    - ana v1 updates: {due: [{text: Seal}], valves: {inlet: {text: Open}}}
    - ana v1 deletes c.steps/t
    - open conflicts: []
  nor if the remover's version shows it:
    - ana v2 updates: {due: [], valves: {}}
    - ana v2 deletes c.steps/s
    - open conflicts: []
  nor if the whole record is deleted:
    - ana v1 deletes
    - open conflicts: []
  a second removal is no second conflict:
    - cy goes offline
    - ana v1 updates: {due: [{text: Vent}]}
    - ana v1 deletes c.steps/s
    - cy v1 updates: {due: [{text: Vent}]}
    - conflicts: []
    - cy v1 deletes c.steps/s
    - conflicts: []
  a value that only retired versions show does not count:
    - publish: {version: 3, steps: [{remove: c.due.photo}, {remove: c.steps.photo}, {remove: c.steps.photos}, {remove: c.valves.photo}]}
    - bo v2 creates c.steps.photos/p in t: {url: d.jpg}
    - retire: 2
    - ana v1 updates: {due: [], valves: {}}
    - ana v1 deletes c.steps/s
    - ana v3 deletes c.steps/t
    - open conflicts: []
  one that a withdrawn version shows does, since its apps go on syncing:
    - roll back: 2
    - ana v1 updates: {due: [{text: Vent}]}
    - conflicts: [v1 due over v2 due]
---
about: A retired field counts if a version in use computes another from it.
migrations:
  - version: 1
    steps: [{create: c, fields: {steps: {type: list, of: {text: string}}}}]
  - version: 2
    steps: [{add: c.steps.mm, type: int}]
  - version: 3
    steps: [{convert: c.steps, from: [mm], to: {cm: int}, up: mm / 10, down: cm * 10}]
given:
  - bo v2 creates: {steps: [{id: s, text: Drain, mm: 25}]}
  - retire: 2
vectors:
  the oldest app cannot show the result:
    - ana v1 deletes c.steps/s
    - conflicts: [v1 delete over v2 mm]
  the newest shows all that anybody still sees:
    - ana v3 deletes c.steps/s
    - conflicts: []
---
about: So it does if a formula reads it.
migrations:
  - version: 1
    steps:
      - create: c
        fields:
          due: {type: array, of: {text: string}}
          steps: {type: list, of: {text: string}}
          valves: {type: map, of: {text: string}}
  - version: 2
    steps:
      - {add: c.due.mm, type: int}
      - {add: c.steps.mm, type: int}
      - {add: c.steps.code, type: string}
      - {add: c.valves.mm, type: int}
  - version: 3
    steps:
      - {add: c.due_mm, type: int, from: "due.map(i, i.mm).sum()"}
      - {add: c.steps_mm, type: int, from: "steps.mm.sum()"}
      - {add: c.inlet_mm, type: int, from: 'valves["inlet"].mm'}
      - {remove: c.due.mm}
      - {remove: c.steps.mm}
      - {remove: c.steps.code}
      - {remove: c.valves.mm}
given:
  - bo v2 creates:
      due: [{text: Seal, mm: 1}]
      steps: [{id: s, text: Drain, mm: 2}, {id: t, text: Flush, code: F}]
      valves: {inlet: {text: Open, mm: 3}}
  - retire: 2
  - v3 reads: {due_mm: 1, steps_mm: 2, inlet_mm: 3}
vectors:
  in an item:
    - ana v3 updates: {due: []}
    - ana keeps the lost side
    - v3 reads: {due_mm: 1}
  in an entry:
    - ana v3 deletes c.steps/s
    - ana keeps the lost side
    - v3 reads: {steps_mm: 2}
  in a member:
    - ana v3 updates: {valves: {}}
    - ana keeps the lost side
    - v3 reads: {inlet_mm: 3}
  one that it does not read makes no conflict:
    - ana v3 deletes c.steps/t
    - conflicts: []
---
about: An old app has as one value what a newer one has as items.
migrations:
  - version: 1
    steps: [{create: c, fields: {names: string}}]
  - version: 2
    steps:
      - convert: c.names
        to: {crew: {type: array, of: {name: string}}}
        up: 'names.split(",").map(n, {"name": n})'
        down: 'crew.map(m, m.name).join(",")'
      - {add: c.crew.phone, type: string}
given:
  - bo v2 creates: {crew: [{name: Al, phone: "555"}, {name: Cy}]}
vectors:
  to take an item out of that value is a removal too:
    - ana v1 updates: {names: Cy}
    - v2 reads: {crew: [{name: Cy}]}
    - bo keeps the lost side
    - v2 reads: {crew: [{name: Al, phone: "555"}, {name: Cy}]}
  one with no hidden value goes with no conflict:
    - ana v1 updates: {names: Al}
    - conflicts: []
