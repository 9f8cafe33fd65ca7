// A device adds photos to a job that keeps moving and may be erased, while its feeds lag and its verdicts are late. The server is scripted.

import fc from "fast-check";
import { expect, test } from "vitest";
import { SPACE } from "./support/device.js";
import { FOLLOWED, schemaOfPhotos, SPACES, world } from "./support/moving.js";
import { scripted } from "./support/script.js";

const EVENTS = [
  "move",
  "hide",
  "feed",
  "catchUp",
  "download",
  "add",
  "change",
  "rename",
  "remove",
  "decide",
  "decide",
  "answer",
];
const WITH_ERASURES = [...EVENTS, "erase", "erasePhoto", "announce"];

async function play(schema, server, story, simple = true) {
  const { db, events } = await world(schema, server, simple);
  try {
    for (const [name, space = SPACE, reads = true] of story) {
      await events[name](space);
      for (const { jobs, photos } of reads ? FOLLOWED.map((each) => db.space(each)) : [])
        expect(jobs.list().length).toBeGreaterThanOrEqual(Math.sign(photos.list().length));
    }
  } finally {
    await db.close();
  }
}

test.for([
  ["moves", EVENTS, true],
  ["moves and erasures", WITH_ERASURES, true],
  ["moves, with each space's own positions", EVENTS, false],
  ["moves and erasures, with each space's own positions", WITH_ERASURES, false],
])("no photo shows without its job, under %s", { timeout: 120_000 }, async ([, names, simple]) => {
  const [server, schema] = [scripted(), schemaOfPhotos()];
  const event = fc.tuple(fc.constantFrom(...names), fc.constantFrom(...SPACES), fc.boolean());
  const stories = fc.array(event, { maxLength: 90, size: "max" });
  const property = fc.asyncProperty(stories, (story) => play(schema, server, story, simple));
  await fc.assert(property, { seed: 1, numRuns: 300 });
});

const [, SOUTH, WEST] = SPACES;
const ADD = [["add"], ["decide"], ["answer"], ["catchUp"]];

test("a feed that lags does not show an erased photo once its job has moved and been erased", () =>
  play(schemaOfPhotos(), scripted(), [
    ...ADD,
    ["erasePhoto"],
    ["move", SOUTH],
    ["catchUp", SOUTH],
    ["erase"],
    ["catchUp", SOUTH],
  ]));

test("nor a photo whose erased job only a verdict had placed elsewhere", () =>
  play(schemaOfPhotos(), scripted(), [
    ...ADD,
    ["rename"],
    ["move", SOUTH],
    ["catchUp"],
    ["move", WEST],
    ["decide"],
    ["answer"],
    ["feed", SOUTH],
    ["erase"],
    ["announce"],
    ["catchUp"],
  ]));
