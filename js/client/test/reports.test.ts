// What an operator can find out about devices, against real nodes that check tokens.

import { mkdtempSync, rmSync } from "node:fs";
import { tmpdir } from "node:os";
import { join } from "node:path";
import { afterAll, beforeAll, expect, onTestFinished, test, vi } from "vitest";
import { NodeSocket } from "../src/node-socket.js";
import { memory } from "../src/storage/memory.js";
import { shapeshift, startCluster, type Cluster } from "./support/cluster.js";
import { doom, launch } from "./support/device.js";
import { generate } from "./support/schemas.js";

const MEDIA = join(import.meta.dirname, "media");
const PATIENTLY = { timeout: 60_000, interval: 200 };
const keys = mkdtempSync(join(tmpdir(), "shapeshift-keys-"));
const key = join(keys, "signing.key");
let cluster: Cluster;
let admin: string;

const sign = (subject: string, ...flags: string[]) =>
  shapeshift("token", "--key", key, "--subject", subject, "--write", "north:*", ...flags);

beforeAll(async () => {
  await shapeshift("token", "keygen", key);
  admin = await sign("operator", "--admin");
  cluster = await startCluster("--nodes", "3", "--migrations", MEDIA, "--auth-key", key);
});
afterAll(() => cluster.stop().then(() => rmSync(keys, { recursive: true })));

const operate = async (...args: string[]) =>
  (await shapeshift(...args, "--url", cluster.url, "--token", admin)).replace(/\s+/g, " ");
const devices = (subject: string) => operate("devices", "--subject", subject);
const shows = (subject: string, text: RegExp) =>
  expect.poll(() => devices(subject), PATIENTLY).toMatch(text);

async function tablet(subject: string, options = {}, version = 1) {
  const [schema, token] = [generate(version, MEDIA), await sign(subject)];
  return launch(version, {
    schema,
    url: cluster.url,
    spaces: [`north:${subject}`],
    token,
    ...options,
  });
}

test("an expired token, a revoked one and no signal each look different", async () => {
  const brief = await sign("expired", "--ttl", "1s");
  const [expired, revoked] = await Promise.all(
    ["expired", "revoked", "away"].map(async (subject) => {
      const { db, jobs } = await tablet(subject);
      await shows(subject, /: synced app version 1, SDK js/);
      db.disconnect();
      await jobs.create({ photo: await db.files.add(new Blob([subject])) });
      return db;
    }),
  );
  await operate("token", "revoke", "revoked");
  const headers = { Authorization: `Bearer ${brief}` };
  await expect
    .poll(async () => (await fetch(`${cluster.url}/v1/catalog`, { headers })).status, PATIENTLY)
    .toBe(401);
  expired.setToken(brief);
  expired.connect();
  revoked.connect();
  await shows(
    "expired",
    /: refused .* last synced 20.* it has expired \(unverified\) .* pending 1 edit, .* unsent 1 file, /,
  );
  await shows("revoked", /: refused .* it has been revoked.* pending 1 edit, /);
  await shows("away", /: offline .* last synced 20.* last refused never .* pending 0 edits/);

  expired.setToken(await sign("expired"));
  await shows(
    "expired",
    /: synced .* it has expired .* pending 0 edits .* unsent 0 files 1 device/,
  );
  const metrics = await fetch(`${cluster.url}/metrics`, {
    headers: { Authorization: `Bearer ${admin}` },
  });
  expect(await metrics.text()).toMatch(/^shapeshift_device_sync_seconds_count [1-9]/m);
});

test("a refused device tells of its work although a connection has been lost", async () => {
  let isCut = false;
  /** It loses one connection before any answer, so that the next is brief. */
  class Cut extends NodeSocket {
    override send(data: Uint8Array) {
      if (!isCut) return super.send(data);
      isCut = false;
      this.close();
    }
  }
  const { db, jobs } = await tablet("cut", { WebSocket: Cut });
  await shows("cut", /: synced /);
  db.disconnect();
  await operate("token", "revoke", "cut");
  await jobs.create({ title: "Valve" });
  isCut = true;
  db.connect();
  await shows("cut", /: refused .* it has been revoked.* pending 1 edit, /);
});

test("a device that never had a good token is unverified, and is not counted", async () => {
  const token = (await sign("newcomer")).replace(/[^.]*$/, admin.split(".")[2]);
  await tablet("newcomer", { token });
  await shows(
    "newcomer",
    /refused \(unverified.* last connected never .* no trusted key signed it/,
  );
  expect(await operate("migrate", "status", "1")).not.toContain("newcomer");
});

test("an edit that follows a moved record is delivered, and one to an erased record is rejected", async () => {
  const { db, jobs } = await tablet("mo");
  for (const id of ["moved", "erased"]) await jobs.create({ id });
  await db.synced();
  db.disconnect();
  for (const id of ["moved", "erased"]) await jobs.update(id, { title: "Late" });
  await operate(
    "space",
    "move",
    "north:mo",
    "jobs",
    "moved",
    "--to",
    "north:depot",
    "--version",
    "1",
  );
  await operate("erase", "record", "north:mo", "jobs", "erased", "--version", "1");
  db.connect();
  await shows("mo", /: synced .* pending 0 edits rejected 1 edit, /);
});

test("bad input gets an error", async () => {
  await expect(operate("devices")).rejects.toThrow(/"subject" not set/);
  await expect(devices("x".repeat(257))).rejects.toThrow(/256 bytes/);
  await expect(operate("devices", "forget", "--subject", "")).rejects.toThrow(/256 bytes/);
});

test("a shared tablet counts once with all its work, and one of its users can be forgotten", async () => {
  const options = { storage: memory(), spaces: ["north:van"] };
  const ana = await tablet("ana", options, 2);
  await shows("ana", /: synced/);
  ana.db.disconnect();
  const clock = vi.spyOn(Date, "now").mockReturnValue(Date.now() - 3.5 * 86_400_000);
  await ana.jobs.create({ photos: [await ana.db.files.add(new Blob(["valve"]))] });
  clock.mockRestore();
  await ana.jobs.create({ title: "Pump" });
  await ana.db.close();
  await tablet("bo", options, 2);
  await shows(
    "bo",
    /: synced .* of other users 2 pending edits, the oldest made 3 days ago; 1 unsent file, the oldest made 3 days/,
  );
  const stranded =
    "1 device on version 2 would be shut out. Unsent work, as last reported: 2 edits and 1 file on 1 device, the oldest made 3 days ago.";
  expect(await operate("migrate", "retire", "2", "--dry-run")).toContain(stranded);

  await shows("ana", /: offline/);
  expect(await operate("devices", "forget", "--subject", "ana")).toContain("Forgot 1 device");
  expect(await devices("ana")).toMatch(/^0 devices/);
  expect(await operate("migrate", "retire", "2", "--dry-run")).toContain(stranded);
});

test("what is known outlives the node that heard it, and devices go on reporting", async () => {
  const { db } = await tablet("kit", { url: [cluster.urls[2], cluster.urls[1]] });
  await shows("kit", /: synced/);
  const gone = await tablet("lee", { url: cluster.urls[2] });
  await gone.db.synced();
  gone.db.disconnect();
  await shows("lee", /: offline .* last synced 20/);
  cluster.kill(2);
  await db.transact("north:kit", ({ jobs }) => doom(jobs));
  await shows("kit", /: synced .* rejected 1 edit, /);
  await shows("lee", /: offline .* last synced 20/);
});

test("while a shard is down, the list says that devices may be missing", async () => {
  const frail = await startCluster("--nodes", "5", "--shards", "32", "--migrations", MEDIA);
  onTestFinished(() => frail.stop());
  for (const node of [3, 4]) frail.kill(node);
  await expect(shapeshift("devices", "--subject", "", "--url", frail.url)).rejects.toThrow(
    "devices may be missing",
  );
});
