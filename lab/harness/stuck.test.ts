import assert from "node:assert/strict";
import fs from "node:fs";
import os from "node:os";
import { test } from "node:test";
import { Cluster } from "./cluster.ts";
import { DeviceHost } from "./devices/host.ts";
import { loadSdk } from "./devices/load-sdk.js";
import { findProduct, generateSchema, ROOT } from "./product.js";
import { stuck, STUCK_FILE } from "./stuck.js";
import { until } from "./wait.ts";

test("a wait that runs out keeps the state of the nodes, and of both kinds of device", async (t) => {
  const product = findProduct();
  const dir = fs.mkdtempSync(`${os.tmpdir()}/stuck-`);
  const cluster = await Cluster.start({ product, dir, nodes: 1 });
  const host = new DeviceHost(product.goDevice);
  t.after(async () => {
    host.close();
    await cluster.close();
    for (const path of [dir, STUCK_FILE]) fs.rmSync(path, { recursive: true, force: true });
  });
  const migrations = `${ROOT}examples/fernhollow/migrations`;
  await host.call({ do: "open", user: "bo", urls: cluster.urls, migrations, version: 1 });
  const schema = await generateSchema(product, migrations, 1, dir);
  const sdk = await loadSdk(product);
  const db = await sdk.open({ schema, storage: sdk.memory() });
  t.after(() => db.close());

  assert.ok((await stuck("no verdict")).message.includes(STUCK_FILE));
  for (const part of [
    /net\/http\.\(\*Server\)\.Serve/,
    /SDK device.*\n.*offline/,
    /Go device bo/,
  ]) {
    await until(`${part}`, async () => part.exec(fs.readFileSync(STUCK_FILE, "utf8")) ?? undefined);
  }
});
