// The SDK against a real node that compresses.

import { once } from "node:events";
import { connect, createServer, type AddressInfo } from "node:net";
import { expect, onTestFinished, test } from "vitest";
import { startCluster } from "./support/cluster.js";
import { launch, SPACE } from "./support/device.js";
import { MIGRATIONS } from "./support/schemas.js";

/** Returns a way to a node that counts the bytes which pass. */
async function metered(url: string) {
  const { hostname, port } = new URL(url);
  const bytes = { up: 0, down: 0 };
  const proxy = createServer((device) => {
    const node = connect(Number(port), hostname);
    device.on("data", (data) => (bytes.up += data.length)).on("error", () => node.destroy());
    node.on("data", (data) => (bytes.down += data.length)).on("error", () => device.destroy());
    device.pipe(node).pipe(device);
  });
  await once(proxy.listen(0, "127.0.0.1"), "listening");
  onTestFinished(() => void proxy.close());
  return { bytes, url: `http://127.0.0.1:${(proxy.address() as AddressInfo).port}` };
}

test("with --compress, a backlog and a first download cross the link compressed", async () => {
  const cluster = await startCluster("--migrations", MIGRATIONS, "--", "--compress");
  onTestFinished(() => cluster.stop());
  const { url, bytes } = await metered(cluster.url);
  const [count, notes] = [200, "The valve is stiff. ".repeat(100)];

  const writer = await launch(1, { url });
  writer.db.disconnect();
  for (let i = 0; i < count; i++) await writer.inspections.create({ title: `${i}`, notes });
  writer.db.connect();
  await writer.db.synced();
  const reader = await launch(5, { url });
  await reader.db.synced();

  expect(reader.inspections.list()).toHaveLength(count);
  expect(reader.inspections.list()).toEqual(await cluster.records(SPACE, 5));
  expect(Math.max(bytes.up, bytes.down)).toBeLessThan((count * notes.length) / 4);
});
