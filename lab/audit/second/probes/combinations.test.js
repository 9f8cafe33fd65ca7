// Features in combination: moves with order, files, rules, merging and expiry.

import assert from "node:assert/strict";
import { randomBytes } from "node:crypto";
import fs from "node:fs";
import { Proxy } from "../../../harness/proxy.ts";
import {
  create,
  hasFile,
  publishRules,
  remove,
  step,
  story,
  sync,
  update,
  upload,
} from "../lib/story.js";
import { range, sleep, within } from "../lib/util.js";

const [A, B, C] = ["a:crew", "b:crew", "c:crew"];

const photo = (db) => db.files.add(randomBytes(20_000), { type: "image/png" });
const uploaded = (db) => within(60_000, "the uploads", db.files.uploaded());

story("P5: late edits to two moved records keep their order", {}, async (s) => {
  await s.admin.edit(A, 1, create("x"), create("y"));
  const ana = await s.device("ana", 1, [A]);
  ana.disconnect();
  for (const n of range(6)) await ana.space(A).tickets.update("xy"[n % 2], { gauge: n });
  await s.move(A, "x", B);
  await s.move(A, "y", B);
  await sync(ana);
  const log = await s.admin.all(`/v1/spaces/${B}/log`, "edits");
  const order = log.filter((edit) => edit.via).map((edit) => edit.ops[0].set.gauge);
  assert.deepEqual(order, range(6));
});

story("P5: an edit waits for an earlier one that is being forwarded", {}, async (s) => {
  await s.admin.edit(A, 1, create("x"), create("y"));
  const ana = await s.device("ana", 1, [A]);
  ana.disconnect();
  await ana.space(A).tickets.update("x", { gauge: 1 });
  await ana.space(A).tickets.update("y", { gauge: 2 });
  await s.move(A, "x", B);
  await s.cluster.must("space", "quarantine", B);
  ana.connect();
  await sleep(2000);
  const second = (await s.read(A, "y")).gauge;
  const first = (await s.read(B, "x")).gauge;
  assert.ok(second === null || first === 1, "the second edit is applied, and the first is not");
});

story("P16: a late photo follows its record through two moves and back", {}, async (s) => {
  await s.admin.edit(A, 1, create("x"), create("y"));
  const ana = await s.device("ana", 1, [A]);
  ana.disconnect();
  const refs = { x: await photo(ana), y: await photo(ana) };
  for (const id of ["x", "y"]) {
    await ana.space(A).tickets.update(id, { photo: refs[id] });
    await s.move(A, id, B);
    await s.move(B, id, id === "x" ? C : A);
  }
  await sync(ana);
  await uploaded(ana);
  assert.ok(await hasFile(s.admin, C, refs.x));
  assert.ok(await hasFile(s.admin, A, refs.y));
});

for (const [fate, list, meanwhile] of [
  ["it rejects", "rejections", (s) => publishRules(s.cluster, { on: "update", allow: "false" })],
  ["a delete hides", "conflicts", (s) => s.admin.edit(B, 1, remove("x"))],
])
  story(`P16: the new space keeps the photo of a late edit that ${fate}`, {}, async (s) => {
    await s.admin.edit(A, 1, create("x"));
    const ana = await s.device("ana", 1, [A]);
    ana.disconnect();
    const ref = await photo(ana);
    await ana.space(A).tickets.update("x", { photo: ref });
    await s.move(A, "x", B);
    await meanwhile(s);
    await sync(ana);
    await uploaded(ana);
    const hers = (await s.list(B, list)).filter((each) => (each.lost ?? each).subject === "ana");
    assert.equal(hers.length, 1);
    assert.ok(await hasFile(s.admin, B, ref));
  });

story("P16: a held edit and its photo go with a record that must wait to move", {}, async (s) => {
  await s.admin.edit(A, 1, create("x"));
  await publishRules(s.cluster, { on: "update", allow: "100 / after.gauge > 0" });
  const ana = await s.device("ana", 1, [A]);
  const ref = await photo(ana);
  const edit = await ana.space(A).tickets.update("x", { gauge: 0, photo: ref });
  assert.equal((await edit.verdict).code, "rule_undecided");
  await uploaded(ana);
  await assert.rejects(s.move(A, "x", B), /rule_undecided|a rule holds an edit/);
  await publishRules(s.cluster);
  for (let i = 0; i < 30 && !(await s.read(A, "x")).photo; i++) await sleep(500);
  await s.move(A, "x", B);
  assert.equal((await s.read(B, "x")).photo, ref);
  assert.ok(await hasFile(s.admin, B, ref));
});

story("P16: an admin can apply a rejected edit after its record has moved", {}, async (s) => {
  await s.admin.edit(A, 1, create("x"));
  await publishRules(s.cluster, { on: "update", allow: "false" });
  const ana = await s.device("ana", 1, [A]);
  const ref = await photo(ana);
  await (
    await ana.space(A).tickets.update("x", { photo: ref })
  ).verdict;
  await uploaded(ana);
  await s.move(A, "x", B);
  const [{ position }] = await s.list(A, "rejections");
  await s.admin.ok(`/v1/admin/spaces/${A}/rejections/${position}/apply`, {});
  assert.equal((await s.read(B, "x")).photo, ref);
  assert.ok(await hasFile(s.admin, B, ref));
});

story("P1: an offline sum that is held by a rule still adds", {}, async (s) => {
  await s.admin.edit(A, 1, create("x", { used_cm: 10, gauge: 1, notes: "one two" }));
  await publishRules(s.cluster, { on: "update", allow: "100 / after.gauge > 0" });
  const ana = await s.device("ana", 1, [A]);
  const values = { gauge: 0, used_cm: 12, notes: "zero one two" };
  await (
    await ana.space(A).tickets.update("x", values)
  ).verdict;
  const seen = { used_cm: 10, notes: "one two" };
  await s.admin.edit(A, 1, update("x", { used_cm: 15, notes: "one two three" }, seen));
  await publishRules(s.cluster);
  for (let i = 0; i < 30 && (await s.read(A, "x")).gauge; i++) await sleep(500);
  const { used_cm, notes } = await s.read(A, "x");
  const conflicts = await s.list(A, "conflicts");
  assert.equal(notes, "zero one two three");
  assert.ok(used_cm === 17 || conflicts.some((c) => c.fields.includes("used_cm")), `${used_cm}`);
});

story(
  "P3: an edit to a moved and an unmoved record is never half lost in silence",
  {},
  async (s) => {
    await s.admin.edit(A, 1, create("x"), create("y"));
    const ana = await s.device("ana", 1, [A]);
    ana.disconnect();
    await ana.transact(A, ({ tickets }) =>
      ["x", "y"].forEach((id) => tickets.update(id, { gauge: 1 })),
    );
    await s.move(A, "x", B);
    await s.admin.edit(B, 1, remove("x"));
    await sync(ana);
    assert.equal((await s.list(B, "rejections")).length, 1);
  },
);

story("P12: a late edit's conflicts and a late delete's are in the new space", {}, async (s) => {
  await s.admin.edit(A, 1, create("x"), create("y"));
  const [ana, bo] = [await s.device("ana", 1, [A]), await s.device("bo", 3, [B])];
  ana.disconnect();
  await ana.space(A).tickets.update("x", { reading: "ana" });
  await ana.space(A).tickets.delete("y");
  for (const id of ["x", "y"]) await s.move(A, id, B);
  await sync(bo);
  await bo.space(B).tickets.update("x", { reading: "bo" });
  await bo.space(B).steps.create({ ticket_id: "y", label: "bo" });
  await sync(bo, ana, bo);
  assert.deepEqual(bo.conflicts.map((c) => `${c.kind} ${c.id}`).sort(), [
    "delete y",
    "overwrite x",
  ]);
});

story("P3: a record that is created, moved and edited with no pause", {}, async (s) => {
  const ana = await s.device("ana", 3, [A, B]);
  ana.disconnect();
  await ana.space(A).tickets.create({ id: "x", title: "x", used_mm: 0, photo: await photo(ana) });
  const moved = ana.space(A).tickets.move("x", B);
  await ana.space(A).steps.create({ id: "s", ticket_id: "x", label: "late" });
  await ana.space(A).tickets.update("x", { used_mm: 30 });
  ana.connect();
  await within(30_000, "the move", moved);
  await sync(ana);
  await uploaded(ana);
  const ticket = await s.read(B, "x");
  assert.deepEqual([ticket.used_cm, ticket.steps.length, ana.rejected.length], [3, 1, 0]);
  assert.ok(await hasFile(s.admin, B, ticket.photo));
});

story("a late edit cannot reach records of the new space that never moved", {}, async (s) => {
  const mallory = s.cluster.caller("mallory", [A]);
  await mallory.edit(A, 3, create("x"));
  await s.admin.edit(
    B,
    3,
    create("private"),
    step("theirs", { ticket_id: "private", label: "ok" }),
  );
  await s.move(A, "x", B);
  const before = await s.read(B, "private");
  await mallory.edit(A, 3, step("theirs", { ticket_id: "x", label: "stolen" }));
  await mallory.edit(A, 3, step("mine", { ticket_id: "x", label: "planted" }));
  await mallory.edit(A, 3, step("mine", { ticket_id: "private" }, "update"));
  await mallory.edit(A, 3, update("x", { gauge: 1 }), update("private", { gauge: 1 }));
  assert.deepEqual(await s.read(B, "private"), before);
});

story("a late edit cannot pull a file out of the new space by its hash", {}, async (s) => {
  const mallory = s.cluster.caller("mallory", [A, C]);
  const ref = await upload(s.admin, B);
  await mallory.edit(A, 1, create("x", { photo: ref }));
  await s.move(A, "x", C, mallory);
  await mallory.edit(A, 1, update("x", { photo: ref }));
  for (const space of [A, C]) assert.equal(await hasFile(mallory, space, ref, 2), false);
});

story("nobody can write through a space whose writers a move has cut off", {}, async (s) => {
  const contractor = s.cluster.caller("contractor", [A]);
  await contractor.edit(A, 1, create("x"));
  await s.admin.ok(`${s.path(A, "x")}/move?version=1`, { to: B, cutOff: true });
  await contractor.edit(A, 1, update("x", { gauge: 1 }));
  await contractor.edit(A, 1, create("x", { gauge: 2 }));
  assert.equal((await s.read(B, "x")).gauge, null);
});

story(
  "a writer who first uses the old space after a move cannot write through it",
  {},
  async (s) => {
    await s.admin.edit(A, 1, create("x"));
    await s.move(A, "x", B);
    const mallory = s.cluster.caller("mallory", [A]);
    await mallory.call(`${s.path(A, "x")}?version=1`);
    await mallory.edit(A, 1, create("own"));
    await mallory.edit(A, 1, update("x", { gauge: 1 }));
    await mallory.edit(A, 1, create("x", { gauge: 2 }));
    assert.equal((await s.read(B, "x")).gauge, null);
  },
);

story(
  "P15: forty devices that each add to a sum and a text offline lose nothing",
  {},
  async (s) => {
    await s.admin.edit(A, 1, create("x", { used_cm: 0, notes: "start", crew: [] }));
    const { cursor } = await s.admin.call(`${s.path(A, "x")}?version=1`);
    for (const i of range(40)) {
      const [set, base] =
        i % 2
          ? [
              { used_cm: 1, notes: `start w${i}` },
              { used_cm: 0, notes: "start" },
            ]
          : [
              { used_mm: 10, remarks: `start w${i}` },
              { used_mm: 0, remarks: "start" },
            ];
      const edit = { ops: [update("x", set, base)], seen: cursor };
      await s.cluster.caller(`w${i}`, [A]).write(A, i % 2 ? 1 : 3, [edit]);
    }
    const { used_cm, notes } = await s.read(A, "x");
    assert.deepEqual([used_cm, notes.split(" ").length], [40, 41]);
  },
);

story("P15: two people who take turns on different parts never lose one", {}, async (s) => {
  await s.admin.edit(A, 1, create("x", { place: "s|b|h" }));
  const [ana, bo] = [await s.device("ana", 1, [A]), await s.device("bo", 1, [A])];
  for (const n of range(50)) {
    [ana, bo].forEach((db) => db.disconnect());
    for (const [part, db] of [ana, bo].entries()) {
      const { tickets } = db.space(A);
      await tickets.update("x", {
        place: tickets.get("x").place.split("|").with(part, n).join("|"),
      });
    }
    await sync(ana, bo, ana);
    assert.equal((await s.read(A, "x")).place, `${n}|${n}|h`);
  }
  assert.deepEqual(await s.list(A, "conflicts"), []);
});

story("a backup taken during moves restores each record and photo once", { size: 3 }, async (s) => {
  const ids = range(12).map((i) => `t${i}`);
  for (const id of ids) {
    await s.admin.edit(A, 1, create(id, { photo: await upload(s.admin, A) }));
  }
  const spaces = [A, ...range(30).map((i) => `g${i}:crew`)];
  const moving = ids.map(async (id) => {
    for (const [i, to] of spaces.slice(1).entries()) await s.move(spaces[i], id, to);
  });
  await sleep(300);
  await s.cluster.must("backup", `${s.cluster.dir}/backup`);
  await Promise.all(moving);
  const other = await s.cluster.constructor.create({ size: 1 });
  s.t.after(() => other.close());
  await other.must("restore", `${s.cluster.dir}/backup`);
  await sleep(8000);
  const found = [];
  for (const space of spaces) {
    for (const ticket of await other.admin.all(
      `${s.path(space, "").slice(0, -1)}?version=1`,
      "records",
    )) {
      found.push(ticket.id);
      assert.ok(await hasFile(other.admin, space, ticket.photo), `the photo of ${ticket.id}`);
    }
  }
  assert.deepEqual(found.sort(), ids.toSorted());
});

story(
  "P13: a backlog to moved records of two spaces drains over short connections",
  { size: 3 },
  async (s) => {
    const link = await Proxy.start(s.cluster.nodes[0].port, { lifeMs: () => 500 });
    s.t.after(() => link.close());
    await s.admin.edit(A, 1, create("x"));
    await s.admin.edit(B, 1, create("y"));
    const ana = await s.device("ana", 1, [A, B], { url: `http://127.0.0.1:${link.port}` });
    ana.disconnect();
    await Promise.all(
      range(1000).map((n) => ana.space([A, B][n % 2]).tickets.update("xy"[n % 2], { gauge: n })),
    );
    await s.move(A, "x", C);
    await s.move(B, "y", C);
    ana.connect();
    // Whatever the machine's speed, the queue must go on getting shorter.
    for (let before; (before = ana.pending.length);) {
      for (let i = 0; i < 400 && ana.pending.length === before; i++) await sleep(100);
      const [a, b] = await Promise.all(
        [A, B].map((space) => s.admin.all(`/v1/spaces/${space}/log`, "edits")),
      );
      assert.ok(
        ana.pending.length < before,
        `no verdict in 40 s; the server has ${a.length + b.length} edits`,
      );
    }
  },
);

for (const moved of ["from", "to"]) {
  story(
    `P16: a late edit gives a step another ticket, and the one it goes ${moved} has moved`,
    {},
    async (s) => {
      await s.admin.edit(A, 3, create("from"), create("to"), step("s", { ticket_id: "from" }));
      const ana = await s.device("ana", 3, [A]);
      ana.disconnect();
      const first = await ana.space(A).steps.update("s", { ticket_id: "to", label: "work" });
      await s.move(A, moved, B);
      await sync(ana);
      const both = async (get) => JSON.stringify(await Promise.all([A, B].map(get)));
      const kept = await both((space) => s.list(space, "rejections"));
      const shown = await both((space) => s.read(space, "to"));
      assert.match((await first.verdict).status === "applied" ? shown : kept, /work/);
    },
  );
}

story(
  "P16: a late step keeps its later edits, and a copied photo, through a second move",
  {},
  async (s) => {
    const ref = await upload(s.admin, A);
    await s.admin.edit(A, 1, create("x"), create("y", { photo: ref }));
    const ana = await s.device("ana", 3, [A]);
    ana.disconnect();
    await ana.space(A).steps.create({ id: "s", ticket_id: "x" });
    await ana.space(A).steps.update("s", { label: "later", scan: ref });
    await s.move(A, "x", B);
    await s.move(B, "x", C);
    await sync(ana);
    assert.deepEqual((await s.read(C, "x")).steps, [{ id: "s", label: "later", scan: ref }]);
    assert.ok(await hasFile(s.admin, C, ref));
  },
);

story("P4: a late step whose id the new space has used leaves that step alone", {}, async (s) => {
  await s.admin.edit(A, 3, create("x"));
  await s.admin.edit(B, 3, create("y"), step("1", { ticket_id: "y", label: "theirs" }));
  const ana = await s.device("ana", 3, [A]);
  ana.disconnect();
  await ana.space(A).steps.create({ id: "1", ticket_id: "x", label: "mine" });
  await s.move(A, "x", B);
  await sync(ana);
  assert.deepEqual(
    (await s.read(B, "y")).steps.map(({ label }) => label),
    ["theirs"],
  );
});

story("a late edit cannot change a moved step once it belongs to another ticket", {}, async (s) => {
  const mallory = s.cluster.caller("mallory", [A]);
  await mallory.edit(A, 3, create("x"), step("s", { ticket_id: "x" }));
  await s.admin.edit(B, 3, create("private"));
  await s.move(A, "x", B);
  await mallory.edit(A, 3, step("s", { ticket_id: "private", label: "planted" }, "update"));
  assert.deepEqual((await s.read(B, "private")).steps, []);
});

story(
  "P6: pending additions of two versions show on top of a colleague's",
  { versions: 4 },
  async (s) => {
    await s.admin.edit(A, 1, create("x", { used_cm: 0 }));
    await (await s.device("ana", 3, [A])).close();
    // An edit to a quarantined space keeps the ones behind it pending, while A's changes arrive.
    await s.cluster.must("space", "quarantine", B);
    const old = await s.device("ana", 2, [A], { connect: false });
    await old.space(B).tickets.create({ title: "blocks the queue" });
    await old.space(A).tickets.update("x", { used_cm: 7 });
    await old.close();
    const token = s.cluster.token("ana", { spaces: { write: [A, B] } });
    const ana = await s.device("ana", 3, [A], { connect: false, token });
    const { tickets } = ana.space(A);
    await tickets.update("x", { used_mm: 90 });
    await s.admin.edit(A, 2, update("x", { used_cm: 100, gauge: 1 }, { used_cm: 0 }));
    ana.connect();
    while (!tickets.get("x").gauge) await sleep(50);
    assert.deepEqual([ana.pending.length, tickets.get("x").used_mm], [3, 1090]);
  },
);

story(
  "P12: a write on top of a rejected edit does not quietly undo one from the other space",
  {},
  async (s) => {
    await s.admin.edit(A, 1, create("x", { crew: [] }));
    await publishRules(s.cluster, { valid: 'title != "breach"' });
    const ana = await s.device("ana", 1, [A, B]);
    await ana.close();
    await s.move(A, "x", B);
    await s.cluster
      .caller("bo", [B])
      .edit(B, 1, update("x", { crew: ["colleague"] }, { crew: [] }));
    // It hears of the arrival, and not yet of the departure.
    await (await s.device("ana", 1, [B])).close();
    const both = await s.device("ana", 1, [A, B], { connect: false });
    assert.equal(both.space(A).tickets.get("x"), undefined, "it shows two copies");
    await both.space(B).tickets.update("x", (draft) => {
      draft.title = "breach";
      draft.crew.push("refused");
    });
    await both.space(B).tickets.update("x", (draft) => void draft.crew.push("acknowledged"));
    await both.space(B).tickets.update("x", (draft) => void draft.crew.push("last"));
    await sync(both);
    const found = JSON.stringify([await s.read(B, "x"), await s.list(B, "conflicts")]);
    assert.deepEqual(
      ["colleague", "acknowledged"].filter((word) => !found.includes(word)),
      [],
    );
  },
);

story(
  "after a restore, a device sends its sum and its photo again, to a record that had moved",
  {},
  async (s) => {
    const [node] = s.cluster.nodes;
    await s.admin.edit(A, 1, create("x", { used_cm: 10, notes: "one" }));
    const ana = await s.device("ana", 1, [A]);
    ana.disconnect();
    await s.move(A, "x", B);
    await s.cluster.must("backup", `${s.cluster.dir}/backup`);
    const ref = await photo(ana);
    await ana.space(A).tickets.update("x", { used_cm: 12, notes: "one two", photo: ref });
    await sync(ana);
    await uploaded(ana);
    await node.stop();
    for (const path of [node.data, `${s.cluster.dir}/files`]) fs.rmSync(path, { recursive: true });
    s.cluster.start(node);
    await s.cluster.must("restore", `${s.cluster.dir}/backup`, "--keep-tokens");
    await sync(ana);
    assert.deepEqual([ana.details.restores, ana.setAside.length], [1, 0]);
    const { used_cm, notes } = await s.read(B, "x");
    assert.deepEqual([used_cm, notes], [12, "one two"]);
    assert.ok(await hasFile(s.admin, B, ref));
  },
);

story("after a restore, edits that the backup holds are not sent twice", {}, async (s) => {
  const [node] = s.cluster.nodes;
  await s.admin.edit(A, 1, create("x", { used_cm: 0 }));
  const ana = await s.device("ana", 1, [A, B]);
  const add = (space) => ana.space(space).tickets.update("x", (draft) => void (draft.used_cm += 1));
  ana.disconnect();
  await add(A);
  await s.move(A, "x", B);
  await sync(ana);
  await s.cluster.must("backup", `${s.cluster.dir}/backup`);
  await add(B);
  await sync(ana);
  await s.move(B, "x", A); // Ana's own move would be sent again after the restore
  await sync(ana);
  await add(A);
  await sync(ana);
  await node.stop();
  fs.rmSync(node.data, { recursive: true });
  s.cluster.start(node);
  await s.cluster.must("cluster", "adopt-files");
  await s.cluster.must("restore", `${s.cluster.dir}/backup`);
  await sync(ana);
  assert.deepEqual([(await s.read(B, "x")).used_cm, ana.rejected.length], [3, 0]);
});

story(
  "P12: a device is told when its late edit overwrites work in a space that it follows",
  {},
  async (s) => {
    await s.admin.edit(A, 1, create("x"));
    const [ana, bo] = [await s.device("ana", 1, [A, B]), await s.device("bo", 4, [A, B, C])];
    ana.disconnect();
    await ana.space(A).tickets.update("x", { reading: "ana" });
    await bo.space(A).tickets.update("x", { reading: "bo" });
    await bo.space(A).tickets.move("x", B);
    bo.disconnect();
    await sync(ana);
    await s.move(B, "x", C);
    await sync(bo);
    for (const db of [ana, bo]) assert.equal(db.conflicts[0]?.lost.value, "bo");
    await bo.conflicts[0].keep("lost");
    await sync(bo);
    assert.equal((await s.read(C, "x")).reading, "bo");
  },
);

story(
  "P12: a delete that raced with work can be undone after the verdict came from afar",
  {},
  async (s) => {
    await s.admin.edit(A, 1, create("x", { used_cm: 1 }));
    const ana = await s.device("ana", 1, [A, B]);
    ana.disconnect();
    const ref = await photo(ana);
    await ana.space(A).tickets.update("x", { reading: "work", photo: ref });
    await s.move(A, "x", B);
    await s.admin.edit(B, 1, remove("x"));
    await sync(ana);
    await ana.conflicts[0].keep("lost");
    await sync(ana);
    assert.equal((await s.read(B, "x")).reading, "work");
    assert.ok(await hasFile(s.admin, B, ref));
  },
);

story(
  "P12: an old form, saved on top of an edit that is then rejected, drops nothing quietly",
  {},
  async (s) => {
    await s.admin.edit(A, 1, create("x", { notes: "start" }));
    await publishRules(s.cluster, { valid: 'title != "breach"' });
    await s.cluster.must("space", "quarantine", B);
    const token = s.cluster.token("ana", { spaces: { write: [A, B] } });
    const ana = await s.device("ana", 1, [A], { token });
    const { tickets } = ana.space(A);
    await ana.space(B).tickets.create({ title: "keeps the next edits pending" });
    await tickets.update("x", { notes: "first start" });
    await tickets.update("x", { title: "breach", notes: "refused first start" });
    const shown = tickets.get("x");
    await s.admin.edit(
      A,
      1,
      update("x", { notes: "start colleague", gauge: 1 }, { notes: "start" }),
    );
    while (!tickets.get("x").gauge) await sleep(50);
    await tickets.update(shown, { notes: `form ${shown.notes}` });
    await s.cluster.must("space", "release", B);
    await sync(ana);
    assert.match(JSON.stringify([await s.read(A, "x"), await s.list(A, "conflicts")]), /colleague/);
  },
);
