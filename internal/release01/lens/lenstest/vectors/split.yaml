about: by separator, surplus first
migrations:
  - version: 1
    steps:
      - {create: c, fields: {s: string}}
  - version: 2
    steps:
      - {split: c.s, into: [a, b, d], separator: ", ", rest: a}
vectors:
  three pieces fill three parts:
    - v1 writes: {s: "x, w, z"}
    - v2 reads: {a: x, b: w, d: z}
  fewer pieces fill the first parts:
    - v1 writes: {s: "x, w"}
    - v2 reads: {a: x, b: w, d: null}
  one piece is the first part:
    - v1 writes: {s: x}
    - v2 reads: {a: x, b: null, d: null}
  the surplus stays together:
    - v1 writes: {s: "p, q, r, w, z"}
    - v2 reads: {a: "p, q, r", b: w, d: z}
  empty text is an empty first part:
    - v1 writes: {s: ""}
    - v2 reads: {a: "", b: null, d: null}
  null is three nulls:
    - v1 writes: {s: x}
    - v1 writes: {s: null}
    - v2 reads: {a: null, b: null, d: null}
    - v2 flags: {}
  an empty inner piece is null:
    - v1 writes: {s: "x, , z"}
    - v2 reads: {a: x, b: null, d: z}
  an empty first piece is null:
    - v1 writes: {s: ", w"}
    - v2 reads: {a: null, b: w, d: null}
  an empty last piece is kept:
    - v1 writes: {s: "x, "}
    - v2 reads: {a: x, b: "", d: null}
    - v2 writes: {a: p}
    - v1 reads: {s: "p, "}
  nothing but separators:
    - v1 writes: {s: ", , "}
    - v2 reads: {a: null, b: null, d: ""}
  an empty surplus is its separators:
    - v1 writes: {s: ", , w, z"}
    - v2 reads: {a: ", ", b: w, d: z}
  half a separator is text:
    - v1 writes: {s: "x,w, z"}
    - v2 reads: {a: "x,w", b: z, d: null}
  spaces around a piece are kept:
    - v1 writes: {s: " x ,  w, z "}
    - v2 reads: {a: " x ", b: " w", d: "z "}
  emoji and combining marks pass whole:
    - v1 writes: {s: "👩‍👩‍👧, e\u0301, \u0301"}
    - v2 reads: {a: "👩‍👩‍👧", b: "e\u0301", d: "\u0301"}
  parts join in order:
    - v2 writes: {a: x, b: w, d: z}
    - v1 reads: {s: "x, w, z"}
  missing last parts leave no separator:
    - v2 writes: {a: x}
    - v1 reads: {s: x}
  a missing inner part keeps its place:
    - v2 writes: {a: x, d: z}
    - v1 reads: {s: "x, , z"}
  missing first parts keep their places:
    - v2 writes: {d: z}
    - v1 reads: {s: ", , z"}
  a gap outlives an edit of the whole:
    - v2 writes: {a: x, d: z}
    - v1 writes: {s: "x2, , z"}
    - v2 reads: {a: x2, b: null, d: z}
  clearing every part clears the whole:
    - v1 writes: {s: "x, w"}
    - v2 writes: {a: null, b: null}
    - v1 reads: {s: null}
  clearing the last part shortens the whole:
    - v1 writes: {s: "x, w, z"}
    - v2 writes: {d: null}
    - v1 reads: {s: "x, w"}
  a separator inside a part does not move its neighbours:
    - v2 writes: {a: x, b: "w, q", d: z}
    - v1 reads: {s: "x, w, q, z"}
    - v2 writes: {d: zz}
    - v2 reads: {a: x, b: "w, q", d: zz}
  an empty part is read back as written:
    - v2 writes: {a: x, b: "", d: z}
    - v2 reads: {b: ""}
    - v1 reads: {s: "x, , z"}
  editing one part keeps the surplus:
    - v1 writes: {s: "p, q, w, z"}
    - v2 writes: {d: zz}
    - v1 reads: {s: "p, q, w, zz"}
  a shorter whole clears the later parts:
    - v2 writes: {a: x, b: w, d: z}
    - v1 writes: {s: p}
    - v2 reads: {a: p, b: null, d: null}
---
about: by separator, surplus in the middle
migrations:
  - version: 1
    steps:
      - {create: c, fields: {s: string}}
  - version: 2
    steps:
      - {split: c.s, into: [first, middle, last], separator: " ", rest: middle}
vectors:
  the middle takes the surplus:
    - v1 writes: {s: Ann Mary Jo Lee}
    - v2 reads: {first: Ann, middle: Mary Jo, last: Lee}
  two pieces still fill from the left:
    - v1 writes: {s: Ann Lee}
    - v2 reads: {first: Ann, middle: Lee, last: null}
  a double space is a missing part:
    - v1 writes: {s: "Ann  Lee"}
    - v2 reads: {first: Ann, middle: null, last: Lee}
---
about: by a separator that overlaps itself
migrations:
  - version: 1
    steps:
      - {create: c, fields: {s: string}}
  - version: 2
    steps:
      - {split: c.s, into: [a, b], separator: "--"}
vectors:
  the last part takes the surplus by default:
    - v1 writes: {s: x--w--z}
    - v2 reads: {a: x, b: w--z}
  the leftmost separator is taken:
    - v1 writes: {s: x---z}
    - v2 reads: {a: x, b: -z}
  a trailing separator stays in the surplus:
    - v1 writes: {s: x--w--}
    - v2 reads: {a: x, b: w--}
---
about: by a separator that looks like a pattern
migrations:
  - version: 1
    steps:
      - {create: c, fields: {s: string}}
  - version: 2
    steps:
      - {split: c.s, into: [a, b], separator: ".$&"}
vectors:
  it is matched as text:
    - v1 writes: {s: "xy$&w.$&z"}
    - v2 reads: {a: "xy$&w", b: z}
  it is joined as text:
    - v2 writes: {a: "$1", b: z}
    - v1 reads: {s: "$1.$&z"}
---
about: by pattern
migrations:
  - version: 1
    steps:
      - {create: c, fields: {s: string}}
  - version: 2
    steps:
      - {split: c.s, into: [area, code], pattern: '^(?P<area>[A-Z]+)-(?P<code>\d+)$'}
vectors:
  groups fill their parts:
    - v1 writes: {s: LS-42}
    - v2 reads: {area: LS, code: "42"}
  parts join with the pattern's text:
    - v2 writes: {area: YO, code: "7"}
    - v1 reads: {s: YO-7}
  one part can be edited:
    - v1 writes: {s: LS-42}
    - v2 writes: {code: "43"}
    - v1 reads: {s: LS-43}
  text that does not match goes to the rest:
    - v1 writes: {s: see map}
    - v2 reads: {area: null, code: see map}
    - v2 flags: {}
  text that did not match comes back with no literal:
    - v1 writes: {s: see map}
    - v2 writes: {code: see new map}
    - v1 reads: {s: see new map}
  text that did not match is kept beside a new part:
    - v1 writes: {s: see map}
    - v2 writes: {area: LS}
    - v1 reads: {s: LS-see map}
  the whole text must match:
    - v1 writes: {s: "LS-42\n"}
    - v2 reads: {area: null, code: "LS-42\n"}
  a missing last part keeps its literal if it is needed:
    - v2 writes: {area: LS}
    - v1 reads: {s: LS-}
  parts need not match the pattern:
    - v2 writes: {area: ls, code: x}
    - v2 reads: {area: ls, code: x}
    - v1 reads: {s: ls-x}
  empty text goes to the rest:
    - v1 writes: {s: ""}
    - v2 reads: {area: null, code: ""}
---
about: by a pattern with loose spacing
migrations:
  - version: 1
    steps:
      - {create: c, fields: {s: string}}
  - version: 2
    steps:
      - {split: c.s, into: [first, last], pattern: '(?P<first>\S+)\s+(?P<last>.+)'}
vectors:
  any spacing matches:
    - v1 writes: {s: "Ann \t Lee Jr"}
    - v2 reads: {first: Ann, last: Lee Jr}
    - v1 reads: {s: "Ann \t Lee Jr"}
  an edit to a part makes the spacing plain:
    - v1 writes: {s: "Ann   Lee"}
    - v2 writes: {first: Jo}
    - v1 reads: {s: Jo Lee}
  astral characters are single characters:
    - v1 writes: {s: "😀 𝒳😀"}
    - v2 reads: {first: "😀", last: "𝒳😀"}
---
about: by a pattern that could drop text
migrations:
  - version: 1
    steps:
      - {create: c, fields: {s: string}}
  - version: 2
    steps:
      - {split: c.s, into: [from, to], pattern: '(?P<from>\d+)[-/](?P<to>\d+)', format: "{from}-{to}"}
vectors:
  a match that joins back is split:
    - v1 writes: {s: 1-2}
    - v2 reads: {from: "1", to: "2"}
  a match that would lose a character goes to the rest:
    - v1 writes: {s: 1/2}
    - v2 reads: {from: null, to: 1/2}
---
about: by a pattern with an optional ending
migrations:
  - version: 1
    steps:
      - {create: c, fields: {s: string}}
  - version: 2
    steps:
      - {split: c.s, into: [line, ext], pattern: '(?P<line>\d+)(?: x(?P<ext>\d+))?', format: "{line} x{ext}"}
vectors:
  the ending is a part:
    - v1 writes: {s: 555 x12}
    - v2 reads: {line: "555", ext: "12"}
  a group that takes no part is null:
    - v1 writes: {s: "555"}
    - v2 reads: {line: "555", ext: null}
  a missing ending leaves no literal:
    - v1 writes: {s: 555 x12}
    - v2 writes: {ext: null}
    - v1 reads: {s: "555"}
  a missing first part keeps its place:
    - v2 writes: {ext: "12"}
    - v1 reads: {s: " x12"}
---
about: of a required field and of a default
migrations:
  - version: 1
    steps:
      - {create: c, fields: {s: {type: string, required: true}, t: {type: string, default: "p q"}}}
  - version: 2
    steps:
      - {split: c.s, into: [a, b], separator: " "}
      - {split: c.t, into: [d, e], separator: " "}
vectors:
  the default is split:
    - v1 writes: {s: x}
    - v2 reads: {d: p, e: q}
  one part of the default can be edited:
    - v2 writes: {e: z}
    - v1 reads: {t: p z}
  with no parts the whole shows its zero or its default:
    - v2 writes: {a: null, d: null, e: null}
    - v1 reads: {s: "", t: p q}
    - v2 reads: {a: null, d: null, e: null}
