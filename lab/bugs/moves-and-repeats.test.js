// Requests that come again, and edits that come after their records have moved, expired or been out of reach.
import assert from "node:assert/strict";
import { randomBytes } from "node:crypto";
import { SPACE, story, World } from "./world.js";

const OTHER = "h:other";
const JOBS = `{create: jobs, fields: {title: string, status: string, used: {type: int, merge: sum},
    readings: {type: list, of: {remark: string}}, lines: {type: array, of: {sku: string, note: string}}}}`;
const op = (op, collection, id, set, base) => ({ op, collection, id, set, base });
const move = (w, space, to, record = "jobs/j", version = 1) =>
  w.http(`records/${record}/move?version=${version}`, { to }, { space });
const there = (w, path) => w.http(path, undefined, { space: OTHER });
const codes = ({ db }) => db.rejected.map(({ code }) => code);

story("a move whose answer is lost does not undo a later move back", async () => {
  const w = await World.start([JOBS]);
  await w.post(1, op("create", "jobs", "j"));
  const ana = await w.device(1);
  let calls = 0;
  ana.options.fetch = async (url, request) => {
    const answer = await fetch(url, request);
    if (!url.includes("/move") || calls++ > 0) return answer;
    await move(w, OTHER, SPACE);
    throw new Error("the signal is lost");
  };
  await ana.launch();
  await ana.db.leave(SPACE); // the move of a record that the device holds is queued, and needs no request
  await ana.s.jobs.move("j", OTHER);
  await ana.db.follow(SPACE);
  await ana.db.synced();
  assert.deepEqual([calls, ana.s.jobs.get("j")?.id], [2, "j"]);
  await ana.s.jobs.move("j", OTHER);
  assert.equal((await there(w, "records/jobs/j?version=1")).id, "j");
});

story("an admin's repeated apply counts once, although the record has moved", async () => {
  const w = await World.start([JOBS, "{extract: jobs.lines, parent: job_id, key: sku}"]);
  for (const id of ["j", "k", "l", "m", "n"]) {
    const edit = [
      op("update", "jobs", id, { used: 5 }, { used: 0 }),
      op("update", "lines", id, { note: "Fitted" }),
    ];
    await w.post(2, op("create", "jobs", id, { used: 0 }));
    assert.equal((await w.post(2, edit, { writer: "ana" })).code, "record_missing");
    await w.post(2, op("create", "lines", id, { job_id: id, sku: id }));
    await move(w, SPACE, OTHER, `jobs/${id}`);
    const { position } = (await w.http("rejections")).rejections.at(-1);
    const url = `${w.url}/v1/admin/spaces/${SPACE}/rejections/${position}/apply`;
    await Promise.all([1, 2, 3].map(() => fetch(url, { method: "POST", body: "{}" })));
    assert.equal((await there(w, `records/jobs/${id}?version=1`)).used, 5);
  }
});

story("a job arrives in one entry with its children, however long its history", async () => {
  const w = await World.start([JOBS]);
  await w.post(1, op("create", "jobs", "j"));
  for (let i = 0; i < 3; i++) {
    await w.post(1, op("update", "jobs", "j", { title: randomBytes(60_000).toString("hex") }));
    const reading = (_, n) => ({ ...op("create", "jobs.readings", `${i}-${n}`), parent: "j" });
    await w.post(1, Array.from({ length: 1500 }, reading));
  }
  const ana = await w.device(1, [SPACE, OTHER]);
  await move(w, SPACE, OTHER);
  await ana.sync();
  assert.equal(ana.db.space(OTHER).jobs.get("j").readings.length, 4500);
  const feed = await fetch(`${w.url}/v1/spaces/${OTHER}/changes?version=1&follow=false`);
  assert.equal((await feed.text()).match(/"movedFrom"/g).length, 1);
  const last = op("update", "jobs.readings", "2-999", { remark: "Dry" });
  assert.equal((await w.post(1, last)).status, "applied");
});

story("a late writer is told that she has overwritten the new crew's work", async () => {
  const w = await World.start([JOBS]);
  await w.post(1, op("create", "jobs", "j", { status: "open" }));
  const ana = (await w.device(1)).off();
  await ana.s.jobs.update("j", { status: "done" });
  await move(w, SPACE, OTHER);
  const bo = await w.device(1, [OTHER]);
  await bo.db.space(OTHER).jobs.update("j", { status: "unsafe" });
  await bo.sync();
  await w.settle();
  await w.until(() => ana.db.conflicts.length === 1);
  assert.doesNotMatch(JSON.stringify(ana.db.conflicts), /unsafe/);
  await ana.db.conflicts[0].keep("won");
  await w.settle();
  assert.deepEqual(ana.db.conflicts, []);
});

const CUSTOMERS = [
  "{create: orders, fields: {customer: string}}",
  [
    "{extract: orders, key: customer, into: customers, reference: customer_id}",
    "{add: customers.hazard, type: string}",
  ],
];

for (const longer of [SPACE, OTHER]) {
  story(`to overwrite a copied customer unseen conflicts, if ${longer} is ahead`, async () => {
    const w = await World.start(CUSTOMERS);
    const order = (id, space) =>
      w.post(1, op("create", "orders", id, { customer: "Wile" }), { space, writer: id });
    for (let i = 0; i < 10; i++) await order(`x${i}`, longer);
    await order("hers", SPACE);
    await order("his", OTHER);
    const bo = (await w.device(2, [OTHER])).off();
    await w.post(2, op("update", "customers", "Wile", { hazard: "Dog" }));
    await bo.db.space(OTHER).customers.update("Wile", { hazard: "Steps" });
    await move(w, SPACE, OTHER, "orders/hers");
    await bo.sync();
    assert.equal((await there(w, "records/customers/Wile?version=2")).hazard, "Steps");
    assert.match(JSON.stringify(await there(w, "conflicts?version=2")), /Dog/);
    assert.equal(bo.db.conflicts.length, 1);
  });
}

story("a moved order finds what was written to its customer", async () => {
  const w = await World.start(CUSTOMERS);
  const note = (id, hazard, as) => w.post(2, op("update", "customers", id, { hazard }), as);
  const bo = { space: OTHER, writer: "bo" };
  await w.post(1, op("create", "orders", "his", { customer: "Acme" }), bo);
  await note("Acme", "Steep drive", bo);
  for (const customer of ["Wile", "Acme"]) {
    await w.post(1, op("create", "orders", customer, { customer }));
    await note(customer, "Dog");
    await move(w, SPACE, OTHER, `orders/${customer}`);
  }
  const hazards = (records) => records.map(({ hazard }) => hazard);
  const device = await w.device(2, [SPACE, OTHER]);
  assert.deepEqual(hazards(device.db.space(OTHER).customers.list()), ["Steep drive", "Dog"]);
  await device.db.space(OTHER).customers.update("Wile", { hazard: "Two dogs" });
  await device.sync();
  assert.equal((await there(w, "records/customers/Wile?version=2")).hazard, "Two dogs");
  assert.deepEqual(hazards(device.s.customers.list()), ["Dog", "Dog"]);
  assert.deepEqual(device.db.conflicts, []);
});

story("a late edit to an expired job does not land on a new one with its id", async () => {
  const w = await World.start([JOBS], { settings: ["--retention", "1s"] });
  await w.post(1, op("create", "jobs", "j"));
  const ana = (await w.device(1)).off();
  await ana.s.jobs.update("j", { status: "failed" });
  await w.post(1, op("delete", "jobs", "j"));
  for (const kind of ["create", "delete"])
    await w.post(
      1,
      Array.from({ length: 1001 }, (_, i) => op(kind, "jobs", `draft-${i}`)),
    );
  await w.until(async () => !(await w.http("records/jobs/j?version=1&deleted=true")));
  await w.post(1, op("create", "jobs", "j", { title: "New pump" }));
  await ana.sync();
  assert.deepEqual([codes(ana), (await w.get(1, "jobs", "j")).status], [["record_missing"], null]);
});

story("forbidden edits are retried unless they would undo a pending one", async () => {
  const w = await World.start(
    [JOBS, "{split: jobs.status, into: [state, cause], separator: '/'}"],
    { auth: true },
  );
  await w.post(1, op("create", "jobs", "j", { used: 0 }));
  const ana = await w.device(1, [SPACE], w.token("ana", "--read", SPACE));
  await ana.s.jobs.update("j", { title: "Friday" });
  await ana.s.jobs.increment("j", "used", 2);
  await ana.s.jobs.update("j", { status: "open" });
  await ana.sync();
  ana.off().options.token = w.token("ana", "--write", SPACE);
  await ana.launch(await w.schema(2));
  await ana.s.jobs.update("j", { state: "done" });
  await w.settle();
  const { title, used, status } = await w.get(1, "jobs", "j");
  assert.deepEqual([title, used, status, codes(ana)], ["Friday", 2, "done", ["forbidden"]]);
});

story("a forbidden figure is not retried without the edit that it corrects", async () => {
  const sum = "{type: int, merge: sum}";
  const w = await World.start([`{create: jobs, fields: {used: ${sum}, spare: ${sum}}}`], {
    auth: true,
  });
  await w.post(1, op("create", "jobs", "j", { used: 0, spare: 0 }));
  const ana = (await w.device(1, [SPACE], w.token("ana", "--read", SPACE))).off();
  await ana.s.jobs.update("j", { used: 5, spare: 20 });
  await ana.s.jobs.update("j", { spare: 21 });
  await ana.sync();
  await ana.s.jobs.update("j", { used: 5 });
  await ana.sync();
  ana.db.setToken(w.token("ana", "--write", SPACE));
  await w.settle();
  const { used, spare } = await w.get(1, "jobs", "j");
  assert.deepEqual([used, spare, codes(ana)], [5, 0, ["forbidden", "forbidden"]]);
});

story("a connected device hears that mended rules have refused its held edit", async () => {
  const w = await World.start([JOBS], { auth: true });
  const allow = (test) =>
    w.publishRules(1, { name: "approval", collection: "jobs", on: "update", allow: test });
  await w.post(1, op("create", "jobs", "j", { title: "Pump" }));
  allow("int(after.title) > 0");
  const ana = await w.device(1, [SPACE], w.token("ana", "--write", SPACE));
  await ana.s.jobs.update("j", { status: "done" });
  await ana.sync();
  assert.deepEqual(codes(ana), ["rule_undecided"]);
  allow('auth.sub == "sue"');
  await w.until(() => codes(ana)[0] === "rule_refused");
});

for (const [when, total] of [
  ["before", 14],
  ["after", 12],
])
  story(
    `racing figures return as they counted, if their field became a sum ${when} them`,
    async () => {
      const w = await World.start(["{create: jobs, fields: {used: int}}"]);
      const makeSum = () => w.publish(2, "{alter: jobs.used, merge: sum}");
      await w.post(1, op("create", "jobs", "j", { used: 10 }));
      w.backup();
      if (when === "before") makeSum();
      const devices = [(await w.device(1)).off(), (await w.device(1)).off()];
      for (const { s } of devices) await s.jobs.update("j", { used: 12 });
      await w.settle();
      makeSum();
      await w.settle();
      for (const device of devices) device.off();
      await w.restore();
      if (when === "after") makeSum();
      await w.settle();
      assert.equal((await w.get(1, "jobs", "j")).used, total);
    },
  );

story("a program's save on top of its held one ends as it was sent", async () => {
  const w = await World.start(
    [
      "{create: jobs, fields: {risk: int, inspector: string, notes: {type: string, merge: text}}}",
      "{wrap: jobs.inspector, into: inspectors}",
    ],
    { auth: true },
  );
  const saves = [
    { inspectors: ["Ana"], notes: "Visit." },
    { inspectors: ["Ana", "Bo"], notes: "Visit. It is safe." },
    { inspectors: ["Bo"], notes: "Visit. It is not safe." },
  ];
  const as = { writer: "form", seen: "1", token: w.token("ana", "--write", SPACE) };
  await w.post(2, op("create", "jobs", "j", { risk: 1, ...saves[0] }));
  w.publishRules(1, { name: "risk", collection: "jobs", valid: "100 / risk > 1" });
  await w.post(
    2,
    op("update", "jobs", "j", { risk: 0, ...saves[1] }, { risk: 1, ...saves[0] }),
    as,
  );
  await w.post(2, op("update", "jobs", "j", saves[2], saves[1]), as);
  w.publishRules(1);
  await w.until(async () => (await w.get(2, "jobs", "j")).risk === 0);
  assert.deepEqual(await w.get(2, "jobs", "j"), { id: "j", risk: 0, ...saves[2] });
  assert.deepEqual(await w.conflicts(2), []);
});

story(
  "a refused move is made when it is repeated, although its job has been elsewhere",
  async () => {
    const w = await World.start([JOBS]);
    await w.post(1, op("create", "jobs", "j"));
    await w.post(1, op("create", "jobs", "k"), { space: OTHER, writer: "other" });
    await w.quarantine(OTHER, true);
    const ask = () => w.http("records/jobs/j/move?version=1&key=first", { to: OTHER });
    assert.equal((await ask()).status, 503);
    await move(w, SPACE, "i:third");
    await move(w, "i:third", SPACE);
    await w.quarantine(OTHER, false);
    assert.equal((await ask()).to, OTHER);
    assert.ok(await there(w, "records/jobs/j?version=1"));
  },
);

story("the drag of an entry whose create is held is held with it", async () => {
  const w = await World.start([JOBS]);
  await w.post(
    1,
    op("create", "jobs", "j", { title: "Pump", readings: [{ id: "a" }, { id: "b" }] }),
  );
  w.publishRules(1, {
    name: "broken",
    collection: "jobs",
    on: "update",
    allow: "int(after.title) > 0",
  });
  const ana = (await w.device(1)).off();
  await ana.s.jobs.update("j", ({ readings }) => void readings.push({ id: "c" }));
  await ana.s.jobs.update("j", ({ readings }) => void readings.unshift(readings.pop()));
  await ana.sync();
  w.publishRules(1);
  await w.until(() => ana.db.rejected.length === 0);
  assert.deepEqual(
    (await w.get(1, "jobs", "j")).readings.map(({ id }) => id),
    ["c", "a", "b"],
  );
});
