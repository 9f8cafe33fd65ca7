// The data of the run of clashes. An episode is a short fight among a few people, on any versions, over one field of a new job.
// Each edit also sets its author's mark on the job, so a read shows exactly which edits it has seen.

// The t's use the TypeScript SDK, the g's the Go client, and h the HTTP API.
export const ACTORS = ["t0", "t1", "t2", "g0", "g1", "h"],
  VERSIONS = [1, 2, 3, 4];

// Version 4 is amended to and fro. The two lenses differ only in what they make of a job that has no depth.
export const fourth = (unit) => `version: 4
steps:
- convert: jobs.depth
  to: {amount: string, unit: {type: string, default: m}}
  up: {amount: 'depth.split(" ")[0]', unit: 'depth == null ? "${unit}" : depth.split(" ")[1]'}
  down: '(amount == null ? "" : amount) + " " + unit'
`;
export const MIGRATIONS = [
  undefined, // Versions begin at 1.
  `version: 1
steps:
- create: jobs
  fields:
    address: string
    depth: string
    units: {type: int, merge: sum}
    cm: {type: number, merge: sum}
    text: {type: string, merge: text}
    tags: {type: array, of: string, merge: set}
    parts: {type: array, of: {sku: string, qty: string, bin: string}}
    tools: {type: array, of: {name: string, state: string}}
    junk: json
    never: int
${ACTORS.map((a) => `    mark_${a}: string`).join("\n")}
`,
  `version: 2
steps:
- {split: jobs.address, into: [street, city, zip], separator: ", "}
- {alter: jobs.parts, type: list, key: sku}
- {add: jobs.parts.colour, type: string}
- {convert: jobs.cm, to: {mm: number}, up: cm * 10.0, down: mm / 10.0}
`,
  `version: 3
steps:
- {extract: jobs.tools, into: tools, parent: job, key: name}
- {rename: jobs.text, to: notes}
- {convert: jobs.units, to: {boxes: int}, up: units / 12, down: boxes * 12}
`,
  fourth("ft"),
];
// An edit whose mark ends in BAD is refused. One whose mark ends in HELD is held, until the rules are mended.
export const rules = (mended) =>
  `version: 1\nrules:\n${ACTORS.map(
    (a) =>
      `- {name: ${a}, collection: jobs, on: update, fields: [mark_${a}], allow: '!after.mark_${a}.endsWith("BAD")${mended ? "" : ` && (!after.mark_${a}.endsWith("HELD") || 1 / after.never > 0)`}'}\n`,
  ).join("")}`;

export const collections = (v) => (v >= 3 ? ["jobs", "tools"] : ["jobs"]);
export const jobsOf = ({ id, kind }) =>
  (kind === "tools" ? ["a", "b", "c"] : ["a"]).map((x) => id + x);
const PARTS = ["street", "city", "zip"],
  TAGS = ["gas", "old", "wet"];

// Turns what version v lists of an episode into a view, which is the same for every version apart from what one cannot see.
export function viewOf(v, { id }, { jobs, tools }) {
  const job = jobs?.find((j) => j.id === `${id}a`);
  if (!job) return;
  const address = v === 1 ? (job.address ?? "").split(", ") : PARTS.map((p) => job[p]);
  return {
    marks: Object.fromEntries(ACTORS.map((a) => [a, parseInt(job[`mark_${a}`] ?? "0")])),
    address: Object.fromEntries(address.map((x, i) => [PARTS[i] ?? i, x])),
    ...(v < 3 ? { units: job.units } : { boxes: job.boxes }),
    cm: v === 1 ? job.cm : job.mm / 10,
    words: (job[v < 3 ? "text" : "notes"] ?? "").split(" ").filter(Boolean),
    tags: job.tags ?? [],
    parts: job.parts ?? [],
    tools:
      v >= 3
        ? (tools ?? [])
        : jobs.flatMap((j) => (j.tools ?? []).map((t) => ({ ...t, job: j.id }))),
    ...(v === 4 && { unit: job.unit }),
  };
}

export const FIRST = {
  address: "S, C, Z",
  units: 29,
  cm: 100,
  text: "the valve on main pump leaks near its seal",
  tags: ["old"],
  parts: ["p", "q", "r"].map((sku) => ({ sku, qty: "1", bin: "A" })),
};
export const firstTools = (id) => ["x", "y", "z"].map((t) => ({ name: id + t, state: "new" }));

// Each kind of episode chooses an actor's next change from its view. `act` says what is meant, in words that the checker judges.
// `set` is what the app writes to the job for that, and `ops` is what it writes to other records.
export const KINDS = {
  count({ v, view, r }) {
    const by = r.pick([-1, 1, 1, 1]) * r.int(1, v < 3 ? 15 : 2);
    return v < 3
      ? { act: { add: by }, set: { units: view.units + by } }
      : { act: { add: by * 12 }, set: { boxes: view.boxes + by } };
  },
  length({ v, view, r }) {
    const add = r.pick([-1, 1, 1, 1]) * r.int(1, 50);
    return { act: { add }, set: v === 1 ? { cm: view.cm + add } : { mm: (view.cm + add) * 10 } };
  },
  text({ v, view, r, token }) {
    const words = [...view.words],
      at = r.int(0, words.length),
      x = r(),
      act = {};
    if (x < 0.5 && at < words.length && words.length > 2) [act.remove] = words.splice(at, 1);
    if (x > 0.3 || !act.remove) words.splice(at, 0, (act.add = token));
    return { act, set: { [v < 3 ? "text" : "notes"]: words.join(" ") } };
  },
  tags({ view, r }) {
    const tag = r.pick(TAGS);
    return view.tags.includes(tag)
      ? { act: { remove: tag }, set: { tags: view.tags.filter((t) => t !== tag) } }
      : { act: { add: tag }, set: { tags: [...view.tags, tag] } };
  },
  address({ v, view, r, token }) {
    const cell = r.pick(PARTS),
      address = Object.values({ ...view.address, [cell]: token }).join(", ");
    return { act: { cell, value: token }, set: v === 1 ? { address } : { [cell]: token } };
  },
  parts({ v, view, r, token }) {
    const item = r.pick(view.parts),
      x = r(),
      field = r.pick(v === 1 ? ["qty", "bin"] : ["qty", "bin", "colour"]);
    if (!item || x < 0.35)
      return {
        act: { add: token },
        set: { parts: [...view.parts, { sku: token, qty: "1", bin: "A" }] },
      };
    if (x < 0.5)
      return { act: { remove: item.sku }, set: { parts: view.parts.filter((p) => p !== item) } };
    return {
      act: { item: item.sku, cell: `${item.sku}.${field}`, value: token },
      set: { parts: view.parts.map((p) => (p === item ? { ...p, [field]: token } : p)) },
    };
  },
  tools({ v, view, r, token, jobs }) {
    const tool = r.pick(view.tools);
    if (!tool) return;
    const op = (set) => [{ op: "update", collection: "tools", id: tool.id, set }];
    if (v >= 3 && r() < 0.6) {
      const job = r.pick(jobs.filter((j) => j !== tool.job));
      return { act: { item: tool.name, to: job }, ops: op({ job }) };
    }
    const tools = view.tools
      .filter((t) => t.job === tool.job)
      .map((t) => ({ name: t.name, state: t === tool ? token : t.state }));
    return {
      act: { item: tool.name, cell: `${tool.name}.state`, value: token },
      ops:
        v >= 3
          ? op({ state: token })
          : [{ op: "update", collection: "jobs", id: tool.job, set: { tools } }],
    };
  },
};
