// The check's own model of the data. A job is a set of cells, each with a name that is the same in every version.
// Each cell has one owner, who alone writes it, and nearly every value is unique. So what a read may show can be worked out
// without the server's log. The exceptions are `shared`, which everybody overwrites, and `count`, to which everybody adds.
import crypto from "node:crypto";

// Records move among the crews' spaces. The hot records, whose merges take devices much time, have a space and devices of their own.
export const CREWS = ["ga:crew", "gb:crew", "gc:crew", "gd:crew"],
  HOT = "ge:hot",
  SPACES = [...CREWS, HOT];
export const DEVICES = ["d0", "d1", "d2", "d3", "d4", "d5", "d6", "d7", "h0", "h1", "h2"],
  WRITERS = ["w0", "w1", "w2"],
  TURNS = ["t0", "t1"];
const ACTORS = [...DEVICES.slice(0, 8), ...WRITERS];
export const follows = (a) =>
  ({ d2: [0, 1], d5: [2, 3], d7: [0, 2] })[a]?.map((i) => CREWS[i]) ??
  { d: CREWS, h: [HOT] }[a[0]] ??
  SPACES;

const depth = (f) =>
  `version: 5\nsteps:\n- convert: jobs\n  from: [cm]\n  to: {mm: number}\n  up: {mm: cm * ${f}.0}\n  down: {cm: mm / ${f}.0}\n`;
export const AMENDED = depth(10);
export const MIGRATIONS = [
  undefined, // Versions begin at 1.
  `version: 1\nsteps:\n- create: jobs\n  fields: {note: string, address: string, status: string, cm: number, fax: string, shared: string, scan: file, count: {type: int, merge: sum},
    ${ACTORS.map((a) => `mark_${a}: string`).join(", ")},
    parts: {type: array, of: {sku: string, qty: string}}, photos: {type: list, of: {url: string, caption: string}}}\n- {create: loads, fields: {text: string}}\n`,
  `version: 2\nsteps:\n- {split: jobs.address, into: [street, city, zip], separator: ", "}\n- {add: jobs.priority, type: int, default: 3}\n`,
  `version: 3\nsteps:\n- {enum: jobs.status, values: {open: [open], working: [wip], done: [finished], other: [other]}, fallback: other}\n- remove: jobs.fax\n- {add: jobs.photos.stars, type: int}\n- {alter: jobs.parts, type: list, key: sku}\n`,
  `version: 4\nsteps:\n- {extract: jobs.photos, into: photos, parent: job}\n- {rename: jobs.note, to: remark}\n`,
  depth(100), // This is wrong until it is amended.
  `version: 6\nsteps:\n- {add: jobs.risk, type: string}\n`, // This is rolled back.
  `version: 7\nparent: 5\nsteps:\n- {restore: jobs.risk, from: 6}\n`,
];
export const RULES = `version: 2\nrules:\n- {name: no-bad-notes, collection: jobs, valid: '!note.startsWith("BAD")'}
- {name: locked, collection: jobs, on: update, fields: [note], allow: 'before.priority != 0'}\n`;
const UP = { open: "open", wip: "working", finished: "done" },
  DOWN = { open: "open", working: "wip", done: "finished", other: "other" };

const hash = (...x) => crypto.createHash("sha256").update(x.join("/")).digest();
export const secret = (seed, id) =>
  "Q" + hash(seed, "secret", id).toString("base64").replace(/\W/g, "").slice(0, 15);
export const isPart = (f) => /^(street|city|zip|part:.*)$/.test(f);

// The jobs of a run, each with its first space, its first values and the owner of each cell.
export function world(seed, seconds) {
  const jobs = {},
    add = (id, i, kind = {}) => {
      const space = kind.owners ? HOT : CREWS[i % 4],
        may = ACTORS.filter((a) => kind.mobile || follows(a).includes(space)),
        pre = kind.doomed ? secret(seed, id) : "";
      const first = {
        note: `${pre}n`,
        street: `${pre}s`,
        city: "c",
        zip: "z",
        status: "open",
        depth: 1e8,
        fax: "f",
        shared: "x",
        count: 0,
        priority: 3,
        [`caption:${id}-p`]: `${pre}k`,
      };
      for (let k = 0; k < (kind.items ?? 3); k++) first[`part:k${k}`] = "1";
      const cells = kind.owners
        ? []
        : kind.nursery
          ? ["note"]
          : [
              "note",
              "status",
              "depth",
              "fax",
              "priority",
              "risk",
              `caption:${id}-p`,
              `stars:${id}-p`,
            ];
      // A write on top of a rejected one need not merge, so cells that must merge are used only where nothing is rejected.
      const merges = !kind.owners && !kind.mortal && !kind.doomed && !kind.nursery;
      if (merges) cells.push("street", "city", "zip", "part:k0", "part:k1", "part:k2", "scan");
      const owners =
        kind.owners ??
        Object.fromEntries(
          cells.map((f) => [f, may[hash(seed, id, f).readUInt32LE() % may.length]]),
        );
      if (kind.mortal)
        owners.alive = kind.mobile
          ? ["d0", "d3", "d4", "d2"][i % 4]
          : ["d1", "d2", "d5", "d4"][i % 4];
      jobs[id] = { id, space, first, merges, ...kind, owners };
    };
  for (let i = 0; i < 8; i++) add(`p${i}`, i);
  for (let i = 0; i < 6; i++) add(`m${i}`, i, { mobile: true });
  for (let i = 0; i < 4; i++) {
    add(`k${i}`, i, { mortal: true });
    add(`km${i}`, i, { mortal: true, mobile: true });
  }
  for (let i = 0; i < 2; i++) add(`c${i}`, i, { mobile: true, nursery: true }); // Their new children are erased as they arrive.
  for (let i = 0; i < Math.min(16, seconds / 8); i++)
    add(`e${i}`, i, { mobile: true, doomed: true });
  const items = (who) =>
    Object.fromEntries(Array.from({ length: 50 }, (_, k) => [`part:k${k}`, who[k % who.length]]));
  add("hot-address", 0, { hot: true, owners: { street: "h0", city: "h1", zip: "h2" } });
  add("hot-array", 0, { hot: true, items: 50, owners: items(["h0", "h1", "h2"]) });
  add("turn-address", 1, { owners: { street: "t0", zip: "t1" } });
  add("turn-array", 1, { items: 50, owners: items(TURNS) });
  return jobs;
}
export function firstRecord(job) {
  const f = job.first;
  return {
    note: f.note,
    address: `${f.street}, ${f.city}, ${f.zip}`,
    status: f.status,
    cm: f.depth,
    fax: f.fax,
    shared: f.shared,
    count: 0,
    parts: Object.keys(f)
      .filter((k) => k.startsWith("part:"))
      .map((k) => ({ sku: k.slice(5), qty: "1" })),
    photos: [{ id: `${job.id}-p`, url: "u", caption: f[`caption:${job.id}-p`] }],
  };
}

export const sees = (v, f) =>
  f === "fax"
    ? v < 3
    : f === "priority"
      ? v >= 2
      : f === "risk"
        ? v >= 6
        : f.startsWith("stars:")
          ? v >= 3
          : true;
export const nameAt = (v, f) =>
  f === "note" && v >= 4 ? "remark" : f === "depth" ? (v >= 5 ? "mm" : "cm") : f;
// What version v must show of a value that version `by` wrote, while the lens of version 5 multiplies by `factor`.
export function translate(f, value, by, v, factor) {
  if (f === "depth") return by < 5 === v < 5 ? value : by < 5 ? value * factor : value / factor;
  if (f === "status")
    return by < 3 === v < 3 ? value : by < 3 ? (UP[value] ?? "other") : DOWN[value];
  return value;
}
// Turns a record, as version v shows it, into cells. A field that the version should not have keeps its name, behind a "?".
export function cellsOf(v, r) {
  const c = {};
  for (const [k, x] of Object.entries(r)) {
    if (k === "id") continue;
    if (k === "parts")
      for (const p of x ?? [])
        c[`part:${p.sku}` in c ? `?twice:${p.sku}` : `part:${p.sku}`] = p.qty;
    else if (k === "photos")
      for (const p of x) {
        c[`caption:${p.id}` in c ? `?twice:${p.id}` : `caption:${p.id}`] = p.caption;
        if ("stars" in p) c[`stars:${p.id}`] = p.stars;
      }
    else if (k === "address" && v === 1) {
      const p = String(x).split(", ");
      if (p.length === 3) [c.street, c.city, c.zip] = p;
      else c["?address"] = x;
    } else {
      const f = { remark: "note", cm: "depth", mm: "depth" }[k] ?? k;
      c[nameAt(v, f) === k && sees(v, f) && k !== "address" ? f : `?${k}`] = x;
    }
  }
  return c;
}

// Chooses what actor `a` writes next to a job that it sees as `rec`. It returns {cell: value}, or nothing.
export function choose({ a, n, v, job, rec, r, seed, arrays, http }) {
  const cells = cellsOf(v, rec),
    tok = `${job.doomed ? secret(seed, job.id) : ""}${a}#${n}`,
    mark = { [`mark_${a}`]: tok };
  const canParts = arrays && !(http && v >= 3),
    mine = (p) => Object.keys(cells).filter((k) => k.startsWith(`${p}:${a}-`));
  const options = Object.keys(job.owners).filter(
    (f) =>
      job.owners[f] === a &&
      sees(v, f) &&
      (canParts || !f.startsWith("part:")) &&
      !(http && (f === "scan" || (v >= 4 && f.includes(":")))),
  );
  if (job.owners.alive === a) options.push("alive");
  if (job.merges) options.push("shared", "count", ...(canParts ? ["+part"] : []));
  if (!job.hot && !job.id.startsWith("turn") && !(http && v >= 4)) options.push("+photo");
  const f = r.pick(options);
  if (!f) return;
  if (f === "alive") return { alive: false };
  if (f === "+photo" && job.nursery)
    return r() < 0.3 && mine("caption").length < 6
      ? { [`caption:${a}-${n}`]: `${secret(seed, `${a}-${n}`)}${tok}` }
      : undefined;
  if (f === "+photo" || f === "+part") {
    const p = f === "+photo" ? "caption" : "part",
      old = r.pick(mine(p));
    return !old || (mine(p).length < 2 && r() < 0.3)
      ? { [`${p}:${a}-${n}`]: tok }
      : r() < 0.6
        ? { [old]: tok }
        : { [old]: null, ...(p === "part" && mark) };
  }
  if (f === "note") return { note: r() < 0.15 && !job.doomed ? `BAD${tok}` : tok };
  if (f === "status")
    return {
      status: r.pick(
        (v < 3 ? ["open", "wip", "finished", `odd ${tok}`] : ["open", "working", "done"]).filter(
          (s) => s !== cells.status,
        ),
      ),
      ...mark,
    };
  if (f === "depth") return { depth: (1e6 + n) * 100, ...mark };
  if (f === "count") return { count: r.int(1, 9), ...mark }; // This is the amount that is added.
  if (f === "priority" || f.startsWith("stars:")) return { [f]: 10 + n, ...mark };
  if (f === "scan") return { scan: "", ...mark }; // The caller adds a file, and puts its reference here.
  return { [f]: tok };
}
// The fields that an app at version v changes in `rec` to make those writes, apart from photos.
export function changes(v, rec, sets) {
  const out = {};
  for (const [f, x] of Object.entries(sets)) {
    if (f === "alive" || /^(caption|stars):/.test(f)) continue;
    if (f === "count") out.count = rec.count + x;
    else if (f.startsWith("part:")) {
      const sku = f.slice(5),
        has = rec.parts.some((p) => p.sku === sku);
      out.parts =
        x === null
          ? rec.parts.filter((p) => p.sku !== sku)
          : has
            ? rec.parts.map((p) => (p.sku === sku ? { ...p, qty: x } : p))
            : [...rec.parts, { sku, qty: x }];
    } else if (isPart(f) && v === 1)
      out.address = rec.address
        .split(", ")
        .map((p, i) => (["street", "city", "zip"][i] === f ? x : p))
        .join(", ");
    else out[nameAt(v, f)] = x;
  }
  return out;
}
