// What becomes of a user's acknowledged edits in a restore, once their space has left the device.

import { readFileSync, rmSync, writeFileSync } from "node:fs";
import { join } from "node:path";
import { expect, onTestFinished, test } from "vitest";
import { sqlite } from "../src/storage/sqlite.js";
import { shapeshift, startCluster } from "./support/cluster.js";
import { launch, scratchDir } from "./support/device.js";
import { DEPOT, MEDIA, REPORTS, SCOPES } from "./support/parts.js";
import { generate } from "./support/schemas.js";

/** A cluster that checks tokens, with a backup that has Ana's job "j", and a tablet on which she has made that. */
async function start(grant = "--write", hasJob = true) {
  const dir = scratchDir();
  const [key, rules, backup, file] = ["key", "rules.yaml", "b", "db"].map((n) => join(dir, n));
  const data = join(dir, "data");
  writeFileSync(rules, SCOPES);
  await shapeshift("token", "keygen", key);
  const tokenOf = (user: string, ...grants: string[]) =>
    shapeshift("token", "--key", key, "--subject", user, ...grants);
  const admin = await tokenOf("root", "--admin");
  let url = "";
  let unsent = {};
  let stop: (() => unknown) | undefined;
  const found = async (...flags: string[]) => {
    await stop?.();
    rmSync(data, { recursive: true, force: true }); // or a restore would learn from its file store that the scopes stand
    ({ url, stop } = await startCluster("--auth-key", key, "--dir", data, ...flags));
  };
  onTestFinished(async () => void (await stop?.()));
  const run = (...args: string[]) => shapeshift(...args, "--url", url, "--token", admin);
  /** Opens the tablet for a user of one space, and closes it once some work has been synced. */
  const visit = async (user: string, space = DEPOT, work?: (device: any) => unknown) => {
    const token = await tokenOf(user, grant, space);
    const options = { schema: generate(1, MEDIA), url, spaces: [DEPOT], token };
    const device = await launch(1, { ...options, storage: sqlite(file) });
    await device.db.synced();
    await work?.(device);
    if (device.db.user) await device.db.synced();
    unsent = device.db.unsent;
    const seen = { job: device.jobs.get("j"), listed: device.db.rejected.map(({ code }) => code) };
    await device.db.close();
    return seen;
  };
  const publish = () => run("rules", "publish", rules);
  await found("--migrations", MEDIA);
  await publish();
  await visit("ana", DEPOT, ({ jobs }) => hasJob && jobs.create({ id: "j", title: "ana" }));
  await run("backup", backup);
  return {
    run,
    visit,
    publish,
    write: (user: string, extra: string) =>
      visit(user, DEPOT, ({ jobs }) => jobs.update("j", { extra })),
    restore: () => found().then(() => run("restore", backup, "--keep-tokens")),
    unsent: () => unsent,
    stored: () => readFileSync(file, "latin1"),
  };
}

test("a user who has changed crew is told of her lost edit, also once she is back", async () => {
  const { visit, write, restore, stored } = await start();
  await write("ana", "Secret valve");
  await visit("ana", REPORTS);
  expect(stored()).not.toContain("Secret valve");
  await restore();
  expect((await visit("ana", REPORTS)).listed).toEqual(["lost"]);
  expect((await visit("ana")).listed).toEqual(["lost"]);
});

test("she is told nothing if the backup has all her edits", async () => {
  const { visit, restore } = await start();
  await visit("ana", REPORTS);
  await restore();
  expect((await visit("ana", REPORTS)).listed).toEqual([]);
});

test("each user who has signed out and removed the space is told", async () => {
  const { visit, write, restore, stored } = await start();
  for (const user of ["ana", "bo"]) await write(user, `Secret of ${user}`);
  for (const user of ["ana", "bo"])
    await visit(user, DEPOT, ({ db }) => db.signOut({ remove: true }));
  expect(stored()).not.toContain("Secret of");
  await restore();
  for (const user of ["ana", "bo"]) expect((await visit(user)).listed).toEqual(["lost"]);
});

test("the stub of a user who has signed out is not counted as unsent work", async () => {
  const { visit, restore, unsent } = await start();
  await visit("ana", DEPOT, ({ db }) => db.signOut({ remove: true }));
  await restore();
  await visit("bo");
  expect(unsent()).toEqual({});
});

test("a tablet that leaves a space lists its last edit, which had followed a moved job", async () => {
  const { run, visit, restore } = await start();
  await visit("ana", DEPOT, async ({ db, jobs }) => {
    db.disconnect();
    await jobs.update("j", { extra: "Late" });
    await run("space", "move", DEPOT, "jobs", "j", "--to", REPORTS, "--version", "1");
    db.connect();
    await db.synced();
    db.disconnect();
    await db.leave(DEPOT);
    db.connect();
  });
  await restore();
  expect((await visit("ana")).listed).toEqual(["lost"]);
});

/** Ana's tablet has her edit, and has been denied her part by a cluster that was restored from a backup alone. */
async function deniedForNow() {
  const world = await start("--write-part");
  await world.write("ana", "Secret valve");
  await world.restore();
  expect(await world.visit("ana")).toEqual({ job: undefined, listed: [] });
  return world;
}

test("edits outlast the denial of a part by one restore, and return after the next", async () => {
  const { visit, restore, publish } = await deniedForNow();
  await restore();
  await visit("ana");
  await publish();
  expect(await visit("ana")).toMatchObject({ job: { extra: "Secret valve" }, listed: [] });
});

test("an erasure reaches the edits that have outlasted it", async () => {
  const { run, visit, publish, stored } = await deniedForNow();
  await run("erase", "record", DEPOT, "jobs", "j", "--version", "1", "--now");
  await publish();
  await visit("ana");
  expect(stored()).not.toContain("Secret valve");
});

test.each(["changes crew", "signs out"])("they leave the tablet if she then %s", async (how) => {
  const { visit, stored } = await deniedForNow();
  if (how === "changes crew") await visit("ana", REPORTS);
  else await visit("ana", DEPOT, ({ db }) => db.signOut({ remove: true }));
  expect(stored()).not.toContain("Secret valve");
});

/** Ana's tablet has no earlier edit, and she makes a job while a restored cluster denies her part. */
async function writtenWhileDenied() {
  const world = await start("--write-part", false);
  await world.restore();
  await world.visit("ana", DEPOT, ({ jobs }) =>
    jobs.create({ id: "j", title: "ana", extra: "Secret valve" }),
  );
  expect(world.stored()).toContain("Secret valve");
  return world;
}

test.each(["changes crew", "signs out"])("so do those made meanwhile, if she %s", async (how) => {
  const { visit, stored } = await writtenWhileDenied();
  if (how === "changes crew") expect((await visit("ana", REPORTS)).job).toBeUndefined();
  else await visit("ana", DEPOT, ({ db }) => db.signOut({ remove: true }));
  expect(stored()).not.toContain("Secret valve");
});

test.each([deniedForNow, writtenWhileDenied])(
  "an erasure does not wait for the rules (%#)",
  async (story) => {
    const { run, visit, stored } = await story();
    await run("erase", "record", DEPOT, "jobs", "j", "--version", "1", "--now");
    expect((await visit("ana")).job).toBeUndefined();
    expect(stored()).not.toContain("Secret valve");
  },
);
