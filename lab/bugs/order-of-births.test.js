// A formula reads children in the order in which their users created them, whatever has happened to them since.
// The server puts that order in their births, so every release of the SDK reads it.
import assert from "node:assert/strict";
import { GoUser, startGoHost } from "./twins/users.js";
import { show, SPACE, story, World } from "./world.js";

const TABLES = [
  "{create: jobs, fields: {title: string, visits: {type: list, of: {who: string}}}}",
  "{create: photos, fields: {caption: string, job: {type: ref, to: jobs, on_delete: cascade}}}",
];
const CAPTIONS = `{add: jobs.captions, type: string, from: 'photos.caption.join(" ")'}`;
const VISITORS = `{add: jobs.visitors, type: string, from: 'visits.who.join(" ")'}`;
const OTHER = "h:other";

const job = (id) => ({ op: "create", collection: "jobs", id });
const photo = (id, job) => ({ op: "create", collection: "photos", id, set: { caption: id, job } });
const snap = (user, id) => user.s.photos.create({ id, caption: id, job: "j" });

/** After a backup, Ana and Bo take turns to make a child each for some names. A restore loses them all, and nobody has returned yet. */
async function loseChildren(w, version, names, make = snap) {
  await w.post(1, job("j"));
  const users = [await w.device(version), await w.device(version)];
  w.backup();
  for (const [i, name] of names.entries()) {
    await make(users[i % 2], name);
    await w.settle();
  }
  for (const user of users) user.off();
  await w.restore();
  return users;
}

/** Checks a field of job "j" on the server, on the devices, and on a new one. */
async function assertAllRead(w, version, field, wanted) {
  await w.settle();
  assert.equal((await w.get(version, "jobs", "j"))[field], wanted);
  await w.device(version);
  for (const device of w.devices.filter(({ options }) => options.schema.version === version))
    assert.equal(device.s.jobs.get("j")[field], wanted);
  assert.deepEqual(await w.conflicts(version), []);
}

story("children that return keep their turns, ahead of one that was made since", async (t) => {
  const w = await World.start([TABLES, CAPTIONS]);
  const [ana, bo] = await loseChildren(w, 2, ["d", "c", "b", "a"]);
  await w.post(2, photo("since", "j"));
  w.goHost = startGoHost(w);
  t.after(() => w.goHost.close());
  const cy = await GoUser.start(w, { version: 2, spaces: [SPACE], collections: ["jobs"] });
  for (const user of [bo, cy, ana, cy]) await user.sync();
  await snap(bo, "last");
  await assertAllRead(w, 2, "captions", "d c b a since last");
  await cy.sync();
  assert.equal((await cy.read(SPACE)).jobs[0].captions, "d c b a since last");
});

// Older clients date a record by its birth, so the births of those that return must fit below it.
story("the first record after a restore leaves room for millions to return", async () => {
  const w = await World.start([TABLES, CAPTIONS]);
  await loseChildren(w, 2, ["a"]);
  await w.post(2, photo("since", "j"));
  const { position } = Object.values(await w.http("log"))
    .find(Array.isArray)
    .at(-1);
  assert.ok(position * 4096 > 2 ** 28, `it has the position ${position}`);
});

story("they keep them under a formula that is published only after their return", async () => {
  const w = await World.start([TABLES]);
  const [ana, bo] = await loseChildren(w, 1, ["d", "c", "b", "a"]);
  for (const user of [bo, ana]) await user.sync();
  w.publish(2, CAPTIONS);
  await w.until(async () => (await w.get(2, "jobs", "j")).captions === "d c b a");
  await assertAllRead(w, 2, "captions", "d c b a");
});

story("they keep them through a move, and through another restore", async () => {
  const w = await World.start([TABLES, CAPTIONS]);
  const [ana, bo] = await loseChildren(w, 2, ["d", "c", "b", "a"]);
  await bo.sync();
  w.backup();
  await ana.sync();
  await w.restore();
  await w.settle();
  await w.http("records/jobs/j/move?version=1", { to: OTHER });
  await w.http("records/jobs/j/move?version=1", { to: SPACE }, { space: OTHER });
  await snap(bo, "last");
  await assertAllRead(w, 2, "captions", "d c b a last");
});

story("a list keeps its own order while an entry that returns passes others", async () => {
  const w = await World.start([TABLES, VISITORS]);
  const change = (user, edit) => user.s.jobs.update("j", ({ visits }) => void edit(visits));
  const add = (user, who) => change(user, (visits) => visits.push({ who }));
  const [ana] = await loseChildren(w, 2, ["lost"], add);
  const cy = await w.device(2);
  for (const who of ["one", "two"]) await add(cy, who).then(() => cy.sync());
  await change(cy, (visits) => visits.splice(1, 0, { who: "between" }));
  await cy.sync();
  const order = (user) => user.s.jobs.get("j").visits.map(({ who }) => who);
  const fresh = (user) => order(user).filter((who) => who !== "lost");
  await ana.sync();
  assert.deepEqual(fresh(ana), ["one", "between", "two"]);
  // Cy has not heard of the entry that has returned.
  cy.off();
  await change(cy, (visits) => visits.reverse());
  await assertAllRead(w, 2, "visitors", "lost one two between");
  assert.deepEqual(fresh(ana), ["two", "between", "one"]);
  assert.deepEqual(order(ana), order(cy));
});

story("the history of a child that has been put in its turn begins with its create", async () => {
  const w = await World.start([TABLES]);
  const [ana, bo] = await loseChildren(w, 1, ["b", "a"]);
  for (const user of [bo, ana]) await user.sync();
  const history = () => w.http("records/photos/b/history?version=1");
  const before = await history();
  w.publish(2, CAPTIONS);
  await w.until(async () => (await w.get(2, "jobs", "j")).captions === "b a");
  assert.deepEqual(await history(), before);
  assert.ok(before.complete);
});

for (const [near, far] of ["ab", "ba"])
  story(
    `children that were born alike in two spaces are read by id, with ${far} moving`,
    async () => {
      const w = await World.start([TABLES, CAPTIONS]);
      await w.post(1, [job("j"), photo(near, "j")]);
      await w.post(1, [job("k"), photo(far, "k")], { space: OTHER, writer: "other" });
      const ana = await w.device(2);
      await w.http("records/jobs/k/move?version=1", { to: SPACE }, { space: OTHER });
      await ana.sync();
      await ana.s.photos.update(far, { job: "j" });
      await assertAllRead(w, 2, "captions", "a b");
    },
  );

/** Child "b" has returned behind "a", and has been logged anew with a lower birth. */
async function putInTurn(options) {
  const w = await World.start([TABLES, CAPTIONS], options);
  const [ana, bo] = await loseChildren(w, 2, ["b", "a"]);
  for (const user of [bo, ana]) await user.sync();
  return w;
}

story("a child that has been put in its turn is exported, and can be erased", async () => {
  const w = await putInTurn();
  await w.devices[0].s.photos.update("b", { caption: "secret" });
  await assertAllRead(w, 2, "captions", "secret a");
  assert.match(w.cli("export", SPACE, "--version", 2), /"captions":"secret a"/);
  w.cli("erase", "record", SPACE, "photos", "b", "--version", 2, "--now");
  await assertAllRead(w, 2, "captions", "a");
  assert.doesNotMatch(show(await w.http("log?bases=true")), /"caption":"(b|secret)"/);
});

story("it keeps its turn through a revert and an amendment", async () => {
  const w = await putInTurn();
  const since = new Date().toISOString();
  const damage = { op: "update", collection: "photos", id: "b", set: { caption: "spoiled" } };
  await w.post(2, { ...damage, base: { caption: "b" } }, { writer: "script" });
  w.cli("revert", "--subject", "", "--writer", "script", "--since", since);
  await assertAllRead(w, 2, "captions", "b a");

  const label = (down) =>
    `{convert: photos, from: [caption], to: {label: string}, up: caption, down: '${down}'}`;
  w.cli("migrate", "publish", w.write(3, label('label + "?"')), "--allow-loss");
  await (await w.device(3)).s.photos.update("b", { label: "c" });
  await w.settle();
  w.amend(3, label("label"));
  await assertAllRead(w, 2, "captions", "c a");
});

story("it keeps its turn once its create has expired", async () => {
  const w = await putInTurn({ settings: ["--retention", "1s"] });
  // A space expires nothing until it has this many deleted records.
  const drafts = Array.from({ length: 1001 }, (_, i) => job(`draft-${i}`));
  await w.post(1, drafts);
  await w.post(
    1,
    drafts.map(({ collection, id }) => ({ op: "delete", collection, id })),
  );
  await w.until(async () => !(await w.http("records/jobs/draft-0?version=1&deleted=true")));
  await w.devices[0].s.photos.update("b", { caption: "c" });
  await snap(w.devices[0], "last");
  await assertAllRead(w, 2, "captions", "c a last");
});
