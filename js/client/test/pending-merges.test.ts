// What a pending write shows, and sends, beside changes that it does not touch. Nothing here has a verdict.

import { expect, test } from "vitest";
import { memory } from "../src/storage/memory.js";
import { launch } from "./support/device.js";
import { connected, job, logged } from "./support/jobs.js";
import { inline } from "./support/schemas.js";
import { CREATE, pass, scripted, UPDATE, verdicts } from "./support/script.js";

const JOBS =
  "{create: jobs, fields: {street: string, city: string, notes: {type: string, merge: text}, stock: {type: map, of: int}}}";
const joined = () =>
  inline(JOBS, '{merge: jobs, from: [street, city], into: address, separator: ", "}');

test.each([
  ["address", "1 Elm, York", "2 Elm, York", "1 Elm, Hull", "2 Elm, Hull"],
  ["address", "1 Elm, York", "2 Elm, York", "3 Elm, Hull", "2 Elm, Hull"],
  ["address", "1 Elm, York", "2 Elm, York", "York, 1 Elm", "2 Elm, York"],
  ["address", "1 Elm, York", "2 Elm, York", "Flat 2, 3 Elm, York", "2 Elm, York"],
])(
  "the %s %j, changed to %j here and to %j elsewhere, shows as %j",
  async (field, base, mine, theirs, shown) => {
    const schema = joined();
    const { jobs, line } = await connected(scripted(), schema, memory());
    await line.say(logged(schema, 1, [job(schema, CREATE, "a", field, base)]));
    await jobs.update("a", { [field]: mine });
    await line.say(logged(schema, 2, [job(schema, UPDATE, "a", field, theirs)]));
    expect(jobs.get("a")[field]).toBe(shown);
  },
);

test.each([
  ["Valve is worn", "Valve is worn out", "Old Valve is worn", "Old Valve is worn out"],
  ["Valve is worn", "Pump is worn", "Valve is new", "Pump is new"],
  ["Set to 12.5 bar", "Set to 13.5 bar", "Set to 12.7 bar", "Set to 13.5 bar"],
])(
  "a form that changes %j to %j, after %j has shown, shows as %j",
  async (base, mine, theirs, shown) => {
    const schema = joined();
    const { jobs, line } = await connected(scripted(), schema, memory());
    await line.say(logged(schema, 1, [job(schema, CREATE, "a", "notes", base)]));
    const form = jobs.get("a");
    await line.say(logged(schema, 2, [job(schema, UPDATE, "a", "notes", theirs)]));
    await jobs.update(form, { notes: mine });
    expect(jobs.get("a").notes).toBe(shown);
  },
);

test("no word that has shown vanishes under pending writes", async () => {
  const schema = joined();
  const { jobs, line } = await connected(scripted(), schema, memory());
  await line.say(logged(schema, 1, [job(schema, CREATE, "a", "notes", "tap is worn")]));
  await jobs.update("a", { notes: "old tap is worn" });
  await line.say(logged(schema, 2, [job(schema, UPDATE, "a", "notes", "tap is not worn")]));
  const typed = `${jobs.get("a").notes} out`;
  await jobs.update("a", { notes: typed });
  await line.say(logged(schema, 3, [job(schema, UPDATE, "a", "notes", "The tap is not worn")]));
  expect(jobs.get("a").notes).toBe(typed);
});

test("a retry does not bring back the words that were on show when it was first saved", async () => {
  const schema = joined();
  const { db, jobs, line } = await connected(scripted(), schema, memory());
  await line.say(logged(schema, 1, [job(schema, CREATE, "a", "notes", "tap is worn")]));
  const form = jobs.get("a");
  await line.say(logged(schema, 2, [job(schema, UPDATE, "a", "notes", "tap is worn URGENT")]));
  await jobs.update(form, { notes: "old tap is worn" });
  await pass(1000);
  await line.say(verdicts([{ rejections: [{ seq: 1, code: "rule_refused", reason: "no" }] }]));
  await line.say(logged(schema, 3, [job(schema, UPDATE, "a", "notes", "tap is worn")]));
  await db.rejected[0].retry();
  expect(jobs.get("a").notes).toBe("old tap is worn");
});

test("a form does not hide what its user changed while it was open", async () => {
  const { jobs } = await launch(1, { schema: joined() });
  await jobs.create({ id: "a", address: "1 Elm, York", stock: { bolts: 1, seals: 1, pins: 1 } });
  const form = jobs.get("a");
  await jobs.update("a", { address: "2 Elm, York", stock: { bolts: 9, seals: 1, pins: 1 } });
  await jobs.update(form, { address: "1 Elm, Hull", stock: { bolts: 1, seals: 2 } });
  expect([jobs.get("a").address, jobs.get("a").stock]).toEqual([
    "2 Elm, Hull",
    { bolts: 9, seals: 2 },
  ]);
});

test("a value that is saved beside a change to its formula's source stays as saved", async () => {
  const schema = inline(JOBS, "{add: jobs.billing, type: string, from: street}");
  const { jobs } = await launch(1, { schema });
  for (const id of ["given", "copied"]) await jobs.create({ id, street: "1 Elm" });
  await jobs.update("given", { street: "9 Oak", billing: "1 Elm" });
  await jobs.update("copied", { ...jobs.get("copied"), street: "9 Oak" });
  expect([jobs.get("given").billing, jobs.get("copied").billing]).toEqual(["1 Elm", "9 Oak"]);
});
