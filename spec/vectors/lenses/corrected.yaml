about: A change is made in what a wrong lens shows, and the lens is then amended.
migrations:
  - version: 1
    steps:
      - create: c
        fields:
          cm: {type: array, of: number}
          crew: string
          holes: {type: array, of: {name: string, cm: number}}
          notes: {type: string, merge: text}
          pits: {type: map, of: {name: string, cm: number}}
  - version: 2
    steps:
      - {convert: c.cm, to: {m: {type: array, of: number}}, up: 'cm.map(x, x / 10.0)', down: 'm.map(x, x * 10.0)'}
      - {convert: c.crew, to: {members: {type: array, of: string, merge: set}}, up: 'crew.split(",")', down: 'members.join(",")'}
      - convert: c.holes
        to: {shafts: {type: array, of: {name: string, m: number}}}
        up: 'holes.map(h, {"name": dyn(h.name), "m": dyn(h.cm / 10.0)})'
        down: 'shafts.map(s, {"name": dyn(s.name), "cm": dyn(s.m * 10.0)})'
      - {alter: c.notes, from: notes.upperAscii()}
      - {convert: c.pits, from: [cm], to: {m: number}, up: {m: cm / 10.0}, down: {cm: m * 10.0}}
given:
  - office v1 creates:
      cm: [100, 200, 300]
      crew: Ana, Bo, Cy
      holes: [{name: North, cm: 100}, {name: Sotuh, cm: 200}]
      notes: Valve is safe to open
      pits: {a: {name: East, cm: 100}, b: {name: West, cm: 200}}
vectors:
  what was acknowledged stays:
    - ana v2 updates: {m: [10, 30], members: [Ana, " Cy"], shafts: [{name: North, m: 10}, {name: South, m: 20}], notes: VALVE}
    - &amend
      amend:
        version: 2
        steps:
          - {convert: c.cm, to: {m: {type: array, of: number}}, up: 'cm.map(x, x / 100.0)', down: 'm.map(x, x * 100.0)'}
          - {convert: c.crew, to: {members: {type: array, of: string, merge: set}}, up: 'crew.split(", ")', down: 'members.join(", ")'}
          - convert: c.holes
            to: {shafts: {type: array, of: {name: string, m: number}}}
            up: 'holes.map(h, {"name": dyn(h.name), "m": dyn(h.cm / 100.0)})'
            down: 'shafts.map(s, {"name": dyn(s.name), "cm": dyn(s.m * 100.0)})'
          - {alter: c.notes, from: notes.trim()}
          - {convert: c.pits, from: [cm], to: {m: number}, up: {m: cm / 100.0}, down: {cm: m * 100.0}}
    - v1 reads: {cm: [100, 300], crew: "Ana, Cy", holes: [{name: North, cm: 100}, {name: South, cm: 200}], notes: Valve}
    - open conflicts: []
  a typed figure stays as it was typed, and the others are translated anew:
    - ana v2 updates: {m: [30, 10, 2.5, 20]}
    - ana v2 updates: {m: [30, 2.5, 20]}
    - ana v2 updates: {notes: VALVE IS not SAFE TO OPEN}
    - *amend
    - v1 reads: {cm: [300, 250, 200], notes: Valve is not safe to open}
    - open conflicts: []
  a removal merges with a colleague's addition:
    - ana goes offline
    - bo v1 updates: {crew: "Ana, Bo, Cy, Di"}
    - ana v2 updates: {members: [Ana, " Cy"]}
    - *amend
    - v1 reads: {crew: "Ana, Cy, Di"}
    - open conflicts: []
  the winner of a race brings no figure that nobody typed:
    - ana goes offline
    - bo v1 updates: {pits: {a: {name: E, cm: 100}, b: {name: West, cm: 200}}}
    - ana v2 updates: {pits: {a: {name: Eastern, m: 10}, b: {name: West, m: 20}}}
    - *amend
    - v1 reads: {pits: {a: {name: Eastern, cm: 100}, b: {name: West, cm: 200}}}
    - open conflicts: [v2 pits over v1 pits]
  an old app's change is corrected too:
    - ana v2 updates: {m: [4, 5, 6]}
    - bo v1 updates: {cm: [40, 60]}
    - *amend
    - v2 reads: {m: [4, 6]}
    - open conflicts: []
---
about: The wrong lens and the right one cut a text into other pieces.
migrations:
  - {version: 1, steps: [{create: c, fields: {crew: string}}]}
  - {version: 2, steps: [{convert: c.crew, to: {members: {type: array, of: string, merge: set}}, up: 'crew.split(" ")', down: 'members.join(" ")'}]}
given:
  - office v1 creates: {crew: "Ana Li;Bo Wu"}
vectors:
  a removal that has no place is a conflict:
    - ana v2 updates: {members: [Ana, Li;Bo]}
    - &amend
      amend: {version: 2, steps: [{convert: c.crew, to: {members: {type: array, of: string, merge: set}}, up: 'crew.split(";")', down: 'members.join(";")'}]}
    - v2 reads: {members: [Ana Li, Bo Wu]}
    - open conflicts: [v2 members over v2 members]
  an addition needs none:
    - ana v2 updates: {members: [Ana, Li;Bo, Wu, Cy]}
    - *amend
    - v2 reads: {members: [Ana Li, Bo Wu, Cy]}
    - open conflicts: []
