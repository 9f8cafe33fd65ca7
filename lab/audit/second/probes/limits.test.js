// Quotas, expiry and imports, beside moves and files. The retention is a few seconds here.

import assert from "node:assert/strict";
import { randomBytes } from "node:crypto";
import fs from "node:fs";
import { create, hasFile, remove, story, sync, update, upload } from "../lib/story.js";
import { range, sleep, within } from "../lib/util.js";

const [A, B] = ["a:crew", "b:crew"];
const text = (bytes) => randomBytes(bytes / 2).toString("hex");
const BRIEF = { flags: ["--retention", "4s"] };

story(
  "P16: a late edit to a full space is rejected and kept, or waits",
  { flags: ["--quota-space", "4000000"] },
  async (s) => {
    await s.admin.edit(A, 1, create("x"));
    const ana = await s.device("ana", 1, [A]);
    ana.disconnect();
    const edit = await ana.space(A).tickets.update("x", { reading: "late" });
    await s.move(A, "x", B);
    for (
      let i = 0;
      (await s.admin.edit(B, 1, create(`f${i}`, { reading: text(900_000) }))).status === "applied";
      i++
    );
    await sync(ana);
    assert.equal((await edit.verdict).code, "quota_exceeded");
    assert.match(JSON.stringify((await s.list(B, "rejections")).at(-1)), /late/);
  },
);

story(
  "P16: a backlog past every quota is delayed, and none of it is lost",
  { flags: ["--quota-subject", "200000", "--quota-rejected", "100000"] },
  async (s) => {
    await s.admin.edit(A, 1, create("x"));
    const ana = await s.device("ana", 1, [A]);
    ana.disconnect();
    await Promise.all(
      range(100).map((i) => ana.space(A).tickets.update("x", { gauge: i, reading: text(10_000) })),
    );
    await s.move(A, "x", B);
    ana.connect();
    await sleep(5000);
    const [node] = s.cluster.nodes;
    await node.stop();
    s.cluster.flags = [];
    s.cluster.start(node);
    await sync(ana);
    const logs = await Promise.all(
      [A, B].map((space) => s.admin.all(`/v1/spaces/${space}/log`, "edits")),
    );
    const ops = logs.flat().flatMap((edit) => edit.rejection?.ops ?? edit.ops);
    const gauges = ops.map((op) => op.set?.gauge).filter((gauge) => gauge !== undefined);
    assert.deepEqual(
      gauges.toSorted((a, b) => a - b),
      range(100),
    );
  },
);

story("P16: files that anything names outlast the retention", BRIEF, async (s) => {
  const refs = {};
  for (const name of ["live", "moved", "returned", "tail", "unused"])
    refs[name] = await upload(s.admin, A);
  for (const id of ["live", "moved", "returned"])
    await s.admin.edit(A, 1, create(id, { photo: refs[id] }));
  await s.admin.edit(A, 4, create("tail", { photos: [refs.live, refs.tail] }));
  await s.admin.edit(A, 1, update("tail", { photo: null }));
  for (const id of ["moved", "returned"]) await s.move(A, id, B);
  const stored = (space, ref) => hasFile(s.admin, space, ref, 1);
  for (let i = 0; i < 120 && (await stored(A, refs.returned)); i++) await sleep(1000);
  assert.equal(await stored(A, refs.unused), false);
  await s.move(B, "returned", A);
  assert.ok(await hasFile(s.admin, A, refs.returned));
  await sleep(20_000);
  for (const id of ["live", "tail", "returned"]) assert.ok(await stored(A, refs[id]), id);
  assert.ok(await stored(B, refs.moved));
});

story(
  "P16: a device that is away for longer than the retention loses nothing",
  BRIEF,
  async (s) => {
    const ref = await upload(s.admin, A);
    await s.admin.edit(A, 1, create("x", { photo: ref }), create("moved"), create("gone"));
    const ana = await s.device("ana", 1, [A]);
    await ana.space(A).tickets.update("x", { used_cm: 1 });
    await sync(ana);
    await sleep(2000);
    ana.disconnect();
    const { tickets } = ana.space(A);
    const edits = [
      await tickets.create({ id: "copy", title: "copy", photo: ref }),
      await tickets.update("x", { used_cm: 3 }),
      await tickets.update("moved", { reading: "late to moved" }),
      await tickets.update("gone", { reading: "late to gone" }),
    ];
    await s.admin.edit(A, 1, update("x", { photo: null }), remove("gone"));
    await s.move(A, "moved", B);
    await s.admin.edit(A, 1, ...range(2000).flatMap((i) => [create(`d${i}`), remove(`d${i}`)]));
    await sleep(45_000);
    await sync(ana);
    const verdicts = await Promise.all(edits.map((edit) => edit.verdict));
    assert.deepEqual(verdicts.slice(0, 2), [{ status: "applied" }, { status: "applied" }]);
    assert.equal((await s.read(A, "x")).used_cm, 3);
    assert.deepEqual(
      ana.rejected.map(({ code }) => code),
      ["forbidden", "record_missing"],
    );
    for (const [space, words] of [
      [B, /late to moved/],
      [A, /late to gone/],
    ])
      assert.match(JSON.stringify(await s.list(space, "rejections")), words);
    assert.ok(await hasFile(s.admin, A, ref, 1));
    const fresh = await s.device("fresh", 1, [A]);
    assert.deepEqual(ana.space(A).tickets.list(), fresh.space(A).tickets.list());
  },
);

story("P17: expired records do not reach a new device", BRIEF, async (s) => {
  for (const k of range(25)) {
    const ids = range(2000).map((i) => `d${k}-${i}`);
    await s.admin.edit(
      A,
      1,
      ...ids.flatMap((id) => [create(id, { reading: text(100) }), remove(id)]),
    );
  }
  let deleted;
  for (let i = 0; i < 12 && !(deleted < 5000); i++, await sleep(10_000)) {
    deleted = (await s.device(`new${i}`, 1, [A])).space(A).tickets.list({ deleted: true }).length;
  }
  assert.ok(deleted < 5000, `${deleted} of 50,000`);
});

story(
  "P16: a photo that is uploaded long after its record moved reaches the new space",
  BRIEF,
  async (s) => {
    const bytes = randomBytes(1000);
    const ref = await upload(s.admin, "elsewhere:crew", bytes);
    const ana = s.cluster.caller("ana", [A]);
    await ana.edit(A, 1, create("x", { photo: ref }));
    await s.move(A, "x", B);
    await sleep(1000);
    await upload(ana, A, bytes);
    assert.ok(await hasFile(s.admin, B, ref));
  },
);

story("an import through a node's death, run again, undoes nothing", { size: 3 }, async (s) => {
  const file = `${s.cluster.dir}/rows.csv`;
  const rows = range(30_000).map((i) => `t${i},row,${i === 7 ? "lots" : i},"a ""b"",\nc"`);
  fs.writeFileSync(file, ["id,title,used_cm,notes", ...rows].join("\n"));
  const run = () =>
    s.cluster.run("import", file, "--version", "1", "--collection", "tickets", "--space", A);
  const first = run();
  await sleep(300);
  for (const node of s.cluster.nodes) {
    await node.stop();
    s.cluster.start(node);
    await s.cluster.settled();
  }
  assert.match((await within(120_000, "the import", first)).out, /line 16\b.*lots/);
  await s.admin.edit(A, 1, update("t1", { used_cm: 100 }), remove("t2"));
  await s.move(A, "t3", B);
  assert.match((await run()).out, /\b0 records imported, 29999 already there, 1 bad/);
  const tickets = await s.admin.all(`/v1/spaces/${A}/records/tickets?version=1`, "records");
  const wanted = ({ id }) => (id === "t1" ? 100 : Number(id.slice(1)));
  assert.equal(tickets.length, 29_997);
  assert.ok(tickets.every((t) => t.used_cm === wanted(t) && t.notes === 'a "b",\nc'));
});
