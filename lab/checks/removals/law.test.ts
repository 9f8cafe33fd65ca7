// The law of removals, on a real node. SEED is that of the first story, and STORIES says how many to play.
//
// - Whenever a photo goes, its author has a new conflict.
// - Each photo is on show at the end, or is again once its author has kept the lost sides.
// - He has no conflict if no item with a photo was cut or reworded.

import assert from "node:assert/strict";
import fs from "node:fs";
import { tmpdir } from "node:os";
import { test } from "node:test";
import { fileURLToPath } from "node:url";
import { discardUnlessFailed } from "../../harness/evidence.js";
import { Cluster } from "../../harness/cluster.ts";
import type { App } from "../../harness/devices/device.ts";
import { GoDevice } from "../../harness/devices/go.ts";
import { DeviceHost } from "../../harness/devices/host.ts";
import { HttpDevice } from "../../harness/devices/http.ts";
import { loadSdk } from "../../harness/devices/load-sdk.js";
import { SdkDevice } from "../../harness/devices/sdk.ts";
import { findProduct, generateSchema } from "../../harness/product.js";
import { Random } from "../../harness/random.ts";
import { Story } from "./story.ts";

const FIRST_SEED = Number(process.env.SEED ?? 1);
const STORIES = Number(process.env.STORIES ?? 40);
const SIDE_BY_SIDE = 4;
const migrations = fileURLToPath(new URL("migrations", import.meta.url));

test("no hidden value goes without a conflict that brings it back", async (t) => {
  const product = findProduct();
  const dir = fs.mkdtempSync(`${tmpdir()}/removals-`);
  const cluster = await Cluster.start({ product, dir, nodes: 1 });
  const [sdk, go] = [await loadSdk(product), new DeviceHost(product.goDevice)];
  t.after(async () => {
    go.close();
    await cluster.close();
    discardUnlessFailed(dir);
  });
  const apps: Record<number, App> = {};
  for (const version of [1, 2]) {
    await cluster.command("migrate", "publish", `${migrations}/00${version}.yaml`);
    const schema = await generateSchema(product, migrations, version, dir);
    apps[version] = { version, schema, migrations, collections: ["jobs"], sums: [] };
  }

  let [next, removals] = [FIRST_SEED, 0];
  const broken: string[] = [];
  /** A spoiled story hides Bo's conflicts from the judge. */
  async function play(seed: number, isSpoiled = false) {
    const space = `crew-${seed}:jobs`;
    const options = (name: string, version: number) => {
      const [user, spaces] = [`${name}-${seed}`, [space]];
      const token = cluster.token(user, spaces);
      return { user, token, spaces, urls: cluster.urls, app: apps[version] };
    };
    const bo = await SdkDevice.open(sdk, options("bo", 2));
    if (isSpoiled) bo.conflicts = async () => [];
    const anas = [
      await SdkDevice.open(sdk, options("ana", 1)),
      await GoDevice.open(go, options("ana-go", 1)),
      new HttpDevice(options("ana-http", 1)),
    ];
    const story = new Story(new Random(`${seed}`), space, bo, anas);
    const breaches = await story.play().catch((error) => [`${error}`]);
    for (const device of [bo, ...anas]) await device.close();
    return { story, breaches };
  }
  const lanes = Array.from({ length: SIDE_BY_SIDE }, async () => {
    while (next < FIRST_SEED + STORIES) {
      const seed = next++;
      const { story, breaches } = await play(seed);
      if (breaches.length > 0)
        broken.push([`seed ${seed}: ${breaches.join("; ")}`, ...story.log].join("\n  "));
      removals += story.removals;
    }
  });
  await Promise.race([Promise.all(lanes), cluster.crashed]);

  t.diagnostic(
    `${broken.length} of ${STORIES} stories broke a law. ${removals} visits took a photo`,
  );
  assert.equal(broken.length, 0, broken.join("\n"));
  assert.ok(removals >= Math.floor(STORIES / 10), "too few stories took a photo");

  let spoiled = await play(next++, true);
  while (spoiled.story.removals === 0 && spoiled.breaches.length === 0)
    spoiled = await play(next++, true);
  assert.match(spoiled.breaches.join(), /Bo is not told.*no keep brings back/);
});
