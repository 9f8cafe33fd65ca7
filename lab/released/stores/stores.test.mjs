// The stores that release 0.1's SDK left on IndexedDB, Expo and an app's own storage, each with an upload under way.
import assert from "node:assert/strict";
import { execFileSync } from "node:child_process";
import fs from "node:fs";
import { before, test } from "node:test";
import { near, scratch, sha256, takePorts, until, World } from "../drive.mjs";
import story from "../story.mjs";
import * as app from "./app.mjs";
import * as rig from "./rig.mjs";

const { SPACE } = app;
const WebSocket = rig.require("ws");

before(() => takePorts(story.port));

/** Unpacks the fixture, and upgrades and starts its node. */
async function setUp(t) {
  const world = new World(story, scratch());
  execFileSync("tar", ["-xf", near("stores/fixture.tar.xz"), "-C", world.dir]);
  t.after(() => world.stop());
  world.offline("upgrade", world.at("node"));
  await world.start(["node"]);
  const read = (name) => fs.readFileSync(world.at(name), "utf8");
  const sdk = await rig.bundle(world.at("new"));
  const own = app.ownStorage(app.fromJson(read("own.json")));
  async function launch(storage = own, user = "own", release = sdk) {
    const options = { ...(await rig.optionsOf(world, user)), WebSocket };
    const db = await app.launch(release, storage, options);
    t.after(() => db.close());
    return db;
  }
  async function browser(user) {
    const started = await rig.startBrowser(world);
    t.after(started.close);
    const page = await started.tab("old");
    await page.evaluate(
      (args) => globalThis.app.loadDatabase(...args),
      [user, read(`${user}.json`)],
    );
    return { ...started, options: await rig.optionsOf(world, user) };
  }
  const record = (id) =>
    world.must(`spaces/${SPACE}/records/inspections/${id}?version=2`);
  return {
    world,
    sdk,
    own,
    launch,
    browser,
    record,
    shown: JSON.parse(read("shown.json")),
  };
}

/** What a user does with an upgraded app, first offline. It is sent to a page as text, so it uses only its arguments. */
async function goOn(app, db) {
  const offline = await app.look(db);
  await db.space(app.SPACE).inspections.update(db.user, (draft) => {
    draft.bolts++;
    draft.parts[0].qty++;
  });
  await db.conflicts.find(({ kind }) => kind === "overwrite").keep("lost");
  await app.sync(db);
  return [offline, await app.look(db)];
}

async function mustHaveGoneOn(
  { world, record, shown },
  user,
  [offline, synced],
) {
  assert.deepEqual(offline, shown[user]);
  assert.deepEqual(
    ["pending", "rejected", "conflicts", "uploads"].map(
      (list) => offline[list].length,
    ),
    [2, 1, 2, 1],
  );
  const now = await record(user);
  assert.deepEqual(synced.record, now);
  assert.deepEqual(
    [now.title, now.bolts, now.parts],
    [
      "Theirs",
      16,
      [
        { sku: "seal", qty: 4, note: "worn" },
        { sku: "bolt", qty: 8 },
      ],
    ],
  );
  assert.deepEqual([synced.pending, synced.uploads], [[], []]);
  assert.deepEqual(synced.rejected, offline.rejected);
  assert.deepEqual(
    synced.conflicts.map(([kind]) => kind),
    ["delete"],
  );
  const hash = now.photo.split(":")[1];
  assert.equal(
    sha256((await world.http(`spaces/${SPACE}/files/${hash}`)).bytes),
    hash,
  );
}

for (const user of rig.IN_PAGE)
  test(`a store in Chromium opens, whole, and goes on: ${user}`, async (t) => {
    const all = await setUp(t);
    const { tab, options } = await all.browser(user);
    const page = await tab("new");
    const script = `launch(${JSON.stringify(options)}).then((db) => (${goOn})(app, db))`;
    await mustHaveGoneOn(all, user, await page.evaluate(script));
  });

for (const user of ["expo", "own"])
  test(`so does one on another storage: ${user}`, async (t) => {
    const all = await setUp(t);
    const storage =
      user === "own"
        ? all.own
        : rig.expoStorage(all.sdk, all.world.at("expo.db"));
    await mustHaveGoneOn(
      all,
      user,
      await goOn(app, await all.launch(storage, user)),
    );
  });

test("so does the Go client's", async (t) => {
  const { world, shown, record } = await setUp(t);
  const summary = ({ records, pending, conflicts }) => ({
    records,
    pending: pending?.map(({ space, ops }) => [
      space,
      ops.map(({ set }) => set),
    ]),
    conflicts: conflicts.map(({ lost, won }) => [lost.set, won.set]),
  });
  const offline = summary(world.go());
  assert.deepEqual(offline, summary(shown.gus));
  assert.deepEqual([offline.pending.length, offline.conflicts.length], [2, 1]);
  const synced = summary(world.go({ sync: true }));
  const unseenCreate = [{ title: "Later" }, {}]; // the retry deletes a record that was made after its first attempt
  assert.deepEqual(
    [synced.pending, synced.conflicts],
    [undefined, [...offline.conflicts, unseenCreate]],
  );
  assert.equal((await record("gus")).bolts, 112);
  await world.must("spaces/south:crew-9/records/inspections/gus?version=2");
});

const openIn = (page, options) =>
  page.evaluate(async (options) => {
    globalThis.db = await globalThis.launch(options);
    return globalThis.app.look(globalThis.db);
  }, options);

test("two tabs convert a store once, and a tab of 0.1 that is still open can no longer write to it", async (t) => {
  const { browser, shown } = await setUp(t);
  const { tab, options } = await browser("indexeddb");
  const [old, ...tabs] = await Promise.all(["old", "new", "new"].map(tab));
  await openIn(old, options);
  for (const each of await Promise.all(
    tabs.map((page) => openIn(page, options)),
  ))
    assert.deepEqual(each, shown.indexeddb);

  const save = `db.space(app.SPACE).inspections.update(db.user, { title: "Late" })`;
  await assert.rejects(old.evaluate(save), /open it again/);
  await assert.rejects(openIn(await tab("old"), options), /has format 6/);
  assert.deepEqual(await openIn(await tab("new"), options), shown.indexeddb);
});

test("the converter is fetched only for an old store, which is left alone if that fails", async (t) => {
  const { browser, shown } = await setUp(t);
  const { tab, options } = await browser("indexeddb");
  const withoutConverter = async () => {
    const page = await tab("new");
    await page.route("**/upgrade-*.js", (route) => route.abort());
    return openIn(page, options);
  };
  await assert.rejects(
    withoutConverter(),
    /could not be converted.*Nothing in it has been lost/,
  );
  assert.deepEqual(await openIn(await tab("new"), options), shown.indexeddb);
  assert.deepEqual(await withoutConverter(), shown.indexeddb);
});

/** Returns a storage whose commits go through `around`. */
const intercept = (storage, around) => ({
  async open() {
    const inner = await storage.open();
    return {
      ...inner,
      commit: (expected, writes) =>
        around(() => inner.commit(expected, writes), writes),
    };
  },
});

test("an app that is killed just before or just after the conversion's commit loses nothing", async (t) => {
  const all = await setUp(t);
  const original = app.toJson(all.own.state);
  const killed = () => Promise.reject(new Error("killed"));
  await assert.rejects(all.launch(intercept(all.own, killed)), /killed/);
  assert.equal(app.toJson(all.own.state), original);
  await assert.rejects(
    all.launch(intercept(all.own, (commit) => commit().then(killed))),
    /killed/,
  );
  await mustHaveGoneOn(all, "own", await goOn(app, await all.launch()));
});

test("a storage that is too full for its records still delivers its queue", async (t) => {
  const { own, launch, record } = await setUp(t);
  let isFull = true;
  const db = await launch(
    intercept(own, async (commit, writes) => {
      if (
        isFull &&
        writes.some(
          ([bucket, , value]) => value && bucket.startsWith("chunks "),
        )
      )
        throw new DOMException("", "QuotaExceededError");
      return commit();
    }),
  );
  assert.deepEqual(
    [db.pending.length, db.details.storage?.kind],
    [2, "damaged"],
  );
  isFull = false;
  await app.sync(db);
  assert.equal((await record("own")).bolts, 15);
});

for (const bucket of [
  "device",
  "catalog",
  "spaces",
  `chunks ${SPACE}`,
  "conflicts",
])
  test(`so does one that has lost a row of "${bucket}"`, async (t) => {
    const { own, launch, record } = await setUp(t);
    own.state.rows.find((row) => row[0] === bucket)[2] = { unreadable: true };
    const db = await launch();
    await app.sync(db);
    const now = await record("own");
    assert.deepEqual(
      [now.bolts, now.parts[0]],
      [15, { sku: "seal", qty: 3, note: "worn" }],
    );
    assert.deepEqual((await app.look(db)).record, now);
  });

test("work that 0.1 rejected for a delete counts once, if a colleague keeps it and its author retries it", async (t) => {
  const { world, launch, record } = await setUp(t);
  const open = await world.pages(
    `spaces/${SPACE}/conflicts?version=2`,
    "conflicts",
  );
  const keep = {
    conflict: open.find(({ id }) => id === "own-gone").conflict,
    side: "lost",
  };
  await world.must(`spaces/${SPACE}/edits`, {
    body: { version: 2, writer: "settler", edits: [{ seq: 1, keep }] },
  });
  const db = await launch();
  await db.rejected[0].retry();
  await app.sync(db);
  assert.deepEqual([db.rejected, (await record("own-gone")).bolts], [[], 13]);
});

test("the SDK of 0.1 is told to upgrade and keeps its queue, and the operator can see it", async (t) => {
  const all = await setUp(t);
  const db = await all.launch(
    all.own,
    "own",
    await import(all.world.at("old/sdk.js")),
  );
  db.connect();
  await until("the refusal", () => db.status === "upgrade-required");
  assert.equal(db.pending.length, 2);
  await until("the operator's list", () =>
    /\bown\b.*protocol 8, not 7/.test(
      all.world.command("migrate", "status", 2),
    ),
  );
  await db.close();
  await app.sync(await all.launch());
  assert.equal((await all.record("own")).bolts, 15);
});

test("the old reader is as it was frozen", () => {
  assert.equal(
    sha256(fs.readFileSync(near("../../js/client/src/upgrade/frozen.js"))),
    "d79b1f93d3f600d5ca7fabe4ca801e01d873a6d53f97de8f813dabac4dc033aa",
  );
});
