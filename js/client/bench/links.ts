// The SDK through the lab's link: how long a photo delays an edit, and a sync over the shortest connections.
// All links run at once, each with a device of its own, and every file and record is checked.

import { deepStrictEqual } from "node:assert";
import { spawn } from "node:child_process";
import { randomBytes } from "node:crypto";
import { once } from "node:events";
import { mkdtempSync, rmSync } from "node:fs";
import { tmpdir } from "node:os";
import { join } from "node:path";
import { createInterface } from "node:readline";
import { setTimeout as sleep } from "node:timers/promises";
import { open } from "../src/index.js";
import { NodeSocket } from "../src/node-socket.js";
import { memory } from "../src/storage/memory.js";
import type { SocketClass } from "../src/sync/connection.js";
import { shapeshift, startCluster } from "../test/support/cluster.js";
import { BINARY, generate } from "../test/support/schemas.js";

const MEDIA = join(import.meta.dirname, "../test/media");
/** Each link, with the size of a photo that takes it about half a minute. */
const LINKS: [string, number][] = [
  ["kbit: 10000, round_trip: 40ms", 30_000_000],
  ["kbit: 2000, round_trip: 60ms, jitter: 30ms", 6_000_000],
  ["kbit: 256, round_trip: 100ms", 1_000_000],
  ["kbit: 256, round_trip: 100ms, jitter: 50ms", 1_000_000],
  ["kbit: 128, round_trip: 600ms", 500_000],
];
const BRIEF = "kbit: 32, round_trip: 600ms, up: 2s, down: 2s, regular: true";

const dir = mkdtempSync(join(tmpdir(), "shapeshift-links-"));
const key = join(dir, "key");
await shapeshift("token", "keygen", key);
// As long as an identity provider's.
const spaces = ["north:*", ..."abcdefg"].map((name, i) => name.repeat(i ? 80 : 1)).join();
const token = await shapeshift("token", "--key", key, "--subject", "ana", "--write", spaces);
const cluster = await startCluster("--nodes", "3", "--migrations", MEDIA, "--auth-key", key);

async function device(space: string, link: string) {
  const to = cluster.urls.map((url) => new URL(url).host).join();
  const proxy = spawn(BINARY, ["fleet", "link", "--to", to, `{${link}}`]);
  const [line] = await once(createInterface(proxy.stdout), "line");
  const db = await open({
    url: `http://${JSON.parse(line)[0]}`,
    WebSocket: NodeSocket as unknown as SocketClass,
    schema: generate(1, MEDIA),
    storage: memory(),
    spaces: [space],
    token,
    connect: false,
  });
  return {
    db,
    jobs: db.space(space).jobs,
    stop: () => db.close().finally(() => proxy.stdin.end()),
  };
}

async function seconds(work: Promise<unknown>): Promise<number> {
  const began = performance.now();
  await work;
  return (performance.now() - began) / 1000;
}

async function photo([link, bytes]: [string, number], i: number) {
  const { db, jobs, stop } = await device(`north:photo-${i}`, link);
  db.connect();
  await db.synced();
  /** Returns the median, the ninetieth percentile and the worst time to a verdict, in milliseconds. */
  const editWhile = async (busy: (edits: number) => boolean) => {
    const all: number[] = [];
    while (busy(all.length)) {
      await jobs.create({ title: "Valve" });
      all.push(Math.round(1000 * (await seconds(db.synced()))));
      await sleep(500 * Math.random());
    }
    return [0.5, 0.9, 1].map((q) => all.sort((a, b) => a - b)[Math.floor(q * (all.length - 1))]);
  };
  const alone = await editWhile((edits) => edits < 15);
  const content = randomBytes(bytes);
  const ref = await db.files.add(content);
  await jobs.create({ title: "Hydrant", photo: ref });
  let uploading = true;
  const upload = seconds(db.files.uploaded()).finally(() => (uploading = false));
  const beside = await editWhile(() => uploading);
  const url = `${cluster.url}/v1/spaces/north:photo-${i}/files/${ref.split(":")[1]}`;
  const stored = await fetch(url, { headers: { authorization: `Bearer ${token}` } });
  deepStrictEqual(content.equals(Buffer.from(await stored.arrayBuffer())), true);
  await stop();
  const kbit = Math.round((8 * bytes) / 1000 / (await upload));
  console.log(
    `${link}: verdicts in ${alone} ms alone, and ${beside} beside a photo at ${kbit} kbit`,
  );
}

async function brief() {
  const [tablet, office] = [await device("north:brief", BRIEF), await device("north:brief", "")];
  for (let i = 0; i < 300; i++) await tablet.jobs.create({ title: randomBytes(8).toString("hex") });
  tablet.db.connect();
  const took = await seconds(tablet.db.synced());
  office.db.connect();
  await office.db.synced();
  deepStrictEqual(office.jobs.list(), tablet.jobs.list());
  await Promise.all([tablet.stop(), office.stop()]);
  console.log(`${BRIEF}: 300 edits in ${took.toFixed(0)} s, with a token of ${token.length} bytes`);
}

try {
  await Promise.all(process.argv.includes("brief") ? [brief()] : LINKS.map(photo));
} finally {
  await cluster.stop();
  rmSync(dir, { recursive: true });
}
