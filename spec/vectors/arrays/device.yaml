# Cases for the functions of spec/arrays.md, sections 1 to 4. A type is spelled as in a compiled version.
# `strip`, `derive`, `holds`, `place`, `ascending` and `rehome` must give exactly these results in every SDK.
# An SDK may improve on `give` and `lay`, since only their results are sent.
types:
  tasks: {kind: array, of: {kind: object, fields: {text: {kind: string}, done: {kind: bool}, remark: {kind: string}}}}
  points: {kind: array, of: {kind: object, fields: {x: {kind: int}, y: {kind: int}}}}
  photos: {kind: array, keyed: true, of: {kind: object, fields: {id: {kind: string}, url: {kind: string}, caption: {kind: string}}}}
  rooms:
    kind: array
    of: {kind: object, fields: {name: {kind: string}, extra: {kind: json}, tasks: {kind: array, of: {kind: object, fields: {text: {kind: string}, done: {kind: bool}}}}}}
  floors: {kind: map, of: {kind: array, of: {kind: object, fields: {text: {kind: string}, done: {kind: bool}}}}}
  tags: {kind: array, of: {kind: string}}

holds:
  - {about: each item has an id, type: tasks, value: [{$id: a, text: Valve}, {$id: b, done: null}], is: true}
  - {about: an item has none, type: tasks, value: [{text: Valve}], is: false}
  - {about: two items share one, type: tasks, value: [{$id: a}, {$id: a}], is: false}
  - {about: an id is empty, type: tasks, value: [{$id: ""}], is: false}
  - {about: an id is no text, type: tasks, value: [{$id: 1}], is: false}
  - {about: an item is null, type: tasks, value: [null], is: false}
  - {about: a field is unknown, type: tasks, value: [{$id: a, size: 1}], is: false}
  - {about: a field has the wrong type, type: tasks, value: [{$id: a, done: 1}], is: false}
  - {about: two nested arrays share an id, type: rooms, value: [{$id: a, tasks: [{$id: x}]}, {$id: b, tasks: [{$id: x}]}], is: true}
  - {about: a nested item has none, type: rooms, value: [{$id: a, tasks: [{text: Valve}]}], is: false}
  - {about: an array in a map, type: floors, value: {first: [{$id: a}]}, is: true}
  - {about: an array in a map has no ids, type: floors, value: {first: [{}]}, is: false}
  - {about: plain values, type: tags, value: [a, a], is: true}

strip:
  - about: ids go at any depth, but not from JSON
    type: rooms
    value: [{$id: a, name: Hall, extra: [{$id: kept}], tasks: [{$id: x, text: Valve}]}]
    is: [{name: Hall, extra: [{$id: kept}], tasks: [{text: Valve}]}]
  - about: a keyed array shows the chosen id, or else the hidden one
    type: photos
    value: [{$id: ~a, url: a.jpg}, {$id: ~b, id: front}, {$id: ~c, id: front}]
    is: [{id: ~a, url: a.jpg}, {id: front}, {id: ~c}]

derive:
  - about: nulls do not count, and equal items get suffixes
    type: tasks
    value: [{text: Valve}, {text: Valve, remark: null}, {$id: b, text: Seal}, {text: Valve}]
    is: [{$id: ~_kc2326, text: Valve}, {$id: ~_kc2326-1, text: Valve, remark: null}, {$id: b, text: Seal}, {$id: ~_kc2326-2, text: Valve}]
  - about: a nested item's id depends on the item and the field that hold it
    type: rooms
    value: [{name: Hall, tasks: [{text: Valve}]}, {$id: b, tasks: [{text: Valve}]}]
    is: [{$id: ~_1m1keui, name: Hall, tasks: [{$id: ~_h0nj7m, text: Valve}]}, {$id: b, tasks: [{$id: ~_s04i8u, text: Valve}]}]
  - about: or on the key in a map
    type: floors
    value: {first: [{text: Valve}]}
    is: {first: [{$id: ~_locsue, text: Valve}]}

rehome:
  - {id: ~a, from: r, to: s, is: r~a, row: r~a}
  - {id: r~a, from: s, to: t, is: r~a, row: r~a}
  - {id: r~a, from: s, to: r, is: ~a, row: r~a}
  - {id: rr~a, from: s, to: r, is: rr~a, row: rr~a}
  - {id: front, from: r, to: s, is: front, row: front}

ascending:
  - {of: [], is: []}
  - {of: [1, 0], is: [1]}
  - {of: [0, 3, 1, 2], is: [0, 1, 2]}
  - {of: [3, 2, 5, 4, 0], is: [3, 5]}

place:
  - {about: an appended item stays last, order: [a, b, x], moving: [n], wanted: [a, b, n], is: [a, b, x, n]}
  - {about: an item goes first, order: [a, b], moving: [b], wanted: [b, a], is: [b, a]}
  - {about: as late as it can, order: [a, x, b], moving: [n], wanted: [a, n, b], is: [a, x, n, b]}
  - {about: its neighbour has gone, order: [a, c], moving: [n], wanted: [a, b, n, c], is: [a, n, c]}
  - {about: its neighbour has moved, order: [b, c, d, a], moving: [n], wanted: [a, n, b, c, d], is: [n, b, c, d, a]}
  - {about: several keep their order, order: [a, b], moving: [m, n], wanted: [a, n, m, b], is: [a, n, m, b]}

# The seed is 71, so new ids start with ~00000001z.
give:
  - about: a tick and a remark are sure, in any order
    type: tasks
    shown: &list [{$id: a, text: Valve}, {$id: b, text: Seal}, {$id: c, text: Meter}]
    saved: [{text: Meter}, {text: Valve, done: true, remark: worn}, {text: Seal}]
    is: [{$id: c, text: Meter}, {$id: a, text: Valve, done: true, remark: worn}, {$id: b, text: Seal}]
  - about: of two fields with as many texts, the label is the one that has kept more
    type: tasks
    shown: [{$id: a, text: Valve, remark: worn}]
    saved: [{text: Valve, remark: replaced}]
    is: [{$id: a, text: Valve, remark: replaced}]
  - about: additions share a prefix
    type: tasks
    shown: *list
    saved: [{text: Vent}, {text: Valve}, {text: Seal}, {text: Meter}, {text: Pipe}]
    is: [{$id: ~00000001z0, text: Vent}, {$id: a, text: Valve}, {$id: b, text: Seal}, {$id: c, text: Meter}, {$id: ~00000001z1, text: Pipe}]
  - about: a removal is sure
    type: tasks
    shown: *list
    saved: [{text: Valve}, {text: Meter}]
    is: [{$id: a, text: Valve}, {$id: c, text: Meter}]
  - about: a rewording is a guess
    type: tasks
    shown: *list
    saved: [{text: seal ring}, {text: Valve}, {text: Meter}]
    is: [{$id: b, text: seal ring}, {$id: a, text: Valve}, {$id: c, text: Meter}]
    guessed: [b]
  - about: so is one of the last item, if nothing else of it changes
    type: tasks
    shown: *list
    saved: [{text: Valve}, {text: Seal}, {text: Pump}]
    is: [{$id: a, text: Valve}, {$id: b, text: Seal}, {$id: c, text: Pump}]
    guessed: [c]
  - about: any other last item is new, and the removal is a guess
    type: tasks
    shown: *list
    saved: [{text: Valve}, {text: Seal}, {text: Pump, done: true}]
    is: [{$id: a, text: Valve}, {$id: b, text: Seal}, {$id: ~00000001z0, text: Pump, done: true}]
    guessed: [c]
  - about: a tick on one of three twins is sure
    type: tasks
    shown: &twins [{$id: a, text: Spare}, {$id: b, text: Spare}, {$id: c, text: Spare}]
    saved: [{text: Spare}, {text: Spare, done: true}, {text: Spare}]
    is: [{$id: a, text: Spare}, {$id: b, text: Spare, done: true}, {$id: c, text: Spare}]
  - about: the removal of one is a guess
    type: tasks
    shown: *twins
    saved: [{text: Spare}, {text: Spare}]
    is: [{$id: a, text: Spare}, {$id: b, text: Spare}]
    guessed: [a, b, c]
  - about: items with no text go by their place
    type: points
    shown: [{$id: a, x: 0, y: 0}, {$id: b, x: 1, y: 2}, {$id: c, x: 2, y: 4}]
    saved: [{x: 0, y: 0}, {x: 7, y: 7}, {x: 2, y: 4}]
    is: [{$id: a, x: 0, y: 0}, {$id: b, x: 7, y: 7}, {$id: c, x: 2, y: 4}]
    guessed: [b]
  - about: a key is the label, also if it is a number
    type: points
    keys: [[x]]
    shown: [{$id: a, x: 1, y: 1}, {$id: b, x: 2, y: 2}]
    saved: [{x: 2, y: 1}, {x: 1, y: 2}]
    is: [{$id: b, x: 2, y: 1}, {$id: a, x: 1, y: 2}]
  - about: an item with another key is new, and the removal is a guess if the key may have been corrected
    type: tasks
    keys: [[text]]
    shown: [{$id: a, text: A1O7, remark: worn}, {$id: b, text: B2, remark: bent}, {$id: c, text: C3}]
    saved: [{text: A107, remark: worn}, {text: D4, remark: new}, {text: C3}]
    is: [{$id: ~00000001z0, text: A107, remark: worn}, {$id: ~00000001z1, text: D4, remark: new}, {$id: c, text: C3}]
    guessed: [a]
  - about: a draft's items keep their ids, a second use of one is new, and an unknown one is put back
    type: tasks
    exact: true
    shown: *list
    saved: [{$id: b, text: Vent}, {$id: b, text: Seal}, {text: Valve}, {$id: z, text: Pump}]
    is: [{$id: b, text: Vent}, {$id: ~00000001z0, text: Seal}, {$id: ~00000001z1, text: Valve}, {$id: z, text: Pump}]
    returned: [z]
  - about: in a keyed array the shown id is sure and is not stored, and an unknown one is new
    type: photos
    shown: [{$id: ~a, url: a.jpg}, {$id: ~b, id: front, url: b.jpg}, {$id: ~c, url: c.jpg}]
    saved: [{id: front, url: a.jpg}, {id: ~a, url: z.jpg}, {id: back, url: c.jpg}]
    is: [{$id: ~b, id: front, url: a.jpg}, {$id: ~a, url: z.jpg}, {$id: ~00000001z0, id: back, url: c.jpg}]
  - about: an item that is saved without its chosen id keeps it
    type: photos
    shown: [{$id: ~b, id: front, url: b.jpg}]
    saved: [{url: b.jpg, caption: Door}]
    is: [{$id: ~b, id: front, url: b.jpg, caption: Door}]
  - about: nested items are matched within their own item
    type: rooms
    shown: [{$id: a, name: Hall, tasks: [{$id: x, text: Valve}]}, {$id: b, name: Loft, tasks: [{$id: y, text: Valve}]}]
    saved: [{name: Loft, tasks: [{text: Valve, done: true}]}, {name: Hall, tasks: [{text: Valve}]}, {name: Shed, tasks: [{text: Valve}]}]
    is:
      - {$id: b, name: Loft, tasks: [{$id: y, text: Valve, done: true}]}
      - {$id: a, name: Hall, tasks: [{$id: x, text: Valve}]}
      - {$id: ~00000001z0, name: Shed, tasks: [{$id: ~00000001z1, text: Valve}]}
  - about: the items of a create take their ids from their content
    type: tasks
    create: true
    shown: null
    saved: [{$id: a, text: Valve}]
    is: [{$id: ~_kc2326, text: Valve}]

lay:
  - about: a tick shows beside a colleague's remark, addition and removal
    type: tasks
    base: *list
    value: [{$id: a, text: Valve, done: true}, {$id: b, text: Seal, done: true}, {$id: c, text: Meter}]
    present: [{$id: d, text: Vent}, {$id: a, text: Valve, remark: worn}, {$id: c, text: Meter}]
    is: [{$id: d, text: Vent}, {$id: a, text: Valve, done: true, remark: worn}, {$id: c, text: Meter}]
  - about: a removal, an addition and a reordering leave a colleague's item
    type: tasks
    base: *list
    value: [{$id: c, text: Meter}, {$id: a, text: Valve}, {$id: n, text: Pipe}]
    present: [{$id: a, text: Valve}, {$id: b, text: Seal}, {$id: c, text: Meter}, {$id: d, text: Vent}]
    is: [{$id: c, text: Meter}, {$id: d, text: Vent}, {$id: a, text: Valve}, {$id: n, text: Pipe}]
  - about: an addition that has arrived shows once
    type: tasks
    base: []
    value: [{$id: n, text: Pipe}]
    present: [{$id: n, text: Pipe, done: true}]
    is: [{$id: n, text: Pipe, done: true}]
  - about: to clear the array removes only what was on show
    type: tasks
    base: *list
    value: null
    present: [{$id: a, text: Valve}, {$id: d, text: Vent}]
    is: [{$id: d, text: Vent}]
  - about: a cleared field goes
    type: tasks
    base: [{$id: a, remark: worn}]
    value: [{$id: a}]
    present: [{$id: a, remark: worn, done: true}]
    is: [{$id: a, done: true}]
  - about: nested arrays merge too
    type: rooms
    base: [{$id: a, tasks: [{$id: x}, {$id: y}]}]
    value: [{$id: a, tasks: [{$id: x, done: true}, {$id: y}]}]
    present: [{$id: a, tasks: [{$id: x}, {$id: y, done: true}]}]
    is: [{$id: a, tasks: [{$id: x, done: true}, {$id: y, done: true}]}]
  - about: and so do those in a map
    type: floors
    base: {first: [{$id: x}], second: [{$id: y}]}
    value: {first: [{$id: x, done: true}], second: [{$id: y}]}
    present: {first: [{$id: x}], second: [{$id: y, done: true}], third: []}
    is: {first: [{$id: x, done: true}], second: [{$id: y, done: true}], third: []}
  - {about: plain values are one value here, type: tags, base: [a], value: [a, b], present: [c], is: [a, b]}
