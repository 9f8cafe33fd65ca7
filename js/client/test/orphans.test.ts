// A device adds photos to a job that keeps moving and may be erased, while its feeds lag and its verdicts are late. The server is scripted.

import fc from "fast-check";
import { expect, test } from "vitest";
import { DROP, ERASE, FREEZE, install, missingRecord, PUT, stepsOf } from "../src/lens/index.js";
import { memory } from "../src/storage/memory.js";
import { entryOf } from "../src/wire/change.js";
import { compareKeys } from "../src/wire/pages.js";
import { encodeRecord } from "../src/wire/record.js";
import { listOp } from "../src/wire/writers.js";
import { SPACE } from "./support/device.js";
import { connected, job, logged, step } from "./support/jobs.js";
import { inline } from "./support/schemas.js";
import { CREATE, DELETE, effects, pass, RESTORE, scripted, verdicts } from "./support/script.js";
import { encodePage } from "./support/wire.js";

const FOLLOWED = [SPACE, "south:depot"];
const SPACES = [...FOLLOWED, "west:depot"];

/** Returns the things that can happen. Each takes a space. */
async function world(schema, server) {
  const { db, line } = await connected(server, schema, memory(), "ana");
  await db.follow(FOLLOWED[1]);
  await pass(100);
  const family = new Map();
  /** By space, the erased records that it has yet to announce. */
  const untold = Object.fromEntries(SPACES.map((space) => [space, []]));
  const erased = new Set();
  const unsent = Object.fromEntries(SPACES.map((space) => [space, []]));
  const [heads, unheard] = [Object.fromEntries(SPACES.map((space) => [space, 0])), []];
  let [place, position, made, decided] = [SPACE, 0, 0, 0];
  const log = (space, change) => {
    const placed = { ...change, space, position: ++position, skipped: position - heads[space] - 1 };
    heads[space] = position;
    unsent[space].push(placed);
    return placed;
  };
  const apply = (change, home = SPACE) => {
    for (const each of stepsOf(entryOf(log(place, change), 0))) {
      const { table, id } = each.record;
      if (!family.has(id)) family.set(id, { table, id, home, record: missingRecord() });
      install(family.get(id).record, each);
      listOp(family.get(id).record, each.stamp.op, each.op);
    }
  };
  const copy = ({ record, home }) => ({
    ...record,
    cells: [...record.cells],
    home: home === place ? "" : home,
  });
  const tell = (kind) =>
    log(
      place,
      effects(
        0,
        ...Array.from(family.values(), (each, op) => ({
          kind,
          op,
          record: { table: each.table, id: each.id },
          whole: kind === PUT ? copy(each) : undefined,
        })),
      ),
    );
  const write = (kind) =>
    erased.has("a") || apply(logged(schema, 0, [job(schema, kind, "a", "title", "Pump")]));
  const announce = (space) => {
    const all = untold[space].splice(0).map(({ table, id, home }, op) => ({
      kind: ERASE,
      op,
      record: { table, id, home: home === space ? "" : home },
    }));
    if (all.length > 0) log(space, effects(0, ...all));
  };
  const erase = (records) => {
    for (const { id } of records) if (family.delete(id)) erased.add(id);
    for (const space of SPACES) untold[space].push(...records);
    announce(place);
  };
  const save = async (space, edit) => {
    if (!db.space(space).jobs.get("a") || made - decided + unheard.length === 4) return;
    made++;
    await edit(db.space(space));
    await pass(100);
  };
  write(CREATE);
  const events = {
    move(to) {
      if (to === place || erased.has("a")) return;
      for (const kind of [FREEZE, DROP]) tell(kind);
      place = to;
      for (const { record } of family.values()) record.arrived = position + 1;
      tell(PUT);
    },
    hide: (space) => write(space === SPACE ? DELETE : RESTORE),
    erase: () => erase([...family.values()]),
    erasePhoto: () => erase([...family.values()].slice(1, 2)),
    announce,
    feed: (space) => unsent[space].length > 0 && line.say(unsent[space].shift()),
    catchUp: (space) => unsent[space].length > 0 && line.say(...unsent[space].splice(0)),
    download(space) {
      const records = [...(space === place ? family.values() : [])].toSorted(compareKeys);
      const bodies = records.map((each) => ({ ...each, body: encodeRecord(copy(each)) }));
      const page = encodePage(
        { table: 0, id: "" },
        { table: 1 << 30, id: "" },
        heads[space],
        bodies,
      );
      unsent[space] = [];
      return line.say(step({ space, page, pageBytes: page.length, cursor: heads[space] }));
    },
    add: (space) => save(space, ({ photos }) => photos.create({ id: `p${made}`, job: "a" })),
    change: (space) =>
      save(space, ({ jobs, photos }) => {
        const photo = photos.list().at(-1);
        return photo
          ? photos.update(photo.id, { url: `${made}` })
          : jobs.update("a", { title: `${made}` });
      }),
    rename: (space) => save(space, ({ jobs }) => jobs.update("a", { title: `${made}` })),
    remove: (space) => save(space, ({ jobs }) => jobs.delete("a")),
    decide() {
      const run = line.sent("push")[decided]?.runs[0];
      if (!run) return;
      const via = run.space === place ? "" : run.space;
      const [{ ops }] = [entryOf(line.echo(run, 0), 0)];
      if (erased.has("a") || ops.some(({ id }) => erased.has(id))) return;
      decided++;
      const homeOf = ({ id }) => (family.has(id) ? copy(family.get(id)).home : via);
      const rehomed = ops.map((op) => ({
        ...op,
        home: homeOf(op),
        seen: { cursor: { epoch: 0, position: 0 } },
      }));
      apply(
        { ...line.echo(run, 0, "ana"), via, edits: logged(schema, 0, rehomed).edits },
        run.space,
      );
      unheard.push({ through: position, space: via && place });
    },
    answer: () => unheard.length > 0 && line.say(verdicts([unheard.shift()])),
  };
  await events.feed(SPACE);
  return { db, events };
}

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

const schemaOfPhotos = () =>
  inline(
    "{create: jobs, fields: {title: string, photos: {type: list, of: {url: string}}}}",
    "{extract: jobs.photos, into: photos, parent: job}",
  );

async function play(schema, server, story) {
  const { db, events } = await world(schema, server);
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
  ["moves", EVENTS],
  ["moves and erasures", [...EVENTS, "erase", "erasePhoto", "announce"]],
])("no photo shows without its job, under %s", { timeout: 120_000 }, async ([, names]) => {
  const [server, schema] = [scripted(), schemaOfPhotos()];
  const event = fc.tuple(fc.constantFrom(...names), fc.constantFrom(...SPACES), fc.boolean());
  const stories = fc.array(event, { maxLength: 90, size: "max" });
  const property = fc.asyncProperty(stories, (story) => play(schema, server, story));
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
