// P18. The hour is shortened with --erase-within. Each search first proves that it can find the value.

import assert from "node:assert/strict";
import fs from "node:fs";
import { holds } from "../lib/search.js";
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
import { sleep, within } from "../lib/util.js";

const [A, B, C] = ["a:crew", "b:crew", "c:crew"];
const SECRET = "Zq7Wilhelmina0Xk";
const flags = ["--erase-within", "20s"];

const erase = (s, space, id) => s.admin.ok(`${s.path(space, id)}/erase?version=2`, {});

/** The files under the run's directory, with names that match, which hold the secret. */
function filesWithSecret({ dir }, pattern, search = holds) {
  return fs.readdirSync(dir, { recursive: true }).filter((name) => {
    try {
      return pattern.test(name) && search(fs.readFileSync(`${dir}/${name}`), SECRET);
    } catch (error) {
      // A directory, or a file that the node has just deleted.
      if (["EISDIR", "ENOENT"].includes(error.code)) return false;
      throw error;
    }
  });
}

/** The reads that show the secret. They see through whatever compression the nodes use. */
async function readsWithSecret({ admin }, ids) {
  const histories = ids.map((id) => `records/tickets/${id}/history?`);
  const paths = [
    "log?bases=true&",
    "rejections?",
    "conflicts?",
    "changes?follow=false&",
    "records/tickets?",
  ];
  const found = [];
  for (const space of [A, B, C]) {
    for (const path of [...paths, "records/tickets?deleted=true&", ...histories]) {
      for (const version of [1, 2]) {
        const { bytes } = await admin.call(
          `/v1/spaces/${space}/${path}version=${version}&retired=true`,
        );
        if (bytes.includes(SECRET)) found.push(`${space}/${path}`);
      }
    }
  }
  return found;
}

async function expectGone(s, ids, devices) {
  await sync(...devices);
  await sleep(25_000);
  assert.deepEqual(await readsWithSecret(s, ids), []);
  for (const db of devices) {
    assert.doesNotMatch(
      JSON.stringify([db.conflicts, db.rejected.map((e) => e.ops)]),
      new RegExp(SECRET),
    );
  }
  assert.deepEqual(filesWithSecret(s.cluster, /^node-|^files|\.db/), []);
}

story("P18: a value that is stored only in compressed form", { size: 3, flags }, async (s) => {
  const ana = await s.device("ana", 1, [A]);
  // Compression writes the secret as references to its two halves.
  const notes = `${SECRET.slice(0, 9)} ${SECRET.slice(7)} ${SECRET} ${"and so on ".repeat(200)}`;
  await ana.space(A).tickets.create({ id: "x", title: "x", notes });
  await sync(ana);
  assert.deepEqual(
    filesWithSecret(s.cluster, /^node-/, (bytes) => bytes.includes(SECRET)),
    [],
  );
  assert.ok(filesWithSecret(s.cluster, /^node-/).length > 0);
  await erase(s, A, "x");
  await expectGone(s, ["x"], [ana]);
});

story(
  "P18: a record that moved, with conflicts, rejections, files and late edits",
  { size: 3, flags },
  async (s) => {
    const ref = await upload(s.admin, A, Buffer.from(SECRET));
    await publishRules(s.cluster, { valid: 'title != "breach"' });
    await s.admin.edit(
      A,
      1,
      create("x", { notes: SECRET, photo: ref, steps: [{ label: SECRET }] }),
    );
    const [ana, bo, cy] = [
      await s.device("ana", 1, [A]),
      await s.device("bo", 3, [A]),
      await s.device("cy", 4, [A, B, C]),
    ];
    [ana, bo].forEach((db) => db.disconnect());
    for (const db of [ana, bo])
      await db.space(A).tickets.update("x", { reading: SECRET + db.user });
    await ana.space(A).tickets.update("x", { title: "breach", place: SECRET });
    await sync(ana, bo);
    bo.disconnect();
    const late = await bo.files.add(Buffer.from(`${SECRET} late`), { type: "text/plain" });
    await bo.space(A).steps.create({ ticket_id: "x", label: SECRET, scan: late });
    await s.move(A, "x", B);
    await s.move(B, "x", C);
    await sync(cy);
    await cy.files.bytes(ref);
    assert.ok((await readsWithSecret(s, ["x"])).length > 5);
    assert.ok(
      filesWithSecret(s.cluster, /^node-/).length > 0 &&
        filesWithSecret(s.cluster, /\.db/).length > 0,
    );
    await erase(s, B, "x");
    await sync(bo);
    assert.equal(bo.rejected[0].code, "record_erased");
    await expectGone(s, ["x"], [ana, bo, cy]);
  },
);

story(
  "P18: a step that was deleted or given to the record, and a held edit",
  { flags },
  async (s) => {
    await s.admin.edit(
      A,
      3,
      create("x"),
      create("y"),
      step("s", { ticket_id: "y", label: SECRET }),
    );
    await s.admin.edit(A, 3, step("gone", { ticket_id: "x", label: SECRET }));
    await s.admin.edit(
      A,
      3,
      { op: "delete", collection: "steps", id: "gone" },
      step("s", { ticket_id: "x" }, "update"),
    );
    await publishRules(s.cluster, { on: "update", allow: "100 / after.gauge > 0" });
    const ana = await s.device("ana", 3, [A]);
    await ana.space(A).steps.create({ ticket_id: "x", label: SECRET });
    await ana.space(A).tickets.update("x", { gauge: 0, reading: SECRET });
    await sync(ana);
    await s.cluster
      .caller("clerk", [A])
      .edit(A, 1, update("x", { reading: SECRET, gauge: "invalid" }));
    await s.admin.edit(A, 1, remove("x"));
    await erase(s, A, "x");
    await publishRules(s.cluster);
    await expectGone(s, ["x", "y"], [ana]);
  },
);

story(
  "P18: late edits that are invalid, refused or to a late step keep no value",
  { flags },
  async (s) => {
    const office = s.cluster.caller("clerk", [A]);
    await office.edit(A, 1, create("x"), create("y"));
    await erase(s, A, "x");
    await office.edit(A, 1, update("x", { reading: SECRET, gauge: "invalid" }));
    await office.edit(A, 1, update("missing", { gauge: 1 }), update("x", { reading: SECRET }));
    await office.edit(A, 3, step("late", { ticket_id: "x" }));
    await office.edit(A, 3, step("late", { label: SECRET }, "update"));
    await office.edit(A, 1, create("x", { title: SECRET }));
    await expectGone(s, ["x"], []);
  },
);

story(
  "P1: an erasure spares other records, their shared file, and a step that left",
  { flags },
  async (s) => {
    const ref = await upload(s.admin, A);
    await s.admin.edit(
      A,
      3,
      create("x", { photo: ref }),
      create("y", { photo: ref }),
      step("s", { ticket_id: "x", label: "kept" }),
    );
    await s.admin.edit(A, 3, step("s", { ticket_id: "y" }, "update"));
    await s.admin.edit(C, 1, create("x", { reading: "another record with the same id" }));
    const ana = await s.device("ana", 3, [A]);
    ana.disconnect();
    const own = await ana.files.add(Buffer.from("for both"), { type: "text/plain" });
    await ana.space(A).tickets.update("x", { photo: own });
    await ana.space(A).steps.create({ ticket_id: "y", label: "late", scan: own });
    await erase(s, A, "x");
    await sync(ana);
    await within(30_000, "the upload", ana.files.uploaded());
    assert.deepEqual(
      (await s.read(A, "y")).steps.map(({ label }) => label),
      ["kept", "late"],
    );
    assert.ok((await s.read(C, "x")).reading);
    for (const file of [ref, own]) assert.ok(await hasFile(s.admin, A, file, 5), file);
    assert.equal(ana.space(A).steps.count(), 2);
  },
);

story("P18: a field, and the old edits of a retired app", { versions: 0, flags }, async (s) => {
  const migrations = await publishSteps(s.cluster, [
    "{create: tickets, fields: {title: string, born: string}}",
    "{remove: tickets.born}",
  ]);
  await s.admin.edit(A, 1, create("x", { born: SECRET }), create("y", { born: SECRET }));
  await s.cluster
    .caller("clerk", [A])
    .edit(A, 1, update("x", { born: `${SECRET}2` }, { born: SECRET }));
  await s.move(A, "y", B);
  const [old, bo] = [
    await s.device("ana", 1, [A], { migrations }),
    await s.device("bo", 2, [A, B], { migrations }),
  ];
  old.disconnect();
  await old.space(A).tickets.update("x", { title: "late", born: `${SECRET}3` });
  await old.close();
  const eraseField = ["erase", "field", "tickets.born", "--version", "1"];
  assert.equal((await s.cluster.run(...eraseField)).ok, false);
  await s.cluster.must("migrate", "retire", "1");
  await s.cluster.must(...eraseField);
  const ana = await s.device("ana", 2, [A], { migrations });
  assert.equal((await s.read(A, "x", 2)).title, "late");
  await expectGone(s, ["x", "y"], [ana, bo]);
});

story("only an admin can erase", {}, async (s) => {
  const mallory = s.cluster.caller("mallory", [A]);
  await mallory.edit(A, 1, create("x"));
  assert.equal((await mallory.call(`${s.path(A, "x")}/erase?version=1`, {})).status, 403);
});

story(
  "P18: photos go although the log that named them is trimmed",
  { flags: [...flags, "--log-bytes", "65536"] },
  async (s) => {
    const [moved, replaced] = [await upload(s.admin, A), await upload(s.admin, A)];
    await s.admin.edit(A, 1, create("x", { photo: moved }), create("y", { photo: replaced }));
    await s.admin.edit(A, 1, update("y", { photo: null }));
    await s.move(A, "x", B);
    for (let i = 0; (await s.admin.ok(`/v1/spaces/${A}/log?limit=1`)).floor < 10; i++) {
      await s.admin.edit(A, 1, create(`filler${i}`, { reading: "filler".repeat(10_000) }));
    }
    await erase(s, B, "x");
    await erase(s, A, "y");
    await sleep(25_000);
    const left = {
      moved: await hasFile(s.admin, A, moved, 1),
      replaced: await hasFile(s.admin, A, replaced, 1),
    };
    assert.deepEqual(left, { moved: false, replaced: false });
  },
);
