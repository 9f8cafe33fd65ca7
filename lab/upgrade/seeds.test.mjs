// A busy cluster of release 0.1 is restored from its backup, outlives its retention, and is killed. One copy of it is started again with
// that release, and another is upgraded. Both must show the same. SEEDS=5-9 chooses the seeds, which fix each writer's choices but not the timing.
import assert from "node:assert/strict";
import { createHash } from "node:crypto";
import fs from "node:fs";
import { test } from "node:test";
import {
  picture,
  sha256,
  sleep,
  takePorts,
  until,
} from "../released/drive.mjs";
import { NODES } from "../released/observe.mjs";
import {
  add,
  amend,
  copy,
  newWorld,
  OLD,
  op,
  PROMPT,
  publish,
  publishRules,
  recordAt,
  settle,
  snapshot,
  SPACES,
} from "./world.mjs";

const PORT = Number(process.env.PORT ?? 11730);
const [FIRST, LAST = FIRST] = (process.env.SEEDS ?? "1-5")
  .split("-")
  .map(Number);
await takePorts(PORT);

function dice(name) {
  let count = 0;
  const roll = (sides) =>
    createHash("sha256").update(`${name} ${count++}`).digest().readUInt32BE() %
    sides;
  return Object.assign(roll, { of: (list) => list[roll(list.length)] });
}

/** The job of each child that has been sent. */
const parents = new Map();

/** One person at a desk, who often edits a record as it was some time ago, in the space where it then was. */
class Writer {
  views = [];
  numbers = {};
  count = 0;

  constructor(w, name, roll, records) {
    Object.assign(this, { w, name, roll, records });
    w.token(name);
  }

  /** Sends a request, and remembers it until it has its answer. */
  async post(ids, route, body, as) {
    this.unanswered = { ids, route, body, as };
    const reply = await this.w.http(route, { body, as });
    if (reply.status >= 500 || (body.edits && reply.status !== 200))
      throw new Error(`${route}: ${reply.bytes}`);
    this.unanswered = undefined;
    return reply;
  }

  edit({ space, cursor }, version, ...ops) {
    const seq = (this.numbers[space] = (this.numbers[space] ?? 0) + 1);
    const ids = ops.map((o) => o.set?.inspection_id ?? o.id);
    for (const child of ops[0].set?.visits ?? [ops[0]])
      parents.set(child.id, ids[0]);
    return this.post(
      ids,
      `spaces/${space}/edits`,
      { version, writer: this.name, edits: [{ seq, seen: cursor, ops }] },
      this.name,
    );
  }

  async create(id) {
    const { roll, w } = this;
    const space = roll.of(SPACES),
      hash = sha256(picture(id));
    const photo = roll(4)
      ? undefined
      : `sha256:${(w.notes.files[id] = hash)}:3000:image/jpeg`;
    const parts = [
        { sku: "seal", qty: 1 },
        { sku: "bolt", qty: 2 },
      ],
      readings = [
        { kind: "flow", value: 1 },
        { kind: "flow", value: 1 },
      ];
    const visits = [{ id: `${id}-visit`, who: this.name }];
    await this.edit(
      { space },
      1,
      op("create", id, {
        title: id,
        address: "1 Elm St, Leeds, LS1",
        notes: "it leaks",
        bolts: 0,
        tags: ["old"],
        photo,
        parts,
        readings,
        visits,
      }),
    );
    this.records.push({ id, space, uploadTo: photo && space });
  }

  async step() {
    const { roll, w, views } = this;
    const word = `${this.name}${this.count++}`,
      record = roll.of(this.records.slice(-25));
    if (!record || roll(20) === 0) return this.create(word);
    const version = roll.of([1, 3, 5]),
      { id, space } = record;
    const reply = await w.http(
      `spaces/${space}/records/inspections/${id}?version=${version}`,
    );
    if (reply.status === 200)
      views.push({
        id,
        space,
        version,
        cursor: reply.cursor,
        shown: reply.json,
      });
    const view = roll.of(views.slice(-12)),
      choice = roll(100);
    if (choice < 12) {
      const to = roll.of(SPACES);
      if (
        (await this.post([id], recordAt(space, id, "/move"), { to })).status ===
        200
      )
        record.space = to;
    } else if (choice < 14) {
      await this.post([id], recordAt(space, id, "/erase"), {});
    } else if (choice < 18 && record.uploadTo) {
      await this.post(
        [id],
        `spaces/${record.uploadTo}/files/${w.notes.files[id]}/upload`,
        picture(id),
      );
    } else if (view) {
      await this.change(view, word);
    }
  }

  change(view, word) {
    const { roll } = this,
      { id, version, shown } = view;
    const write = (set) =>
      this.edit(
        view,
        version,
        add(
          id,
          1,
          set,
          Object.fromEntries(
            Object.keys(set).map((name) => [name, shown[name]]),
          ),
        ),
      );
    const inItem = (list, set, at = roll(2)) =>
      list.map((item, i) => (i === at ? { ...item, ...set } : item));
    const child = (collection, set) =>
      this.edit(view, 4, {
        op: "create",
        collection,
        id: word,
        set: { inspection_id: id, ...set },
      });
    const changes = [
      () => write({ title: word }),
      () =>
        write({
          notes: `${shown.notes} ${word}`,
          tags: [...shown.tags.slice(roll(2)), word],
        }),
      () =>
        write(
          {
            1: { address: `${word}, Leeds, LS1`, pressure_psi: roll(99) },
            3: { city: word },
            5: { pressure_kpa: roll(700) },
          }[version],
        ),
      () => child("visits", { who: word }),
      () => child("parts", { sku: word, qty: 1 }),
      () =>
        this.edit(
          view,
          3,
          add(id, 1000, roll(2) ? { priority: 0 } : { status: "done" }),
        ),
      () => this.edit(view, 3, op(roll(3) ? "restore" : "delete", id)),
      () =>
        this.edit(
          view,
          3,
          add(
            roll.of(this.views.filter((other) => other.space === view.space))
              .id,
            1,
          ),
          op("update", id, { status: "done" }),
        ),
    ];
    if (version < 4)
      changes.push(
        () =>
          write({
            parts: inItem(shown.parts, { qty: roll(99) }),
            readings: inItem(shown.readings, { value: roll(99) }),
          }),
        () =>
          write({
            parts: [...shown.parts.slice(roll(3)), { sku: word, qty: 1 }],
          }),
      );
    return roll.of(changes)();
  }
}

const work = (writers, steps) =>
  writers.map(async (writer) => {
    for (let i = 0; i < steps; i++) await writer.step();
  });

/** Runs release 0.1 until it is killed, and returns the requests that have had no answer. */
async function live(w, seed) {
  const roll = dice(seed),
    records = [];
  const writers = ["ana", "bo", "cy", "dee", "eve", "sue"].map(
    (name) => new Writer(w, name, dice(`${seed} ${name}`), records),
  );
  const flags = [
    "--shards",
    1 + roll(4),
    "--log-bytes",
    roll.of([20_000, 16 << 20]),
    "--retention",
    roll.of(["3s", "1h"]),
  ];
  await w.start(NODES, ...flags);
  publish(w);
  await Promise.all(work(writers, 40));
  w.command("backup", w.at("first"));
  await w.stop();
  fs.rmSync(w.at("cluster"), { recursive: true });
  await w.start(NODES, ...flags);
  w.command("restore", w.at("first"));
  for (const writer of writers) writer.views = []; // their cursors are of the old epoch
  await Promise.all(work(writers, 40));
  amend(w, "6.9");
  await sleep(4000); // a short retention passes
  const stopped = Promise.allSettled([
    ...work(writers, 2000),
    sleep(roll(4000)).then(() =>
      w.http("admin/cluster/split", { body: { shard: 0 } }),
    ),
  ]);
  await sleep(1000 + roll(1000));
  w.nodes[1 + roll(2)].child.kill("SIGKILL");
  await sleep(roll.of([0, 100, 2500]));
  await w.stop(Array(3).fill("SIGKILL"));
  for (const { reason } of await stopped)
    if (reason && !(reason instanceof TypeError)) throw reason; // which is how fetch fails
  return writers.flatMap((writer) => writer.unanswered ?? []);
}

/** Returns a move of a record with a held edit, if there is one, as if the kill had come just before that was sent. */
async function moveOfHeld(w) {
  for (const [i, space] of SPACES.entries()) {
    const kept = await w.pages(`spaces/${space}/rejections`, "rejections");
    for (const { code, ops } of kept) {
      const id = ops?.[0]?.id;
      if (code !== "rule_undecided") continue;
      if ((await w.http(recordAt(space, id))).status !== 200) continue;
      const body = { to: SPACES.at(i - 1) };
      return [{ ids: [id], route: recordAt(space, id, "/move"), body }];
    }
  }
  return [];
}

/** Returns the create of a child below an erased job, if there is one, likewise. */
function childOfErased(w) {
  const job = w
    .command("erase", "list")
    .split("\n")
    .filter(Boolean)
    .map((line) => JSON.parse(line))
    .findLast(({ collection }) => collection === "inspections");
  if (!job) return [];
  const set = { inspection_id: job.id, who: "ana" };
  const ops = [{ op: "create", collection: "visits", id: "unborn", set }];
  const body = { version: 4, writer: "late", edits: [{ seq: 1, ops }] };
  const route = `spaces/${job.space}/edits`;
  return [{ ids: [job.id], route, body, as: "ana" }];
}

/** Notes each edit's verdict. Returns the records that were refused a move because an edit to them is held. Release 0.1 moved those. */
async function repeat(w, requests) {
  const held = [];
  for (const request of requests) {
    const { ids, route, body, as } = request;
    const { status, bytes } = await w.http(route, { body, as });
    assert.ok(body.edits ? status === 200 : status < 500, `${route}: ${bytes}`);
    const verdict = body.edits && JSON.parse(bytes).verdicts[0];
    (request.codes ??= []).push(verdict?.code ?? verdict?.status);
    if (body.to && /cannot move while a rule holds an edit/.test(bytes)) {
      // A later request may delete or erase the record, so this cannot wait.
      assert.ok(isHeld(await snapshot(w), ids[0]), `${ids} has no held edit`);
      held.push(ids[0]);
    }
  }
  return held;
}

/** Returns the records that several requests move. Whichever of those was in the log that won comes first. */
const contested = (requests) =>
  requests
    .flatMap(({ ids, body }) => (body.to ? ids : []))
    .filter((id, i, all) => all.indexOf(id) < i);

/** Leaves out which space has each of some records. Each must still be in as many, with the same sum. */
function inAnySpace(ids, all) {
  const found = {};
  for (const [name, value] of Object.entries(all)) {
    const [id, , ...rest] = name.split(" ");
    if (ids.includes(id)) (found[[id, ...rest].join(" ")] ??= []).push(value);
    else found[name] = value;
  }
  return found;
}

/** An unanswered request may or may not have been in the log that won, so of its records only the sums must agree. */
const beside = (requests) => (all) => {
  const isUnsure = (id, kinds = /./) =>
    requests.some(
      ({ ids, route, body }) =>
        ids.includes(id) && kinds.test(route + JSON.stringify(body.edits)),
    );
  return Object.fromEntries(
    Object.entries(all).flatMap(([name, value]) => {
      const [id] = name.split(" ");
      // Which children an erasure takes depends on whether it came before their creates, and before a move.
      if (name === `${id} erased` && isUnsure(parents.get(id), /\/erase/))
        return [];
      if (!isUnsure(id) && !name.endsWith("rejections")) return [[name, value]];
      return /v3 inspections/.test(name) &&
        !isUnsure(id, /erase|delete|restore|status|priority/)
        ? [[name, value.bolts]]
        : [];
    }),
  );
};

/** Returns the first op of each repeated edit that had these verdicts, from release 0.1 and from the upgraded copy. */
const judged = (requests, old, upgraded) =>
  requests
    .filter(({ codes }) => codes.at(0) === old && codes.at(-1) === upgraded)
    .map(({ body }) => body.edits[0].ops[0]);

/** Leaves out whether the id of a child that never existed is listed as erased. Release 0.1 lists it only if its job had moved. */
function unlessUnborn(requests, all) {
  const unborn = judged(requests, "record_erased", "record_erased")
    .filter((o) => o.op === "create")
    .map(({ id }) => `${id} erased`);
  const isWanted = ([name]) => !unborn.includes(name);
  return Object.fromEntries(Object.entries(all).filter(isWanted));
}

/** Adds to the expected sums each late edit that release 0.1 could not follow to its record, and that the upgraded copy applied. */
function withFollowed(requests, expected) {
  const all = structuredClone(expected);
  for (const { id, set } of judged(requests, "record_missing", "applied"))
    for (const space of SPACES) {
      const record = all[`${id} ${space} v3 inspections ${id}`];
      if (record) record.bolts += set?.bolts ?? 0;
    }
  return all;
}

/** Reports whether the space that has a record holds an edit to it. */
const isHeld = (all, id) =>
  SPACES.some(
    (space) =>
      `${id} ${space} v3 inspections ${id}` in all &&
      all[`${id} ${space} rejections`]?.some(
        ({ code }) => code === "rule_undecided",
      ),
  );

/** Returns, for each held edit, what the name of its conflict with a delete would have in it. */
async function heldEdits(w) {
  const held = [];
  for (const space of SPACES)
    for (const kept of await w.pages(
      `spaces/${space}/rejections`,
      "rejections",
    ))
      if (kept.code === "rule_undecided")
        held.push(` delete of ${kept.subject} ${kept.time} by `);
  return held;
}

/**
 * Leaves out each conflict that the cluster lacks for an edit which it still holds, and release 0.1 does not. That release may have
 * been killed before it had tried the edit again, and have then rejected it for its deleted record. Later releases go on holding it.
 */
async function unlessHeld(w, all, heldByOld) {
  const held = (await heldEdits(w)).filter((edit) => !heldByOld.includes(edit));
  const shown = await snapshot(w);
  const isWanted = ([name]) =>
    name in shown || !held.some((edit) => name.includes(edit));
  return Object.fromEntries(Object.entries(all).filter(isWanted));
}

const sums = (all) =>
  Object.fromEntries(
    Object.entries(all).flatMap(([name, value]) =>
      /v3 inspections/.test(name) ? [[name, value.bolts]] : [],
    ),
  );

const agree = (stage, found) =>
  assert.ok(
    found.length === 0,
    `${stage}: ${found.length} differences\n${found.slice(0, 20).join("\n")}`,
  );

for (let seed = FIRST; seed <= LAST; seed++)
  test(`seed ${seed}`, { timeout: 600_000 }, async (t) => {
    const w = await newWorld(PORT),
      NEW = w.bin;
    t.after(() => w.stop(Array(3).fill("SIGKILL")));
    const start = async (bin, from) => {
      await w.stop(Array(3).fill("SIGKILL"));
      copy(w.at(from), w.at("cluster"));
      w.bin = bin;
      for (const dir of bin === OLD ? [] : NODES)
        w.offline("upgrade", w.at(dir));
      await w.start(NODES, ...(bin === OLD ? [] : PROMPT));
    };
    const unanswered = await live(Object.assign(w, { bin: OLD }), seed);
    copy(w.at("cluster"), w.at("killed"));

    await start(OLD, "killed");
    unanswered.push(...(await moveOfHeld(w)), ...childOfErased(w));
    await repeat(w, unanswered);
    await until(
      "the end of a split",
      async () => (await w.must("admin/cluster")).settled,
    );
    await sleep(3000); // it looks for unfinished work once a second
    const expected = await snapshot(w);
    const heldByOld = await heldEdits(w);
    w.command("backup", w.at("last"));
    await w.stop();
    copy(w.at("cluster"), w.at("stopped"));
    await w.start(NODES);
    publishRules(w, true);
    await sleep(3000); // likewise for held edits
    const mended = await snapshot(w);
    t.diagnostic(
      `${Object.keys(expected).length} values, and ${unanswered.length} requests without answers`,
    );
    for (const { ids, route, body } of unanswered)
      t.diagnostic(`${route}: ${ids} ${body.edits?.[0].ops[0].id ?? ""}`);

    await start(NEW, "killed");
    const held = await repeat(w, unanswered);
    const roaming = [...held, ...contested(unanswered)];
    const narrow = (all) =>
      inAnySpace(roaming, beside(unanswered)(unlessUnborn(unanswered, all)));
    agree(
      "killed",
      await settle(
        w,
        await unlessHeld(w, withFollowed(unanswered, expected), heldByOld),
        narrow,
      ),
    );
    const kept = await snapshot(w);
    const mayHaveGone = (id) =>
      unanswered.some(
        ({ ids, route, body }) =>
          ids.includes(id) &&
          /erase|delete/.test(route + JSON.stringify(body.edits)),
      );
    for (const id of held)
      assert.ok(isHeld(kept, id) || mayHaveGone(id), `${id} is no longer held`);

    await start(NEW, "stopped");
    agree("stopped", await settle(w, expected));
    publishRules(w, true);
    agree("mended", await settle(w, mended, sums));

    await w.stop(Array(3).fill("SIGKILL"));
    await w.start(["restored"], ...PROMPT);
    w.command("restore", w.at("last"), ...w.tokenFlags());
    agree("restored", await settle(w, expected));
    await w.stop(["SIGKILL"]);
    fs.rmSync(w.dir, { recursive: true });
  });
