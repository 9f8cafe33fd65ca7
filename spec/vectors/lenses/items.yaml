about: a field is added to the items of an array
migrations:
  - {version: 1, steps: [{create: c, fields: {photos: {type: array, of: {url: string, caption: string}}}}]}
  - {version: 2, steps: [{add: c.photos.checked, type: bool}]}
given:
  - v2 creates: {photos: [{url: a, caption: A, checked: true}, {url: b, caption: B, checked: false}]}
vectors:
  old apps do not see it:
    - v1 reads: {photos: [{url: a, caption: A}, {url: b, caption: B}]}
  an old app appends an item:
    - v1 updates: {photos: [{url: a, caption: A}, {url: b, caption: B}, {url: c}]}
    - v2 reads: {photos: [{url: a, caption: A, checked: true}, {url: b, caption: B, checked: false}, {url: c}]}
  an old app reorders, edits and removes, over several writes:
    - v1 updates: {photos: [{url: b, caption: B}, {url: a, caption: A}]}
    - v1 updates: {photos: [{url: a, caption: better}]}
    - v2 reads: {photos: [{url: a, caption: better, checked: true}]}
  another item does not inherit it:
    - v1 updates: {photos: [{url: b, caption: B}, {url: z, caption: Z}]}
    - v2 reads: {photos: [{url: b, caption: B, checked: false}, {url: z, caption: Z}]}
  one that takes its place may be the same item, so it does, and that is a conflict:
    - v1 updates: {photos: [{url: z, caption: Z}]}
    - v2 reads: {photos: [{url: z, caption: Z, checked: true}]}
    - conflicts: [v1 photos over v2 photos, v1 photos over v2 photos]
  an old app clears the array:
    - v1 updates: {photos: null}
    - v2 reads: {photos: null}
    - v2 flags: {}
  two cells are enough:
    - v1 updates: {photos: []}
    - v1 updates: {photos: [{url: a}]}
    - v1 updates: {photos: [{url: a}, {url: b}]}
    - v1 updates: {photos: [{url: b}]}
    - v1 keeps: [v2 photos, v1 photos]
---
about: a key, a default and an expression
migrations:
  - {version: 1, steps: [{create: c, fields: {photos: {type: array, of: {url: string, caption: string}}}}]}
  - version: 2
    steps:
      - {add: c.photos.stars, type: int, default: 3, key: url}
      - {add: c.photos.alt, type: string, from: caption.upperAscii(), key: url}
vectors:
  the items of old apps start with them:
    - v1 creates: {photos: [{url: a, caption: valve}, {url: b}]}
    - v2 reads: {photos: [{url: a, caption: valve, stars: 3, alt: VALVE}, {url: b, stars: 3}]}
  only the key tells items apart:
    - v2 creates: {photos: [{url: a, caption: same, stars: 5}]}
    - v1 updates: {photos: [{url: b, caption: same}]}
    - v2 reads: {photos: [{url: b, caption: same, stars: 3, alt: SAME}]}
---
about: fields are removed, renamed and converted, in nested arrays and in a map
migrations:
  - version: 1
    steps:
      - create: c
        fields:
          segments: {type: array, of: {kind: string, points: {type: array, of: {x: number, z: number}}}}
          rooms: {type: map, of: {width_cm: number}}
  - version: 2
    steps:
      - {remove: c.segments.points.z}
      - {rename: c.segments.kind, to: style}
      - {convert: c.rooms, from: [width_cm], to: {width_m: number}, up: width_cm / 10.0, down: width_m * 10.0}
      - {add: c.rooms.lit, type: bool}
given:
  - v1 creates: {segments: [{kind: free, points: [{x: 1, z: 0.5}, {x: 2, z: 0.7}]}], rooms: {hall: {width_cm: 200}, loft: {}}}
vectors:
  the new version reads them:
    - v2 reads: {segments: [{style: free, points: [{x: 1}, {x: 2}]}], rooms: {hall: {width_m: 20}, loft: {}}}
  a new app keeps what it cannot see:
    - v2 updates: {segments: [{style: free, points: [{x: 2}, {x: 3}]}]}
    - v1 reads: {segments: [{kind: free, points: [{x: 2, z: 0.7}, {x: 3}]}]}
  a map's items are known by their keys:
    - v2 updates: {rooms: {hall: {width_m: 20, lit: true}}}
    - v1 updates: {rooms: {hall: {width_cm: 300}}}
    - v2 reads: {rooms: {hall: {width_m: 30, lit: true}}}
  an amendment repairs every item:
    - amend:
        version: 2
        steps:
          - {remove: c.segments.points.z}
          - {rename: c.segments.kind, to: style}
          - {convert: c.rooms, from: [width_cm], to: {width_m: number}, up: width_cm / 100.0, down: width_m * 100.0}
          - {add: c.rooms.lit, type: bool}
    - v2 reads: {rooms: {hall: {width_m: 2}, loft: {}}}
---
about: a conversion fails on one item
migrations:
  - {version: 1, steps: [{create: c, fields: {parts: {type: array, of: {name: string, qty: string}}}}]}
  - version: 2
    steps:
      - {extract: c.parts, into: parts, parent: job, key: name}
      - {convert: parts, from: [qty], to: {qty: int}, up: int(qty), down: string(qty)}
  - {version: 3, steps: [{rename: parts.qty, to: count}]}
given:
  - v2 creates: {}
  - v2 creates parts/s: {job: r, name: seal, qty: 1}
  - v2 creates parts/w: {job: r, name: washer, qty: 2}
  - v1 updates: {parts: [{name: seal, qty: "01"}, {name: washer, qty: a few}]}
vectors:
  the others show, and that field is marked:
    - v2 lists parts: [s, w]
    - v2 shows parts/w: {id: w, job: r, name: washer, qty: null}
    - v2 flags parts/s: {}
    - v2 flags parts/w: {qty: [v1 parts.1.qty: a few]}
    - v3 flags parts/w: {count: [v1 parts.1.qty: a few]}
  a new app's writes leave it as it was written:
    - v2 creates parts/g: {job: r, name: gasket, qty: 4}
    - v3 updates parts/w: {name: big washer}
    - v1 reads: {parts: [{name: seal, qty: "01"}, {name: big washer, qty: a few}, {name: gasket, qty: "4"}]}
    - v2 flags parts/w: {qty: [v1 parts.1.qty: a few]}
  a new app corrects it:
    - v2 updates parts/w: {qty: 3}
    - v1 reads: {parts: [{name: seal, qty: "01"}, {name: washer, qty: "3"}]}
    - v2 flags parts/w: {}
---
about: a conversion of items is coarser on one side, and may give a value of the wrong type
migrations:
  - {version: 1, steps: [{create: c, fields: {visits: {type: array, of: {who: string, urgent: bool, day: string}}}}]}
  - version: 2
    steps:
      - convert: c.visits
        from: [urgent]
        to: {pace: {type: enum, values: [normal, fast, emergency]}}
        up: 'urgent ? "fast" : "normal"'
        down: pace != "normal"
      - {convert: c.visits, from: [day], to: {day: date}, up: day, down: day}
given:
  - v2 creates: {visits: [{who: Ana, pace: emergency}]}
vectors:
  an old app's write leaves the finer value of an item that it did not change:
    - v1 updates: {visits: [{who: Bo, urgent: true}, {who: Ana, urgent: true, day: "2027-01-04"}]}
    - v2 reads: {visits: [{who: Bo, pace: fast}, {who: Ana, pace: emergency, day: "2027-01-04"}]}
  it replaces one that it did change:
    - v1 updates: {visits: [{who: Ana, urgent: false}]}
    - v2 reads: {visits: [{who: Ana, pace: normal}]}
  a value of the wrong type fails only its own field:
    - v1 updates: {visits: [{who: Ana, urgent: true, day: Monday}]}
    - v2 reads: {visits: [{who: Ana, pace: emergency}]}
    - v2 flags: {visits.0.day: [v1 visits.0.day: Monday]}
---
about: plain values become a collection
migrations:
  - {version: 1, steps: [{create: c, fields: {photos: {type: array, of: string}, notes: {type: array, of: json}}}]}
  - version: 2
    steps:
      - {extract: c.photos, into: photos, parent: job}
      - {add: photos.caption, type: string}
      - {extract: c.notes, into: notes, parent: job}
given:
  - v1 creates: {notes: [1, null]}
  - v2 creates photos/a: {job: r, value: a.jpg}
  - v2 creates photos/p: {job: r, caption: Cracked weld}
vectors:
  an item with no value outlasts the writes of an app that cannot see it:
    - v1 reads: {photos: [a.jpg]}
    - v1 updates: {photos: [a.jpg, b.jpg]}
    - v2 reads photos/p: {caption: Cracked weld}
    - v1 updates: {photos: null}
    - v2 lists photos: [p]
  null is a value where the items are json:
    - v2 creates notes/n: {job: r, value: 2}
    - v1 reads: {notes: [1, null, 2]}
---
about: items with no key
migrations:
  - {version: 1, steps: [{create: c, fields: {parts: {type: array, of: {kind: string, size: int, note: string}}}}]}
  - {version: 2, steps: [{add: c.parts.tested, type: bool, default: false}]}
vectors:
  the best match is paired first:
    - v2 creates: {parts: [{kind: elbow, size: 4, note: worn, tested: true}]}
    - v1 updates: {parts: [{kind: elbow, size: 9, note: spare}, {kind: elbow, size: 4, note: bent}]}
    - v2 reads: {parts: [{kind: elbow, size: 9, note: spare, tested: false}, {kind: elbow, size: 4, note: bent, tested: true}]}
  of equal items, one that has not moved is itself:
    - v2 creates: {parts: [{kind: tee, tested: true}, {kind: tee, tested: false}]}
    - v1 updates: {parts: [{kind: tee, note: bent}, {kind: tee}]}
    - v2 reads: {parts: [{kind: tee, note: bent, tested: true}, {kind: tee, tested: false}]}
---
about: two apps each add an item
migrations:
  - version: 1
    steps:
      - create: c
        fields:
          parts: {type: array, of: {serial: string, name: string, note: string}}
          readings: {type: array, of: int}
  - version: 2
    steps:
      - {extract: c.parts, into: parts, parent: job, key: serial}
      - {alter: c.readings, type: list}
given:
  - v1 creates: {parts: [], readings: [5, 5, 7, 5]}
  - ana goes offline
vectors:
  items that have no value for the key stay apart:
    - v1 updates: {parts: [{name: seal}]}
    - ana v1 updates: {parts: [{note: bent}]}
    - conflicts: []
    - v1 reads: {parts: [{name: seal}, {note: bent}]}
  even if they are equal:
    - v1 updates: {parts: [{name: washer}]}
    - ana v1 updates: {parts: [{name: washer}]}
    - conflicts: []
    - v1 reads: {parts: [{name: washer}, {name: washer}]}
  items with one key are one item:
    - v1 updates: {parts: [{serial: "1", name: seal}]}
    - ana v1 updates: {parts: [{serial: "1", note: bent}]}
    - v1 reads: {parts: [{serial: "1", name: seal, note: bent}]}
  a list of plain values keeps its repeats:
    - v2 updates: {readings: [5, 5, 7, 5, 7]}
    - ana v1 updates: {readings: [5, 5, 7, 5, 9]}
    - conflicts: []
    - v2 reads: {readings: [5, 5, 7, 5, 7, 9]}
  and both of two equal additions:
    - v2 updates: {readings: [5, 5, 7, 5, 9]}
    - ana v2 updates: {readings: [5, 5, 7, 5, 9]}
    - v2 reads: {readings: [5, 5, 7, 5, 9, 9]}
  one removal takes away one of them:
    - v2 updates: {readings: [5, 5, 7, 5, 9]}
    - ana v2 updates: {readings: [5, 7, 5]}
    - conflicts: []
    - v2 reads: {readings: [5, 7, 5, 9]}
  two removals of a repeated value may not be of the same item, so they are a conflict:
    - v2 updates: {readings: [5, 5, 7]}
    - ana v2 updates: {readings: [5, 7, 5]}
    - conflicts: [v2 readings over v2 readings]
---
about: a newcomer has the id of a row
migrations:
  - version: 1
    steps:
      - {create: jobs, fields: {lines: {type: array, of: {id: string, text: string}}}}
      - {create: calls, fields: {text: string}}
      - {create: emails, fields: {text: string}}
  - version: 2
    steps:
      - {extract: jobs.lines, into: lines, parent: job}
      - {union: [calls, emails], into: contacts, by: kind}
vectors:
  each of the items then says whose it is:
    - v1 creates jobs/b: {lines: [{id: "1", text: Mine}]}
    - v1 creates jobs/a: {lines: [{id: "1", text: Theirs}]}
    - v2 lists lines: [1@a, 1@b]
    - v2 reads lines/1@b: {text: Mine}
    - v1 updates jobs/a: {lines: []}
    - v2 lists lines: ["1"]
  an item that has moved keeps its mark, so a newcomer takes another:
    - v1 creates jobs/a: {lines: [{id: "1", text: Moved}]}
    - v1 creates jobs/b: {lines: [{id: "1", text: Other}]}
    - v2 updates lines/1@b: {job: a}
    - v1 updates jobs/b: {lines: [{id: "1", text: New}]}
    - v2 lists lines: [1@a, 1@b, 1@b@b]
    - v2 updates lines/1@b@b: {text: Newer}
    - v2 reads lines/1@b: {text: Other}
    - v1 reads jobs/b: {lines: [{id: "1", text: Newer}]}
  a row takes as many marks as it needs:
    - v1 creates jobs/a: {lines: [{id: "1", text: A}, {id: 1@b, text: B}, {id: 1@b@b, text: C}]}
    - v1 creates jobs/b: {lines: [{id: "1", text: D}]}
    - v2 lists lines: [1@a, 1@b, 1@b@b, 1@b@b@b]
  an id with a mark names the row that is listed under it:
    - v1 creates calls/7: {text: First}
    - v1 creates emails/7: {text: Second}
    - v1 creates calls/7@emails: {text: Third}
    - v2 lists contacts: ["7", 7@emails, 7@emails@calls]
    - v2 reads contacts/7@emails: {text: Second}
    - v2 updates contacts/7@emails: {text: Changed}
    - v1 reads emails/7: {text: Changed}
  in a union the older record keeps it, even while it is deleted:
    - v1 creates emails/7: {text: Mine}
    - v1 creates calls/7: {text: Theirs}
    - v2 reads contacts/7: {text: Mine}
    - v2 deletes contacts/7
    - v2 lists contacts: [7@calls]
    - v2 restores contacts/7
    - v2 lists contacts: ["7", 7@calls]
---
about: an old app writes an array several times
migrations:
  - {version: 1, steps: [{create: c, fields: {parts: {type: array, of: {kind: string, note: string}}}}]}
  - {version: 2, steps: [{add: c.parts.tested, type: bool, default: false}]}
given:
  - v2 creates: {parts: [{kind: elbow, note: worn, tested: true}]}
vectors:
  an item is followed through changes to all of its fields:
    - v1 updates: {parts: [{kind: elbow, note: bent}]}
    - bo v1 updates: {parts: [{kind: tee, note: bent}]}
    - v2 reads: {parts: [{kind: tee, note: bent, tested: true}]}
  a new item is not one that was removed earlier:
    - v1 updates: {parts: []}
    - v1 updates: {parts: [{kind: elbow, note: spare}]}
    - v2 reads: {parts: [{kind: elbow, note: spare, tested: false}]}
  writes that leave no doubt keep one cell between them:
    - v1 updates: {parts: [{kind: elbow, note: bent}]}
    - bo v1 updates: {parts: [{kind: elbow, note: split}, {kind: tee}]}
    - v1 updates: {parts: [{kind: tee, note: new}, {kind: elbow, note: split}]}
    - v1 keeps: [v2 parts, v1 parts]
    - v2 reads: {parts: [{kind: tee, note: new, tested: false}, {kind: elbow, note: split, tested: true}]}
  to remove an item is a conflict with an unseen write to a field that its author cannot see:
    - v2 updates: {parts: [{kind: elbow, note: worn, tested: false}, {kind: tee, tested: true}]}
    - bo goes offline
    - v2 updates: {parts: [{kind: elbow, note: worn, tested: true}, {kind: tee, tested: true}]}
    - bo v1 updates: {parts: [{kind: tee}]}
    - conflicts: [v1 parts over v2 parts]
---
about: a writer that gives no bases writes an array several times
migrations:
  - {version: 1, steps: [{create: c, fields: {parts: {type: array, of: {kind: string, note: string}}}}]}
  - {version: 2, steps: [{add: c.parts.tested, type: bool}]}
vectors:
  an item is followed all the same:
    - v2 creates: {parts: [{kind: elbow, note: worn, tested: true}]}
    - v1 updates: {parts: [{kind: elbow, note: bent}]}
    - v1 updates: {parts: [{kind: tee, note: bent}]}
    - v1 updates: {parts: [{kind: tee, note: new}]}
    - v2 reads: {parts: [{kind: tee, note: new, tested: true}]}
---
about: an item is removed while it is changed
migrations:
  - {version: 1, steps: [{create: c, fields: {photos: {type: array, of: {url: string, size: string}}}}]}
  - version: 2
    steps:
      - {extract: c.photos, into: photos, parent: job}
      - {add: photos.finding, type: string}
      - {convert: photos, from: [size], to: {size: int}, up: int(size), down: string(size)}
given:
  - v2 creates: {}
  - v2 creates photos/a: {job: r, url: a.jpg}
  - v2 creates photos/b: {job: r, url: b.jpg}
  - ana goes offline
vectors:
  the removal comes second:
    - v2 updates photos/a: {finding: Cracked weld}
    - ana v1 updates: {photos: [{url: b.jpg}]}
    - conflicts: [v1 photos over v2 items]
    - v2 lists photos: [b]
  the removal comes first:
    - v1 updates: {photos: [{url: b.jpg}]}
    - ana v2 updates photos/a: {finding: Cracked weld}
    - conflicts: [v1 photos over v2 items]
    - v2 lists photos: [b]
    - ana comes back
    - ana keeps the lost side
    - v2 reads photos/a: {finding: Cracked weld, url: a.jpg}
  to remove another item is no conflict:
    - v2 updates photos/b: {finding: Cracked weld}
    - ana v1 updates: {photos: [{url: b.jpg}]}
    - conflicts: []
    - v2 reads photos/b: {finding: Cracked weld}
  a merge keeps what only the old version can show:
    - v1 updates: {photos: [{url: a.jpg, size: large}, {url: b.jpg}]}
    - ana v1 updates: {photos: [{url: a.jpg}, {url: b.jpg, size: "07"}]}
    - conflicts: []
    - v1 reads: {photos: [{url: a.jpg, size: large}, {url: b.jpg, size: "07"}]}
  a new item is not mistaken for a colleague's that is like it:
    - v2 creates photos/c: {job: r, url: c.jpg, size: 7}
    - ana v1 updates: {photos: [{url: a.jpg}, {url: b.jpg}, {url: d.jpg, size: "7"}]}
    - conflicts: []
    - v1 reads: {photos: [{url: a.jpg}, {url: b.jpg}, {url: c.jpg, size: "7"}, {url: d.jpg, size: "7"}]}
---
about: an old app changes an item that has no key, and to which no new app has written
migrations:
  - {version: 1, steps: [{create: c, fields: {photos: {type: array, of: {url: string, caption: string}}}}]}
  - {version: 2, steps: [{alter: c.photos, type: list}]}
given:
  - v1 creates: {photos: [{url: a.jpg}]}
  - ana goes offline
  - v1 updates: {photos: [{url: a.jpg, caption: Valve}]}
vectors:
  a new app's removal of it is a conflict:
    - ana v2 updates: {photos: []}
    - conflicts: [v2 photos over v1 photos]
    - v1 reads: {photos: []}
  another old app's change to it is a change to the same item:
    - ana v1 updates: {photos: [{url: a.jpg, caption: Pipe}]}
    - conflicts: [v1 photos over v1 photos]
    - v1 reads: {photos: [{url: a.jpg, caption: Pipe}]}
---
about: a conversion of items is amended
migrations:
  - {version: 1, steps: [{create: c, fields: {probes: {type: array, of: {name: string, cm: number}}}}]}
  - version: 2
    steps:
      - {extract: c.probes, into: probes, parent: job, key: name}
      - {convert: probes, from: [cm], to: {m: number}, up: cm / 10.0, down: m * 10.0}
given:
  - v1 creates: {probes: [{name: north, cm: 120}]}
  - v2 creates probes/e: {job: r, name: east}
  - bo v2 updates probes/e: {m: 2}
  - v1 updates: {probes: [{name: north, cm: 120}, {name: east, cm: 20}, {name: south, cm: 80}]}
  - amend:
      version: 2
      steps:
        - {extract: c.probes, into: probes, parent: job, key: name}
        - {convert: probes, from: [cm], to: {m: number}, up: cm / 100.0, down: m * 100.0}
vectors:
  each value is as its own author wrote it:
    - v1 reads: {probes: [{name: north, cm: 120}, {name: east, cm: 200}, {name: south, cm: 80}]}
    - v2 reads probes/e: {m: 2}
---
about: a conversion of items is amended, and their ids come from their content
migrations:
  - {version: 1, steps: [{create: c, fields: {probes: {type: array, of: {name: string, cm: number}}}}]}
  - version: 2
    steps:
      - {convert: c.probes, from: [cm], to: {m: number}, up: cm / 10.0, down: m * 10.0}
      - {extract: c.probes, into: probes, parent: job}
given:
  - v1 creates: {probes: [{name: north, cm: 120}]}
  - v2 creates probes/e: {job: r, name: east, m: 2}
  - amend:
      version: 2
      steps:
        - {convert: c.probes, from: [cm], to: {m: number}, up: cm / 100.0, down: m * 100.0}
        - {extract: c.probes, into: probes, parent: job}
vectors:
  an item that nobody touched is repaired:
    - v1 reads: {probes: [{name: north, cm: 120}, {name: east, cm: 200}]}
---
about: writes to converted items have raced, and their ids come from their content
migrations:
  - {version: 1, steps: [{create: c, fields: {probes: {type: array, of: {name: string, lot: string, make: string, note: string, cm: number}}}}]}
  - version: 2
    steps:
      - {convert: c.probes, from: [cm], to: {m: number}, up: cm / 10.0, down: m * 10.0}
      - {extract: c.probes, into: probes, parent: job}
given:
  - v1 creates: {probes: [{name: north, lot: "7", make: Acme, note: new, cm: 120}]}
  - ana goes offline
  - v1 updates: {probes: [{name: north, lot: "7", make: Acme, note: worn, cm: 120}]}
  - ana v1 updates: {probes: [{name: north, lot: "7", make: Bolt, note: new, cm: 120}]}
  - bo goes offline
  - v1 updates: {probes: [{name: north, lot: "7", make: Bolt, note: bent, cm: 120}]}
  - bo v2 updates probes/r~_18yj6a0: {m: 2}
  - amend:
      version: 2
      steps:
        - {convert: c.probes, from: [cm], to: {m: number}, up: cm / 100.0, down: m * 100.0}
        - {extract: c.probes, into: probes, parent: job}
vectors:
  an amendment doubles none:
    - v1 reads: {probes: [{name: north, lot: "7", make: Bolt, note: bent, cm: 200}]}
---
about: writes to a converted item that has few fields have raced, and its id comes from its content
migrations:
  - {version: 1, steps: [{create: c, fields: {probes: {type: array, of: {name: string, make: string, note: string, cm: number}}}}]}
  - version: 2
    steps:
      - {convert: c.probes, from: [cm], to: {m: number}, up: cm / 10.0, down: m * 10.0}
      - {extract: c.probes, into: probes, parent: job}
given:
  - v1 creates: {probes: [{name: north, make: Acme, note: new, cm: 120}]}
  - ana goes offline
  - v1 updates: {probes: [{name: north, make: Acme, note: worn, cm: 120}]}
  - ana v1 updates: {probes: [{name: north, make: Bolt, note: new, cm: 120}]}
  - bo goes offline
  - v1 updates: {probes: [{name: north, make: Bolt, note: bent, cm: 120}]}
  - bo v2 updates probes/r~_1vwx88: {m: 2}
  - amend:
      version: 2
      steps:
        - {convert: c.probes, from: [cm], to: {m: number}, up: cm / 100.0, down: m * 100.0}
        - {extract: c.probes, into: probes, parent: job}
vectors:
  the field that an amendment has changed counts as kept:
    - v1 reads: {probes: [{name: north, make: Bolt, note: bent, cm: 200}]}
---
about: items that have no key differ only in a converted field, whose lens is amended
migrations:
  - {version: 1, steps: [{create: c, fields: {probes: {type: array, of: {make: string, note: string, cm: number}}}}]}
  - version: 2
    steps:
      - {convert: c.probes, from: [cm], to: {m: number}, up: cm / 10.0, down: m * 10.0}
      - {extract: c.probes, into: probes, parent: job}
vectors:
  a change that has raced stays on its item:
    - v1 creates: {probes: [{make: Acme, note: new, cm: 100}, {make: Acme, note: new, cm: 200}, {make: Acme, note: new, cm: 300}]}
    - ana goes offline
    - v1 updates: {probes: [{make: Bolt, note: new, cm: 100}, {make: Acme, note: new, cm: 200}, {make: Acme, note: new, cm: 300}]}
    - ana v2 updates probes/r~_1ctfi42: {note: worn}
    - amend:
        version: 2
        steps:
          - {convert: c.probes, from: [cm], to: {m: number}, up: cm / 100.0, down: m * 100.0}
          - {extract: c.probes, into: probes, parent: job}
    - v1 reads: {probes: [{make: Bolt, note: worn, cm: 100}, {make: Acme, note: new, cm: 200}, {make: Acme, note: new, cm: 300}]}
  it does so though the items have changed places:
    - v1 creates: {probes: [{make: Acme, note: new, cm: 100}, {make: Acme, note: new, cm: 200}, {make: Acme, note: new, cm: 300}]}
    - ana goes offline
    - v1 updates: {probes: [{make: Acme, note: new, cm: 300}, {make: Acme, note: new, cm: 200}, {make: Acme, note: new, cm: 100}]}
    - ana v2 updates probes/r~_1ctfi42: {note: worn}
    - amend:
        version: 2
        steps:
          - {convert: c.probes, from: [cm], to: {m: number}, up: cm / 100.0, down: m * 100.0}
          - {extract: c.probes, into: probes, parent: job}
    - v1 reads: {probes: [{make: Acme, note: new, cm: 300}, {make: Acme, note: new, cm: 200}, {make: Acme, note: worn, cm: 100}]}
  it does so though another item has come to read as that one did:
    - v1 creates: {probes: [{make: Acme, note: new, cm: 100}, {make: Acme, note: new, cm: 1000}]}
    - v2 updates probes/r~_1ctfi42: {note: worn}
    - amend:
        version: 2
        steps:
          - {convert: c.probes, from: [cm], to: {m: number}, up: cm / 100.0, down: m * 100.0}
          - {extract: c.probes, into: probes, parent: job}
    - v1 reads: {probes: [{make: Acme, note: worn, cm: 100}, {make: Acme, note: new, cm: 1000}]}
---
about: items that have no key differ only in a field that two lenses convert, and both are amended
migrations:
  - {version: 1, steps: [{create: c, fields: {probes: {type: array, of: {make: string, note: string, cm: number}}}}]}
  - {version: 2, steps: [{convert: c.probes, from: [cm], to: {dm: number}, up: cm / 1.0, down: dm * 1.0}]}
  - version: 3
    steps:
      - {convert: c.probes, from: [dm], to: {m: number}, up: dm / 10.0, down: m * 10.0}
      - {extract: c.probes, into: probes, parent: job}
vectors:
  a change that was made under both former lenses stays on its item:
    - v1 creates: {probes: [{make: Acme, note: new, cm: 100}, {make: Acme, note: new, cm: 1000}, {make: Acme, note: new, cm: 10000}]}
    - v3 updates probes/r~_1ctfi42: {note: worn}
    - amend:
        version: 3
        steps:
          - {convert: c.probes, from: [dm], to: {m: number}, up: dm / 100.0, down: m * 100.0}
          - {extract: c.probes, into: probes, parent: job}
    - amend: {version: 2, steps: [{convert: c.probes, from: [cm], to: {dm: number}, up: cm / 10.0, down: dm * 10.0}]}
    - v1 reads: {probes: [{make: Acme, note: worn, cm: 100}, {make: Acme, note: new, cm: 1000}, {make: Acme, note: new, cm: 10000}]}
  a change that was made between the amendments stays on its item:
    - v1 creates: {probes: [{make: Acme, note: new, cm: 1000}, {make: Acme, note: new, cm: 10000}, {make: Acme, note: new, cm: 100000}]}
    - amend: {version: 2, steps: [{convert: c.probes, from: [cm], to: {dm: number}, up: cm / 10.0, down: dm * 10.0}]}
    - v3 updates probes/r~_11augre: {note: worn}
    - amend:
        version: 3
        steps:
          - {convert: c.probes, from: [dm], to: {m: number}, up: dm / 100.0, down: m * 100.0}
          - {extract: c.probes, into: probes, parent: job}
    - v1 reads: {probes: [{make: Acme, note: new, cm: 1000}, {make: Acme, note: worn, cm: 10000}, {make: Acme, note: new, cm: 100000}]}
---
about: an old app has removed a converted item that has no key, and then added one much like it
migrations:
  - {version: 1, steps: [{create: c, fields: {probes: {type: array, of: {name: string, lot: string, make: string, note: string, cm: number}}}}]}
  - version: 2
    steps:
      - {convert: c.probes, from: [cm], to: {m: number}, up: cm / 10.0, down: m * 10.0}
      - {extract: c.probes, into: probes, parent: job}
given:
  - v1 creates: {probes: [{name: north, lot: "7", make: Acme, note: new, cm: 120}]}
  - v2 creates probes/p: {job: r, name: east}
  - ana goes offline
  - v1 updates: {probes: [{name: east}]}
  - v1 updates: {probes: [{name: east}, {name: south, lot: "7", make: Acme, note: new, cm: 120}]}
vectors:
  a late change to the first is a conflict:
    - ana v2 updates probes/r~_18yj6a0: {note: worn}
    - conflicts: [v1 probes over v2 items]
    - v1 reads: {probes: [{name: east}, {name: south, lot: "7", make: Acme, note: new, cm: 120}]}
---
about: an old app's late change to an item that has no key, and one much like it
migrations:
  - {version: 1, steps: [{create: c, fields: {probes: {type: array, of: {name: string, lot: string, make: string, note: string, cm: number}}}}]}
  - version: 2
    steps:
      - {convert: c.probes, from: [cm], to: {m: number}, up: cm / 10.0, down: m * 10.0}
      - {extract: c.probes, into: probes, parent: job}
given:
  - v1 creates: {probes: [{name: north, lot: "7", make: Acme, note: new}]}
  - ana goes offline
vectors:
  it is a conflict if a new app has replaced the item:
    - v2 creates probes/p: {job: r, name: south, lot: "7", make: Acme, note: new}
    - v2 deletes probes/r~_rflq9l
    - ana v1 updates: {probes: [{name: north, lot: "7", make: Acme, note: worn}]}
    - conflicts: [v2 items over v1 probes]
  it merges if a new app has corrected the item and removed the other:
    - v2 creates probes/p: {job: r, name: south, lot: "7", make: Acme, note: new}
    - v2 updates probes/r~_rflq9l: {lot: "8"}
    - v2 deletes probes/p
    - ana v1 updates: {probes: [{name: north, lot: "7", make: Acme, note: worn}]}
    - v1 reads: {probes: [{name: north, lot: "8", make: Acme, note: worn}]}
    - conflicts: []
---
about: a removed item is changed by an old app, and then by a new one
migrations:
  - version: 1
    steps:
      - create: c
        fields:
          photos: {type: array, of: {url: string, caption: string, by: string}}
          parts: {type: array, of: {name: string, note: string}}
  - version: 2
    steps:
      - {extract: c.photos, into: photos, parent: job, key: url}
      - {extract: c.parts, into: parts, parent: job}
given:
  - v2 creates: {}
  - v2 creates photos/p: {job: r, url: a.jpg}
  - v2 creates parts/s: {job: r, name: seal}
  - ana goes offline
  - bo goes offline
  - v2 deletes photos/p
  - v2 deletes parts/s
  - ana v1 updates: {photos: [{url: a.jpg, caption: Valve}], parts: [{name: seal, note: Worn}]}
vectors:
  a late removal finds it:
    - bo v2 deletes photos/p
    - v1 reads: {photos: []}
    - conflicts: [v2 items over v1 photos]
  so does a late change, and the item can be brought back with both:
    - bo v2 updates photos/p: {by: Bo}
    - v1 reads: {photos: []}
    - ana comes back
    - ana keeps the lost side
    - ana keeps the lost side
    - v1 reads: {photos: [{url: a.jpg, caption: Valve, by: Bo}]}
  it needs no key:
    - bo v2 deletes parts/s
    - conflicts: [v2 items over v1 parts]
    - v1 reads: {parts: []}
---
about: a file names the rule for lists, as a printed schema does
migrations: [{version: 1, steps: [{create: c, fields: {readings: {type: array, of: int, merge: list}}}]}]
vectors:
  equal additions both arrive:
    - v1 creates: {readings: [5]}
    - ana goes offline
    - v1 updates: {readings: [5, 5]}
    - ana v1 updates: {readings: [5, 5]}
    - v1 reads: {readings: [5, 5, 5]}
---
about: an item that can only be guessed at
migrations:
  - version: 1
    steps:
      - create: c
        fields:
          parts: {type: array, of: {kind: string, size: int, note: string}}
          photos: {type: array, of: {url: string, caption: string, size: int}}
          lines: {type: array, of: {text: string}}
          rooms: {type: map, of: {taps: {type: array, of: {make: string, age: int, note: string}}}}
  - version: 2
    steps:
      - {add: c.parts.tested, type: bool, default: false}
      - {extract: c.photos, into: photos, parent: owner, key: url}
      - {add: photos.finding, type: string}
      - {extract: c.lines, into: lines, parent: owner}
      - {add: lines.price, type: int}
      - {add: c.rooms.taps.tested, type: bool}
given:
  - v2 creates: {parts: [{kind: elbow, size: 4, note: worn, tested: true}, {kind: tee, size: 2, note: new, tested: false}]}
vectors:
  one that keeps its label is sure, whatever else changes:
    - v1 updates: {parts: [{kind: elbow, size: 9, note: spare}, {kind: tee, size: 2, note: new}]}
    - conflicts: []
    - v2 reads: {parts: [{kind: elbow, size: 9, note: spare, tested: true}, {kind: tee, size: 2, note: new, tested: false}]}
  one that takes the place of a part with a hidden field, and shares nothing with it, is a conflict:
    - v1 updates: {parts: [{kind: bend, size: 9, note: spare}, {kind: tee, size: 2, note: new}]}
    - conflicts: [v1 parts over v2 parts]
  so is one that is as much like either of two:
    - v2 updates: {parts: [{kind: elbow, size: 4, note: worn, tested: true}, {kind: elbow, size: 4, note: new, tested: false}]}
    - v1 updates: {parts: [{kind: elbow, size: 4, note: bent}]}
    - conflicts: [v1 parts over v2 parts]
  there is none if the guess decides nothing:
    - v1 updates: {parts: [{kind: elbow, size: 4, note: worn}, {kind: tee, size: 3, note: spare}]}
    - conflicts: []
  there is no doubt about an item that keeps most of its values, or about one that only comes:
    - v1 updates: {parts: [{kind: bend}, {kind: elbow, size: 4, note: bent}]}
    - conflicts: []
  one that only goes is a conflict over its removal:
    - v1 updates: {parts: [{kind: tee, size: 2, note: new}]}
    - v2 compares:
        - lost: {parts: [{kind: tee, size: 2, note: new, tested: false}, {kind: elbow, size: 4, note: worn, tested: true}]}
          won: {parts: [{kind: tee, size: 2, note: new, tested: false}]}
  a key leaves no doubt:
    - v2 creates photos/a: {owner: r, url: a.jpg, caption: Valve, size: 1, finding: Cracked}
    - v1 updates: {photos: [{url: a.jpg, caption: Pump, size: 2}]}
    - conflicts: []
    - v1 updates: {photos: [{url: b.jpg, caption: Hose, size: 3}]}
    - v2 reads photos/a: null
    - conflicts: [v1 photos over v2 items]
  an id that was guessed takes the fields of later lenses with it:
    - v2 creates lines/a: {owner: r, text: Labor, price: 90}
    - v1 updates: {lines: [{text: Labour}]}
    - conflicts: [v1 lines over v2 items]
  a doubt is a conflict even if the write merges:
    - v2 creates lines/a: {owner: r, text: Labor, price: 90}
    - ana goes offline
    - v1 updates: {lines: [{text: Labor}, {text: Travel}]}
    - ana v1 updates: {lines: [{text: Labour}]}
    - conflicts: [v1 lines over v2 items]
  a doubt may be deep inside:
    - v2 updates: {rooms: {hall: {taps: [{make: Acme, age: 4, note: worn, tested: true}]}}}
    - v1 updates: {rooms: {hall: {taps: [{make: Acme, age: 5, note: worn}]}}}
    - conflicts: []
    - v1 updates: {rooms: {hall: {taps: [{make: Bolt, age: 0, note: new}]}}}
    - conflicts: [v1 rooms over v2 rooms]
---
about: an old app changes the key of an item
migrations:
  - version: 1
    steps:
      - create: c
        fields:
          parts: {type: array, of: {serial: string, name: string}}
          tools: {type: array, of: {id: string, serial: string}}
          photos: {type: array, of: {url: string, caption: string, size: int}}
  - version: 2
    steps:
      - {add: c.parts.signed_by, type: string, key: serial}
      - {add: c.tools.signed_by, type: string, key: serial}
      - {extract: c.photos, into: photos, parent: owner, key: url}
      - {add: photos.finding, type: string}
given:
  - v2 creates: {parts: [{serial: A1O7, name: Valve, signed_by: Sue}, {serial: B2, name: Hose}]}
vectors:
  that may be a correction or another part, so it is a conflict:
    - v1 updates: {parts: [{serial: A107, name: Valve}, {serial: B2, name: Hose}]}
    - conflicts: [v1 parts over v2 parts]
    - v2 compares:
        - lost: {parts: [{serial: A107, name: Valve}, {serial: B2, name: Hose}, {serial: A1O7, name: Valve, signed_by: Sue}]}
          won: {parts: [{serial: A107, name: Valve}, {serial: B2, name: Hose}]}
  so it is if the key is cleared:
    - v1 updates: {parts: [{name: Valve}, {serial: B2, name: Hose}]}
    - conflicts: [v1 parts over v2 parts]
  or filled in:
    - v2 updates: {parts: [{name: Valve, signed_by: Sue}]}
    - v1 updates: {parts: [{serial: A107, name: Valve}]}
    - conflicts: [v1 parts over v2 parts]
  or if the item keeps an id of its own:
    - v2 updates: {tools: [{id: a, serial: A1O7, signed_by: Sue}]}
    - v1 updates: {tools: [{id: a, serial: A107}]}
    - conflicts: [v1 tools over v2 tools]
  or if the array has been extracted:
    - v2 creates photos/a: {owner: r, url: a.jpg, caption: Valve, size: 1, finding: Cracked}
    - v1 updates: {photos: [{url: b.jpg, caption: Valve, size: 1}]}
    - conflicts: [v1 photos over v2 items]
  there is none if the item had no hidden value:
    - v1 updates: {parts: [{serial: A1O7, name: Valve}, {serial: B3, name: Hose}]}
    - conflicts: []
  if another kind of part takes its place, the conflict is over its removal:
    - v1 updates: {parts: [{serial: C3, name: Pump}, {serial: B2, name: Hose}]}
    - v2 compares:
        - lost: {parts: [{serial: C3, name: Pump}, {serial: B2, name: Hose}, {serial: A1O7, name: Valve, signed_by: Sue}]}
          won: {parts: [{serial: C3, name: Pump}, {serial: B2, name: Hose}]}
  so it is if one with another id does:
    - v2 updates: {tools: [{id: a, serial: A1O7, signed_by: Sue}]}
    - v1 updates: {tools: [{id: b, serial: A107}]}
    - v2 compares:
        - lost: {tools: [{id: b, serial: A107}, {id: a, serial: A1O7, signed_by: Sue}]}
          won: {tools: [{id: b, serial: A107}]}
---
about: an old app changes the key of an item, and gives no base
migrations:
  - {version: 1, steps: [{create: c, fields: {tools: {type: array, of: {id: string, serial: string, name: string}}}}]}
  - {version: 2, steps: [{add: c.tools.signed_by, type: string, key: serial}]}
given:
  - v2 creates: {tools: [{id: a, serial: A1O7, name: Drill, signed_by: Sue}]}
vectors:
  that is a conflict all the same:
    - v1 updates: {tools: [{id: a, serial: A107, name: Drill}]}
    - conflicts: [v1 tools over v2 tools]
  a change to another field is none:
    - v1 updates: {tools: [{id: a, serial: A1O7, name: Saw}]}
    - conflicts: []
---
about: an old app writes an array several times, inside another value
migrations:
  - {version: 1, steps: [{create: c, fields: {rooms: {type: map, of: {taps: {type: array, of: {kind: string, note: string}}}}}}]}
  - {version: 2, steps: [{add: c.rooms.taps.tested, type: bool, default: false}, {add: c.rooms.checked, type: bool, default: false}]}
given:
  - v2 creates: {rooms: {hall: {checked: true, taps: [{kind: mixer, note: worn, tested: true}]}}}
vectors:
  a new item is not one that was removed earlier:
    - v1 updates: {rooms: {hall: {taps: []}}}
    - v1 updates: {rooms: {hall: {taps: [{kind: mixer, note: spare}]}}}
    - v2 reads: {rooms: {hall: {checked: true, taps: [{kind: mixer, note: spare, tested: false}]}}}
  an item is followed through changes to all of its fields:
    - v1 updates: {rooms: {hall: {taps: [{kind: mixer, note: bent}]}}}
    - v1 updates: {rooms: {hall: {taps: [{kind: pillar, note: bent}]}}}
    - v2 reads: {rooms: {hall: {checked: true, taps: [{kind: pillar, note: bent, tested: true}]}}}
  a new entry of a map is not one that was removed earlier:
    - v1 updates: {rooms: {}}
    - v1 updates: {rooms: {hall: {taps: []}}}
    - v2 reads: {rooms: {hall: {checked: false, taps: []}}}
---
about: an old app makes an item that has no key, and then changes it
migrations:
  - {version: 1, steps: [{create: c, fields: {parts: {type: array, of: {kind: string, note: string, size: int}}}}]}
  - {version: 2, steps: [{alter: c.parts, type: list}]}
given:
  - v1 creates: {parts: [{kind: tee, note: worn, size: 2}]}
  - v2 updates: {parts: [{id: a, kind: elbow}, {kind: tee, note: worn, size: 2}]}
vectors:
  it keeps its id, so an unseen change to another of its fields merges:
    - v2 reads: {parts: [{id: a, kind: elbow}, {id: ~_sszbv6, kind: tee, note: worn, size: 2}]}
    - ana goes offline
    - v1 updates: {parts: [{kind: elbow}, {kind: tee, note: bent, size: 2}]}
    - ana v2 updates: {parts: [{id: a, kind: elbow}, {id: ~_sszbv6, kind: tee, note: worn, size: 3}]}
    - conflicts: []
    - v1 reads: {parts: [{kind: elbow}, {kind: tee, note: bent, size: 3}]}
---
about: an item can only be guessed at, and its writer gives no base
migrations:
  - {version: 1, steps: [{create: c, fields: {parts: {type: array, of: {kind: string, size: int, note: string}}}}]}
  - {version: 2, steps: [{add: c.parts.tested, type: bool, default: false}]}
given:
  - v2 creates: {parts: [{kind: elbow, size: 4, note: worn, tested: true}]}
vectors:
  that is a conflict all the same:
    - v1 updates: {parts: [{kind: bend, size: 9, note: spare}]}
    - conflicts: [v1 parts over v2 parts]
  an ordinary edit is none:
    - v1 updates: {parts: [{kind: elbow, size: 4, note: bent}, {kind: tee}]}
    - conflicts: []
---
about: a convert is published between two of an old app's writes
migrations:
  - {version: 1, steps: [{create: c, fields: {parts: {type: array, of: {name: string, qty: string}}}}]}
  - {version: 2, steps: [{add: c.parts.finding, type: string}]}
vectors:
  the later write takes the place of the earlier:
    - v2 creates: {parts: [{name: seal, qty: "1"}]}
    - v1 updates: {parts: [{name: gasket, qty: "2"}]}
    - publish: {version: 3, steps: [{convert: c.parts, from: [qty], to: {qty: int}, up: int(qty), down: string(qty)}]}
    - v1 updates: {parts: [{name: gasket, qty: "3"}]}
    - v1 keeps: [v2 parts, v1 parts]
    - v3 reads: {parts: [{name: gasket, qty: 3}]}
---
about: an item has come back to its record, and an old app adds another with its key
migrations:
  - {version: 1, steps: [{create: c, fields: {photos: {type: array, of: {url: string, caption: string}}}}]}
  - {version: 2, steps: [{extract: c.photos, into: photos, parent: owner, key: url}]}
vectors:
  each has a row of its own:
    - v1 creates: {photos: [{url: a.jpg}]}
    - v1 creates c/s: {}
    - v2 updates photos/r~_1l5mr4: {owner: s}
    - v2 updates photos/r~_1l5mr4: {owner: r}
    - v1 updates: {photos: [{url: a.jpg}, {url: a.jpg, caption: Second}]}
    - v2 updates photos/r~_1l5mr4: {caption: First}
    - v1 reads: {photos: [{url: a.jpg, caption: First}, {url: a.jpg, caption: Second}]}
---
about: a converted array is emptied
migrations:
  - {version: 1, steps: [{create: c, fields: {parts: {type: array, of: {name: string, qty: string}}}}]}
  - {version: 2, steps: [{convert: c.parts, from: [qty], to: {qty: int}, up: int(qty), down: string(qty)}]}
given:
  - v1 creates: {parts: [{name: seal, qty: "01"}]}
  - v2 updates: {parts: [{name: seal, qty: 1}, {name: hose, qty: 2}]}
  - v1 updates: {parts: [{name: seal, qty: "01"}, {name: hose, qty: "3"}]}
vectors:
  an old app empties it:
    - v1 updates: {parts: []}
    - v2 reads: {parts: []}
  a new app clears it, and an item that returns has no past:
    - v2 updates: {parts: null}
    - v2 updates: {parts: [{name: seal, qty: 1}]}
    - v1 reads: {parts: [{name: seal, qty: "1"}]}
---
about: an addition comes after an older app has brought its item along, as when a restore has lost it
migrations:
  - version: 1
    steps:
      - create: c
        fields:
          tools: {type: array, of: {name: string, state: string, fits: string}}
          photos: {type: array, of: {url: string, caption: string}}
  - version: 2
    steps:
      - {alter: c.tools, type: list, key: name}
      - {extract: c.photos, into: photos, parent: job, key: url}
given:
  - v2 creates: {}
  - bo goes offline
  - ana v1 updates: {tools: [{name: drill, state: worn}], photos: [{url: a.jpg, caption: Valve}]}
vectors:
  it is one item:
    - bo v2 updates: {tools: [{name: drill, fits: M6}]}
    - v1 reads: {tools: [{name: drill, state: worn, fits: M6}]}
    - conflicts: []
  a field that both have set is a conflict:
    - bo v2 updates: {tools: [{name: drill, state: new}]}
    - v1 reads: {tools: [{name: drill, state: new}]}
    - conflicts: [v2 tools over v1 tools]
  the item takes an id that its author chose, whose later edits find it:
    - bo v2 creates photos/p: {job: r, url: a.jpg}
    - v1 reads: {photos: [{url: a.jpg, caption: Valve}]}
    - conflicts: []
    - v2 lists photos: [p]
    - bo v2 updates photos/p: {caption: Pipe}
    - v1 reads: {photos: [{url: a.jpg, caption: Pipe}]}
  an item that merely names it is another:
    - bo v2 updates: {tools: [{name: bit, fits: drill}]}
    - v1 reads: {tools: [{name: drill, state: worn}, {name: bit, fits: drill}]}
    - conflicts: []
  one that leaves no trace of the other is a conflict if its author takes it back:
    - bo v2 updates: {tools: [{name: drill, state: worn, fits: M6}]}
    - v1 reads: {tools: [{name: drill, state: worn, fits: M6}]}
    - conflicts: []
    - bo v2 updates: {tools: []}
    - conflicts: [v2 tools over v1 tools]
---
about: two old apps add one item, and one of them takes it back
migrations:
  - version: 1
    steps:
      - create: c
        fields:
          tools: {type: array, of: {name: string, state: string}}
          lines: {type: array, of: {id: string, sku: string}}
  - version: 2
    steps:
      - {alter: c.tools, type: list, key: name}
      - {extract: c.lines, into: lines, parent: job}
given:
  - v1 creates: {tools: [{name: saw}], lines: []}
  - ana goes offline
  - bo goes offline
  - ana v1 updates: {tools: [{name: saw}, {name: drill}], lines: [{id: "1", sku: seal}]}
  - bo v1 updates: {tools: [{name: saw}, {name: drill}], lines: [{id: "1", sku: seal}]}
vectors:
  the other is told:
    - conflicts: []
    - bo v1 updates: {tools: [{name: saw}]}
    - v1 reads: {tools: [{name: saw}]}
    - conflicts: [v1 tools over v1 tools]
  whichever came first:
    - ana v1 updates: {tools: [{name: saw}]}
    - conflicts: [v1 tools over v1 tools]
  and if the items have ids:
    - bo v1 updates: {lines: []}
    - conflicts: [v1 lines over v1 lines]
  to change it, or to remove another, is no conflict:
    - bo v1 updates: {tools: [{name: saw}, {name: drill, state: new}]}
    - bo v1 updates: {tools: [{name: drill, state: new}]}
    - v1 reads: {tools: [{name: drill, state: new}]}
    - conflicts: []
  nor is to remove it knowingly:
    - v1 updates: {tools: [{name: saw}]}
    - conflicts: []
  so it is if the one who takes it back has upgraded:
    - bo v2 updates: {tools: [{name: saw}]}
    - v1 reads: {tools: [{name: saw}]}
    - conflicts: [v2 tools over v1 tools]
  nor does a third app's write make the record forget:
    - v1 updates: {tools: [{name: saw, state: worn}, {name: drill}]}
    - bo v1 updates: {tools: [{name: saw}]}
    - conflicts: [v1 tools over v1 tools]
---
about: apps on either side of a lens that converts items add one with the same id, and one takes it back
migrations:
  - {version: 1, steps: [{create: c, fields: {lines: {type: array, of: {id: string, qty: string}}}}]}
  - {version: 2, steps: [{alter: c.lines, type: list}]}
  - {version: 3, steps: [{convert: c.lines, from: [qty], to: {qty: int}, up: int(qty), down: string(qty)}]}
given:
  - v1 creates: {lines: []}
  - ana goes offline
  - bo goes offline
vectors:
  the older app takes it back:
    - ana v3 updates: {lines: [{id: "1", qty: 2}]}
    - bo v2 updates: {lines: [{id: "1", qty: "2"}]}
    - conflicts: []
    - bo v2 updates: {lines: []}
    - conflicts: [v2 lines over v3 lines]
  the newer app takes it back:
    - ana v2 updates: {lines: [{id: "1", qty: "2"}]}
    - bo v3 updates: {lines: [{id: "1", qty: 2}]}
    - conflicts: []
    - bo v3 updates: {lines: []}
    - conflicts: [v3 lines over v2 lines]
---
about: apps of any versions add an item with one id, and one of them takes it back
migrations:
  - version: 1
    steps:
      - {create: c, fields: {lines: {type: array, of: {id: string, sku: string}}}}
  - version: 2
    steps:
      - {alter: c.lines, type: list}
given:
  - v1 creates: {lines: []}
  - ana goes offline
  - bo goes offline
vectors:
  two new apps:
    - ana v2 updates: {lines: [{id: "1", sku: seal}]}
    - bo v2 updates: {lines: [{id: "1", sku: seal}]}
    - conflicts: []
    - bo v2 updates: {lines: []}
    - conflicts: [v2 lines over v2 lines]
  an old app takes back a new one's:
    - ana v2 updates: {lines: [{id: "1", sku: seal}]}
    - bo v1 updates: {lines: [{id: "1", sku: seal}]}
    - bo v1 updates: {lines: []}
    - conflicts: [v1 lines over v2 lines]
  a new app takes back an old one's:
    - ana v1 updates: {lines: [{id: "1", sku: seal}]}
    - bo v2 updates: {lines: [{id: "1", sku: seal}]}
    - bo v2 updates: {lines: []}
    - conflicts: [v2 lines over v1 lines]
  the first to come takes it back:
    - ana v1 updates: {lines: [{id: "1", sku: seal}]}
    - bo v2 updates: {lines: [{id: "1", sku: seal}]}
    - ana v1 updates: {lines: []}
    - conflicts: [v1 lines over v2 lines]
  items with no id are two, and one stays:
    - ana v2 updates: {lines: [{sku: seal}]}
    - bo v2 updates: {lines: [{sku: seal}]}
    - bo v2 updates: {lines: []}
    - v1 reads: {lines: [{sku: seal}]}
    - conflicts: []
---
about: three apps add an item with one id to a list whose items have gained a field
migrations:
  - {version: 1, steps: [{create: c, fields: {lines: {type: array, of: {id: string, sku: string}}}}]}
  - {version: 2, steps: [{alter: c.lines, type: list}]}
  - {version: 3, steps: [{add: c.lines.tested, type: bool}]}
given:
  - v1 creates: {lines: []}
  - ana goes offline
  - bo goes offline
  - cy goes offline
  - ana v3 updates: {lines: [{id: "1", sku: seal}]}
  - bo v1 updates: {lines: [{id: "1", sku: seal}]}
vectors:
  the newest takes it back:
    - ana v3 updates: {lines: []}
    - conflicts: [v3 lines over v1 lines]
  the oldest takes it back after another item has come:
    - cy v2 updates: {lines: [{id: "2", sku: hose}]}
    - bo v1 updates: {lines: []}
    - conflicts: [v1 lines over v3 lines]
  the third takes it back:
    - cy v2 updates: {lines: [{id: "1", sku: seal}]}
    - cy v2 updates: {lines: []}
    - conflicts: [v2 lines over v3 lines, v2 lines over v1 lines]
  it is changed and then taken back:
    - bo v1 updates: {lines: [{id: "1", sku: hose}]}
    - bo v1 updates: {lines: []}
    - conflicts: [v1 lines over v3 lines]
  one who has seen both removes it:
    - v2 updates: {lines: []}
    - conflicts: []
---
about: a conflict over a plain item that is empty
migrations:
  - {version: 1, steps: [{create: c, fields: {notes: {type: array, of: json}}}]}
  - {version: 2, steps: [{extract: c.notes, into: notes, parent: job}]}
given:
  - v2 creates: {}
  - v2 creates notes/a: {job: r, value: first}
  - v2 creates notes/n: {job: r, value: 7}
  - ana goes offline
vectors:
  a change to the empty text has lost to a removal:
    - v1 updates: {notes: [first]}
    - ana v2 updates notes/n: {value: ""}
    - v1 compares: [{lost: {notes: [first, ""]}, won: {notes: [first]}}]
  an old app's addition of the empty text outlasts a create from a stale copy:
    - v1 updates: {notes: [first, 7, ""]}
    - ana v1 creates: {notes: [first, 7]}
    - v1 reads: {notes: [first, 7, ""]}
  a change to zero has lost to a removal:
    - v1 updates: {notes: [first]}
    - ana v2 updates notes/n: {value: 0}
    - v1 compares: [{lost: {notes: [first, 0]}, won: {notes: [first]}}]
  an old app's addition of zero outlasts a create from a stale copy:
    - v1 updates: {notes: [first, 7, 0]}
    - ana v1 creates: {notes: [first, 7]}
    - v1 reads: {notes: [first, 7, 0]}
  a change to false has lost to a removal:
    - v1 updates: {notes: [first]}
    - ana v2 updates notes/n: {value: false}
    - v1 compares: [{lost: {notes: [first, false]}, won: {notes: [first]}}]
  an old app's addition of false outlasts a create from a stale copy:
    - v1 updates: {notes: [first, 7, false]}
    - ana v1 creates: {notes: [first, 7]}
    - v1 reads: {notes: [first, 7, false]}
  a change to null has lost to a removal:
    - v1 updates: {notes: [first]}
    - ana v2 updates notes/n: {value: null}
    - v1 compares: [{lost: {notes: [first, null]}, won: {notes: [first]}}]
  an old app's addition of null outlasts a create from a stale copy:
    - v1 updates: {notes: [first, 7, null]}
    - ana v1 creates: {notes: [first, 7]}
    - v1 reads: {notes: [first, 7, null]}
---
about: marks inside items follow from the values
migrations:
  - {version: 1, steps: [{create: c, fields: {parts: {type: array, of: {sku: string, qty: string}}}}]}
  - version: 2
    steps: [{convert: c.parts, from: [qty], to: {qty: int}, up: int(qty), down: 'qty == null ? "n/a" : string(qty)'}]
vectors:
  a mark outlasts a cell of all the forms:
    - v1 creates: {parts: [{sku: a, qty: a few}, {sku: b, qty: "1"}]}
    - v2 updates: {parts: [{sku: a}, {sku: b, qty: 2}]}
    - v2 updates: {parts: [{sku: a}, {sku: b, qty: 3}]}
    - v2 updates: {parts: [{sku: a}, {sku: b, qty: 4}]}
    - v2 updates: {parts: [{sku: a}, {sku: b, qty: 5}]}
    - v2 updates: {parts: [{sku: a}, {sku: b, qty: 6}]}
    - v2 updates: {parts: [{sku: a}, {sku: b, qty: 7}]}
    - v2 updates: {parts: [{sku: a}, {sku: b, qty: 8}]}
    - v2 updates: {parts: [{sku: a}, {sku: b, qty: 9}]}
    - v2 updates: {parts: [{sku: a}, {sku: b, qty: 10}]}
    - v1 reads: {parts: [{sku: a, qty: a few}, {sku: b, qty: "10"}]}
    - v2 flags: {parts.0.qty: [v1 parts.0.qty: a few]}
  the stand-in for null is not marked, whoever has written to the array:
    - v2 creates: {parts: [{sku: a}]}
    - v2 flags: {}
    - v1 updates: {parts: [{sku: a, qty: n/a}, {sku: b, qty: some}]}
    - v2 flags: {parts.1.qty: [v1 parts.1.qty: some]}
---
about: An item has a value that the newer version cannot show.
migrations:
  - {version: 1, steps: [{create: c, fields: {visits: {type: array, of: {who: string, n: int, day: string}}}}]}
  - {version: 2, steps: [{convert: c.visits, from: [day], to: {day: date}, up: day, down: day}]}
given:
  - v1 creates: {visits: [{who: Ana, day: Monday}]}
vectors:
  its mark is not put down to a newer app that has only brought the item back:
    - bo goes offline
    - ana v1 updates: {visits: []}
    - bo v2 updates: {visits: [{who: Ana, n: 1}]}
    - ana keeps the lost side
    - v2 flags: {visits.0.day: [v1 visits.0.day: Monday]}
---
about: Equal items are added in turn to a set with no key, and a restore loses both.
migrations:
  - {version: 1, steps: [{create: c, fields: {rows: {type: array, merge: set, of: {k: string}}}}]}
given:
  - v1 creates: {rows: []}
  - back up
vectors:
  they stay two if the later returns first:
    - ana v1 updates: {rows: [{k: seal}]}
    - ana comes back
    - bo v1 updates: {rows: [{k: seal}, {k: seal}]}
    - bo comes back
    - restore
    - bo comes back
    - ana comes back
    - v1 reads: {rows: [{k: seal}, {k: seal}]}
