// Moves, erasures and late edits of one record all start at the same moment, while nodes fail.

import assert from "node:assert/strict";
import { publishSteps, story, sync } from "../lib/story.js";
import { during, faults, recording, SEED } from "../lib/turmoil.js";
import { dice, range, sleep } from "../lib/util.js";

const SPACES = ["p:one", "p:two", "q:one", "r:one"];
const VERSIONS = [
  "{create: boxes, fields: {label: string, n: {type: int, merge: sum}, items: {type: list, of: {label: string}}}}",
  "{extract: boxes.items, into: items, parent: box_id}",
];
const READS = { log: "log?bases=true&", rejections: "rejections?", conflicts: "conflicts?" };

story(
  "P1, P18: a record ends whole in one space, or erased from all",
  { versions: 0, size: 3, timeout: 480_000 },
  async (s) => {
    const { record, tap, passed } = recording(s.t);
    const migrations = await publishSteps(s.cluster, VERSIONS);
    const [admin, random, boxes] = [tap(s.admin), dice(SEED), []];
    const path = (space, id, collection = "boxes") =>
      `/v1/spaces/${space}/records/${collection}/${id}`;
    const create = (collection, id, set) => ({ op: "create", collection, id, set });
    const db = await s.device("ana", 2, SPACES, { migrations });

    async function race(clerks) {
      const id = `b${boxes.length}`;
      // Each value of a record holds the record's id between two @.
      const box = {
        id,
        been: [random.pick(SPACES)],
        n: 0,
        items: new Set([`${id}-0`]),
        erased: [],
      };
      boxes.push(box);
      const item = (itemId) => create("items", itemId, { box_id: id, label: `@${id}@${itemId}@` });
      await clerks[0].edit(
        box.been[0],
        2,
        create("boxes", id, { label: `@${id}@`, n: 0 }),
        item(`${id}-0`),
      );

      async function move(from) {
        const to = random.pick(SPACES.filter((space) => space !== from));
        const { status } = await admin.call(`${path(from, id)}/move?version=2`, { to });
        if (status === 200) box.been.push(to);
      }
      async function edit(clerk, itemId) {
        const add = {
          op: "update",
          collection: "boxes",
          id,
          set: { n: 1, label: `@${id}@` },
          base: { n: 0 },
        };
        const verdict = await clerk.edit(random.pick(box.been), 2, add, item(itemId));
        if (verdict.status === "applied") box.items.add(itemId);
        else
          assert.ok(
            verdict.code === "record_erased" || box.doomed,
            JSON.stringify({ id, verdict }),
          );
        box.n += verdict.status === "applied";
      }
      async function erase(collection, target) {
        box.doomed ||= target === id;
        const { status } = await admin.call(
          `${path(random.pick(box.been), target, collection)}/erase?version=2`,
          {},
        );
        if (status === 200) box.erased.push(target);
      }
      for (const round of range(4)) {
        const acts = [
          ...range(2).map(() => () => move(box.been.at(-1))),
          ...clerks.map((clerk, i) => () => edit(clerk, `${id}-${round}-${i}`)),
          ...(random.chance(0.15) ? [() => erase("boxes", id)] : []),
          ...(random.chance(0.15) ? [() => erase("items", random.pick([...box.items]))] : []),
        ];
        await Promise.all(acts.map((act) => sleep(random.below(60)).then(act)));
      }
    }
    const racers = range(3).map((i) => {
      const clerks = range(2).map((n) =>
        tap(s.cluster.caller(`c${i}${n}`, [], { scope: "shapeshift:admin" })),
      );
      return () => race(clerks);
    });
    await during(
      faults(s.cluster, record, ["kill", "kill-all", "kill", "pause", "cut-off", "split-and-kill"]),
      racers,
    );
    await sleep(15_000);

    const [wrong, served, texts] = [[], [], []];
    await sync(db);
    for (const space of SPACES) {
      const records = await admin.all(`/v1/spaces/${space}/records/boxes?version=1`, "records");
      served.push(...records);
      assert.deepEqual(
        db
          .space(space)
          .boxes.list({ orderBy: "id" })
          .map(({ id, n }) => [id, n]),
        records.map(({ id, n }) => [id, n]),
      );
      for (const [name, query] of Object.entries(READS)) {
        const all = await admin.all(
          `/v1/spaces/${space}/${query}version=2`,
          name === "log" ? "edits" : name,
        );
        texts.push([`${space} ${name}`, JSON.stringify(all)]);
      }
    }
    for (const { id, n, items, erased } of boxes) {
      const got = served
        .filter((box) => box.id === id)
        .map((box) => [box.n, box.items.map((item) => item.id).sort()]);
      const wanted = erased.includes(id)
        ? []
        : [[n, [...items].filter((item) => !erased.includes(item)).sort()]];
      if (JSON.stringify(got) !== JSON.stringify(wanted))
        wrong.push(JSON.stringify({ id, erased, got, wanted }));
      for (const [where, text] of texts) {
        for (const each of erased)
          if (text.includes(`@${each}@`)) wrong.push(`${each} is in ${where}`);
      }
    }
    s.t.diagnostic(
      `${boxes.length} records, ${boxes.flatMap((box) => box.erased).length} erasures`,
    );
    assert.deepEqual(wrong, []);
    passed();
  },
);
