// Promised (P15, P12): a write leaves alone a part that somebody set unseen, and loses nothing by it.
//
// The street has a comma in it, which is also the split's separator. A new app corrects the city, and an old app,
// offline, corrects the number of the flat. The merge drops "5 High St" at every version, with no conflict.
import assert from "node:assert";
import { knownBug, show, World } from "./world.js";

knownBug("a merge keeps all of a part that holds the separator", async () => {
  const w = await World.start([
    `{create: jobs, fields: {address: string}}`,
    `{split: jobs.address, into: [street, city, postcode], separator: ", "}`,
  ]);
  const [ana, cleo] = [await w.device(1), await w.device(2)];
  await cleo.s.jobs.create({
    id: "j",
    street: "Flat 2, 5 High St",
    city: "Leeds",
    postcode: "LS1",
  });
  await w.settle();
  await ana.off().s.jobs.update("j", { address: "Flat 3, 5 High St, Leeds, LS1" });
  await cleo.s.jobs.update("j", { city: "York" });
  await cleo.sync();
  await w.settle();
  const { address } = await w.get(1, "jobs", "j");
  assert.ok(
    address === "Flat 3, 5 High St, York, LS1" || (await w.conflicts(1)).length > 0,
    `the address is ${show(address)}, with no conflict`,
  );
});

knownBug("a merge keeps all of a surname that has two words", async () => {
  const w = await World.start([
    `{create: people, fields: {first: string, last: string}}`,
    `{merge: people, from: [first, last], into: name, separator: " ", rest: first}`,
  ]);
  const [old, current] = [await w.device(1), await w.device(2)];
  await old.s.people.create({ id: "p", first: "Ada", last: "van Dyke" });
  await w.settle();
  await current.off().s.people.update("p", { name: "Ada van Dijk" });
  await old.s.people.update("p", { first: "Ida" });
  await w.settle();
  const { name } = await w.get(2, "people", "p");
  assert.ok(
    name === "Ida van Dijk" || (await w.conflicts(2)).length > 0,
    `the name is ${show(name)}, with no conflict`,
  );
});
