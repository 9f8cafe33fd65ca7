// A record belongs to its parents in every version that is in use, whichever version writes, moves, erases or deletes.
import assert from "node:assert/strict";
import { SPACE, story, World } from "./world.js";

const [SECOND, THIRD] = ["g:second", "h:third"];
const create = (collection, id, set = {}) => ({ op: "create", collection, id, set });
const move = (w, version, space, to, id = "j") =>
  w.http(`records/jobs/${id}/move?version=${version}`, { to }, { space });
const read = (w, space, path) => w.http(path, undefined, { space });
const ids = async (w, space, collection) =>
  (await read(w, space, `records/${collection}?version=1`)).records.map(({ id }) => id);
const codes = ({ db }) => db.rejected.map(({ code }) => code);

const LINKED_LATER = [
  [
    "{create: jobs, fields: {title: string}}",
    "{create: readings, fields: {text: string, job_id: string}}",
    "{create: defects, fields: {text: string, job: {type: ref, to: jobs}}}",
  ],
  [
    "{embed: readings, into: jobs.readings, parent: job_id}",
    "{alter: defects.job, on_delete: cascade}",
  ],
];

for (const home of [SPACE, THIRD])
  story(`an old app's new children follow a job that was created in ${home}`, async () => {
    const w = await World.start(LINKED_LATER);
    await w.post(1, create("jobs", "j"), { space: home, writer: "first" });
    if (home !== SPACE) await move(w, 2, home, SPACE);
    const ana = (await w.device(1)).off();
    await ana.s.readings.create({ id: "ana", job_id: "j" });
    await ana.s.readings.update("ana", { text: "9 bar" });
    await ana.s.defects.create({ id: "ana", job: "j" });
    await move(w, 2, SPACE, SECOND);
    await ana.sync();
    await w.post(1, create("readings", "program", { job_id: "j" }));
    assert.deepEqual(codes(ana), []);
    assert.deepEqual((await read(w, SECOND, "records/jobs/j?version=2")).readings, [
      { id: "ana", text: "9 bar" },
      { id: "program", text: null },
    ]);
    assert.deepEqual(await ids(w, SECOND, "defects"), ["ana"]);
  });

story("an old app is told if it puts a child below a job in another space", async () => {
  const w = await World.start(LINKED_LATER);
  await w.post(1, [
    ...["j", "along", "stays"].map((id) => create("jobs", id)),
    ...["j", "along", "stays"].map((id) => create("readings", id, { job_id: id })),
  ]);
  const ana = (await w.device(1)).off();
  await ana.s.readings.update("stays", { job_id: "j" });
  await ana.s.readings.update("j", { job_id: "stays" });
  await ana.s.readings.update("along", { job_id: "j" });
  for (const id of ["j", "along"]) await move(w, 2, SPACE, SECOND, id);
  await ana.sync();
  assert.deepEqual(codes(ana), ["record_missing", "record_missing"]);
  assert.equal((await read(w, SECOND, "records/jobs/j?version=2")).readings.length, 2);
});

story("an old app cannot add a child to an erased job", async () => {
  const w = await World.start(LINKED_LATER);
  await w.post(1, create("jobs", "j"));
  const ana = (await w.device(1)).off();
  await ana.s.readings.create({ text: "Secret", job_id: "j" });
  await ana.s.defects.create({ text: "Secret", job: "j" });
  await w.http("records/jobs/j/erase?version=2", {});
  await ana.sync();
  assert.deepEqual(codes(ana), ["record_erased", "record_erased"]);
  assert.deepEqual([await ids(w, SPACE, "readings"), await ids(w, SPACE, "defects")], [[], []]);
});

story("a version that was rolled back cannot move a job away from its list", async () => {
  const w = await World.start(LINKED_LATER);
  await w.post(2, [create("jobs", "j", { readings: [{ id: "r" }] }), create("jobs", "bare")]);
  w.cli("migrate", "rollback", 2);
  assert.match(JSON.stringify(await move(w, 2, SPACE, SECOND)), /readings would stay behind/);
  assert.equal((await move(w, 2, SPACE, SECOND, "bare")).to, SECOND);
  assert.equal((await move(w, 1, SPACE, SECOND)).to, SECOND);
});

story("a cascade that was rolled back hides no work", async () => {
  const w = await World.start(LINKED_LATER);
  w.cli("migrate", "rollback", 2);
  w.cli("migrate", "retire", 2);
  await w.post(1, [create("jobs", "j"), create("defects", "d", { job: "j" })]);
  const [ana, bo] = [(await w.device(1)).off(), await w.device(1)];
  await ana.s.jobs.delete("j");
  for (const text of ["Before the delete", "After the delete"]) {
    await bo.s.defects.update("d", { text });
    await bo.sync();
    await w.settle();
  }
  const [set, base] = [{ text: "Rust" }, { text: "After the delete" }];
  const verdict = await w.post(1, { op: "update", collection: "defects", id: "d", set, base });
  assert.deepEqual([verdict.status, await w.conflicts(1)], ["applied", []]);
});

story("a child that only older versions hide with its deleted job can be edited", async () => {
  const w = await World.start([...LINKED_LATER, "{alter: defects.job, on_delete: keep}"]);
  await w.post(3, [create("jobs", "j"), create("defects", "d", { job: "j" })]);
  await w.post(3, { op: "delete", collection: "jobs", id: "j" });
  const change = { op: "update", collection: "defects", id: "d", set: { text: "Rust" } };
  assert.equal((await w.post(2, change)).code, "record_deleted");
  assert.equal((await w.post(3, change)).status, "applied");
  await (await w.device(3)).s.defects.update("d", { text: "Deep rust" });
  await w.settle();
  assert.deepEqual(await w.conflicts(3), []);
});

// Ana writes twice in the job's first space, offline. Bo writes twice wherever the job is at "bo". Each syncs at a capital letter.
for (const order of ["move bo Bo Ana", "move bo Ana Bo", "bo Bo move Ana", "move bo Ana move Bo"])
  story(`two people fill in an unwrapped field: ${order}`, async () => {
    const w = await World.start([
      "{create: jobs, fields: {notes: string, visits: {type: list, of: {engineer: string}}}}",
      "{unwrap: jobs.visits, field: engineer, into: engineer}",
    ]);
    await w.post(2, create("jobs", "j"));
    const route = [SPACE, SECOND, THIRD];
    const fillIn = async (engineer) => {
      const device = (await w.device(2, [route[0]])).off();
      await device.db.space(route[0]).jobs.update("j", { engineer: `${engineer}?` });
      await device.db.space(route[0]).jobs.update("j", { engineer });
      return device;
    };
    const devices = { Ana: await fillIn("Ana") };
    for (const step of order.split(" ")) {
      if (step === "move") await move(w, 2, route.shift(), route[0]);
      else if (step === "bo") devices.Bo = await fillIn("Bo");
      else await devices[step].sync();
    }
    assert.deepEqual(Object.values(devices).flatMap(codes), []);
    const { visits } = await read(w, route[0], "records/jobs/j?version=1");
    assert.deepEqual(
      visits.map(({ engineer }) => engineer),
      [order.split(" ").at(-1)],
    );
    assert.equal((await read(w, route[0], "conflicts?version=2")).conflicts.length, 1);
    assert.equal((await move(w, 2, route[0], SPACE)).to, SPACE);
  });
