// Random work on records that move, against a real node: devices on two versions, whose connections never
// last long, feeds that are held back, and a log that is trimmed. At every moment a device shows at most one
// copy of a record, with each of its own additions once. At the end it has drained on the same bad link, and
// lists just the conflicts that the server lists for it.
// SDK_FUZZ_STEPS and SDK_FUZZ_SEED make it longer, or different.

import fc from "fast-check";
import { writeFileSync } from "node:fs";
import { join } from "node:path";
import { setTimeout as sleep } from "node:timers/promises";
import { expect, onTestFinished, test } from "vitest";
import type { Conflict } from "../src/index.js";
import { NodeSocket } from "../src/node-socket.js";
import { memory } from "../src/storage/memory.js";
import { startCluster } from "./support/cluster.js";
import { launch, scratchDir } from "./support/device.js";
import { generate } from "./support/schemas.js";

const STEPS = Number(process.env.SDK_FUZZ_STEPS ?? 500);
const SEED = Number(process.env.SDK_FUZZ_SEED ?? 1);
const [IDS, SPACES] = [[..."abc"], ["north:crew", "south:crew", "east:crew"]];
const MIGRATIONS = [
  "{create: jobs, fields: {address: string, notes: string, hours: {type: number, merge: sum}}}",
  `{split: jobs.address, into: [street, city], separator: ", ", rest: street},
   {convert: jobs, from: [hours], to: {minutes: {type: number, merge: sum}},
    up: {minutes: hours * 60.0}, down: {hours: minutes / 60.0}}`,
];
/** Each device adds to three digits of its own. */
const unitOf = (device: number) => 1000 ** device;
const hoursOf = (job: any): number => job.hours ?? job.minutes / 60;
const nameOf = ({ id, lost, won }: Conflict) =>
  JSON.stringify([id, ...[lost, won].map(({ author, field, value }) => [author, field, value])]);

test("devices on bad links agree with the server", { timeout: 30_000 + 100 * STEPS }, async () => {
  const dir = scratchDir();
  for (const [i, steps] of MIGRATIONS.entries())
    writeFileSync(join(dir, `00${i + 1}.yaml`), `{version: ${i + 1}, steps: [${steps}]}`);
  const { url, stop } = await startCluster("--migrations", dir, "--", "--log-bytes", "32768");
  onTestFinished(stop);
  const post = (path: string, body: object) =>
    fetch(`${url}/v1/${path}`, { method: "POST", body: JSON.stringify(body) });
  const quarantine = (space: string, quarantined: boolean) =>
    post(`admin/spaces/${space}/quarantine`, { quarantined });

  const lives = fc.sample(fc.integer({ min: 2, max: 40 }), {
    seed: SEED,
    numRuns: 997,
    unbiased: true,
  });
  let connections = 0;
  class Dropping extends NodeSocket {
    constructor(to: string) {
      super(to);
      let left = lives[connections++ % lives.length];
      this.addEventListener("message", () => left-- === 0 && this.close());
    }
  }
  const storages = [memory(), memory(), memory(), memory()];
  const added = storages.map(() => new Map(IDS.map((id) => [id, 0])));
  const wrong = new Set<string>();
  const open = async (i: number, version: number) => {
    const options = { url, spaces: SPACES, storage: storages[i], schema: generate(version, dir) };
    const { db } = await launch(version, { ...options, WebSocket: Dropping as never });
    const check = (id: string) => {
      const copies = SPACES.flatMap((space) => db.space(space).jobs.get(id) ?? []);
      const own = copies.map((job) => Math.floor(Math.round(hoursOf(job)) / unitOf(i)) % 1000);
      if (own.length > 1 || own.some((n) => n !== added[i].get(id)))
        wrong.add(`device ${i} shows ${own} of its ${added[i].get(id)} additions to ${id}`);
    };
    for (const space of SPACES)
      for (const id of IDS) db.space(space).jobs.watchOne(id, () => check(id));
    return db;
  };
  const devices = await Promise.all(storages.map((_, i) => open(i, 1 + (i % 2))));
  const homes = new Map(IDS.map((id) => [id, SPACES[0]]));
  for (const id of IDS)
    await devices[0].space(SPACES[0]).jobs.create({ id, address: "1 Elm, York", hours: 0 });
  for (const db of devices) await db.synced();

  const steps = fc.record({
    i: fc.nat(3),
    action: fc.nat(15),
    id: fc.constantFrom(...IDS),
    n: fc.nat(999),
  });
  const sample = fc.sample(steps, { seed: SEED, numRuns: STEPS, unbiased: true });
  let heldBack: string | undefined;
  for (const [index, { i, action, id, n }] of sample.entries()) {
    const db = devices[i];
    const jobs = SPACES.map((space) => db.space(space).jobs).find((each) => each.get(id));
    if (action === 0) db.disconnect();
    else if (action < 4) db.connect();
    else if (action === 4 && n % 4 === 0) {
      await db.close();
      devices[i] = await open(i, 1 + ((n >> 2) % 2));
    } else if (action === 5) {
      const next = heldBack ? undefined : SPACES[n % 3];
      await quarantine(heldBack ?? next!, !heldBack);
      heldBack = next;
    } else if (action === 6) {
      const [from, to] = [homes.get(id)!, [...SPACES, "west:unfollowed"][n % (id === "c" ? 4 : 3)]];
      if (from === to || heldBack === from || heldBack === to) continue;
      while (!(await post(`spaces/${from}/records/jobs/${id}/move?version=1`, { to })).ok);
      homes.set(id, to);
    } else if (jobs && action < 11) {
      const hours = hoursOf(jobs.get(id)) + unitOf(i);
      added[i].set(id, added[i].get(id)! + 1);
      await jobs.update(id, db.version === 1 ? { hours } : { minutes: 60 * hours });
    } else if (jobs && action < 15) {
      const parts = { [n % 2 ? "street" : "city"]: `Part ${index}` };
      const old = (jobs.get(id).address as string | undefined)?.split(", ");
      const whole =
        n % 3 ? old?.with(n % 2, `Part ${index}`).join(", ") : `${index} Oak, Town ${index}`;
      await jobs.update(id, db.version === 1 ? { address: whole } : parts);
    } else {
      await jobs?.update(id, {
        notes: fc.sample(fc.string({ minLength: 900, maxLength: 999 }), { seed: index })[0],
      });
    }
    await sleep(n % 8);
  }

  if (heldBack) await quarantine(heldBack, false);
  for (const db of devices) db.connect();
  for (const _ of [1, 2]) await Promise.all(devices.map((db) => db.synced()));
  expect([...wrong]).toEqual([]);
  for (const [i, db] of devices.entries()) {
    expect([db.pending, db.rejected]).toEqual([[], []]);
    for (const [id, home] of [...homes].filter(([, space]) => SPACES.includes(space))) {
      const total = added.reduce((sum, counts, j) => sum + counts.get(id)! * unitOf(j), 0);
      expect(Math.round(hoursOf(db.space(home).jobs.get(id))), `${id} on ${i}`).toBe(total);
      if (id === "c") continue; // a device hears of no conflict in a space that it does not follow
      const listed: Conflict[] = [];
      for (let after: string | null = ""; after !== null;) {
        const query: string = `version=${db.version}${after && `&after=${encodeURIComponent(after)}`}`;
        const page = await (await fetch(`${url}/v1/spaces/${home}/conflicts?${query}`)).json();
        listed.push(...page.conflicts);
        after = page.next;
      }
      const isOurs = (c: Conflict) =>
        c.id === id && [c.lost.author, c.won.author].includes(db.author);
      const names = (conflicts: readonly Conflict[]) => conflicts.filter(isOurs).map(nameOf).sort();
      expect(names(db.conflicts), `${id} on ${i}`).toEqual(names(listed));
    }
  }
});
