about: units
migrations:
  - version: 1
    steps:
      - {create: c, fields: {cm: number}}
  - version: 2
    steps:
      - {convert: c, from: [cm], to: {mm: number}, up: {mm: cm * 10.0}, down: {cm: mm / 10.0}}
vectors:
  up:
    - v1 writes: {cm: 2.5}
    - v2 reads: {mm: 25}
  down:
    - v2 writes: {mm: 5}
    - v1 reads: {cm: 0.5}
  zero is not null:
    - v1 writes: {cm: 0}
    - v2 reads: {mm: 0}
  null is not an error:
    - v1 writes: {cm: null}
    - v2 reads: {mm: null}
    - v2 flags: {}
  too large to be finite is untranslated:
    - v1 writes: {cm: 1.0e+308}
    - v2 reads: {mm: null}
    - v2 flags: {mm: [v1 cm: 1.0e+308]}
    - v1 reads: {cm: 1.0e+308}
  too small is a zero with no sign:
    - v2 writes: {mm: -5.0e-324}
    - v1 reads: {cm: 0}
    - v2 reads: {mm: -5.0e-324}
---
about: floating point
migrations:
  - version: 1
    steps:
      - {create: c, fields: {x: number}}
  - version: 2
    steps:
      - {convert: c, from: [x], to: {z: number}, up: {z: x * 10.0 - 1.0}, down: {x: z + 0.2}}
vectors:
  a product is rounded before it is added to:
    - v1 writes: {x: 0.1}
    - v2 reads: {z: 0}
  results are IEEE 754 doubles:
    - v2 writes: {z: 0.1}
    - v1 reads: {x: 0.30000000000000004}
---
about: text to number
migrations:
  - version: 1
    steps:
      - {create: c, fields: {s: string}}
  - version: 2
    steps:
      - {convert: c, from: [s], to: {n: int}, up: {n: int(s)}, down: {s: string(n)}}
vectors:
  digits:
    - v1 writes: {s: "42"}
    - v2 reads: {n: 42}
  back to text:
    - v2 writes: {n: -7}
    - v1 reads: {s: "-7"}
  the writer keeps its leading zeros:
    - v1 writes: {s: "007"}
    - v2 reads: {n: 7}
    - v1 reads: {s: "007"}
  words are untranslated:
    - v1 writes: {s: many}
    - v2 reads: {n: null}
    - v2 flags: {n: [v1 s: many]}
  empty text is untranslated:
    - v1 writes: {s: ""}
    - v2 flags: {n: [v1 s: ""]}
  the largest safe integer:
    - v1 writes: {s: "9007199254740991"}
    - v2 reads: {n: 9007199254740991}
  one more is untranslated:
    - v1 writes: {s: "9007199254740992"}
    - v2 reads: {n: null}
    - v2 flags: {n: [v1 s: "9007199254740992"]}
  a good write clears the flag:
    - v1 writes: {s: many}
    - v1 writes: {s: "3"}
    - v2 flags: {}
  a null clears the flag:
    - v1 writes: {s: many}
    - v1 writes: {s: null}
    - v2 flags: {}
---
about: boolean to enum
migrations:
  - version: 1
    steps:
      - {create: c, fields: {ok: bool}}
  - version: 2
    steps:
      - {convert: c, from: [ok], to: {result: {type: enum, values: [pass, fail, skip]}}, up: {result: 'ok ? "pass" : "fail"'}, down: {ok: result == "pass"}}
vectors:
  true and false:
    - v1 writes: {ok: true}
    - v2 reads: {result: pass}
    - v1 writes: {ok: false}
    - v2 reads: {result: fail}
  a value that the old side lacks is kept:
    - v2 writes: {result: skip}
    - v1 reads: {ok: false}
    - v2 reads: {result: skip}
---
about: one to many
migrations:
  - version: 1
    steps:
      - {create: c, fields: {s: string}}
  - version: 2
    steps:
      - {convert: c, from: [s], to: {x: number, z: number}, up: {x: 'double(s.split(",")[0])', z: 'double(s.split(",")[1])'}, down: {s: 'string(x) + "," + string(z)'}}
vectors:
  each output fails on its own:
    - v1 writes: {s: "1.5,north"}
    - v2 reads: {x: 1.5, z: null}
    - v2 flags: {z: [v1 s: "1.5,north"]}
  a missing piece fails on its own:
    - v1 writes: {s: "1.5"}
    - v2 reads: {x: 1.5, z: null}
  mending the failed output mends the whole:
    - v1 writes: {s: "1.5,north"}
    - v2 writes: {z: 2}
    - v1 reads: {s: "1.5,2"}
    - v1 flags: {}
    - v2 flags: {}
  editing the other output offers both writes:
    - v1 writes: {s: "1.5,north"}
    - v2 writes: {x: 3}
    - v1 reads: {s: null}
    - v1 flags: {s: [v1 s: "1.5,north", v2 x: 3]}
  partly null inputs call the lens:
    - v2 writes: {x: 3}
    - v1 flags: {s: [v2 x: 3]}
  all null inputs do not:
    - v2 writes: {x: null, z: null}
    - v1 reads: {s: null}
    - v1 flags: {}
---
about: nulls inside an expression
migrations:
  - version: 1
    steps:
      - {create: c, fields: {a: string, b: string}}
  - version: 2
    steps:
      - {convert: c, from: [a, b], to: {s: string}, up: {s: '(a == null ? "?" : a) + (b == null ? "?" : b)'}, down: {a: s, b: 'null'}}
vectors:
  an expression may test for null:
    - v1 writes: {b: z}
    - v2 reads: {s: "?z"}
  even when all are null:
    - v1 writes: {a: null, b: null}
    - v2 reads: {s: "??"}
  an expression may give null, which is no failure:
    - v1 writes: {a: x, b: z}
    - v2 writes: {s: w}
    - v1 reads: {a: w, b: null}
    - v1 flags: {}
---
about: types are checked on the way out
migrations:
  - version: 1
    steps:
      - {create: c, fields: {j: json}}
  - version: 2
    steps:
      - {convert: c, from: [j], to: {n: int, e: {type: enum, values: [a, b]}, t: timestamp}, up: {n: j, e: j, t: j}, down: {j: n}}
vectors:
  a whole number is an int:
    - v1 writes: {j: 3}
    - v2 reads: {n: 3, e: null, t: null}
  a fraction is not:
    - v1 writes: {j: 3.5}
    - v2 reads: {n: null}
  a listed string is an enum:
    - v1 writes: {j: b}
    - v2 reads: {n: null, e: b, t: null}
    - v2 flags: {n: [v1 j: b], t: [v1 j: b]}
  an unlisted string is not:
    - v1 writes: {j: z}
    - v2 reads: {e: null}
  a date that does not exist is no timestamp:
    - v1 writes: {j: "2027-02-29T00:00:00Z"}
    - v2 reads: {t: null}
---
about: defaults and zeros
migrations:
  - version: 1
    steps:
      - {create: c, fields: {s: string, t: string}}
  - version: 2
    steps:
      - {convert: c, from: [s], to: {n: {type: int, default: 5}}, up: {n: int(s)}, down: {s: string(n)}}
      - {convert: c, from: [t], to: {m: {type: int, required: true}}, up: {m: int(t)}, down: {t: string(m)}}
  - version: 3
    steps:
      - {convert: c, from: [n], to: {twice: int}, up: {twice: n * 2}, down: {n: twice / 2}}
      - {convert: c, from: [m], to: {next: int}, up: {next: m + 1}, down: {m: next - 1}}
vectors:
  a default fills a null:
    - v1 writes: {s: null}
    - v2 reads: {n: 5}
    - v2 flags: {}
  a default that fills a null does not flow down:
    - v1 writes: {t: "0"}
    - v2 writes: {m: 1}
    - v1 reads: {s: null}
  a default that a create takes does:
    - v2 writes: {m: 1}
    - v1 reads: {s: "5"}
  a default fills a null before the next lens runs:
    - v1 writes: {s: null}
    - v3 reads: {twice: 10}
  a default fills a failure, which is still flagged:
    - v1 writes: {s: many}
    - v2 reads: {n: 5}
    - v2 flags: {n: [v1 s: many]}
  the flag follows the value through later lenses:
    - v1 writes: {s: many}
    - v3 reads: {twice: 10}
    - v3 flags: {twice: [v1 s: many]}
  a default fills a null on the way down:
    - v3 writes: {twice: null}
    - v3 reads: {twice: null}
    - v2 reads: {n: 5}
    - v1 reads: {s: "5"}
  a required field with no value shows its zero:
    - v1 writes: {}
    - v2 reads: {m: 0}
    - v2 flags: {}
  a required field that failed shows its zero:
    - v1 writes: {t: many}
    - v2 reads: {m: 0}
    - v2 flags: {m: [v1 t: many]}
  a zero is only shown, and no lens sees it:
    - v1 writes: {}
    - v3 reads: {next: null}
  a zero that was written is a value:
    - v2 writes: {m: 0}
    - v3 reads: {next: 1}
    - v1 reads: {t: "0"}
---
about: many to many
migrations:
  - version: 1
    steps:
      - {create: c, fields: {a: int, b: int}}
  - version: 2
    steps:
      - {convert: c, from: [a, b], to: {sum: int, gap: int}, up: {sum: a + b, gap: a - b}, down: {a: (sum + gap) / 2, b: (sum - gap) / 2}}
given:
  - v1 writes: {a: 10, b: 4}
vectors:
  up:
    - v2 reads: {sum: 14, gap: 6}
  a write moves no other field of its version:
    - v2 writes: {sum: 20}
    - v2 reads: {sum: 20, gap: 6}
    - v1 reads: {a: 13, b: 7}
  what the lens rounds off is kept on the writer's side:
    - v2 writes: {sum: 15}
    - v1 reads: {a: 10, b: 4}
    - v2 reads: {sum: 15, gap: 6}
  two cells of one op act as one:
    - v2 writes: {sum: 30, gap: 10}
    - v1 reads: {a: 20, b: 10}
    - v1 keeps: [v2 gap, v2 sum]
  a failure between two cells of one op leaves no trace:
    - v1 writes: {a: null, b: null}
    - v2 writes: {sum: 8, gap: 2}
    - v1 reads: {a: 5, b: 3}
    - v1 flags: {}
---
about: a write to one field leaves an untranslated neighbour
migrations:
  - version: 1
    steps:
      - {create: c, fields: {w: string, h: string}}
  - version: 2
    steps:
      - convert: c
        from: [w, h]
        to: {width: number, height: number}
        up: {width: double(w), height: double(h)}
        down: {w: string(width), h: string(height)}
  - version: 3
    steps:
      - convert: c
        from: [width, height]
        to: {x: number, y: number}
        up: {x: width * 10.0, y: height * 10.0}
        down: {width: x / 10.0, height: y / 10.0}
vectors:
  the text stays, and the other field is not flagged:
    - v1 writes: {w: about 3, h: "2"}
    - v2 writes: {height: 5}
    - v1 reads: {w: about 3, h: "5"}
    - v1 flags: {}
    - v2 writes: {height: null}
    - v1 reads: {w: about 3, h: null}
    - v2 reads: {width: null, height: null}
  it stays through two lenses:
    - v1 writes: {w: about 3, h: "2"}
    - v3 writes: {y: 50}
    - v3 writes: {y: 60}
    - v1 reads: {w: about 3, h: "6"}
    - v1 flags: {}
  a write to the field itself replaces it:
    - v1 writes: {w: about 3, h: "2"}
    - v2 posts: [{op: update, collection: c, id: r, set: {width: null}}]
    - v2 writes: {height: 5}
    - v1 reads: {w: null, h: "5"}
  a newer value stays likewise:
    - v2 writes: {width: 1.0e+308, height: 1}
    - v3 writes: {y: 50}
    - v2 reads: {width: 1.0e+308, height: 5}
