// What people wrote under a wrong lens ends as they meant once that is amended, or else they are told.
import assert from "node:assert/strict";
import { knownBug, story, World } from "./world.js";

const create = (collection, id, set) => ({ op: "create", collection, id, set });
const update = (collection, id, set, base) => ({ op: "update", collection, id, set, base });

/** Amends a version, and returns the records that the command fails on. */
function listedBy(w, version, steps) {
  try {
    w.amend(version, steps);
    return [];
  } catch (error) {
    assert.match(error.stderr, /check the records listed/);
    return [...error.stdout.matchAll(/every value of (.*)/g)].map((line) => line[1]);
  }
}

const split = (separator) => ({
  split: "jobs.address",
  into: ["street", "town"],
  separator,
  rest: "street",
});

async function startWithTowns() {
  const w = await World.start([
    "{create: jobs, fields: {address: string}}",
    split(","),
    [
      "{extract: jobs, key: [town], into: towns, reference: town_id}",
      "{add: towns.manager, type: string}",
      "{create: visits, fields: {town: {type: ref, to: towns}}}",
    ],
  ]);
  await w.post(
    1,
    ["Leeds", "Leeds", "York", "Hull"].map((town, i) =>
      create("jobs", `j${i}`, { address: `Elm St, ${town}` }),
    ),
  );
  await w.post(3, update("towns", " Leeds", { manager: "Bo" }));
  return w;
}

story("an entity from which an amendment parts its records is listed, if it was used", async () => {
  const w = await startWithTowns();
  await w.post(3, create("visits", "v", { town: " Hull" }));
  assert.deepEqual(listedBy(w, 2, split(", ")), ['towns " Leeds" in g:s']);
  assert.match(w.cli("migrate", "review", 2), /Bo.*Hull/s);
});

knownBug("an entity keeps its values when its key is amended", /has no manager/, async () => {
  const w = await startWithTowns();
  listedBy(w, 2, split(", "));
  assert.equal((await w.get(3, "towns", "Leeds")).manager, "Bo", "Leeds has no manager");
});
