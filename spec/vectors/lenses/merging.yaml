about: a change means the same in every version
migrations: [examples/fernhollow/migrations]
record: inspections/i1
given:
  - cy v1 creates: {title: Valve, address: "12 Elm, Dover, 19901", status: ask Sam, inspector: Ana}
  - ana goes offline
  - bo goes offline
vectors:
  an old app's house number leaves a new app's postcode alone:
    - bo v5 writes: {site: {postcode: "19904"}}
    - ana v1 writes: {address: "14 Elm, Dover, 19901"}
    - conflicts: []
    - v1 reads: {address: "14 Elm, Dover, 19904"}
    - v5 reads: {site: {street: 14 Elm, city: Dover, postcode: "19904"}}
  and so in the other order:
    - ana v1 writes: {address: "14 Elm, Dover, 19901"}
    - bo v5 writes: {site: {postcode: "19904"}}
    - conflicts: []
    - v1 reads: {address: "14 Elm, Dover, 19904"}
  a whole new address wins whole:
    - bo v5 writes: {site: {postcode: "19904"}}
    - ana v1 writes: {address: "7 Pine, Ely, 00501"}
    - conflicts: [v1 address over v5 site.postcode]
    - v1 reads: {address: "7 Pine, Ely, 00501"}
  a part conflicts with a whole that changed the same part:
    - ana v1 writes: {address: "12 Elm, Dover, 19902"}
    - bo v2 writes: {postcode: "19904"}
    - conflicts: [v2 postcode over v1 address]
    - v1 reads: {address: "12 Elm, Dover, 19904"}
  each part merges or conflicts by itself:
    - bo v2 writes: {city: Ely, postcode: "19904"}
    - ana v1 writes: {address: "12 Elm, Dover, 19902"}
    - conflicts: [v1 address over v2 postcode]
    - v1 reads: {address: "12 Elm, Ely, 19902"}
  two old apps merge by the parts of a later split:
    - bo v1 writes: {address: "12 Elm, Dover, 19904"}
    - ana v1 writes: {address: "14 Elm, Dover, 19901"}
    - conflicts: []
    - v1 reads: {address: "14 Elm, Dover, 19904"}
  two old apps conflict over one part:
    - bo v1 writes: {address: "13 Elm, Dover, 19904"}
    - ana v1 writes: {address: "14 Elm, Dover, 19901"}
    - conflicts: [v1 address over v1 address]
    - v1 reads: {address: "14 Elm, Dover, 19904"}
  a third writer conflicts with a write that the second had merged, and not with the second:
    - dee goes offline
    - bo v1 writes: {address: "12 Elm, Dover, 19904"}
    - ana v1 writes: {address: "14 Elm, Dover, 19901"}
    - dee v1 writes: {address: "12 Elm, Dover, 19905"}
    - conflicts: [v1 address over v1 address]
    - v1 reads: {address: "14 Elm, Dover, 19905"}
  nor is the first writer told if only the second has lost anything:
    - dee goes offline
    - bo v1 writes: {address: "14 Elm, Dover, 19901"}
    - ana v1 writes: {address: "12 Elm, Dover, 19904"}
    - dee v2 writes: {postcode: "19905"}
    - conflicts: [v2 postcode over v1 address]
    - v1 reads: {address: "14 Elm, Dover, 19905"}
  text that an enum hides is not given up:
    - bo v3 writes: {status: done}
    - ana v1 writes: {status: GAS LEAK}
    - conflicts: [v1 status over v3 status]
    - v1 reads: {status: GAS LEAK}
  a new first inspector stays when another is added:
    - ana v1 writes: {inspector: Cy}
    - bo v5 writes: {inspectors: [Ana, Bo]}
    - conflicts: []
    - v5 reads: {inspectors: [Cy, Bo]}
  a backlog over one unseen write keeps one cell of its own:
    - bo v2 writes: {postcode: "19904"}
    - ana v1 writes: {address: "13 Elm, Dover, 19901"}
    - ana v1 writes: {address: "14 Elm, Dover, 19901"}
    - ana v1 writes: {address: "15 Elm, Dover, 19901"}
    - conflicts: []
    - v1 reads: {address: "15 Elm, Dover, 19904"}
    - v1 keeps: [v1 inspector, v1 status, v1 title, v1 address]
  a backlog reports its conflict once:
    - bo v2 writes: {postcode: "19904"}
    - ana v1 writes: {address: "13 Elm, Dover, 19901"}
    - ana v1 writes: {address: "13 Elm, Dover, 19902"}
    - conflicts: [v1 address over v2 postcode]
    - ana v1 writes: {address: "14 Elm, Dover, 19902"}
    - conflicts: []
    - v1 reads: {address: "14 Elm, Dover, 19902"}
  a write that saw the merge leaves nothing of it:
    - bo v2 writes: {postcode: "19904"}
    - ana v1 writes: {address: "14 Elm, Dover, 19901"}
    - cy v1 writes: {address: "1 Quay, Hull, 1"}
    - v1 keeps: [v1 inspector, v1 status, v1 title, v1 address]
  a delete hides a photo that its author had not seen:
    - bo v5 creates photos/p1: {inspection_id: i1, url: u}
    - ana v1 deletes
    - conflicts: [v1 delete over v5 inspection_id]
  a delete that saw everything is no conflict:
    - bo v5 creates photos/p1: {inspection_id: i1, url: u}
    - cy v1 deletes
    - conflicts: []
  to remove an item hides its unseen caption:
    - cy v1 creates inspections.photos/p1 in i1: {url: u}
    - dee goes offline
    - cy v1 updates inspections.photos/p1: {url: w}
    - dee v1 deletes inspections.photos/p1
    - conflicts: [v1 delete over v1 url]
---
about: migrations and amendments
migrations:
  - {version: 1, steps: [{create: c, fields: {s: string, notes: string}}]}
given:
  - cy v1 creates: {s: a b, notes: one}
  - ana goes offline
  - bo goes offline
vectors:
  a split that comes later changes no earlier write:
    - bo v1 writes: {s: a y}
    - ana v1 writes: {s: x b}
    - publish: {version: 2, steps: [{split: c.s, into: [p, q], separator: " "}]}
    - conflicts: [v1 s over v1 s]
    - v1 reads: {s: x b}
  an amendment can undo a merge, and the conflict then shows:
    - publish: {version: 2, steps: [{split: c.s, into: [p, q], separator: " "}]}
    - bo v2 writes: {q: y}
    - ana v1 writes: {s: x b}
    - conflicts: []
    - v1 reads: {s: x y}
    - amend:
        version: 2
        steps:
          - {convert: c, from: [s], to: {p: string, q: string}, up: {p: s, q: s}, down: {s: p}}
    - conflicts: [v1 s over v2 q]
    - v1 reads: {s: x b}
  an amendment can make a merge:
    - publish: {version: 2, steps: [{split: c.s, into: [p, q], separator: ",", rest: q}]}
    - bo v1 writes: {s: a y}
    - ana v1 writes: {s: x b}
    - conflicts: [v1 s over v1 s]
    - amend: {version: 2, steps: [{split: c.s, into: [p, q], separator: " "}]}
    - conflicts: []
    - v1 reads: {s: x y}
  a rule holds for apps from before it:
    - publish: {version: 2, steps: [{alter: c.notes, merge: text}, {rename: c.notes, to: remarks}]}
    - bo v1 writes: {notes: one two}
    - ana v1 writes: {notes: zero one}
    - conflicts: []
    - v2 reads: {remarks: zero one two}
  a rule does not reach back:
    - bo v1 writes: {notes: one two}
    - ana v1 writes: {notes: zero one}
    - publish: {version: 2, steps: [{alter: c.notes, merge: text}]}
    - v2 reads: {notes: zero one}
  a rule ends with its version:
    - publish: {version: 2, steps: [{alter: c.notes, merge: text}]}
    - roll back: 2
    - bo v1 writes: {notes: one two}
    - ana v2 writes: {notes: zero one}
    - conflicts: [v2 notes over v1 notes]
  a rule holds across a change of default:
    - publish: {version: 2, steps: [{alter: c.notes, merge: text, default: ""}]}
    - bo v2 writes: {notes: one two}
    - ana v1 writes: {notes: zero one}
    - conflicts: []
    - v2 reads: {notes: zero one two}
---
about: conversions with several inputs and outputs
migrations:
  - {version: 1, steps: [{create: c, fields: {w: int, h: int, at: string}}]}
  - version: 2
    steps:
      - convert: c
        from: [w, h]
        to: {wide: number, high: number}
        up: {wide: "double(w) / 100.0", high: "double(h) / 100.0"}
        down: {w: "int(wide * 100.0)", h: "int(high * 100.0)"}
      - convert: c
        from: [at]
        to: {lat: number, lon: number}
        up: {lat: 'double(at.split(",")[0])', lon: 'double(at.split(",")[1])'}
        down: {at: 'string(lat) + "," + string(lon)'}
given:
  - cy v1 creates: {w: 100, h: 200, at: "1.5,2.5"}
  - ana goes offline
vectors:
  one output stays when the other is changed:
    - bo v2 writes: {lon: 7}
    - ana v1 writes: {at: "3.5,2.5"}
    - conflicts: []
    - v2 reads: {lat: 3.5, lon: 7}
  a precise value is not rounded by a write to its neighbour:
    - bo v2 writes: {high: 2.505}
    - ana v1 writes: {w: 150}
    - conflicts: []
    - v2 reads: {wide: 1.5, high: 2.505}
---
about: text
migrations:
  - {version: 1, steps: [{create: c, fields: {t: {type: string, merge: text}}}]}
given:
  - cy v1 creates: {t: The valve leaks.}
  - ana goes offline
vectors:
  changes to different words:
    - bo v1 writes: {t: The old valve leaks.}
    - ana v1 writes: {t: The valve drips.}
    - conflicts: []
    - v1 reads: {t: The old valve drips.}
    - v1 keeps: [v1 t]
  two cuts side by side leave no space before a mark:
    - bo v1 writes: {t: The leaks.}
    - ana v1 writes: {t: The valve.}
    - v1 reads: {t: The.}
  or at the end:
    - bo v1 writes: {t: The leaks.}
    - ana v1 writes: {t: The valve}
    - v1 reads: {t: The}
  an addition after a cut leaves no space at the start:
    - bo v1 writes: {t: ""}
    - ana v1 writes: {t: The valve leaks. Called Sam.}
    - v1 reads: {t: Called Sam.}
  additions on both sides of a cut have one space between them:
    - bo v1 writes: {t: The valve now leaks. Called Sam.}
    - ana v1 writes: {t: The valve}
    - v1 reads: {t: The valve now Called Sam.}
  a line that two have begun with a space keeps it:
    - bo v1 writes: {t: " Urgent\nThe valve leaks."}
    - ana v1 writes: {t: " Called Sam\nThe valve leaks."}
    - v1 reads: {t: " Urgent\n Called Sam\nThe valve leaks."}
  both add at the end:
    - bo v1 writes: {t: The valve leaks. Called Sam.}
    - ana v1 writes: {t: "The valve leaks.\nSeal ordered."}
    - v1 reads: {t: "The valve leaks. Called Sam.\nSeal ordered."}
  both change one word, and both words stay:
    - bo v1 writes: {t: The pump leaks.}
    - ana v1 writes: {t: The tap leaks.}
    - v1 reads: {t: The pump tap leaks.}
  the same change is made once:
    - bo v1 writes: {t: The pump leaks.}
    - ana v1 writes: {t: The pump leaks. Now}
    - v1 reads: {t: The pump leaks. Now}
  keys that spell a colleague's word on their way to another:
    - bo v1 writes: {t: The valve leaks. a drip}
    - ana v1 writes: {t: "The valve leaks. "}
    - ana v1 writes: {t: The valve leaks. a}
    - ana v1 writes: {t: The valve leaks. al}
    - ana v1 writes: {t: The valve leaks. all day}
    - v1 reads: {t: The valve leaks. a drip all day}
  a phrase that is there already is not added again:
    - bo v1 writes: {t: The valve leaks. Called Sam and ordered seals today}
    - ana v1 writes: {t: The valve leaks. ordered seals}
    - v1 reads: {t: The valve leaks. Called Sam and ordered seals today}
  two rewrites are not shuffled:
    - bo v1 writes: {t: One two three}
    - ana v1 writes: {t: Four five six}
    - v1 reads: {t: One two three Four five six}
  clearing keeps what the other added:
    - bo v1 writes: {t: The valve leaks. Urgent}
    - ana v1 writes: {t: null}
    - v1 reads: {t: Urgent}
  a number is one word:
    - cy v1 writes: {t: Read 12.5 bar}
    - dee goes offline
    - bo v1 writes: {t: Read 13.5 bar}
    - dee v1 writes: {t: Read 12.7 bar}
    - v1 reads: {t: Read 13.5 12.7 bar}
  an emoji is not cut:
    - cy v1 writes: {t: "ok 👩‍👩‍👧"}
    - dee goes offline
    - bo v1 writes: {t: "ok 👩‍👩‍👦"}
    - dee v1 writes: {t: "ok 👨‍👩‍👧"}
    - v1 reads: {t: "ok 👩‍👩‍👦 👨‍👩‍👧"}
  Japanese merges without spaces:
    - cy v1 writes: {t: 弁が漏れる}
    - dee goes offline
    - bo v1 writes: {t: 古い弁が漏れる}
    - dee v1 writes: {t: 弁が少し漏れる}
    - v1 reads: {t: 古い弁が少し漏れる}
  a removal follows a word that seems to have moved within its clause, and that guess is a conflict:
    - bo v1 writes: {t: valve The leaks.}
    - ana v1 writes: {t: valve leaks.}
    - conflicts: [v1 t over v1 t]
    - v1 reads: {t: valve leaks.}
    - v1 compares: [{lost: {t: valve The leaks.}, won: {t: valve leaks.}}]
  if the later writer moved it, it stays:
    - bo v1 writes: {t: valve leaks.}
    - ana v1 writes: {t: valve leaks The.}
    - conflicts: [v1 t over v1 t]
    - v1 reads: {t: valve leaks The.}
  a keystroke follows a sentence that has moved:
    - cy v1 writes: {t: "Called Sam at noon. Seal ord"}
    - dee goes offline
    - bo v1 writes: {t: "Seal ord Called Sam at noon."}
    - dee v1 writes: {t: "Called Sam at noon. Seal orde"}
    - conflicts: [v1 t over v1 t]
    - v1 reads: {t: "Seal orde Called Sam at noon."}
  a word that turns up in another clause may be a new one, so it stays and is a conflict:
    - cy v1 writes: {t: Seal not ok. Pump is ok.}
    - dee goes offline
    - bo v1 writes: {t: Seal ok. Pump is not ok.}
    - dee v1 writes: {t: Seal ok. Pump is ok.}
    - conflicts: [v1 t over v1 t]
    - v1 reads: {t: Seal ok. Pump is not ok.}
  a word that both have moved is no conflict:
    - bo v1 writes: {t: valve leaks The. Now}
    - ana v1 writes: {t: valve leaks The.}
    - conflicts: []
    - v1 reads: {t: valve leaks The. Now}
  a word that both have moved, to different places, is there twice and is a conflict:
    - bo v1 writes: {t: valve The leaks.}
    - ana v1 writes: {t: valve leaks The.}
    - conflicts: [v1 t over v1 t]
    - v1 reads: {t: valve The leaks The.}
  a word before two marks is not doubled:
    - cy v1 writes: {t: "Seal replaced, pump hot."}
    - dee goes offline
    - bo v1 writes: {t: "Seal replaced today, pump hot."}
    - dee v1 writes: {t: "Seal replaced,."}
    - dee v1 writes: {t: "Seal replaced twice."}
    - conflicts: []
    - v1 reads: {t: "Seal replaced today twice."}
  a word before two marks does not come back:
    - cy v1 writes: {t: "Leaks badly. Seal worn, pump hot"}
    - dee goes offline
    - bo v1 writes: {t: "Leaks badly. Seal worn out, pump hot"}
    - dee v1 writes: {t: "Leaks badly., pump hot"}
    - dee v1 writes: {t: "Leaks little., pump hot"}
    - conflicts: []
    - v1 reads: {t: "Leaks little. out, pump hot"}
  a mark before a Japanese character is a word of its own:
    - cy v1 writes: {t: "OK!漏"}
    - dee goes offline
    - bo v1 writes: {t: "OK!"}
    - dee v1 writes: {t: "NG!漏"}
    - conflicts: []
    - v1 reads: {t: "NG!"}
  a backlog goes on merging with what it has not seen:
    - bo v1 writes: {t: Urgent! The valve leaks.}
    - ana v1 writes: {t: The valve leaks. S}
    - ana v1 writes: {t: The valve leaks. Se}
    - ana v1 writes: {t: The valve leaks. Seal}
    - conflicts: []
    - v1 reads: {t: Urgent! The valve leaks. Seal}
    - v1 keeps: [v1 t]
---
about: sums and sets
migrations:
  - {version: 1, steps: [{create: c, fields: {cm: int, n: {type: int, merge: sum}, who: string}}]}
  - version: 2
    steps:
      - {convert: c, from: [cm], to: {m: number}, up: {m: "double(cm) / 100.0"}, down: {cm: "int(m * 100.0)"}}
      - {alter: c.m, merge: sum}
      - {wrap: c.who, into: crew, merge: set}
given:
  - cy v1 creates: {cm: 100, n: 10, who: Ana}
  - ana goes offline
  - dee goes offline
vectors:
  differences add up, even equal ones:
    - bo v1 writes: {n: 11}
    - ana v1 writes: {n: 11}
    - ana v1 writes: {n: 9}
    - open conflicts: [v1 n over v1 n]
    - v1 reads: {n: 10}
  to clear a sum is a conflict, with whoever added to it unseen:
    - bo v1 writes: {n: 11}
    - ana v1 writes: {n: 12}
    - ana v1 writes: {n: null}
    - conflicts: [v1 n over v1 n]
    - v1 reads: {n: null}
  an addition to a sum that its author saw empty conflicts with a second clearing:
    - bo v2 writes: {m: null}
    - eve goes offline
    - ana v1 writes: {cm: null}
    - eve v1 writes: {cm: 5}
    - conflicts: [v1 cm over v1 cm]
    - eve v1 writes: {cm: 7}
    - conflicts: []
    - v1 reads: {cm: 7}
  a backlog tells only once of a clearing that it has replaced:
    - bo v2 writes: {m: null}
    - ana v1 writes: {cm: 105}
    - conflicts: [v1 cm over v2 m]
    - ana v1 writes: {cm: 107}
    - conflicts: []
    - v1 reads: {cm: 107}
  a sum that is too large is a conflict:
    - bo v1 writes: {n: 9007199254740991}
    - ana v1 writes: {n: 11}
    - conflicts: [v1 n over v1 n]
  a sum goes through a change of units:
    - bo v2 writes: {m: 1.5}
    - ana v1 writes: {cm: 125}
    - conflicts: [v1 cm over v1 cm]
    - dee v2 writes: {m: 2}
    - ana v1 writes: {cm: 150}
    - conflicts: [v1 cm over v1 cm]
    - v2 reads: {m: 3}
    - v1 keeps: [v1 n, v1 who, v1 cm]
  coarse units do not round away a fine addition:
    - bo v2 writes: {m: 1.00390625}
    - ana v1 writes: {cm: 150}
    - conflicts: []
    - v2 reads: {m: 1.50390625}
  two old apps add in the old units:
    - bo v1 writes: {cm: 110}
    - ana v1 writes: {cm: 105}
    - v1 reads: {cm: 115}
  each adds a member:
    - bo v2 writes: {crew: [Ana, Bo]}
    - ana v2 writes: {crew: [Ana, Cy]}
    - conflicts: []
    - v2 reads: {crew: [Ana, Bo, Cy]}
  one removes a member and the other adds one:
    - bo v2 writes: {crew: []}
    - ana v2 writes: {crew: [Ana, Cy]}
    - v2 reads: {crew: [Cy]}
  an old app replaces the member that it saw, and no other:
    - bo v2 writes: {crew: [Bo]}
    - ana v1 writes: {who: Cy}
    - conflicts: []
    - v2 reads: {crew: [Cy, Bo]}
    - v1 reads: {who: Cy}
  a new app adds a member while an old one replaces the first:
    - bo v1 writes: {who: Cy}
    - ana v2 writes: {crew: [Ana, Bo]}
    - conflicts: []
    - v2 reads: {crew: [Cy, Bo]}
---
about: a lens that comes after a contest
migrations:
  - {version: 1, steps: [{create: c, fields: {first: string, last: {type: string, default: Unknown}}}]}
  - {version: 2, steps: [{merge: c, from: [first, last], into: name, separator: " "}]}
vectors:
  a contest runs no later lens on a slot that it cannot change:
    - v1 creates: {first: Al}
    - ana goes offline
    - bo v1 writes: {first: Bo}
    - ana v1 writes: {first: Cy}
    - roll back: 2
    - publish: {version: 3, parent: 1, steps: [{convert: c, from: [last], to: {code: string}, up: {code: "string(int(last))"}, down: {last: code}}]}
    - publish: {version: 4, steps: [{merge: c, from: [first, code], into: both, separator: " "}]}
    - v4 flags: {}
---
about: two branches that part one field in different ways
migrations:
  - {version: 1, steps: [{create: c, fields: {point: string}}]}
  - version: 2
    steps:
      - convert: c
        from: [point]
        to: {east: number, north: number}
        up: {east: 'double(point.split(",")[0])', north: 'double(point.split(",")[1])'}
        down: {point: 'string(east) + "," + string(north)'}
vectors:
  a part whose neighbour has been pruned is not taken to stand:
    - v1 creates: {point: "1,2"}
    - roll back: 2
    - publish: {version: 3, parent: 1, steps: [{split: c.point, into: [x, y], separator: ","}]}
    - cy v1 writes: {point: null}
    - ana goes offline
    - cy v3 writes: {x: "1", y: "2"}
    - cy v3 writes: {x: null}
    - cy v3 writes: {y: far}
    - ana v2 writes: {north: 5}
    - conflicts: [v2 north over v3 x, v2 north over v3 y]
---
about: a sum is recomputed
migrations:
  - {version: 1, steps: [{create: c, fields: {used: {type: int, merge: sum}}}]}
  - {version: 2, steps: [{alter: c.used, from: "used < 0 ? 0 : used"}]}
vectors:
  the first write of the new version counts once:
    - v1 creates: {used: 10}
    - ana goes offline
    - bo v1 writes: {used: 11}
    - ana v2 writes: {used: 11}
    - conflicts: [v2 used over v2 used]
    - v1 reads: {used: 12}
    - v2 reads: {used: 12}
  where the expression hides an addition, both are added to the old value:
    - v1 creates: {used: -5}
    - ana goes offline
    - bo v1 writes: {used: -4}
    - ana v2 writes: {used: 1}
    - conflicts: []
    - v1 reads: {used: -3}
    - v2 reads: {used: 0}
---
about: text that merges becomes a reference that cascades
migrations:
  - {version: 1, steps: [{create: c, fields: {folder: {type: string, merge: text}}}, {create: folders}]}
given:
  - cy v1 creates: {folder: one}
  - ana goes offline
  - bo goes offline
vectors:
  it no longer merges, even for the version that has the rule:
    - publish: {version: 2, steps: [{alter: c.folder, type: ref, to: folders, on_delete: cascade}]}
    - roll back: 2
    - bo v1 writes: {folder: one two}
    - ana v1 writes: {folder: zero one}
    - conflicts: [v1 folder over v1 folder]
    - v1 reads: {folder: zero one}
  what had merged by then stays merged:
    - bo v1 writes: {folder: one two}
    - ana v1 writes: {folder: zero one}
    - publish: {version: 2, steps: [{alter: c.folder, type: ref, to: folders, on_delete: cascade}]}
    - conflicts: []
    - v1 reads: {folder: zero one two}
---
about: a part is saved unchanged
migrations:
  - {version: 1, steps: [{create: c, fields: {postcode: string}}]}
  - {version: 2, steps: [{split: c.postcode, into: [district, sector], pattern: '^(?P<district>[a-z]+)-(?P<sector>[0-9]+)$'}]}
vectors:
  that writes nothing:
    - v1 creates: {postcode: a-0}
    - cy goes offline
    - ana v1 writes: {postcode: b-1}
    - bo v2 writes: {sector: ""}
    - cy v2 writes: {district: a}
    - v2 reads: {district: b, sector: ""}
    - conflicts: []
---
about: an amendment makes the finer units of a sum the coarser
migrations:
  - {version: 1, steps: [{create: c, fields: {n: {type: int, merge: sum}, s: string}}]}
  - {version: 2, steps: [{convert: c.n, to: {n: int}, up: n * 4, down: n / 4}]}
vectors:
  each addition is made again, in the new units:
    - v2 creates: {n: 2}
    - cy v1 updates: {n: 3}
    - bo starts a backlog
    - bo v2 updates: {s: a}
    - bo v2 updates: {n: 15}
    - amend: {version: 2, steps: [{convert: c.n, to: {n: int}, up: n / 12, down: n * 12}]}
    - v1 reads: {n: 39}
    - ana starts a backlog
    - ana v1 updates: {s: b}
    - ana v1 updates: {n: 42}
    - v1 reads: {n: 42}
---
about: an item is removed and added again, while a colleague's unseen write still holds it
migrations:
  - {version: 1, steps: [{create: c, fields: {bolts: {type: array, of: {size: string}}}}]}
  - {version: 2, steps: [{extract: c.bolts, into: bolts, parent: job, key: size}]}
vectors:
  it is no twin of that:
    - v1 creates: {bolts: [{size: m8}]}
    - ana goes offline
    - bo v1 updates: {bolts: [{size: m8}, {size: m10}]}
    - ana v1 updates: {bolts: []}
    - ana v1 updates: {bolts: [{size: m8}]}
    - ana v1 updates: {bolts: []}
    - conflicts: []
    - v1 reads: {bolts: [{size: m10}]}
