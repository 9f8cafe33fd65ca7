// The schema and the workload of the run of restores, and what any view of a space must show.
//
// Every edit also creates a mark, a record that says what the edit did. An edit is atomic, so the marks in a view are the edits
// that the view holds, whatever a restore has taken away, and the rest of the view can be worked out from them.
export const DEVICES = ["ana", "bo", "cy", "di", "ed", "flo"];
export const GO_DEVICES = ["gus", "hal"];
export const HTTP_WRITERS = ["ivy", "jo"];
const AUTHORS = [...DEVICES, ...GO_DEVICES, ...HTTP_WRITERS];
export const SPACES = ["north:a", "south:b", "west:c"];
export const VERSIONS = [1, 2, 3];
const own = AUTHORS.map((a) => `by_${a}: string`).join(", ");

export const MIGRATIONS = [
  undefined,
  `version: 1
steps:
  - create: jobs
    fields:
      name: string
      initial: int
      address: string
      count: {type: int, default: 0, merge: sum}
      notes: {type: string, merge: text}
      tags: {type: array, of: string, merge: set}
      visits: {type: list, of: {name: string, state: string}}
      tools: {type: array, of: {name: string, state: string}}
  - {create: marks, fields: {job: {type: ref, to: jobs, on_delete: cascade}, what: string}}
  - {create: extras, fields: {kind: string, value: string, ${own}}}
  - {create: drugs, fields: {active: bool, value: string, ${own}}}
  - {create: orders, fields: {customer: string, address: string}}
`,
  `version: 2
steps:
  - {split: jobs.address, into: [street, city], separator: ", ", rest: street}
  - {add: jobs.label, type: string, from: name.upperAscii()}
  - {add: jobs.spare, type: int, from: initial, merge: sum}
  - {partition: extras, into: alarms, where: 'kind == "alarm"'}
  - {remove: alarms.kind}
  - {filter: drugs, where: active == true}
  - {extract: orders, key: customer, into: customers, reference: customer_id}
  - {add: customers.address, type: string, from: orders.address.last()}
  - {add: customers.points, type: int, default: 0, merge: sum}
`,
  `version: 3
steps:
  - {convert: jobs, from: [count], to: {halves: int}, up: {halves: count * 2}, down: {count: halves / 2}}
  - {alter: jobs.tools, type: list, key: name}
  - {add: jobs.edits, type: int, from: size(marks.id)}
`,
];
export const collections = (v) =>
  ["jobs", "marks", "extras", "drugs", "orders"].concat(v > 1 ? ["alarms", "customers"] : []);
export const newJob = (v, initial) => ({
  name: "new",
  initial,
  notes: "start",
  tags: [],
  tools: [],
  ...(v > 1 ? { street: "s", city: "c" } : { address: "s, c" }),
});
const parts = (v, job) => {
  const [street, city] = v > 1 ? [job.street, job.city] : (job.address ?? "").split(", ");
  return { street, city };
};
// A device's own job is moved by the office, and the device then tries to give its id to another, which has a larger `initial`.
export const isOwnJob = (id) => id.startsWith("mobile_");
export const SECOND_INITIAL = 1000;
export const UNMERGED = "an edit to a job that two creates had made is on the other one alone";
export const mortal = (id) => /^c\d*[13]$/.test(id);
const count = (v, job) => (v > 2 ? job.halves / 2 : job.count);

// Chooses an edit for a device that sees `s`. It returns the call to make, and what the mark is to say.
// `tick` changes every second or so, and gives devices the same new id at about the same time.
export function choose({ a, key, v, s, r, tick }) {
  const jobs = s.jobs.list(),
    namesakes = jobs
      .filter((x) => x.id.startsWith("mobile-"))
      .toSorted((x, y) => y.initial - x.initial),
    ownJobs = jobs.filter((x) => x.id.startsWith(`mobile_${a}`)),
    job =
      (r() < 0.3 && r.pick(namesakes.slice(0, 2))) ||
      (r() < 0.3 && r.pick(ownJobs)) ||
      r.pick(jobs),
    add = r.int(1, 9),
    // A job that two creates have made is the job of either, since the next restore may lose the other.
    merged = (id) => {
      const marks = s.marks.list().filter((x) => x.job === id),
        creates = marks.map((x) => JSON.parse(x.what)).filter((e) => e.op === "create");
      return creates.length > 1 ? creates.map((e) => e.initial) : undefined;
    },
    update = (c, rec, values, what) =>
      rec && {
        op: "update",
        c,
        id: rec.id,
        initial: rec.initial,
        merged: merged(rec.id),
        values,
        ...what,
      },
    overwrite = (c, rec, field, to = key) =>
      update(c, rec, { [field]: to }, { set: { [field]: to }, saw: { [field]: rec?.[field] } });
  const contested = (c, id, values, side) => ({
    op: "create",
    c,
    id,
    values: { ...values, value: key, [`by_${a}`]: key },
    side,
    set: { value: key, [`by_${a}`]: key },
    saw: { value: s[c].get(id)?.value },
  });
  return r.pick([
    () => r() < 0.3 && { op: "create", c: "jobs", id: key, values: newJob(v, r.int(10, 90)) },
    () =>
      job &&
      update("jobs", job, v > 2 ? { halves: job.halves + 2 * add } : { count: job.count + add }, {
        add: { count: add },
      }),
    () => job && v > 1 && update("jobs", job, { spare: job.spare + add }, { add: { spare: add } }),
    () => {
      if (!job) return;
      const words = job.notes.split(" "),
        word = key.replace("-", "");
      words.splice(r.int(0, words.length), 0, word);
      return update("jobs", job, { notes: words.join(" ") }, { word });
    },
    () => job && update("jobs", job, { tags: [...job.tags, key] }, { tag: key }),
    () => {
      const tag = job && r() < 0.4 && r.pick(job.tags);
      return (
        tag && update("jobs", job, { tags: job.tags.filter((x) => x !== tag) }, { remove: tag })
      );
    },
    () => {
      const words = job && r() < 0.4 ? job.notes.split(" ") : [],
        word = r.pick(words.filter((x) => /\d/.test(x)));
      return (
        word &&
        update("jobs", job, { notes: words.filter((x) => x !== word).join(" ") }, { remove: word })
      );
    },
    // Only the device that added an item changes it, so no change should ever lose to another.
    ...["visits", "tools"].map((list) => () => {
      if (!job) return;
      const item = r() < 0.5 && r.pick(job[list].filter((x) => x.name.startsWith(`${a}-`))),
        items = item
          ? job[list].map((x) => (x === item ? { ...x, state: key } : x))
          : [...job[list], { name: key, state: key }];
      // The SDK writes a field of a list's item again if it is passed back while a write to it is pending.
      const mine = list === "visits" ? items.filter((x) => x.name.startsWith(`${a}-`)) : [],
        passed = mine.map((x) => `${x.name} ${x.state}`);
      return update("jobs", job, { [list]: items }, { list, item: item ? item.name : key, passed });
    }),
    () => overwrite("jobs", job, v > 1 && r() < 0.2 ? "label" : "name"),
    () => {
      if (!job) return;
      const part = r.pick(["street", "city"]),
        was = parts(v, job),
        { street, city } = { ...was, [part]: key };
      return update("jobs", job, v > 1 ? { [part]: key } : { address: `${street}, ${city}` }, {
        set: { [part]: key },
        saw: { [part]: was[part] },
      });
    },
    // Only the new versions create the ids that begin with p, so nothing takes one of those from side to side.
    () => {
      const id = `${v > 1 && r() < 0.7 ? "p" : "q"}${tick}`,
        side = r.pick(["alarm", "tag"]);
      return v > 1 && side === "alarm"
        ? contested("alarms", id, {}, side)
        : contested("extras", id, { kind: side }, side);
    },
    () => contested("drugs", `d${tick}`, { active: v > 1 || r() < 0.5 }),
    () => {
      const c = r.pick(v > 1 ? ["extras", "alarms", "drugs"] : ["extras", "drugs"]);
      return overwrite(c, r.pick(s[c].list()), r.pick(["value", `by_${a}`]));
    },
    () => {
      const customer = `c${r.int(0, tick >> 3)}`,
        order = r() < 0.3 && r.pick(s.orders.list()),
        field = v > 1 ? "customer_id" : "customer";
      if (order?.[field] === customer) return; // The SDK would write nothing.
      return order
        ? update("orders", order, { [field]: customer }, { set: { customer } })
        : {
            op: "create",
            c: "orders",
            id: key,
            values: { [field]: customer, address: key },
            set: { customer, address: key },
          };
    },
    () => {
      const customer = v > 1 && r.pick(s.customers.list());
      if (!customer) return;
      return r() < 0.15
        ? overwrite("customers", customer, "address")
        : update(
            "customers",
            customer,
            { points: customer.points + add },
            { add: { points: add } },
          );
    },
    // Only a few customers are ever deleted. The mark says which of their orders the deleter saw.
    () => {
      const customer = v > 1 && r() < 0.4 && r.pick(s.customers.list().filter((x) => mortal(x.id))),
        orders = s.orders.list().filter((x) => customer && x.customer_id === customer.id);
      return (
        customer && {
          op: "delete",
          c: "customers",
          id: customer.id,
          orders: orders.map((x) => x.id),
        }
      );
    },
  ])();
}

export const recordOf = (c, id) => `${c === "alarms" ? "extras" : c}/${id}`;

// The edits of a view, by the record that they wrote.
export function editsOf(view) {
  const byRecord = new Map();
  for (const mark of view.marks) {
    const e = { ...JSON.parse(mark.what), key: mark.id },
      name = recordOf(e.c, e.id);
    byRecord.set(name, [...(byRecord.get(name) ?? []), e]);
  }
  return byRecord;
}

// A record's fields under the names that marks use.
export function plain(v, c, rec) {
  if (c === "jobs") return { ...rec, ...parts(v, rec), count: count(v, rec) };
  if (c === "orders") return { customer: rec.customer_id, ...rec };
  return c === "alarms" ? { ...rec, kind: "alarm" } : rec;
}

const wrote = (e, { name, state }) =>
  (e.item === name && e.key === state) || e.passed.includes(`${name} ${state}`);

// Lists what is wrong with one space as version `v` shows it, as [promise, kind, detail, fields]. A detail begins with the record's name.
// The fields are those that are wrong, with the values on show.
export function judge(v, view) {
  const wrongs = [],
    byRecord = editsOf(view),
    shown = new Set();
  for (const c of collections(v).filter((name) => name !== "marks"))
    for (const stored of view[c]) {
      const name = recordOf(c, stored.id),
        rec = plain(v, c, stored),
        edits = byRecord.get(name) ?? [],
        wrong = (promise, kind, detail, field) =>
          wrongs.push([promise, kind, `${name}: ${detail}`, field ? { [field]: rec[field] } : {}]),
        // A restore can bring a job back to where its id has been used again. The two creates are then one record.
        creates = c === "jobs" ? edits.filter((e) => e.op === "create") : [],
        again = creates.length > 1 ? newJob(2) : {},
        expect = (promise, field, want) =>
          rec[field] === want ||
          wrong(promise, `${c}.${field} is wrong`, `${rec[field]}, and not ${want}`, field),
        sum = (field) => edits.reduce((n, e) => n + (e.add?.[field] ?? 0), 0),
        written = (field) => edits.flatMap((e) => e.set?.[field] ?? []),
        members = (field, has, want) => {
          // A removal may come before an addition that is sent again, so only the checker can say whether it must hold.
          const surplus = [...has],
            missing = want.filter((x) => {
              const i = surplus.indexOf(x);
              if (i >= 0) surplus.splice(i, 1);
              return i < 0 && !edits.some((e) => e.remove === x);
            });
          if (missing.length + surplus.length)
            wrong(
              "D43",
              `${c}.${field} is wrong`,
              `lacks [${missing}], and has [${surplus}]`,
              field,
            );
        };
      if (shown.has(name)) wrong("P8", "a record is on both sides of a partition", "");
      shown.add(name);
      for (const field of new Set(edits.flatMap((e) => Object.keys(e.set ?? {}))))
        if (field in rec && ![...written(field), again[field]].includes(rec[field]))
          wrong(
            "P1",
            `${c}.${field} has none of its writes`,
            `${rec[field]}: ${written(field)}`,
            field,
          );
      const unwritten = (field, want) => written(field).length || expect("P2", field, want);
      if (c === "jobs") {
        // Two jobs that have had one id differ in `initial`.
        const initials = [
            rec.initial,
            ...(creates.length > 1 ? creates.map((e) => e.initial) : []),
          ],
          strays = edits.filter(
            (e) => e.initial && !(e.merged ?? [e.initial]).some((x) => initials.includes(x)),
          );
        if (strays.length)
          wrong(
            "D49",
            "an edit is on a namesake",
            strays.map((e) => e.key),
          );
        for (const e of edits)
          if (e.merged && !initials.includes(e.initial) && !strays.includes(e))
            wrong("D49", UNMERGED, e.key);
        expect("D43", "count", sum("count"));
        members(
          "tags",
          rec.tags,
          edits.flatMap((e) => e.tag ?? []),
        );
        members("notes", rec.notes.split(/\s+/).filter(Boolean), [
          ...(again.notes && /start.*start/.test(rec.notes) ? ["start", "start"] : ["start"]),
          ...edits.flatMap((e) => e.word ?? []),
        ]);
        for (const list of ["visits", "tools"]) {
          const changes = edits.filter((e) => e.list === list),
            names = rec[list].map((x) => x.name);
          // A change to an item whose addition has yet to return is a stray, and does not add it.
          const due = changes.filter((e) => e.item === e.key || names.includes(e.item));
          members(list, names, [...new Set(due.map((e) => e.item))]);
          for (const x of rec[list])
            if (!changes.some((e) => wrote(e, x)))
              wrong("D44", `an item of ${list} has none of its writes`, JSON.stringify(x));
        }
        unwritten("name", "new");
        unwritten("street", "s");
        unwritten("city", "c");
        if (v > 1 && !initials.includes(rec.spare - sum("spare")))
          expect("D43", "spare", rec.initial + sum("spare"));
        if (v > 1) unwritten("label", rec.name.toUpperCase());
        if (v > 2 && edits.length) expect("P2", "edits", edits.length);
      } else if (c === "customers") {
        const orders = view.orders.filter((o) => o.customer_id === rec.id);
        expect("D43", "points", sum("points"));
        // No read says which order was born last, so the address may be that of any.
        const followed = orders.find((o) => o.address === rec.address) ?? orders[0];
        unwritten("address", followed?.address ?? null);
        if (!orders.length && !edits.length) wrong("P2", "an entity comes from nothing", "");
      } else if (c !== "orders") {
        for (const a of AUTHORS) unwritten(`by_${a}`, null);
        // The create of a record that was on show is an update, which a restore may leave for a record on the other side.
        const sides = edits.flatMap((e) => e.side ?? []),
          taken = edits.some((e) => e.side && !e.saw.value && e.side !== rec.kind);
        if (c !== "drugs" && !sides.includes(rec.kind))
          wrong("P2", "a record is on a side that nobody chose", rec.kind);
        if (rec.id[0] === "p" && taken)
          wrong(
            "P1",
            "a create took a record from the other side",
            edits.map((e) => e.key),
          );
      }
    }
  const needed = [...byRecord.keys(), ...view.orders.map((o) => `customers/${o.customer_id}`)];
  for (const name of new Set(needed))
    if (
      !shown.has(name) &&
      !byRecord.get(name)?.some((e) => e.op === "delete") &&
      !name.startsWith(v > 1 ? "drugs/" : "customers/")
    )
      wrongs.push([
        "D1",
        "a record is missing beside the marks of its edits",
        `${name}: ${byRecord.get(name)?.map((e) => e.key)}`,
        {},
      ]);
  return wrongs;
}
