// Random work on shared stores, against a real node: two processes or two users on each, storage that
// fills, connections that drop, and a log that is trimmed. Every edit adds to a sum, so a repeat shows.
// SDK_FUZZ_STEPS and SDK_FUZZ_SEED make it longer, or different.

import fc from "fast-check";
import { writeFileSync } from "node:fs";
import { join } from "node:path";
import { expect, onTestFinished, test } from "vitest";
import type { Storage } from "../src/index.js";
import { NodeSocket } from "../src/node-socket.js";
import { shapeshift, startCluster } from "./support/cluster.js";
import { launch, scratchDir } from "./support/device.js";
import { quota } from "./support/quota.js";
import { generate } from "./support/schemas.js";

const STEPS = Number(process.env.SDK_FUZZ_STEPS ?? 600);
const SEED = Number(process.env.SDK_FUZZ_SEED ?? 1);
const IDS = [..."abcdef"];
const FIRST = "{create: jobs, fields: {notes: string, hours: {type: int, merge: sum}}}";

test("every addition counts once, on every device", { timeout: 120_000 + 50 * STEPS }, async () => {
  const [dir, key] = [scratchDir(), join(scratchDir(), "signing.key")];
  writeFileSync(join(dir, "001.yaml"), `{version: 1, steps: [${FIRST}]}`);
  await shapeshift("token", "keygen", key);
  const flags = ["--migrations", dir, "--auth-key", key, "--", "--log-bytes", "32768"];
  const { url, stop, migrate } = await startCluster(...flags);
  onTestFinished(stop);
  const sign = (subject: string, ...rights: string[]) =>
    shapeshift("token", "--key", key, "--subject", subject, ...rights);
  const tokens = [await sign("ana", "--write", "*"), await sign("bo", "--write", "*")];

  // Each connection brings a number of messages that the last step has chosen.
  let messages = Infinity;
  class Dropping extends NodeSocket {
    constructor(to: string) {
      super(to);
      let left = messages;
      this.addEventListener("message", () => left-- === 0 && this.close());
    }
  }
  const stores = [quota(Infinity), quota(Infinity)];
  const withoutTabs: Storage = {
    open: async () => ({ ...(await stores[0].open()), tabs: undefined }),
  };
  const storages = [withoutTabs, withoutTabs, stores[1], stores[1]];
  const open = (i: number, user: number) =>
    launch(1, {
      url,
      schema: generate(1, dir),
      storage: storages[i],
      token: tokens[user],
      WebSocket: Dropping as never,
    });
  // The first two are one user's processes. The others are tabs, each of either user.
  const tabs = [await open(0, 0), await open(1, 0), await open(2, 0), await open(3, 1)];
  for (const id of IDS) await tabs[0].jobs.create({ id, hours: 0 });
  for (const { db } of tabs) await db.synced();

  const sums = new Map(IDS.map((id) => [id, 0]));
  const steps = fc.record({
    i: fc.nat(3),
    action: fc.nat(11),
    id: fc.constantFrom(...IDS),
    n: fc.nat(999),
  });
  const sample = fc.sample(steps, { seed: SEED, numRuns: STEPS, unbiased: true });
  for (const [index, { i, action, id, n }] of sample.entries()) {
    const { db, jobs } = tabs[i];
    if (index === STEPS >> 1) {
      const second = join(scratchDir(), "002.yaml");
      writeFileSync(second, "{version: 2, steps: [{add: jobs.owner, type: string}]}");
      await migrate("publish", second, "--token", await sign("ops", "--admin"));
    }
    if (action === 0) void (n % 2 ? db.connect() : db.disconnect());
    else if (action === 1) messages = n % 3 ? 2 + (n % 7) : Infinity;
    else if (action === 2) db.reconnect();
    else if (action === 3) stores[i >> 1].limit = n % 4 ? Infinity : stores[i >> 1].used - n * 1100;
    else if (action === 4 && n % 4 === 0 && stores[i >> 1].limit === Infinity) {
      await db.close();
      tabs[i] = await open(i, i < 2 ? 0 : (n >> 2) % 2);
    } else if (jobs.get(id)) {
      const notes = fc.sample(fc.string({ minLength: 900, maxLength: 999 }), { seed: n })[0];
      await jobs.update(id, { hours: jobs.get(id).hours + n, notes }).then(
        () => sums.set(id, sums.get(id)! + n),
        (error) => expect(error.code).toBe("storage"),
      );
    }
    await new Promise((resolve) => setImmediate(resolve));
  }

  messages = Infinity;
  for (const store of stores) store.limit = Infinity;
  for (const [i, { db }] of tabs.entries()) {
    await db.close();
    tabs[i] = await open(i, i < 3 ? 0 : 1);
  }
  for (const { db } of [...tabs, ...tabs]) await db.synced();
  for (const { db, jobs } of tabs) {
    await db.synced();
    expect([db.rejected, jobs.list().map(({ id, hours }) => [id, hours])]).toEqual([[], [...sums]]);
  }
});
