// A colleague who may write to the same spaces, and sends whatever might upset the others' devices.
// It keeps to its own jobs and to the field `junk` of the others', so that every episode must still end as it should.
const nest = (n) => Array.from({ length: n }).reduce((x) => [x], 0);
const TEXTS = [
  "",
  " ",
  ", ",
  ", , , , ",
  "__proto__",
  "constructor",
  "~_",
  "a@b",
  "\ufeff",
  "\u2028",
  "é\u0301",
  "👩‍👩‍👧",
  "\u{10ffff}",
  "1e999",
  "x ".repeat(3000),
];
const NUMBERS = [0, -1, 11, 2 ** 31, 2 ** 53 - 1, 1 - 2 ** 53, 0.1, 1e308, -1e308, 5e-324];
const JUNK = [
  JSON.parse('{"__proto__": {"id": "x"}, "toJSON": 1, "length": -1}'),
  { "a.b": { "": null } },
  nest(20),
  nest(200),
  ...TEXTS,
  ...NUMBERS,
];

export function hostileEdit(r, victim) {
  const v = r.int(1, 4),
    text = () => r.pick(TEXTS),
    number = () => r.pick(NUMBERS),
    some = (f) => Array.from({ length: r.int(0, 4) }, f),
    id = () => r.pick(["evil1", "evil2", "evil3", "__proto__", "constructor", "evil1~_", "evil@1"]);
  const fields = {
    ...(v === 1
      ? {
          address: text,
          cm: number,
          parts: () => some(() => ({ sku: r.pick([text(), null]), qty: text() })),
        }
      : {
          street: text,
          zip: text,
          mm: number,
          parts: () =>
            some(() => ({ id: r.pick([id(), text(), undefined]), sku: text(), colour: text() })),
        }),
    ...(v < 3
      ? {
          units: number,
          text,
          tools: () => some(() => ({ name: r.pick([text(), null]), state: text() })),
        }
      : { boxes: number, notes: text }),
    ...(v < 4 ? { depth: text } : { amount: text, unit: text }),
    tags: () => some(text),
    junk: () => r.pick(JUNK),
  };
  function op() {
    const x = r(),
      kind = r.pick(["create", "create", "update", "update", "update", "delete", "restore"]),
      sets = kind === "create" || kind === "update",
      names = r.shuffle(Object.keys(fields)).slice(0, r.int(1, 3)),
      values = () => Object.fromEntries(names.map((f) => [f, r() < 0.1 ? null : fields[f]()]));
    if (x < 0.1 && victim)
      return { op: "update", collection: "jobs", id: victim, set: { junk: r.pick(JUNK) } };
    if (x < 0.3 && v >= 3)
      return {
        op: kind,
        collection: "tools",
        id: id(),
        ...(sets && { set: { job: id(), name: text() } }),
      };
    return {
      op: kind,
      collection: "jobs",
      id: id(),
      ...(sets && { set: values(), ...(r() < 0.7 && { base: values() }) }),
    };
  }
  return {
    version: v,
    ...(r() < 0.5 && { seen: `${r.pick([0, 1, 50, 2 ** 40])}` }),
    ops: Array.from({ length: r.pick([1, 1, 1, 2, 3]) }, op),
  };
}
