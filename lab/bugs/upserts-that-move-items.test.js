// Promised (docs/reference/office.md): an item that one row drops and another lists moves there, with the fields that the file does not have.
import assert from "node:assert/strict";
import fs from "node:fs";
import { join } from "node:path";
import { show, SPACE, story, World } from "./world.js";

function load(w, rows) {
  const file = join(w.dir, "jobs.ndjson");
  fs.writeFileSync(file, rows.map(show).join("\n"));
  w.cli("import", file, "--version", 1, "--collection", "jobs", "--space", SPACE, "--upsert");
}

async function start() {
  const w = await World.start([
    `{create: jobs, fields: {hours: int, visits: {type: list, of: {who: string}}}}`,
  ]);
  load(w, [
    { id: "1", visits: [{ id: "a", who: "Ana" }] },
    { id: "2", visits: [{ id: "b", who: "Bo" }] },
  ]);
  return w;
}

/** Imports a file that gives Ana's visit to job 2, and returns whether that succeeded. */
function upsert(w, second) {
  const rows = [
    { id: "1", visits: [] },
    { id: "2", visits: [{ id: "b" }, { id: "a" }], ...second },
  ];
  try {
    load(w, rows);
    return true;
  } catch (error) {
    assert.match(error.stderr, /could not be imported/);
    return false;
  }
}

async function expectVisits(w, job, wanted) {
  const names = (await w.get(1, "jobs", job)).visits.map(({ who }) => who);
  assert.ok(show(names) === show(wanted), `job ${job} has ${show(names)}`);
}

story("an item outlasts a typo in the row that takes it", async () => {
  const w = await start();
  upsert(w, { hours: "1O" });
  upsert(w, { hours: 10 });
  await expectVisits(w, "2", ["Bo", "Ana"]);
});

story("an upsert that succeeds has dropped an item that a deleted record's row lists", async () => {
  const w = await start();
  await w.post(1, { op: "delete", collection: "jobs", id: "2" });
  if (upsert(w)) await expectVisits(w, "1", []);
});

story("an item takes its place beside one that has no id", async () => {
  const w = await start();
  upsert(w, { visits: [{ id: "b" }, { id: "a" }, { who: "Cy" }] });
  await expectVisits(w, "2", ["Bo", "Ana", "Cy"]);
});
