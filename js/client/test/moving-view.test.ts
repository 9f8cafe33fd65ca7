// The law of what a device shows while a job moves and its feeds lag.

import fc from "fast-check";
import { expect, test } from "vitest";
import { FOLLOWED, schemaOfPhotos, SPACES, world } from "./support/moving.js";
import { scripted } from "./support/script.js";

/** Plays a story, and checks the view after each event. It then lets everything arrive. */
async function play(schema, server, story) {
  const { db, storage, events, truth } = await world(schema, server);
  let lastRound = 0;
  const check = () => {
    const { place, round, written, hasHeardFeeds } = truth();
    const showing = FOLLOWED.filter((space) => db.space(space).jobs.get("a"));
    expect(showing.length, "it shows twice").toBeLessThan(2);
    if (hasHeardFeeds) {
      expect(showing, "it is in the wrong space").toEqual(FOLLOWED.filter((s) => s === place));
    }
    for (const space of FOLLOWED) {
      const { jobs, photos } = db.space(space);
      const [job, urls] = [jobs.get("a"), new Map(photos.list().map(({ id, url }) => [id, url]))];
      expect(urls, "its photos are wrong").toEqual(job ? written.urls : new Map());
      if (!job) continue;
      expect(job.title, "it lacks the device's edit").toBe(written.title);
      expect(job.round ?? 0, "it has gone back").toBeGreaterThanOrEqual(lastRound);
      lastRound = job.round ?? 0;
      if (hasHeardFeeds) expect(lastRound, "it is out of date").toBe(round);
    }
  };
  try {
    await events.busy(FOLLOWED[1]);
    await events.level();
    for (const [name, space] of story) {
      await events[name](space);
      check();
    }
    for (let i = 0; i < 5; i++) {
      await events.decide();
      await events.answer();
    }
    expect(truth().hasVerdicts).toBe(true);
    for (let i = 0; i < 2; i++) await events.level(); // the first may make an edit linger
    check();
    const { rows } = await (await storage.open()).load();
    expect(rows.filter(([bucket]) => bucket === "queue")).toEqual([]);
  } finally {
    await db.close();
  }
}

const EVENTS = [
  "move",
  "move",
  "move",
  "count",
  "busy",
  "feed",
  "feed",
  "feed",
  "catchUp",
  "add",
  "change",
  "change",
  "rename",
  "decide",
  "decide",
  "answer",
  "answer",
];

test.for([
  ["logs", EVENTS],
  ["logs, barriers and downloads", [...EVENTS, "level", "download"]],
])(
  "a moving job shows once, whole, and never older, with %s",
  { timeout: 120_000 },
  async ([, names]) => {
    const [server, schema] = [scripted(), schemaOfPhotos()];
    const event = fc.tuple(fc.constantFrom(...names), fc.constantFrom(...SPACES));
    const stories = fc.array(event, { maxLength: 120, size: "max" });
    const property = fc.asyncProperty(stories, (story) => play(schema, server, story));
    await fc.assert(property, { seed: 1, numRuns: 300 });
  },
);
