about: one field through a lens that loses detail
migrations:
  - {version: 1, steps: [{create: c, fields: {status: {type: enum, values: [open, working, done, cancelled]}}}]}
  - {version: 2, steps: [{enum: c.status, values: {open: [open], working: [working], escalated: [working], closed: [done, cancelled]}}]}
vectors:
  a change that the later writer could not have seen is still a conflict:
    - v2 creates: {status: escalated}
    - ana goes offline
    - bo v2 writes: {status: working}
    - ana v1 writes: {status: done}
    - conflicts: [v1 status over v2 status]
  a later change that the earlier writer cannot see still wins:
    - v1 creates: {status: cancelled}
    - ana goes offline
    - bo v2 writes: {status: open}
    - ana v1 writes: {status: done}
    - conflicts: [v1 status over v2 status]
    - v1 reads: {status: done}
  a write that is changed back is still the last:
    - v1 creates: {status: done}
    - ana goes offline
    - bo v2 writes: {status: escalated}
    - ana v1 writes: {status: open}
    - ana v1 writes: {status: done}
    - v1 reads: {status: done}
---
about: several fields through a lens that loses detail
migrations:
  - {version: 1, steps: [{create: c, fields: {cm: int, code: string}}]}
  - version: 2
    steps:
      - convert: c
        from: [cm, code]
        to: {mm: int, tag: string}
        up: {mm: cm * 10, tag: code.upperAscii()}
        down: {cm: mm / 10, code: tag}
vectors:
  a finer change that is overwritten is a conflict:
    - v2 creates: {mm: 25, tag: A}
    - ana goes offline
    - bo v2 writes: {mm: 20}
    - ana v1 writes: {cm: 7}
    - conflicts: [v1 cm over v2 mm]
    - v2 reads: {mm: 70}
  a finer change that comes later wins:
    - v2 creates: {mm: 25, tag: A}
    - ana goes offline
    - bo v1 writes: {cm: 7}
    - ana v2 writes: {mm: 20}
    - conflicts: [v2 mm over v1 cm]
    - v2 reads: {mm: 20}
  a change to the other field is no conflict:
    - v2 creates: {mm: 25, tag: A}
    - ana goes offline
    - bo v2 writes: {tag: B}
    - ana v1 writes: {cm: 7}
    - conflicts: []
    - v2 reads: {mm: 70, tag: B}
---
about: a part through a lens that loses detail
migrations:
  - {version: 1, steps: [{create: c, fields: {s: string}}]}
  - version: 2
    steps:
      - {split: c.s, into: [name, state], separator: ","}
      - {enum: c.state, values: {open: [open], closed: [done, cancelled]}}
vectors:
  a later change that the other version cannot see wins, beside one that it can:
    - v1 creates: {s: "pump,cancelled"}
    - ana goes offline
    - bo v2 writes: {state: open}
    - ana v1 writes: {s: "valve,done"}
    - conflicts: [v1 s over v2 state]
    - v1 reads: {s: "valve,done"}
---
about: a backlog that takes back a change
migrations:
  - version: 1
    steps: [{create: c, fields: {address: string, photos: {type: array, of: {url: string, caption: string}}}}]
  - version: 2
    steps:
      - {split: c.address, into: [street, city, postcode], separator: ", "}
      - {extract: c.photos, into: photos, parent: owner, key: url}
given:
  - v1 creates: {address: "5 High St, Leeds, LS1", photos: []}
  - v2 creates photos/a: {owner: r, url: a.jpg, caption: Pump}
  - ana goes offline
vectors:
  the side that won the conflict keeps the part:
    - bo v2 writes: {city: Hull, postcode: HU1}
    - ana v1 writes: {address: "5 High St, York, LS1"}
    - conflicts: [v1 address over v2 city]
    - ana v1 writes: {address: "5 High St, Leeds, LS1"}
    - conflicts: []
    - v1 reads: {address: "5 High St, Leeds, HU1"}
  also between two parts that stay changed:
    - bo v2 writes: {city: Hull}
    - ana v1 writes: {address: "6 High St, York, LS2"}
    - ana v1 writes: {address: "6 High St, Leeds, LS2"}
    - v1 reads: {address: "6 High St, Leeds, LS2"}
  whoever made the same change is told when it is taken back:
    - bo v2 writes: {city: York}
    - ana v1 writes: {address: "5 High St, York, LS1"}
    - conflicts: []
    - ana v1 writes: {address: "5 High St, Leeds, LS1"}
    - conflicts: [v1 address over v2 city]
  a field of an item is changed back:
    - bo v2 updates photos/a: {caption: Valve}
    - ana v1 writes: {photos: [{url: a.jpg, caption: Pipe}, {url: b.jpg}]}
    - conflicts: [v1 photos over v2 items]
    - ana v1 writes: {photos: [{url: a.jpg, caption: Pump}, {url: b.jpg}]}
    - v2 reads photos/a: {caption: Pump}
  typing on keeps one cell:
    - bo v2 writes: {city: Hull}
    - ana v1 writes: {address: "5 High St W, Leeds, LS1"}
    - ana v1 writes: {address: "5 High St West, Leeds, LS1"}
    - ana v1 writes: {address: "5 High St West End, Leeds, LS1"}
    - v1 reads: {address: "5 High St West End, Hull, LS1"}
    - v1 keeps: [v2 items, v1 address]
---
about: a delete after a merge
migrations:
  - {version: 1, steps: [{create: c, fields: {notes: {type: string, merge: text}}}]}
vectors:
  it hides the unseen write that the deleter's own had merged with:
    - v1 creates: {notes: Pump 7.}
    - bo goes offline
    - ana v1 writes: {notes: Pump 7. Gas smell.}
    - bo v1 writes: {notes: "Duplicate? Pump 7."}
    - bo v1 deletes
    - conflicts: [v1 delete over v1 notes]
---
about: the sides of a partition have rules of their own
migrations:
  - {version: 1, steps: [{create: c, fields: {kind: string, value: string, n: int}}]}
  - version: 2
    steps:
      - {partition: c, into: readings, where: 'kind == "reading"'}
      - {convert: readings.value, to: {bar: number}, up: double(value), down: string(bar)}
      - {partition: c, into: stock, where: 'kind == "stock"'}
      - {convert: stock.value, to: {count: {type: int, merge: sum}}, up: int(value), down: string(count)}
      - {alter: stock.n, merge: sum}
given:
  - v2 creates readings/r: {bar: 10, n: 10}
  - v2 creates stock/s: {count: 10, n: 10}
  - ana goes offline
vectors:
  a reading is not added:
    - bo v2 updates readings/r: {bar: 12, n: 12}
    - ana v2 updates readings/r: {bar: 12, n: 12}
    - v2 reads readings/r: {bar: 12, n: 12}
  nor is it when old apps write it:
    - bo v1 updates c/r: {value: "12", n: 12}
    - ana v1 updates c/r: {value: "12", n: 12}
    - v2 reads readings/r: {bar: 12, n: 12}
  stock is added:
    - bo v2 updates stock/s: {count: 12, n: 12}
    - ana v2 updates stock/s: {count: 12, n: 12}
    - v2 reads stock/s: {count: 14, n: 14}
  and so it is when an old app meets a new one:
    - bo v2 updates stock/s: {count: 12, n: 12}
    - ana v1 updates c/s: {value: "12", n: 12}
    - conflicts: [v1 n over v1 n, v1 value over v1 value]
    - v2 reads stock/s: {count: 14, n: 14}
---
about: a sum in boxes on one side of a partition
migrations:
  - {version: 1, steps: [{create: c, fields: {kind: string, n: int}}]}
  - version: 2
    steps:
      - {partition: c, into: stock, where: 'kind == "stock"'}
      - {convert: stock.n, to: {boxes: {type: int, merge: sum}}, up: n / 12, down: boxes * 12}
given:
  - v1 creates c/s: {kind: stock, n: 29}
  - ana v2 updates stock/s: {boxes: 3}
vectors:
  the loose items stay:
    - v1 reads c/s: {n: 41}
    - bo v2 updates stock/s: {boxes: 5}
    - v1 reads c/s: {n: 65}
  a record that has left that side is not added:
    - bo v1 updates c/s: {kind: reading}
    - ana goes offline
    - bo v2 updates c/s: {n: 12}
    - ana v2 updates c/s: {n: 12}
    - v1 reads c/s: {n: 12}
---
about: what a withdrawn version wrote still merges
migrations:
  - {version: 1, steps: [{create: c, fields: {lead: string, photos: {type: array, of: {url: string}}}}]}
  - {version: 2, steps: [{extract: c.photos, into: photos, parent: owner, key: url}, {wrap: c.lead, into: crew, merge: set}]}
given:
  - v1 creates: {lead: Al, photos: []}
  - ana goes offline
  - dee goes offline
  - cleo v2 creates photos/p: {owner: r, url: cleo.jpg}
  - roll back: 2
vectors:
  with the items of old apps:
    - ana v1 writes: {photos: [{url: ana.jpg}]}
    - conflicts: []
    - dee v1 writes: {photos: [{url: dee.jpg}]}
    - conflicts: []
    - v1 reads: {photos: [{url: cleo.jpg}, {url: ana.jpg}, {url: dee.jpg}]}
  and with those of a second try:
    - publish: {version: 3, parent: 1, steps: [{rename: c.photos, to: pictures}]}
    - ana v3 writes: {pictures: [{url: ana.jpg}]}
    - conflicts: []
    - v3 reads: {pictures: [{url: cleo.jpg}, {url: ana.jpg}]}
---
about: what it would mean to keep each side
migrations:
  - version: 1
    steps: [{create: c, fields: {address: string, photos: {type: array, of: {url: string, caption: string}}}}]
  - version: 2
    steps:
      - {split: c.address, into: [street, city, postcode], separator: ", "}
      - {extract: c.photos, into: photos, parent: owner, key: url}
given:
  - v1 creates: {address: "12 Elm, Dover, 19901", photos: []}
  - v2 creates photos/a: {owner: r, url: a.jpg}
  - ana goes offline
vectors:
  a part that merged stays, whichever side is kept:
    - bo v2 writes: {street: 13 Elm, postcode: "19904"}
    - ana v1 writes: {address: "14 Elm, Dover, 19901"}
    - v1 compares: [{lost: {address: "13 Elm, Dover, 19904"}, won: {address: "14 Elm, Dover, 19904"}}]
  so do both sides' other changes:
    - bo v1 writes: {address: "13 Elm, Dover, 19904"}
    - ana v1 writes: {address: "14 Elm, Ely, 19901"}
    - v1 compares: [{lost: {address: "13 Elm, Ely, 19904"}, won: {address: "14 Elm, Ely, 19904"}}]
  so do the winner's other changes, where two new apps wrote one item:
    - bo v2 updates photos/a: {caption: Joint}
    - ana v2 updates photos/a: {caption: Flange, url: b.jpg}
    - v1 compares:
        - lost: {photos: [{url: b.jpg, caption: Joint}]}
          won: {photos: [{url: b.jpg, caption: Flange}]}
  and both sides' other items:
    - bo v2 updates photos/a: {caption: Joint}
    - bo v2 creates photos/b: {owner: r, url: b.jpg}
    - ana v1 writes: {photos: [{url: a.jpg, caption: Flange}, {url: c.jpg}]}
    - v1 compares:
        - lost: {photos: [{url: a.jpg, caption: Joint}, {url: b.jpg}, {url: c.jpg}]}
          won: {photos: [{url: a.jpg, caption: Flange}, {url: b.jpg}, {url: c.jpg}]}
---
about: two people make the same addition
migrations:
  - {version: 1, steps: [{create: c, fields: {hazards: {type: array, of: string, merge: set}, notes: {type: string, merge: text}}}]}
given:
  - v1 creates: {hazards: [height], notes: Pump 7.}
  - bo goes offline
  - cy goes offline
  - ana v1 writes: {hazards: [height, gas, dust], notes: Pump 7. Seal replaced.}
  - bo v1 writes: {hazards: [height, gas, noise], notes: Pump 7. Seal replaced.}
  - conflicts: []
vectors:
  one who takes it back unawares has a conflict with the other:
    - bo v1 writes: {hazards: [height, noise], notes: Pump 7.}
    - conflicts: [v1 hazards over v1 hazards, v1 notes over v1 notes]
    - v1 compares:
        - lost: {hazards: [height, dust, noise, gas], notes: Pump 7. Seal replaced.}
          won: {hazards: [height, dust, noise], notes: Pump 7.}
  also after other changes:
    - bo v1 writes: {hazards: [height, gas]}
    - conflicts: []
    - cy v1 writes: {hazards: [height, ice]}
    - bo v1 writes: {hazards: [height]}
    - conflicts: [v1 hazards over v1 hazards]
  also after a write by somebody who has seen both:
    - dee v1 writes: {hazards: [height, gas, dust, noise, ice], notes: Urgent. Pump 7. Seal replaced.}
    - bo v1 writes: {hazards: [height, noise], notes: Pump 7.}
    - conflicts: [v1 hazards over v1 hazards, v1 notes over v1 notes]
    - v1 compares:
        - lost: {hazards: [height, dust, noise, ice, gas], notes: Urgent. Pump 7. Seal replaced.}
          won: {hazards: [height, dust, noise, ice], notes: Urgent. Pump 7.}
  one who has seen both may remove it, whatever else is unseen:
    - bo comes back
    - bo goes offline
    - dee v1 writes: {hazards: [height, gas, dust, noise, ice]}
    - bo v1 writes: {hazards: [height, dust, noise]}
    - conflicts: []
  nothing is lost if somebody who had seen both has removed it already:
    - dee v1 writes: {hazards: [height, dust, noise]}
    - bo v1 writes: {hazards: [height, noise]}
    - conflicts: []
  one who has seen both may remove it:
    - bo comes back
    - bo v1 writes: {hazards: [height], notes: Pump 7.}
    - conflicts: []
---
about: a member is removed by somebody who has not seen its last addition
migrations:
  - {version: 1, steps: [{create: c, fields: {tags: {type: array, of: string, merge: set}}}]}
given:
  - v1 creates: {tags: [height, gas]}
  - bo goes offline
  - ana v1 writes: {tags: [height]}
  - cy v1 writes: {tags: [height, gas, ice]}
vectors:
  that is a conflict with whoever put it back:
    - bo v1 writes: {tags: [height]}
    - conflicts: [v1 tags over v1 tags]
    - v1 compares: [{lost: {tags: [height, ice, gas]}, won: {tags: [height, ice]}}]
  to remove another is not:
    - bo v1 writes: {tags: [gas]}
    - conflicts: []
---
about: a word is removed by somebody who has not seen its last addition
migrations:
  - {version: 1, steps: [{create: c, fields: {notes: {type: string, merge: text}}}]}
given:
  - v1 creates: {notes: The pump leaks.}
  - bo goes offline
vectors:
  that is a conflict with whoever wrote it anew:
    - ana v1 writes: {notes: The pump.}
    - cy v1 writes: {notes: The old pump leaks.}
    - bo v1 writes: {notes: The pump.}
    - conflicts: [v1 notes over v1 notes]
    - v1 reads: {notes: The old pump.}
  to remove another copy of it is not:
    - ana v1 writes: {notes: The pump leaks. The hose leaks.}
    - bo v1 writes: {notes: pump leaks.}
    - conflicts: []
    - v1 reads: {notes: pump leaks. The hose leaks.}
---
about: two versions make the same addition
migrations:
  - {version: 1, steps: [{create: c, fields: {tags: {type: array, of: string, merge: set}}}]}
  - {version: 2, steps: [{alter: c.tags, default: []}]}
given:
  - v1 creates: {tags: [height]}
  - bo goes offline
  - cy goes offline
  - ana v2 writes: {tags: [height, gas]}
  - bo v1 writes: {tags: [height, gas]}
vectors:
  to take it back at once is a conflict:
    - bo v1 writes: {tags: [height]}
    - conflicts: [v1 tags over v2 tags]
    - v2 reads: {tags: [height]}
  so it is after a write by somebody who has seen both:
    - dee v2 writes: {tags: [height, gas, ice]}
    - bo v1 writes: {tags: [height]}
    - conflicts: [v1 tags over v2 tags]
    - v2 compares: [{lost: {tags: [height, ice, gas]}, won: {tags: [height, ice]}}]
  and so it is after one by somebody who has seen neither:
    - cy v2 writes: {tags: [height, ice]}
    - bo v1 writes: {tags: [height]}
    - conflicts: [v1 tags over v2 tags]
---
about: a sum in coarser units
migrations:
  - {version: 1, steps: [{create: c, fields: {boxes: {type: int, merge: sum}, n: {type: int, merge: sum}}}]}
  - version: 2
    steps:
      - {convert: c.boxes, to: {units: int}, up: boxes * 12, down: units / 12}
      - {convert: c.n, to: {level: int}, up: n, down: "level < 0 ? 0 : level"}
given:
  - v2 creates: {units: 29, level: -5}
vectors:
  the loose units stay, whoever syncs first:
    - bo goes offline
    - ana v1 writes: {boxes: 3}
    - bo v2 writes: {units: 28}
    - conflicts: [v2 units over v2 units]
    - v2 reads: {units: 40}
  many additions keep one cell, until the finer units are written:
    - ana v1 writes: {boxes: 3}
    - bo v1 writes: {boxes: 5}
    - ana v1 writes: {boxes: 1}
    - v2 reads: {units: 17}
    - v1 keeps: [v2 level, v1 units]
    - bo v2 writes: {units: 18}
    - v1 keeps: [v2 level, v2 units]
  a writer reads what it wrote, where a lens would hide the addition:
    - ana v1 writes: {n: 1}
    - v1 reads: {n: 1}
---
about: a sum whose newer units are the coarser
migrations:
  - {version: 1, steps: [{create: c, fields: {units: {type: int, merge: sum}, spare: {type: int, merge: sum, default: 29}}}]}
  - version: 2
    steps:
      - {convert: c.units, to: {boxes: int}, up: units / 12, down: boxes * 12}
      - {convert: c.spare, to: {packs: int}, up: spare / 12, down: packs * 12}
given:
  - v1 creates: {units: 29}
vectors:
  a new app's box is twelve more units:
    - ana v2 writes: {boxes: 3}
    - v1 reads: {units: 41}
    - bo v2 writes: {boxes: 5}
    - v1 reads: {units: 65}
    - v1 keeps: [v2 units]
    - cy v1 writes: {units: 66}
    - v1 keeps: [v1 units]
  new apps that race keep the loose units, in one cell:
    - ana goes offline
    - bo v2 writes: {boxes: 3}
    - ana v2 writes: {boxes: 4}
    - conflicts: [v2 boxes over v2 boxes]
    - bo v2 writes: {boxes: 6}
    - v1 reads: {units: 77}
    - v1 keeps: [v2 units]
  the loose units of a default stay:
    - ana v2 writes: {packs: 3}
    - v1 reads: {spare: 41}
  an addition to an empty sum starts from 0, and not from the default of other units:
    - bo v2 writes: {packs: null}
    - ana goes offline
    - bo v1 writes: {spare: -100}
    - ana v2 writes: {packs: 20}
    - v1 reads: {spare: 140}
  the loose units stay when the sum goes below zero:
    - ana v2 writes: {boxes: -1}
    - v1 reads: {units: -7}
  boxes of two sizes add up as single items:
    - bo v1 writes: {units: null}
    - ana v2 writes: {boxes: 3}
    - roll back: 2
    - publish: {version: 3, parent: 1, steps: [{convert: c.units, to: {tens: int}, up: units / 10, down: tens * 10}]}
    - bo v3 writes: {tens: 4}
    - v1 reads: {units: 46}
    - ana v2 writes: {boxes: 4}
    - v1 reads: {units: 58}
  an amendment decides which units are finer from then on:
    - amend:
        version: 2
        steps:
          - {convert: c.units, to: {boxes: int}, up: units * 12, down: boxes / 12}
          - {convert: c.spare, to: {packs: int}, up: spare / 12, down: packs * 12}
    - ana v2 writes: {boxes: 353}
    - v1 keeps: [v2 boxes]
    - bo v1 writes: {units: 30}
    - v2 reads: {boxes: 365}
---
about: a sum in single items, then boxes, then single items again
migrations:
  - {version: 1, steps: [{create: c, fields: {units: {type: int, merge: sum}}}]}
  - {version: 2, steps: [{convert: c.units, to: {boxes: int}, up: units / 12, down: boxes * 12}]}
  - {version: 3, steps: [{convert: c.boxes, to: {items: int}, up: boxes * 12, down: items / 12}]}
given:
  - v1 creates: {units: 29}
vectors:
  each side keeps the loose items that the other cannot see:
    - ana v3 writes: {items: 25}
    - v1 reads: {units: 29}
    - bo v1 writes: {units: 42}
    - v3 reads: {items: 37}
    - cy v2 writes: {boxes: 5}
    - v1 reads: {units: 66}
    - v3 reads: {items: 61}
    - ana v3 writes: {items: 72}
    - v1 reads: {units: 78}
  the loose items stay when the sum crosses zero, and when it comes back:
    - ana v3 writes: {items: -12}
    - v3 reads: {items: -12}
    - v1 reads: {units: -7}
    - bo v1 writes: {units: 17}
    - v3 reads: {items: 12}
    - ana v3 writes: {items: -15}
    - v1 reads: {units: -7}
    - cy v2 writes: {boxes: 2}
    - v1 reads: {units: 29}
    - v3 reads: {items: 21}
  an addition that races keeps them too:
    - ana goes offline
    - bo v1 writes: {units: 30}
    - ana v3 writes: {items: -12}
    - conflicts: []
    - v1 reads: {units: -6}
    - v3 reads: {items: -12}
  additions that race all count:
    - ana goes offline
    - bo v1 writes: {units: 42}
    - ana v3 writes: {items: 37}
    - conflicts: [v3 items over v3 items]
    - v1 reads: {units: 54}
    - v3 reads: {items: 49}
  an addition that filled a box as its author saw it need not fill one:
    - ana v3 writes: {items: 35}
    - ana goes offline
    - bo v3 writes: {items: 24}
    - ana v3 writes: {items: 36}
    - conflicts: [v3 items over v3 items]
    - v3 reads: {items: 25}
    - v1 reads: {units: 29}
---
about: a sum behind a lens that rounds in an unusual way
migrations:
  - version: 1
    steps:
      - {create: c, fields: {fives: {type: int, merge: sum}, close: {type: int, merge: sum}, band: {type: int, merge: sum}, gap: {type: int, merge: sum}}}
  - version: 2
    steps:
      - {alter: c.fives, from: fives / 5 * 5}
      - {convert: c.close, to: {close: int}, up: close * 1000 / 1001, down: close * 1001 / 1000}
      - {convert: c.band, to: {band: int}, up: "band >= 40 && band < 100 ? band / 10 * 10 : band", down: band}
      - {convert: c.gap, to: {gap: int}, up: "gap > 40 && gap < 100 ? 80 : gap * 2", down: gap / 2}
given:
  - v1 creates: {fives: 29, close: 1002, band: 47, gap: 20}
vectors:
  to the nearest five below:
    - ana v2 writes: {fives: 30}
    - v1 reads: {fives: 34}
  by a ratio that is close to one:
    - bo v1 writes: {close: 1}
    - ana v2 writes: {close: 1000}
    - v1 reads: {close: 1002}
  only between two figures:
    - ana v2 writes: {band: 60}
    - v1 reads: {band: 67}
  a lens that is flat between two figures does more than change the units:
    - ana goes offline
    - cy goes offline
    - bo v1 writes: {gap: 30}
    - ana v2 writes: {gap: 70}
    - cy v2 writes: {gap: 42}
    - v1 keeps: [v1 band, v1 close, v1 fives, v2 gap]
---
about: additions that are not kept as one
migrations:
  - {version: 1, steps: [{create: c, fields: {n: {type: int, merge: sum}, stock: {type: int, merge: sum}}}]}
  - version: 2
    steps:
      - {convert: c.n, to: {m: int}, up: n * 2, down: m / 2}
      - {convert: c.stock, to: {boxes: int}, up: "stock < 0 ? 0 : stock / 12", down: boxes * 12}
given:
  - v1 creates: {n: 3, stock: 29}
  - ana goes offline
vectors:
  an addition after a race that overflowed:
    - bo v1 writes: {n: 4503599627370495}
    - ana v2 writes: {m: 10}
    - conflicts: [v2 m over v1 n]
    - cy v2 writes: {m: 2}
    - v2 reads: {m: 2}
  an addition that replaced a clearing stays the first:
    - bo v1 writes: {n: null}
    - ana v2 writes: {m: 9}
    - ana comes back
    - ana goes offline
    - cy v1 writes: {n: 5}
    - ana v2 writes: {m: 10}
    - v2 reads: {m: 12}
  behind a lens that clamps, additions that met nothing keep the remainder in one cell:
    - bo v2 writes: {boxes: 3}
    - cy v2 writes: {boxes: 4}
    - bo v2 writes: {boxes: 5}
    - v1 reads: {stock: 65}
    - v1 keeps: [v1 n, v2 stock]
  behind a lens that clamps, an addition after a race reads as it was written:
    - bo v1 writes: {stock: -100}
    - ana v2 writes: {boxes: 3}
    - cy v2 writes: {boxes: 4}
    - v2 reads: {boxes: 4}
---
about: a default that a create took
migrations:
  - {version: 1, steps: [{create: c, fields: {priority: {type: int, default: 2}}}]}
  - version: 2
    steps:
      - convert: c.priority
        to: {level: {type: enum, values: [medium, high], default: high}}
        up: '{2: "high", 3: "high"}[priority]'
        down: '{"medium": 2, "high": 3}[level]'
vectors:
  an amendment does not change it:
    - v2 creates: {}
    - amend:
        version: 2
        steps:
          - convert: c.priority
            to: {level: {type: enum, values: [medium, high], default: high}}
            up: '{2: "medium", 3: "high"}[priority]'
            down: '{"medium": 2, "high": 3}[level]'
    - v2 reads: {level: high}
    - v1 reads: {priority: 3}
---
about: the default of a part that a create took
migrations:
  - {version: 1, steps: [{create: c, fields: {title: string, depth: string}}]}
  - version: 2
    steps:
      - convert: c.depth
        to: {amount: string, unit: {type: string, default: m}}
        up: {amount: 'depth.split(" ")[0]', unit: 'depth.split(" ")[1]'}
        down: 'amount + " " + unit'
given:
  - v2 creates: {title: Pump}
  - v2 creates c/measured: {amount: "12"}
  - v1 creates c/old: {title: Valve}
vectors:
  it does not reach the empty field, as a write would:
    - v1 reads: {depth: null}
    - v1 flags: {}
    - v1 reads c/measured: {depth: 12 m}
    - v2 posts: [{op: update, collection: c, id: r, set: {unit: m}}]
    - v1 flags: {depth: [v2 unit: m]}
  an amendment does not change it:
    - amend:
        version: 2
        steps:
          - convert: c.depth
            to: {amount: string, unit: {type: string, default: m}}
            up: {amount: 'depth.split(" ")[0]', unit: 'depth == null ? "ft" : depth.split(" ")[1]'}
            down: 'amount + " " + unit'
    - v2 reads: {unit: m}
    - v2 reads c/measured: {amount: "12", unit: m}
    - v1 reads c/measured: {depth: 12 m}
    - v2 reads c/old: {unit: ft}
  nor does it reach the empty field once a later version has converted the part:
    - publish: {version: 3, steps: [{convert: c.unit, to: {unit: {type: string, default: M}}, up: unit.upperAscii(), down: unit.lowerAscii()}]}
    - v3 creates c/new: {title: Seal}
    - v1 flags c/new: {}
    - v3 reads c/new: {unit: M}
---
about: the side of a partition on which a record was created
migrations:
  - {version: 1, steps: [{create: jobs, fields: {title: string, kind: string}}]}
  - {version: 2, steps: [{partition: jobs, into: repairs, where: 'kind == "repiar"'}]}
given:
  - v2 creates repairs/r: {title: Pump}
  - v2 creates jobs/j: {title: Valve}
  - v2 creates jobs/named: {kind: repair}
  - v1 creates jobs/old: {kind: repair}
vectors:
  an amendment moves only the records whose kind somebody gave:
    - amend: {version: 2, steps: [{partition: jobs, into: repairs, where: 'kind == "repair" || kind == null'}]}
    - v2 updates repairs/r: {title: Pump 7}
    - v2 lists repairs: [named, old, r]
    - v2 lists jobs: [j]
  a write to what the condition reads moves the record:
    - v1 updates jobs/r: {kind: survey}
    - v1 updates jobs/j: {kind: repiar}
    - v2 lists repairs: [j]
  a create of a record that exists does not move it:
    - v1 updates jobs/old: {kind: repiar}
    - v2 creates jobs/old: {title: Seal}
    - rejected: id_taken
    - v2 lists repairs: [old, r]
  a create takes no record from the other side, even if that side could have written the same:
    - ana goes offline
    - bo v2 creates repairs/new: {title: Pump}
    - ana v2 creates jobs/new: {kind: survey}
    - rejected: id_taken
    - v2 lists repairs: [new, r]
  a second create pins the record again:
    - ana goes offline
    - bo v2 creates repairs/r: {title: Pump}
    - ana v2 creates repairs/j: {title: Valve}
    - rejected: id_taken
    - amend: {version: 2, steps: [{partition: jobs, into: repairs, where: 'kind == "repair"'}]}
    - v2 lists repairs: [named, old, r]
    - v1 updates jobs/r: {kind: survey}
    - v2 lists repairs: [named, old]
---
about: the side of a partition whose condition reads a formula or other records
migrations:
  - version: 1
    steps:
      - {create: jobs, fields: {title: string, code: string, parts: {type: list, of: {price: int}}}}
      - {create: sites, fields: {name: string}}
      - {create: visits, fields: {note: string, site: {type: ref, to: sites}}}
  - version: 2
    steps:
      - {add: jobs.kind, type: string, from: code.lowerAscii()}
      - {partition: jobs, into: repairs, where: 'kind == "repiar" || size(parts.price) > 0', set: {kind: repiar}}
      - {partition: visits, into: remote, where: 'site.name == "far"'}
given:
  - v2 creates repairs/r: {title: Pump}
  - v2 creates jobs/j: {title: Valve}
  - v2 creates visits/v: {note: Soon}
vectors:
  an amendment does not move the record:
    - amend:
        version: 2
        steps:
          - {add: jobs.kind, type: string, from: code.lowerAscii()}
          - {partition: jobs, into: repairs, where: 'kind == "repair" || size(parts.price) > 0', set: {kind: repair}}
          - {partition: visits, into: remote, where: 'site.name == null || site.name == "far"'}
    - v2 lists repairs: [r]
    - v2 lists visits: [v]
  nor does it once the record has a part, which did not decide its side:
    - v1 creates jobs.parts/p in r: {price: 3}
    - amend:
        version: 2
        steps:
          - {add: jobs.kind, type: string, from: code.lowerAscii()}
          - {partition: jobs, into: repairs, where: 'kind == "repair" || size(parts.price) > 5', set: {kind: repair}}
          - {partition: visits, into: remote, where: 'site.name == "far"'}
    - v2 lists repairs: [r]
    - v1 updates jobs/r: {code: X}
    - v2 lists repairs: [r]
    - v2 updates repairs/r: {kind: job}
    - v2 lists repairs: []
  nor does one that asks for another field:
    - v1 creates jobs.parts/p in r: {price: 3}
    - amend:
        version: 2
        steps:
          - {add: jobs.kind, type: string, from: code.lowerAscii()}
          - {partition: jobs, into: repairs, where: 'code == "R" || size(parts.price) > 5', set: {code: R}}
          - {partition: visits, into: remote, where: 'site.name == "far"'}
    - v2 lists repairs: [r]
    - v1 updates jobs/r: {code: X}
    - v2 lists repairs: []
    - v1 updates jobs/r: {code: null}
    - v2 lists repairs: []
    - v1 updates jobs/r: {code: R}
    - v2 lists repairs: [r]
  a write to what the formula reads moves it:
    - v1 updates jobs/j: {code: REPIAR}
    - v2 lists repairs: [j, r]
  so does a write to another record:
    - v1 creates jobs.parts/p in j: {price: 3}
    - v2 lists repairs: [j, r]
---
about: the side of a partition, when a later version has converted what the condition reads
migrations:
  - {version: 1, steps: [{create: jobs, fields: {title: string, kind: string}}]}
  - {version: 2, steps: [{partition: jobs, into: repairs, where: 'kind == "repiar"'}]}
  - {version: 3, steps: [{convert: jobs.kind, to: {sort: {type: string, default: SURVEY}}, up: kind.upperAscii(), down: sort.lowerAscii()}]}
given:
  - v3 creates jobs/j: {title: Valve}
vectors:
  the default that the create took is no write by anybody:
    - amend: {version: 2, steps: [{partition: jobs, into: repairs, where: 'kind != "job"'}]}
    - v3 lists jobs: [j]
---
about: a filter for older versions is rolled back
migrations:
  - {version: 1, steps: [{create: c, fields: {title: string}}]}
  - {version: 2, steps: [{add: c.is_template, type: bool, default: false}, {filter: c, where: "!is_template", for: older}]}
given:
  - v2 creates c/a: {is_template: true}
  - roll back: 2
vectors:
  a version that restores its field shows every record, and so do its descendants:
    - publish: {version: 3, parent: 1, steps: [{restore: c.is_template, from: 2}]}
    - publish: {version: 4, steps: [{remove: c.is_template}]}
    - v3 creates c/b: {is_template: true}
    - v3 lists c: [a, b]
    - v4 lists c: [a, b]
    - v1 lists c: []
  the second try may repeat the filter:
    - publish: {version: 3, parent: 1, steps: [{restore: c.is_template, from: 2}, {filter: c, where: "!is_template", for: older}]}
    - v3 creates c/b: {is_template: true}
    - v3 lists c: [a, b]
    - v2 lists c: [a, b]
    - v1 lists c: []
  so does one that only starts another field from it:
    - publish:
        version: 3
        parent: 1
        steps: [{restore: c.is_template, from: 2}, {add: c.sort, type: string, from: 'is_template ? "template" : "job"'}, {remove: c.is_template}]
    - v3 lists c: [a]
  a version that cannot tell templates from other records does not show them:
    - publish: {version: 3, parent: 1, steps: [{add: c.note, type: string}]}
    - v3 lists c: []
---
about: a second try takes over the lenses of the first
migrations:
  - version: 1
    steps:
      - create: c
        fields: {lead: string, status: {type: enum, values: [open, working]}, photos: {type: array, of: {url: string}}}
  - version: 2
    steps:
      - {wrap: c.lead, into: crew}
      - {enum: c.status, values: {open: [open], working: [working], escalated: [working]}}
      - {extract: c.photos, into: photos, parent: job, key: url}
      - {add: photos.caption, type: string}
given:
  - v2 creates: {crew: [Ana, Bo, Cy], status: escalated}
  - v2 creates photos/p: {job: r, url: a.jpg, caption: Cracked weld}
  - roll back: 2
  - publish: {version: 3, parent: 1, steps: [{restore: c.crew, from: 2}, {restore: c.status, from: 2}, {restore: photos, from: 2}]}
vectors:
  it shows what only their new side held:
    - v3 shows: {id: r, crew: [Ana, Bo, Cy], status: escalated}
    - v3 reads photos/p: {caption: Cracked weld}
  writes go both ways:
    - v1 updates: {lead: Dee}
    - v3 reads: {crew: [Dee, Bo, Cy]}
    - v3 updates: {crew: [Eve]}
    - v1 reads: {lead: Eve}
  a later version can translate them further:
    - publish: {version: 4, steps: [{convert: c.crew, to: {names: string}, up: 'crew.join("+")', down: 'names.split("+")'}]}
    - v4 reads: {names: Ana+Bo+Cy}
    - v4 updates: {names: Fay+Gil}
    - v1 reads: {lead: Fay}
---
about: a part that the newest version cannot tell apart, or cannot read
migrations:
  - {version: 1, steps: [{create: c, fields: {s: string}}]}
  - version: 2
    steps:
      - {split: c.s, into: [name, state, floor], separator: ","}
      - {enum: c.state, values: {open: [open], closed: [done, cancelled]}}
      - {convert: c.floor, to: {floor: int}, up: int(floor), down: string(floor)}
given:
  - v1 creates: {s: "pump,open,1"}
  - ana goes offline
vectors:
  two changes that only look the same are a conflict:
    - bo v1 writes: {s: "pump,done,1"}
    - ana v1 writes: {s: "pump,cancelled,1"}
    - conflicts: [v1 s over v1 s]
    - v1 reads: {s: "pump,cancelled,1"}
  a value that does not convert still merges:
    - bo v1 writes: {s: "pump,open,roof"}
    - ana v1 writes: {s: "valve,open,1"}
    - conflicts: []
    - v1 reads: {s: "valve,open,roof"}
  so does one that the newest version rounds off:
    - bo v1 writes: {s: "pump,cancelled,1"}
    - ana v1 writes: {s: "valve,open,1"}
    - conflicts: []
    - v1 reads: {s: "valve,cancelled,1"}
---
about: a backlog that goes on after a conflict
migrations:
  - {version: 1, steps: [{create: c, fields: {address: string, photos: {type: array, of: {url: string, caption: string}}}}]}
  - version: 2
    steps:
      - {split: c.address, into: [street, city], separator: ", "}
      - {extract: c.photos, into: photos, parent: owner, key: url}
given:
  - v1 creates: {photos: []}
  - v2 creates photos/a: {owner: r, url: a.jpg}
  - v2 creates photos/b: {owner: r, url: b.jpg}
  - ana goes offline
vectors:
  each further loss has a conflict, and no other write does:
    - bo v2 updates photos/a: {caption: Valve}
    - bo v2 updates photos/b: {caption: Seal}
    - ana v1 writes: {photos: [{url: a.jpg, caption: Pipe}, {url: b.jpg}]}
    - conflicts: [v1 photos over v2 items]
    - ana v1 writes: {photos: [{url: a.jpg, caption: Pipes}, {url: b.jpg}]}
    - conflicts: []
    - ana v1 writes: {photos: [{url: a.jpg, caption: Pipes}, {url: b.jpg, caption: Joint}]}
    - conflicts: [v1 photos over v2 items]
  a part of a field that was empty is filled and emptied again:
    - bo v2 writes: {city: Hull}
    - ana v1 writes: {address: "5 High St, York"}
    - ana v1 writes: {address: 5 High St}
    - v1 reads: {address: 5 High St}
---
about: a split is published in the middle of a backlog
migrations:
  - {version: 1, steps: [{create: c, fields: {s: string}}]}
  - {version: 2, steps: [{split: c.s, into: [p, q], separator: ","}, {merge: c, from: [p, q], into: s, separator: ";"}, {add: c.n, type: string}]}
  - {version: 3, steps: [{merge: c, from: [s, n], into: t, separator: "/"}]}
vectors:
  the part that had merged before it stays:
    - v1 creates: {s: "a,b"}
    - ana goes offline
    - bo v1 writes: {s: "a,y"}
    - ana v1 writes: {s: "c,b"}
    - conflicts: []
    - publish: {version: 4, steps: [{split: c.t, into: [u, w], separator: ";"}]}
    - ana v1 writes: {s: "d,b"}
    - v1 reads: {s: "d,y"}
---
about: a backlog that writes two fields which a lens joins
migrations:
  - {version: 1, steps: [{create: c, fields: {a: string, b: string}}]}
  - {version: 2, steps: [{merge: c, from: [a, b], into: s, separator: " "}, {split: c.s, into: [p, q], separator: "/"}]}
vectors:
  a write does not continue a cell that a later one has read:
    - v1 creates: {a: Ann, b: Lee}
    - ana goes offline
    - bo v2 writes: {q: w}
    - ana v1 writes: {a: Ann/x}
    - ana v1 writes: {b: Oh}
    - v1 reads: {b: Oh}
    - ana v1 writes: {a: Ann/x}
    - v1 reads: {b: Oh}
---
about: a backlog that takes back a part of one word, number or choice
migrations:
  - version: 1
    steps: [{create: c, fields: {size: string, seconds: int, state: {type: enum, values: [new, held, done, urgent]}}}]
  - version: 2
    steps:
      - {split: c.size, into: [width, height, depth], separator: x}
      - {convert: c.seconds, to: {m: int, s: int}, up: {m: seconds / 60, s: seconds % 60}, down: m * 60 + s}
      - convert: c.state
        to: {open: bool, flagged: bool}
        up: {open: 'state in ["new", "urgent"]', flagged: 'state in ["held", "urgent"]'}
        down: 'open ? (flagged ? "urgent" : "new") : (flagged ? "held" : "done")'
given:
  - v1 creates: {size: 10x20x30, seconds: 65, state: new}
  - ana goes offline
vectors:
  the middle of a word:
    - bo v2 writes: {height: "99"}
    - ana v1 writes: {size: 41x51x61}
    - conflicts: [v1 size over v2 height]
    - ana v1 writes: {size: 41x20x61}
    - conflicts: []
    - v1 reads: {size: 41x20x61}
  a part of a number:
    - bo v2 writes: {s: 30}
    - ana v1 writes: {seconds: 130}
    - ana v1 writes: {seconds: 125}
    - v1 reads: {seconds: 125}
  a part of a choice:
    - bo v2 writes: {flagged: true}
    - ana v1 writes: {state: held}
    - ana v1 writes: {state: done}
    - v1 reads: {state: done}
---
about: a backlog that changes its mind about a member of a set
migrations:
  - {version: 1, steps: [{create: c, fields: {hazards: {type: array, of: string, merge: set}, tags: string}}]}
  - version: 2
    steps:
      - {convert: c.hazards, to: {codes: {type: array, of: string}}, up: "hazards.map(h, h.upperAscii())", down: "codes.map(h, h.lowerAscii())"}
      - {convert: c.tags, to: {labels: {type: array, of: string, merge: set}}, up: 'tags.split(",")', down: 'labels.join(",")'}
given:
  - v1 creates: {hazards: [height, gas], tags: red}
  - ana goes offline
vectors:
  a member that is put back stays:
    - bo v2 writes: {codes: [HEIGHT]}
    - ana v1 writes: {hazards: [height]}
    - ana v1 writes: {hazards: [height, gas]}
    - v1 reads: {hazards: [height, gas]}
  to take back an addition conflicts with a colleague's, though only the other version has the rule:
    - bo v2 writes: {labels: [red, urgent]}
    - ana v1 writes: {tags: "red,urgent"}
    - ana v1 writes: {tags: red}
    - conflicts: [v1 tags over v2 labels]
    - v2 reads: {labels: [red]}
---
about: a sum in three units
migrations:
  - {version: 1, steps: [{create: c, fields: {crates: {type: int, merge: sum}}}]}
  - {version: 2, steps: [{convert: c.crates, to: {boxes: int}, up: crates * 6, down: boxes / 6}]}
  - {version: 3, steps: [{convert: c.boxes, to: {units: int}, up: boxes * 6, down: units / 6}]}
vectors:
  an addition that happens to fill a crate leaves the loose units:
    - v2 creates: {boxes: 29}
    - ana goes offline
    - bo v3 writes: {units: 181}
    - cy v1 writes: {crates: 3}
    - ana v2 writes: {boxes: 36}
    - conflicts: [v2 boxes over v2 boxes]
    - v3 reads: {units: 151}
---
about: sentences that end alike
migrations:
  - {version: 1, steps: [{create: c, fields: {t: {type: string, merge: text}}}]}
given:
  - v1 creates: {t: Pump not ok. Seal not ok.}
  - ana goes offline
vectors:
  two people cut the same one:
    - bo v1 writes: {t: Urgent! Pump not ok.}
    - ana v1 writes: {t: Pump not ok.}
    - conflicts: []
    - v1 reads: {t: Urgent! Pump not ok.}
  a correction stays in its own:
    - bo v1 writes: {t: Urgent! Pump not ok. Seal not ok. Hose not ok.}
    - ana v1 writes: {t: Pump not ok. Seal now ok.}
    - conflicts: []
    - v1 reads: {t: Urgent! Pump not ok. Seal now ok. Hose not ok.}
---
about: additions that cancel out, over a sum that was cleared
migrations:
  - {version: 1, steps: [{create: c, fields: {boxes: {type: int, merge: sum}}}]}
  - {version: 2, steps: [{convert: c.boxes, to: {units: int}, up: boxes * 12, down: units / 12}]}
vectors:
  the side that won stays the winner:
    - v1 creates: {boxes: 1}
    - ana goes offline
    - bo v2 writes: {units: null}
    - ana v1 writes: {boxes: 2}
    - conflicts: [v1 boxes over v2 units]
    - ana v1 writes: {boxes: 1}
    - v1 reads: {boxes: 1}
---
about: a part that has lost to a value which its version cannot read
migrations:
  - {version: 1, steps: [{create: c, fields: {s: string}}]}
  - {version: 2, steps: [{split: c.s, into: [name, floor], separator: ","}, {convert: c.floor, to: {level: int}, up: int(floor), down: string(level)}]}
given:
  - v1 creates: {s: "pump,1"}
  - ana goes offline
  - cy goes offline
  - bo v2 writes: {level: 5}
  - ana v1 writes: {s: "pump,roof"}
  - conflicts: [v1 s over v2 level]
vectors:
  its author is not told again by a write to another part:
    - cy v1 writes: {s: "valve,1"}
    - conflicts: []
    - v1 reads: {s: "valve,roof"}
---
about: a set whose members a lens spells otherwise
migrations:
  - {version: 1, steps: [{create: c, fields: {tags: {type: array, of: string, merge: set}}}]}
  - {version: 2, steps: [{convert: c.tags, to: {tags: {type: array, of: string}}, up: "tags.map(t, t.upperAscii())", down: "tags.map(t, t.lowerAscii())"}]}
given:
  - v1 creates: {tags: [oil, gas]}
  - bo goes offline
  - cy v2 writes: {tags: [OIL]}
  - ana v2 writes: {tags: [OIL, GAS]}
vectors:
  to remove one that was put back unseen is a conflict:
    - bo v1 writes: {tags: [oil]}
    - conflicts: [v1 tags over v2 tags]
  to remove another is none:
    - bo v1 writes: {tags: [gas]}
    - conflicts: []
    - v2 reads: {tags: [GAS]}
---
about: a text whose words a lens spells otherwise
migrations:
  - {version: 1, steps: [{create: c, fields: {notes: {type: string, merge: text}}}]}
  - {version: 2, steps: [{convert: c.notes, to: {notes: string}, up: notes.upperAscii(), down: notes.lowerAscii()}]}
given:
  - v1 creates: {notes: pump leaks}
  - bo goes offline
vectors:
  to cut one that was written anew unseen is a conflict:
    - cy v2 writes: {notes: PUMP}
    - ana v2 writes: {notes: PUMP LEAKS}
    - bo v1 writes: {notes: pump}
    - conflicts: [v1 notes over v2 notes]
  to cut another copy is none:
    - ana v2 writes: {notes: PUMP LEAKS AND VALVE LEAKS}
    - bo v1 writes: {notes: pump}
    - conflicts: []
    - v1 reads: {notes: pump and valve leaks}
  one that is cut again goes, though its first cut was rejected and a colleague has written:
    - ana v1 writes: {notes: old pump leaks}
    - bo v2 edits: [{op: update, collection: c, id: r, set: {notes: PUMP}}, {op: delete, collection: c, id: none}]
    - rejected: record_missing
    - bo v2 writes: {notes: PUMP LEAKS}
    - bo v2 writes: {notes: PUMP}
    - v1 reads: {notes: old pump}
  to type one and delete it is no conflict:
    - ana v1 writes: {notes: old pump leaks}
    - bo v2 writes: {notes: PUMP LEAKS OIL}
    - bo v2 writes: {notes: PUMP LEAKS}
    - conflicts: []
    - v1 reads: {notes: old pump leaks}
---
about: a rejected change to a text that is retried after others on top of it
migrations:
  - {version: 1, steps: [{create: c, fields: {notes: {type: string, merge: text}}}]}
  - {version: 2, steps: [{convert: c.notes, to: {notes: string}, up: notes.upperAscii(), down: notes.lowerAscii()}]}
given:
  - v1 creates: {notes: seal is worn}
  - bo starts a backlog
  - bo v1 edits: [{op: update, collection: c, id: r, set: {notes: seal is very worn}}, {op: delete, collection: c, id: none}]
  - rejected: record_missing
vectors:
  the same word beside it is a conflict, whose lost side has both:
    - bo v1 writes: {notes: seal is very very worn}
    - bo retries
    - conflicts: [v1 notes over v1 notes]
    - v1 compares: [{lost: {notes: seal is very very worn}, won: {notes: seal is very worn}}]
  so is another word, whose lost side has the other order:
    - bo v1 writes: {notes: seal is very badly worn}
    - bo retries
    - v1 compares: [{lost: {notes: seal is very badly worn}, won: {notes: seal is badly very worn}}]
  so is a word that has replaced the one beside it:
    - bo v1 writes: {notes: seal very badly worn}
    - bo retries
    - conflicts: [v1 notes over v1 notes]
  a change elsewhere is none:
    - bo v1 writes: {notes: seal is very worn and very wet}
    - bo retries
    - conflicts: []
    - v1 reads: {notes: seal is very worn and very wet}
  the same word is a conflict after a colleague's write through a lens:
    - ana v2 writes: {notes: OLD SEAL IS WORN}
    - bo v1 writes: {notes: seal is very very worn}
    - bo retries
    - v1 compares: [{lost: {notes: old seal is very very worn}, won: {notes: old seal is very worn}}]
  and a change elsewhere is still none:
    - ana v2 writes: {notes: OLD SEAL IS WORN}
    - bo v1 writes: {notes: seal is very worn and very wet}
    - bo retries
    - conflicts: []
    - v1 reads: {notes: old seal is very worn and very wet}
  a word that a colleague has typed meanwhile is there once:
    - ana v1 writes: {notes: seal is very worn}
    - bo retries
    - conflicts: []
    - v1 reads: {notes: seal is very worn}
---
about: a member that is removed again, after the first removal was rejected
migrations:
  - {version: 1, steps: [{create: c, fields: {tags: {type: array, of: string, merge: set}}}]}
  - {version: 2, steps: [{alter: c.tags, default: []}]}
given:
  - v1 creates: {tags: [oil, gas]}
  - bo starts a backlog
vectors:
  it goes:
    - bo v2 edits: [{op: update, collection: c, id: r, set: {tags: [oil]}}, {op: delete, collection: c, id: none}]
    - rejected: record_missing
    - bo v2 writes: {tags: [oil, gas]}
    - bo v2 writes: {tags: [oil]}
    - v1 reads: {tags: [oil]}
  it goes although a colleague has written meanwhile:
    - ana v1 writes: {tags: [oil, gas, wet]}
    - bo v2 edits: [{op: update, collection: c, id: r, set: {tags: [oil]}}, {op: delete, collection: c, id: none}]
    - rejected: record_missing
    - bo v2 writes: {tags: [oil, gas]}
    - bo v2 writes: {tags: [oil]}
    - conflicts: []
    - v1 reads: {tags: [oil, wet]}
  to take back one that the colleague has added too is a conflict:
    - ana v1 writes: {tags: [oil, gas, wet]}
    - bo v2 writes: {tags: [oil, gas, wet]}
    - bo v2 writes: {tags: [oil, gas]}
    - conflicts: [v2 tags over v1 tags]
    - v1 reads: {tags: [oil, gas]}
---
about: a sum in bytes and in megabytes
migrations:
  - {version: 1, steps: [{create: c, fields: {n: {type: int, merge: sum}}}]}
  - {version: 2, steps: [{convert: c.n, to: {n: int}, up: n / 1000000, down: n * 1000000}]}
vectors:
  additions to a large figure become one cell:
    - v1 creates: {n: 5000000029}
    - ana v2 writes: {n: 5001}
    - bo v2 writes: {n: 5003}
    - v1 reads: {n: 5003000029}
    - v1 keeps: [v2 n]
---
about: a sum in fractions that two versions count in whole units
migrations:
  - {version: 1, steps: [{create: c, fields: {n: {type: number, merge: sum}}}]}
  - {version: 2, steps: [{convert: c.n, to: {n: int}, up: int(n * 4.0), down: double(n) / 4.0}]}
  - {version: 3, steps: [{convert: c.n, to: {n: int}, up: n / 576, down: n * 576}]}
vectors:
  an addition reads as written, though to join it to an earlier one makes the fractions round another way:
    - v1 creates: {n: 63.249999999999993}
    - v2 writes: {n: 254}
    - v3 writes: {n: 1}
    - v2 reads: {n: 831}
    - v2 writes: {n: 833}
    - v2 reads: {n: 833}
    - v1 keeps: [v2 n]
---
about: a sum of money that a lens truncates to cents
migrations:
  - {version: 1, steps: [{create: c, fields: {n: {type: number, merge: sum}}}]}
  - {version: 2, steps: [{convert: c.n, to: {n: int}, up: int(n * 100.0), down: double(n) / 100.0}]}
vectors:
  an addition that races loses no cent:
    - v1 creates: {n: 272.23}
    - ana goes offline
    - bo v1 writes: {n: 272.21}
    - ana v2 writes: {n: 27253}
    - conflicts: [v2 n over v2 n]
    - v1 reads: {n: 272.51}
---
about: a sum in items and in twelfths
migrations:
  - {version: 1, steps: [{create: c, fields: {n: {type: int, merge: sum}}}]}
  - {version: 2, steps: [{convert: c.n, to: {n: number}, up: double(n) / 12.0, down: int(n * 12.0)}]}
vectors:
  an addition that has missed nothing is not moved past one in fractions:
    - v1 creates: {n: 24}
    - ana goes offline
    - bo goes offline
    - v2 writes: {n: 2.5}
    - ana v1 writes: {n: 36}
    - bo v2 writes: {n: 2.25}
    - cy v1 writes: {n: 57}
    - v2 reads: {n: 4.75}
    - v1 keeps: [v1 n]
  nor is one in fractions moved past one to an int:
    - v1 creates: {n: 24}
    - ana goes offline
    - bo goes offline
    - v1 writes: {n: 30}
    - ana v2 writes: {n: 2.25}
    - bo v1 writes: {n: 36}
    - cy starts a backlog
    - cy v2 creates c/other: {n: 1}
    - cy v2 writes: {n: 4}
    - v1 reads: {n: 48}
    - v1 keeps: [v2 n]
---
about: a sum that is too large for one version
migrations:
  - {version: 1, steps: [{create: c, fields: {n: {type: number, merge: sum}}}]}
  - {version: 2, steps: [{convert: c.n, to: {n: {type: int, default: 0}}, up: int(n), down: double(n)}]}
vectors:
  a write there replaces the stand-in that its author saw:
    - v1 creates: {n: 9.007199254740992e+15}
    - v2 reads: {n: 0}
    - ana starts a backlog
    - ana v2 creates c/other: {n: 1}
    - ana v2 writes: {n: -7}
    - v2 reads: {n: -7}
    - v1 reads: {n: -7}
---
about: a member that two people have added
migrations:
  - {version: 1, steps: [{create: c, fields: {tags: {type: array, of: string, merge: set}}}]}
vectors:
  to take it back, unaware of the other, is a conflict:
    - v1 creates: {tags: [oil]}
    - office goes offline
    - bo goes offline
    - office v1 writes: {tags: [oil, wet]}
    - bo v1 writes: {tags: [oil, wet]}
    - office v1 writes: {tags: [oil]}
    - conflicts: [v1 tags over v1 tags]
---
about: boxes that an old app cannot count below zero
migrations:
  - {version: 1, steps: [{create: c, fields: {n: {type: int, merge: sum}}}]}
  - {version: 2, steps: [{convert: c.n, to: {n: int}, up: n / 12, down: "n < 0 ? 0 : n * 12"}]}
  - {version: 3, steps: [{alter: c.n, default: 0}]}
vectors:
  the loose items outlast the clamp:
    - v1 creates: {n: 29}
    - v2 writes: {n: -3}
    - v3 writes: {n: -2}
    - v1 reads: {n: 5}
    - v2 writes: {n: 2}
    - v1 reads: {n: 29}
  but not a clearing, though the next write is on top of a pending edit:
    - v1 creates: {n: 29}
    - bo goes offline
    - bo v2 writes: {n: 4}
    - bo v2 writes: {n: null}
    - cy starts a backlog
    - cy v2 creates c/other: {n: 1}
    - cy v2 writes c/r: {n: 3}
    - v1 reads c/r: {n: 36}
---
about: three writes that miss a colleague's
migrations:
  - {version: 1, steps: [{create: c, fields: {f: {type: array, of: string, merge: list}}}]}
vectors:
  the third clashes:
    - v1 creates: {f: [seal, seal]}
    - ana goes offline
    - bo v1 writes: {f: [seal]}
    - ana v1 writes: {f: [seal, seal, hose]}
    - ana v1 writes: {f: [seal, seal, hose, valve]}
    - ana v1 writes: {f: [seal, hose, valve]}
    - conflicts: [v1 f over v1 f]
---
about: a text whose stand-in would be cut elsewhere
migrations:
  - {version: 1, steps: [{create: c, fields: {s: {type: string, default: "p, q, r", merge: text}}}]}
  - {version: 2, steps: [{convert: c.s, to: {t: {type: string, merge: text}}, up: s, down: "t == 'u, r' ? t.substring(9) : t"}]}
  - {version: 3, steps: [{split: c.t, into: [head, tail], separator: ", "}]}
vectors:
  a write on top of a pending edit is cut as any other is:
    - v3 creates: {head: u, tail: r}
    - v1 reads: {s: "p, q, r"}
    - ana starts a backlog
    - ana v1 creates c/other: {s: a}
    - ana v1 writes: {s: "x, y, r"}
    - v3 reads: {head: x, tail: "y, r"}
