about: from free text
migrations:
  - version: 1
    steps:
      - {create: c, fields: {s: string}}
  - version: 2
    steps:
      - {enum: c.s, values: {open: [Open, new], done: [done, all finished, ök], other: [other]}, fallback: other}
vectors:
  a first spelling:
    - v1 writes: {s: Open}
    - v2 reads: {s: open}
  a later spelling:
    - v1 writes: {s: new}
    - v2 reads: {s: open}
    - v1 reads: {s: new}
  ASCII case is ignored:
    - v1 writes: {s: dOnE}
    - v2 reads: {s: done}
  outer spaces are ignored:
    - v1 writes: {s: " \t done\r\n"}
    - v2 reads: {s: done}
  inner spaces count:
    - v1 writes: {s: "all  finished"}
    - v2 reads: {s: other}
  a no-break space is not a space:
    - v1 writes: {s: "done\u00a0"}
    - v2 reads: {s: other}
  a byte order mark is not a space:
    - v1 writes: {s: "\ufeffdone"}
    - v2 reads: {s: other}
  case beyond ASCII counts:
    - v1 writes: {s: Ök}
    - v2 reads: {s: other}
  ASCII letters beside others are still folded:
    - v1 writes: {s: öK}
    - v2 reads: {s: done}
  the Kelvin sign is not a k:
    - v1 writes: {s: "ö\u212a"}
    - v2 reads: {s: other}
  empty text takes the fallback:
    - v1 writes: {s: ""}
    - v2 reads: {s: other}
  null stays null:
    - v1 writes: {s: null}
    - v2 reads: {s: null}
  text that the fallback hides is marked, and offered:
    - v1 writes: {s: "FAIL!! gas smell"}
    - v2 reads: {s: other}
    - v2 flags: {s: [v1 s: "FAIL!! gas smell"]}
    - v1 flags: {}
  the fallback's own spelling is not marked:
    - v1 writes: {s: Other}
    - v2 flags: {}
  the names of JavaScript's own properties are ordinary text:
    - v1 writes: {s: __proto__}
    - v2 reads: {s: other}
    - v1 writes: {s: constructor}
    - v2 reads: {s: other}
  a value goes down to its first spelling:
    - v2 writes: {s: open}
    - v1 reads: {s: Open}
  writing the same value again replaces the spelling:
    - v1 writes: {s: new}
    - v2 posts: [{op: update, collection: c, id: r, set: {s: open}}]
    - v1 reads: {s: Open}
  null goes down:
    - v1 writes: {s: new}
    - v2 writes: {s: null}
    - v1 reads: {s: null}
  the enum takes only its values:
    - v2 writes: {s: new}
    - rejected: invalid
---
about: with no fallback
migrations:
  - version: 1
    steps:
      - {create: c, fields: {s: string, t: string}}
  - version: 2
    steps:
      - {enum: c.s, values: {up: [up], down: [down]}}
vectors:
  unlisted text is untranslated:
    - v1 writes: {s: sideways, t: kept}
    - v2 reads: {s: null, t: kept}
    - v2 flags: {s: [v1 s: sideways]}
  the writer sees no flag:
    - v1 writes: {s: sideways}
    - v1 flags: {}
  a write to the field clears the flag:
    - v1 writes: {s: sideways}
    - v2 writes: {s: up}
    - v2 flags: {}
    - v1 reads: {s: up}
  an amendment can add the spelling:
    - v1 writes: {s: north}
    - amend: {version: 2, steps: [{enum: c.s, values: {up: [up, north], down: [down]}}]}
    - v2 reads: {s: up}
    - v2 flags: {}
---
about: from an enum
migrations:
  - version: 1
    steps:
      - {create: c, fields: {s: {type: enum, values: [low, mid, high, legacy], default: mid}}}
  - version: 2
    steps:
      - {enum: c.s, values: {normal: [low, mid], high: [high], urgent: [high]}, fallback: normal}
vectors:
  values merge:
    - v1 writes: {s: low}
    - v2 reads: {s: normal}
  a merged value goes down to its first listing:
    - v2 writes: {s: normal}
    - v1 reads: {s: low}
  a value listed twice goes up to its first listing:
    - v1 writes: {s: high}
    - v2 reads: {s: high}
  a new value goes down to the one that it stands for:
    - v2 writes: {s: urgent}
    - v1 reads: {s: high}
    - v2 reads: {s: urgent}
  a retired value takes the fallback:
    - v1 writes: {s: legacy}
    - v2 reads: {s: normal}
    - v1 reads: {s: legacy}
  the default is carried up:
    - v1 writes: {}
    - v1 reads: {s: mid}
    - v2 reads: {s: normal}
---
about: a value's own name
migrations:
  - version: 1
    steps:
      - {create: c, fields: {s: string}}
  - version: 2
    steps:
      - {enum: c.s, values: {in_progress: [wip], new: [fresh], open: [new], other: [other]}, fallback: other}
vectors:
  it is a spelling:
    - v1 writes: {s: In_Progress}
    - v2 reads: {s: in_progress}
    - v2 flags: {}
  older versions still read the first that is listed:
    - v2 writes: {s: in_progress}
    - v1 reads: {s: wip}
  another value may claim it:
    - v1 writes: {s: new}
    - v2 reads: {s: open}
