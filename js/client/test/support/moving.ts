// A device that follows two of three spaces, and a job with photos that moves among them. The server is scripted, so
// each feed and each verdict comes only when a story says so.

import { DROP, ERASE, FREEZE, install, missingRecord, PUT, stepsOf } from "../../src/lens/index.js";
import { memory } from "../../src/storage/memory.js";
import { entryOf } from "../../src/wire/change.js";
import { compareKeys } from "../../src/wire/pages.js";
import { encodeRecord } from "../../src/wire/record.js";
import { listOp } from "../../src/wire/writers.js";
import { SPACE } from "./device.js";
import { connected, job, logged, step } from "./jobs.js";
import { inline } from "./schemas.js";
import { CREATE, DELETE, effects, pass, RESTORE, UPDATE, verdicts } from "./script.js";
import { encodePage } from "./wire.js";

export const FOLLOWED = [SPACE, "south:depot"];
export const SPACES = [...FOLLOWED, "west:depot"];

/**
 * Returns the things that can happen, each of which takes a space, and what is true. In a `simple` world all spaces count their
 * positions together, at most four edits await their verdicts, and no time passes after one.
 */
export async function world(schema, server, simple = false) {
  const storage = memory();
  const { db, line } = await connected(server, schema, storage, "ana");
  await db.follow(FOLLOWED[1]);
  await pass(100);
  const family = new Map();
  /** By space, the erased records that it has yet to announce. */
  const untold = Object.fromEntries(SPACES.map((space) => [space, []]));
  const erased = new Set();
  const unsent = Object.fromEntries(SPACES.map((space) => [space, []]));
  const [heads, unheard] = [Object.fromEntries(SPACES.map((space) => [space, 0])), []];
  let [place, made, decided, round] = [SPACE, 0, 0, 0];
  /** What the device has written: the job's title, and each photo's url. */
  const written = { title: "Pump", urls: new Map() };
  const headOf = (space) => (simple ? Math.max(...Object.values(heads)) : heads[space]);
  const log = (space, change, position = headOf(space) + 1) => {
    const placed = { ...change, space, position, skipped: position - heads[space] - 1 };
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
  const tell = (kind, rest = {}, position?) =>
    log(
      place,
      effects(
        0,
        ...Array.from(family.values(), (each, op) => ({
          kind,
          op,
          record: { table: each.table, id: each.id },
          whole: kind === PUT ? copy(each) : undefined,
          ...rest,
        })),
      ),
      position,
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
    const wouldSharePush = simple
      ? made - decided + unheard.length === 4
      : line.sent("push").length < made;
    if (!db.space(space).jobs.get("a") || wouldSharePush) return;
    made++;
    await edit(db.space(space));
    await pass(100);
  };
  const rename = ({ jobs }) => jobs.update("a", { title: (written.title = `${made}`) });
  write(CREATE);
  const events = {
    move(to) {
      if (to === place || erased.has("a")) return;
      const frozen = tell(FREEZE).position;
      tell(DROP, { space: to });
      const arrived = Math.max(frozen, headOf(to)) + 1;
      place = to;
      for (const { record } of family.values()) record.arrived = arrived;
      tell(PUT, {}, arrived);
    },
    /** A colleague counts up. */
    count: () => apply(logged(schema, 0, [job(schema, UPDATE, "a", "round", ++round)])),
    /** Something else happens in a space, so that its positions run ahead of the others'. */
    busy: (space) => log(space, effects(0), heads[space] + 5),
    /** The server answers the device's last Sync. */
    async level() {
      const { id } = line.sent("sync").at(-1);
      for (const space of FOLLOWED) await events.catchUp(space);
      await line.say({ kind: "synced", id });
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
    add: (space) =>
      save(space, ({ photos }) => {
        written.urls.set(`p${made}`, null);
        return photos.create({ id: `p${made}`, job: "a" });
      }),
    change: (space) =>
      save(space, ({ jobs, photos }) => {
        const photo = photos.list().at(-1);
        if (!photo) return rename({ jobs });
        written.urls.set(photo.id, `${made}`);
        return photos.update(photo.id, { url: `${made}` });
      }),
    rename: (space) => save(space, rename),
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
      unheard.push({ through: heads[place], space: via && place });
    },
    async answer() {
      if (unheard.length > 0) await line.say(verdicts([unheard.shift()]));
      if (!simple) await pass(100);
    },
  };
  await events.feed(SPACE);
  const truth = () => ({
    place,
    round,
    written,
    hasHeardFeeds: FOLLOWED.every((space) => unsent[space].length === 0),
    hasVerdicts: made === decided && unheard.length === 0,
  });
  return { db, storage, events, truth };
}

export const schemaOfPhotos = () =>
  inline(
    "{create: jobs, fields: {title: string, round: int, photos: {type: list, of: {url: string}}}}",
    "{extract: jobs.photos, into: photos, parent: job}",
  );
