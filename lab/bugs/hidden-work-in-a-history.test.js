// Promised (docs/reference/http.md): `hidden` is what the reader's version would have seen of an op on a deleted record. It has nothing else, and nothing erased.
import assert from "node:assert/strict";
import { show, SPACE, story, World } from "./world.js";

const history = async (w, collection, id, query) =>
  (await w.http(`records/${collection}/${id}/history?${query}`)).history;

story("hidden work has only its own fields, and loses those that are erased", async () => {
  const parts = "{type: array, of: {sku: string, pin: string, qty: int}}";
  const w = await World.start([
    `{create: jobs, fields: {title: string, notes: string, code: string, parts: ${parts}}}`,
    ["{remove: jobs.code}", "{remove: jobs.parts.pin}", "{rename: jobs.notes, to: remarks}"],
  ]);
  await w.post(1, { op: "create", collection: "jobs", id: "j", set: { title: "Pump" } });
  const ana = (await w.device(1)).off();
  await w.post(2, { op: "delete", collection: "jobs", id: "j" });
  const part = { sku: "nut", qty: 1 };
  await ana.s.jobs.update("j", {
    notes: "Gas",
    code: "SECRET",
    parts: [{ ...part, pin: "SECRET" }],
  });
  await w.settle();
  const events = await history(w, "jobs", "j", "version=2");
  assert.deepEqual(
    events.map(({ hidden }) => hidden?.set),
    [undefined, undefined, { remarks: "Gas", parts: [part] }],
  );
  assert.equal((await history(w, "jobs", "j", "version=1")).at(-1).hidden.set.code, "SECRET");

  ana.off();
  w.cli("migrate", "retire", 1);
  for (const field of ["jobs.code", "jobs.parts.pin"])
    w.cli("erase", "field", field, "--version", 1);
  const retired = () => history(w, "jobs", "j", "version=1&retired=true");
  await w.until(async () => !show(await retired()).includes("SECRET"));
  assert.equal((await retired()).at(-1).hidden.set.notes, "Gas");

  w.cli("erase", "record", SPACE, "jobs", "j", "--version", 2);
  assert.equal(await w.http("records/jobs/j/history?version=2"), undefined);
});

story("the hidden work in a row's history is that row's alone", async () => {
  const w = await World.start([
    "{create: jobs, fields: {parts: {type: array, of: {sku: string, qty: int}}}}",
    "{extract: jobs.parts, into: parts, parent: job_id}",
  ]);
  const parts = [{ sku: "nut" }, { sku: "bolt" }];
  await w.post(1, { op: "create", collection: "jobs", id: "j", set: { parts } });
  const ana = (await w.device(2)).off();
  const [nut, bolt] = ["nut", "bolt"].map((sku) => ana.s.parts.list({ where: { sku } })[0].id);
  await w.post(2, { op: "delete", collection: "jobs", id: "j" });
  await ana.s.parts.update(nut, { qty: 2 });
  await ana.s.parts.update(bolt, { qty: 3 });
  await w.settle();
  await w.post(2, { op: "restore", collection: "jobs", id: "j" });
  const events = await history(w, "parts", encodeURIComponent(nut), "version=2");
  const work = events.flatMap(({ hidden }) => (hidden ? [[hidden.id, hidden.set]] : []));
  assert.deepEqual(work, [[nut, { qty: 2 }]]);
});
