about: A map's members gain an array of objects, which an old app cannot show.
migrations:
  - version: 1
    steps:
      - create: c
        fields:
          rooms: {type: map, of: {floor: int}}
          sites: {type: array, of: {name: string, rooms: {type: map, of: {floor: int}}}}
  - version: 2
    steps:
      - {add: c.rooms.defects, type: array, of: {text: string}}
      - {add: c.sites.rooms.defects, type: array, of: {text: string}}
given:
  - office v1 creates: {rooms: {hall: {floor: 0}, kitchn: {floor: 1}}, sites: [{name: Mill, rooms: {loft: {floor: 2}}}]}
  - ana v2 updates: {rooms: {hall: {floor: 0}, kitchn: {floor: 1, defects: [{text: Gas}]}}}
vectors:
  to correct a key is a conflict, which brings the items back:
    - bo v1 updates: {rooms: {hall: {floor: 0}, kitchen: {floor: 1}}}
    - conflicts: [v1 rooms over v2 rooms]
    - ana keeps the lost side
    - v2 reads: {rooms: {hall: {floor: 0}, kitchen: {floor: 1}, kitchn: {floor: 1, defects: [{text: Gas}]}}}
    - open conflicts: []
  so is to clear the map:
    - bo v1 updates: {rooms: null}
    - conflicts: [v1 rooms over v2 rooms]
  and to remove a member inside an item:
    - ana v2 updates: {sites: [{name: Mill, rooms: {loft: {floor: 2, defects: [{text: Rot}]}}}]}
    - bo v1 updates: {sites: [{name: Mill, rooms: {}}]}
    - conflicts: [v1 sites over v2 sites]
  a member with nothing hidden just goes:
    - bo v1 updates: {rooms: {kitchn: {floor: 2}}}
    - open conflicts: []
    - v2 reads: {rooms: {kitchn: {floor: 2, defects: [{text: Gas}]}}}
---
about: The loser of a hidden value is whoever wrote it.
migrations:
  - {version: 1, steps: [{create: c, fields: {valves: {type: map, of: {text: string}}}}]}
  - {version: 2, steps: [{add: c.valves.photo, type: string}]}
  - {version: 3, steps: [{add: c.other, type: string}]}
given:
  - office v1 creates: {valves: {inlet: {text: Seal}, outlet: {text: Vent}}}
  - bo v2 updates: {valves: {inlet: {text: Seal, photo: a.jpg}, outlet: {text: Vent}}}
vectors:
  and not whoever wrote the map last:
    - cy v3 updates: {valves: {inlet: {text: Seal, photo: a.jpg}, outlet: {text: Open}}}
    - ana v1 updates: {valves: {outlet: {text: Open}}}
    - conflicts: [v1 valves over v2 valves]
  each of several is told:
    - cy v3 updates: {valves: {inlet: {text: Seal, photo: a.jpg}, outlet: {text: Vent, photo: b.jpg}}}
    - ana v1 updates: {valves: {}}
    - conflicts: [v1 valves over v3 valves, v1 valves over v2 valves]
---
about: A convert keeps what an old app cannot show.
migrations:
  - version: 1
    steps:
      - {create: c, fields: {checks: {type: array, of: string}, rooms: {type: map, of: {floor: int}}, holes: {type: array, of: {name: string, cm: number}}}}
  - version: 2
    steps:
      - convert: c.checks
        to: {checks: {type: array, of: {name: string, photo: string}}}
        up: 'checks.map(n, cel.bind(old, (was.checks == null ? [] : was.checks).filter(c, c.name == n), size(old) > 0 ? dyn(old[0]) : dyn({"name": n})))'
        down: checks.map(c, c.name)
      - {add: c.rooms.note, type: string}
      - convert: c.holes
        to: {pits: {type: array, of: {name: string, m: number}}}
        up: 'holes.map(h, {"name": dyn(h.name), "m": dyn(h.cm / 100.0)})'
        down: 'pits.map(p, {"name": dyn(p.name), "cm": dyn(p.m * 100.0)})'
  - version: 3
    steps:
      - {remove: c.rooms.note}
      - convert: c.rooms
        to: {places: {type: array, of: {key: string, floor: int}}}
        up: 'rooms.map(k, rooms[k].with({"key": k}))'
        down: 'fromEntries(places.map(p, [p.key, p.with({"key": null})]))'
given:
  - ana v2 creates: {checks: [{name: Seal}, {name: Valve, photo: a.jpg}], rooms: {hall: {floor: 0}, loft: {floor: 1, note: Gas}}}
vectors:
  to remove the name of an item with a photo is a conflict:
    - bo v1 updates: {checks: [Seal]}
    - conflicts: [v1 checks over v2 checks]
    - ana keeps the lost side
    - v2 reads: {checks: [{name: Seal}, {name: Valve, photo: a.jpg}]}
  so is a new name, if the lens finds the photo by the old one:
    - bo v1 updates: {checks: [Seal, Main valve]}
    - conflicts: [v1 checks over v2 checks]
  other changes keep the photo:
    - bo v1 updates: {checks: [Valve, Hose]}
    - open conflicts: []
    - v2 reads: {checks: [{name: Valve, photo: a.jpg}, {name: Hose}]}
  a member goes with the item that a convert makes of it:
    - cy v3 updates: {places: [{key: hall, floor: 0}]}
    - conflicts: [v3 places over v2 rooms]
    - ana keeps the lost side
    - v2 reads: {rooms: {hall: {floor: 0}, loft: {floor: 1, note: Gas}}}
  a figure that is merely translated anew is not lost:
    - bo v1 updates: {holes: [{name: North, cm: 57}, {name: South, cm: 58}]}
    - ana v2 updates: {pits: [{name: South, m: 0.7}]}
    - open conflicts: []
---
about: A version shows a stand-in for a value that it cannot translate.
migrations:
  - version: 1
    steps:
      - {create: c, fields: {meters: {type: array, of: string, merge: set}, readings: string, size: string, count: string}}
  - version: 2
    steps:
      - {convert: c.meters, to: {numbers: {type: array, of: int}}, up: 'meters.map(m, int(m))', down: 'numbers.map(n, string(n))'}
      - convert: c.readings
        to: {rows: {type: array, of: {bar: number}}}
        up: 'readings.split(", ").map(r, {"bar": double(r)})'
        down: 'rows.map(r, string(r.bar)).join(", ")'
      - {alter: c.rows, type: list}
      - convert: c.size
        to: {width: int, height: int}
        up: {width: 'int(size.split("x")[0])', height: 'int(size.split("x")[1])'}
        down: 'string(width) + "x" + string(height)'
      - {convert: c.count, to: {n: int}, up: int(count), down: string(n)}
given:
  - ana v1 creates: {meters: ["101", n/a], readings: "1.5, n/a", size: 3xtall, count: many}
vectors:
  an addition to an array replaces all of it, and is a conflict:
    - bo v2 updates: {numbers: [104]}
    - conflicts: [v2 numbers over v1 meters]
    - ana keeps the lost side
    - v1 reads: {meters: ["101", n/a]}
  so is one to items:
    - bo v2 updates: {rows: [{bar: 4.5}]}
    - conflicts: [v2 rows over v1 readings]
    - ana keeps the lost side
    - v1 reads: {readings: "1.5, n/a"}
  and a write beside an untranslated part:
    - bo v2 updates: {width: 4}
    - conflicts: [v2 width over v1 size]
    - ana keeps the lost side
    - v1 reads: {size: 3xtall}
  one value that is typed in place of another is no conflict:
    - bo v2 updates: {n: 12}
    - bo v2 updates: {height: 5}
    - open conflicts: []
    - v1 reads: {count: "12", size: 3x5}
---
about: A write to a part meets a merge of the whole.
migrations:
  - {version: 1, steps: [{create: c, fields: {inspector: string, address: {type: string, merge: text}}}]}
  - version: 2
    steps:
      - {wrap: c.inspector, into: inspectors}
      - {split: c.address, into: [street, city, postcode], separator: ", ", rest: street}
  - {version: 3, steps: [{alter: c.inspectors, type: list}]}
given:
  - office v3 creates: {inspectors: [Olga, Pete], street: High St, city: Dover}
  - bo goes offline
vectors:
  an item that has become the first is replaced:
    - ana v3 updates: {inspectors: [Pete]}
    - bo v1 updates: {inspector: Bert}
    - conflicts: [v1 inspector over v3 inspectors]
    - ana keeps the lost side
    - v3 reads: {inspectors: [Pete]}
  or cleared:
    - ana v3 updates: {inspectors: [Pete, Olga]}
    - bo v1 updates: {inspector: null}
    - conflicts: [v1 inspector over v3 inspectors]
  a merge that leaves the first item alone is no conflict:
    - ana v3 updates: {inspectors: [Olga, Pete, Quinn]}
    - bo v1 updates: {inspector: Bert}
    - open conflicts: []
    - v3 reads: {inspectors: [Bert, Pete, Quinn]}
  a piece of a text that has slid into the part is replaced:
    - ana v1 updates: {address: "Flat 2, High St, Dover"}
    - bo v2 updates: {city: Deal}
    - conflicts: [v2 city over v1 address]
    - ana keeps the lost side
    - v1 reads: {address: "Flat 2, High St, Dover"}
---
about: An old app writes as one text the rows of which a colleague has removed one.
migrations:
  - {version: 1, steps: [{create: c, fields: {permits: string}}]}
  - version: 2
    steps:
      - convert: c.permits
        to: {rows: {type: array, of: {name: string}}}
        up: 'permits.split(",").map(p, {"name": p.trim()})'
        down: 'rows.map(r, r.name).join(", ")'
      - {alter: c.rows, type: list}
given:
  - office v1 creates: {permits: "dig, weld, enter"}
  - bo goes offline
  - ana v2 updates: {rows: [{name: dig}, {name: enter}]}
vectors:
  the remover is told, and can remove it again:
    - bo v1 updates: {permits: "dig, weld, enter,lift"}
    - conflicts: [v1 permits over v2 rows]
    - ana keeps the lost side
    - v1 reads: {permits: "dig, enter, lift"}
  there is no conflict if he has removed it too:
    - bo v1 updates: {permits: "dig, enter,lift"}
    - open conflicts: []
  nor if he had seen the removal:
    - bo comes back
    - bo v1 updates: {permits: "dig, enter,weld"}
    - open conflicts: []
---
about: A filter keeps some of the records below an entry out of a version.
migrations:
  - {version: 1, steps: [{create: c, fields: {photos: {type: list, of: {url: string, marks: {type: list, of: {text: string, kind: string}}}}}}]}
  - {version: 2, steps: [{filter: c.photos.marks, where: 'kind == "label"'}]}
given:
  - office v1 creates: {photos: [{id: p, url: a.jpg}]}
vectors:
  to remove the entry is a conflict:
    - ana v1 creates c.photos.marks/m in p: {text: Crack, kind: defect}
    - bo v2 deletes c.photos/p
    - conflicts: [v2 delete over v1 parent]
  unless its version shows them:
    - ana v1 creates c.photos.marks/m in p: {text: Inlet, kind: label}
    - bo v2 deletes c.photos/p
    - open conflicts: []
---
about: Two people change the lines of an address, which a later version has made a list.
migrations:
  - {version: 1, steps: [{create: c, fields: {address: string}}]}
  - {version: 2, steps: [{convert: c.address, to: {lines: {type: array, of: string}}, up: 'address.split(", ")', down: 'lines.join(", ")'}]}
  - {version: 3, steps: [{alter: c.lines, type: list}]}
given:
  - office v1 creates: {address: "1 Mill Lane, Leeds, LS1"}
  - bo goes offline
  - ana v1 updates: {address: "11 Mill Lane, Leeds, LS1"}
vectors:
  two replacements of one line are a conflict:
    - bo v1 updates: {address: "1 Mill Road, Leeds, LS1"}
    - conflicts: [v1 address over v1 address]
    - ana keeps the lost side
    - v1 reads: {address: "11 Mill Lane, Leeds, LS1"}
  a replacement and an addition elsewhere are none:
    - bo v1 updates: {address: "1 Mill Lane, Leeds, LS1, England"}
    - open conflicts: []
    - v1 reads: {address: "11 Mill Lane, Leeds, LS1, England"}
---
about: An old app's write keeps a hidden value, and somebody who has seen neither then replaces both.
migrations:
  - version: 1
    steps:
      - {create: c, fields: {stock: {type: map, of: {qty: int}}, text: string, vans: {type: array, of: {name: string, stock: {type: map, of: {qty: int}}}}}}
  - version: 2
    steps:
      - {add: c.stock.photo, type: string}
      - {add: c.vans.stock.photo, type: string}
      - {convert: c.text, to: {body: json}, up: '{"text": text, "style": was.body == null ? "" : was.body.style}', down: body.text}
given:
  - office v1 creates: {stock: {seal: {qty: 1}}, text: Leak, vans: [{name: Van, stock: {seal: {qty: 1}}}]}
  - bo goes offline
  - cy v2 updates: {stock: {seal: {qty: 1, photo: a.jpg}}, body: {text: Leak, style: bold}, vans: [{name: Van, stock: {seal: {qty: 1, photo: b.jpg}}}]}
  - ana v1 updates: {stock: {seal: {qty: 2}}, text: Gas leak, vans: [{name: Van, stock: {seal: {qty: 2}}}]}
vectors:
  its author is told, and can bring it back:
    - bo v2 updates: {stock: {seal: {qty: 7}}}
    - conflicts: [v2 stock over v2 stock, v2 stock over v1 stock]
    - cy keeps the lost side
    - v2 reads: {stock: {seal: {qty: 2, photo: a.jpg}}}
  even if the two agree on all that the old app shows:
    - bo v2 updates: {stock: {seal: {qty: 2}}}
    - conflicts: [v2 stock over v2 stock]
  so it is with what a convert has kept:
    - bo v2 updates: {body: {text: Small leak, style: ""}}
    - conflicts: [v2 body over v2 body, v2 body over v1 text]
    - cy keeps the lost side
    - v2 reads: {body: {text: Gas leak, style: bold}}
  and inside an item:
    - bo v2 updates: {vans: [{name: Van, stock: {seal: {qty: 7}}}]}
    - conflicts: [v2 vans over v2 vans, v2 vans over v1 vans]
  another old app that keeps it has a conflict only with the first:
    - bo v1 updates: {stock: {seal: {qty: 7}}}
    - conflicts: [v1 stock over v1 stock]
    - v2 reads: {stock: {seal: {qty: 7, photo: a.jpg}}}
