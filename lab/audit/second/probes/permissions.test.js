// Attempts, with a valid token, to get round rules, access to files, and a tablet's users.

import assert from "node:assert/strict";
import { randomBytes } from "node:crypto";
import { Caller } from "../lib/http.js";
import {
  create,
  hasFile,
  publishRules,
  publishSteps,
  remove,
  step,
  story,
  sync,
  update,
  upload,
} from "../lib/story.js";
import { range, sha256, sleep, within } from "../lib/util.js";

const [A, B] = ["a:crew", "b:crew"];

story(
  "a rule on a ticket holds for its steps, parts and fields, at every version",
  {},
  async (s) => {
    const values = { title: "locked", place: "s|b|h", parts: [{ sku: "k" }], used_cm: 1 };
    await s.admin.edit(A, 3, create("own"), step("mine", { ticket_id: "own" }));
    await s.admin.edit(A, 1, create("x", values));
    await s.admin.edit(A, 3, step("s", { ticket_id: "x" }));
    await publishRules(s.cluster, { on: ["update", "delete"], allow: 'before.title != "locked"' });
    const before = await s.read(A, "x", 2);
    const mallory = s.cluster.caller("mallory", [A, B]);
    const attempts = [
      [1, update("x", { place: "s|evil|h" }, { place: "s|b|h" })],
      [1, create("x", { title: "open" })],
      [3, update("x", { used_mm: 50 }, { used_mm: 0 })],
      [3, step("new", { ticket_id: "x" })],
      [3, step("s", { label: "evil" }, "update")],
      [3, step("s", { ticket_id: "own" }, "update")],
      [3, step("s", { ticket_id: null }, "update")],
      [3, step("mine", { ticket_id: "x" }, "update")],
      [3, { op: "delete", collection: "steps", id: "s" }],
      [4, update("x", { parts: [] })],
      [5, update("x", { story: "evil" })],
      [5, remove("x")],
    ];
    for (const [version, op] of attempts) {
      await mallory.edit(A, version, op);
      assert.deepEqual(await s.read(A, "x", 2), before, JSON.stringify(op));
    }
    assert.equal((await mallory.call(`${s.path(A, "x")}/move?version=1`, { to: B })).status, 403);
    await s.move(A, "x", B);
    for (const [version, op] of attempts) {
      await mallory.edit(A, version, op);
      assert.deepEqual(await s.read(B, "x", 2), before, `late: ${JSON.stringify(op)}`);
    }
  },
);

story("a rule on a value holds for what a merge gives, across versions", {}, async (s) => {
  await s.admin.edit(A, 1, create("x", { used_cm: 0, place: "s|b|h" }));
  await publishRules(s.cluster, { valid: "used_cm <= 10" }, { valid: "site != bay" });
  const [ana, bo] = [await s.device("ana", 1, [A]), await s.device("bo", 3, [A])];
  [ana, bo].forEach((db) => db.disconnect());
  await ana.space(A).tickets.update("x", { used_cm: 8 });
  await ana.space(A).tickets.update("x", { place: "same|b|h" });
  await bo.space(A).tickets.update("x", { used_mm: 80 });
  await bo.space(A).tickets.update("x", { bay: "same" });
  await sync(bo, ana);
  const { used_cm, site, bay } = await s.read(A, "x", 2);
  assert.ok(used_cm <= 10 && site !== bay, `${used_cm} ${site} ${bay}`);
});

story("a late edit is judged with its own token's claims", {}, async (s) => {
  const [sue, tom] = ["boss", "hand"].map((role) => s.cluster.caller(role, [A], { role }));
  for (const each of [sue, tom]) await each.edit(A, 1, create("x"));
  await publishRules(s.cluster, { on: "update", allow: 'auth.role == "boss"' });
  await s.move(A, "x", B);
  assert.equal((await sue.edit(A, 1, update("x", { gauge: 1 }))).status, "applied");
  assert.equal((await tom.edit(A, 1, update("x", { gauge: 2 }))).code, "rule_refused");
});

story("a reader can neither upload nor move, and a stranger learns nothing", {}, async (s) => {
  const ref = await upload(s.admin, A);
  await s.admin.edit(A, 1, create("x"));
  const reader = new Caller(
    s.cluster.urls,
    s.cluster.token("reader", { spaces: { read: [A], write: [B] } }),
  );
  const file = (space) => `/v1/spaces/${space}/files/${ref.slice(7, 71)}`;
  assert.equal((await reader.call(`${file(A)}/upload`, randomBytes(9))).status, 403);
  assert.equal((await reader.call(`${s.path(A, "x")}/move?version=1`, { to: B })).status, 403);
  const stranger = s.cluster.caller("stranger", [B]);
  assert.equal((await stranger.call(file(A))).status, 403);
  const asked = await stranger.call(`${file(B)}/upload?size=1000`, new Uint8Array());
  assert.deepEqual([asked.json.received, await hasFile(stranger, B, ref, 1)], [0, false]);
  assert.equal((await stranger.call("/v1/admin/feed", { version: 1 })).status, 403);
});

story("P16: a crewmate's false uploads cannot spoil or block a photo", {}, async (s) => {
  const [ana, mallory] = [await s.device("ana", 1, [A]), s.cluster.caller("mallory", [A])];
  for (const size of [20_000, 19_999, 500_000_000]) {
    const bytes = randomBytes(20_000);
    const spoil = () =>
      mallory.call(
        `/v1/spaces/${A}/files/${sha256(bytes)}/upload?size=${size}&offset=0`,
        randomBytes(5000),
      );
    await spoil();
    const ref = await ana.files.add(bytes, { type: "image/png" });
    await ana.space(A).tickets.create({ title: "t", photo: ref });
    await within(60_000, `the upload after a false one of ${size}`, ana.files.uploaded());
    await spoil();
    assert.ok(await hasFile(s.admin, A, ref, 1));
  }
});

story("P16: a photo outlasts a sign-out, and the next user cannot see it", {}, async (s) => {
  const token = (sub, space) => s.cluster.token(sub, { spaces: { write: [space] } });
  const db = await s.device("ana", 1, [A]);
  db.disconnect();
  const ref = await db.files.add(randomBytes(20_000), { type: "image/png" });
  await db.space(A).tickets.create({ id: "x", title: "x", photo: ref });
  await db.signOut({ remove: true });
  db.setToken(token("bo", B));
  db.connect();
  await assert.rejects(db.files.bytes(ref, { timeoutMs: 1000 }));
  await db.signOut({ remove: true });
  await db.close();
  const again = await s.device("ana", 4, [A]);
  await within(60_000, "the upload", again.files.uploaded());
  assert.ok(await hasFile(s.admin, A, ref, 1));
});

story("P16: an edit and its photo outlast the loss of write access", {}, async (s) => {
  const db = await s.device("ana", 1, [A]);
  db.disconnect();
  const ref = await db.files.add(randomBytes(20_000), { type: "image/png" });
  await db.space(A).tickets.create({ id: "x", title: "x", photo: ref });
  db.setToken(s.cluster.token("ana", { spaces: { read: [A] } }));
  await sync(db);
  assert.equal(db.rejected[0].code, "forbidden");
  await sleep(1000);
  db.setToken(s.cluster.token("ana", { spaces: { write: [A] } }));
  await sync(db);
  await sync(db);
  assert.deepEqual(db.rejected, []);
  assert.ok(await hasFile(s.admin, A, ref));
});

story("a token that only reads counts as one device", {}, async (s) => {
  const token = s.cluster.token("reader", { spaces: { read: [A] } });
  for (const i of range(5)) await s.device("reader", 1, [A], { token, file: `reader${i}` });
  await sleep(3000);
  assert.equal((await s.admin.all("/v1/admin/catalog/devices?version=1", "devices")).length, 1);
});

story(
  "a late edit cannot tie a moved record to one that never moved",
  { versions: 0 },
  async (s) => {
    const ref = (to) => `{type: ref, to: ${to}, on_delete: cascade}`;
    await publishSteps(s.cluster, [
      `{create: tickets, fields: {title: string, under: ${ref("tickets")}, owner: string}},
     {create: memos, fields: {first: ${ref("tickets")}, second: ${ref("tickets")}, loose: string}}`,
      "{embed: memos, into: tickets.memos, parent: loose}",
    ]);
    const memo = (id, set) => ({ op: "create", collection: "memos", id, set });
    const mallory = s.cluster.caller("mallory", [A]);
    await mallory.edit(A, 1, create("x"), memo("m", { first: "x" }));
    await s.admin.edit(
      B,
      1,
      create("private"),
      create("other"),
      memo("theirs", { first: "other" }),
    );
    await s.move(A, "x", B);
    for (const ops of [
      [update("x", { under: "private" })],
      [memo("m", { second: "private" })],
      [memo("m", { loose: "private" })],
      [memo("new", { first: "x", second: "private" })],
      [memo("new2", { first: "x" }), memo("new2", { loose: "private" })],
      [memo("theirs", { second: "x" })],
      [create("private", { under: "x", owner: "mallory" })],
    ]) {
      await mallory.edit(A, 1, ...ops);
      const memos = await s.admin.all(`/v1/spaces/${B}/records/memos?version=1`, "records");
      const [x, untouched] = [await s.read(B, "x"), await s.read(B, "private")];
      assert.doesNotMatch(JSON.stringify([memos, x]), /private/, JSON.stringify(ops));
      assert.deepEqual(
        [memos.find(({ id }) => id === "theirs").second, untouched.under],
        [null, null],
      );
    }
  },
);
