// Creates, deletes, restores, children, moves and erasures, each read back at once, while nodes fail.
// The log is small, so that the records are folded and trimmed all the time.

import assert from "node:assert/strict";
import fs from "node:fs";
import { Cluster } from "../lib/cluster.js";
import { BOXES, lines, Owner, RETENTION_MS, SHELVES } from "../lib/owner.js";
import { publishSteps, story, sync } from "../lib/story.js";
import { during, faults, recording, SEED } from "../lib/turmoil.js";
import { range, sleep } from "../lib/util.js";

const small = ["--log-bytes", "65536", "--erase-within", "40s"];

async function expectAll(owners, what, list) {
  for (const space of SHELVES) {
    for (const collection of ["boxes", "items"]) {
      for (const deleted of owners[0].expiring ? [false] : [false, true]) {
        assert.deepEqual(
          lines(await list(space, collection, deleted)),
          owners.flatMap((owner) => owner.expected(space, collection, deleted)).sort(),
          `${what}: ${space} ${collection}, deleted=${deleted}`,
        );
      }
    }
  }
}

const overHttp = (admin) => (space, collection, deleted) =>
  admin.all(`/v1/spaces/${space}/records/${collection}?version=2&deleted=${deleted}`, "records");
const onDevice = (db) => (space, collection, deleted) =>
  db.space(space)[collection].list({ deleted });

/** The files of nodes and devices that hold the label of an erased box as plain bytes. */
function filesWithErased({ dir }, owners) {
  const marks = new Set(owners.flatMap((o) => o.boxes.filter((b) => b.erased).map((b) => b.mark)));
  return fs.readdirSync(dir, { recursive: true }).flatMap((name) => {
    if (!/^node-\d\/|\.db/.test(name)) return [];
    try {
      const found = fs.readFileSync(`${dir}/${name}`, "latin1").matchAll(/@(o\dm\d+)@[\da-f]{20}/g);
      const left = [...found].map(([, mark]) => mark).filter((mark) => marks.has(mark));
      return left.length > 0 ? [`${name}: ${left.slice(0, 5)}`] : [];
    } catch {
      return []; // A directory, or a file that the node has just deleted.
    }
  });
}

function churn(name, size, flags, names) {
  story(name, { versions: 0, size, flags, timeout: 480_000 }, async (s) => {
    const { record, tap, passed } = recording(s.t);
    const migrations = await publishSteps(s.cluster, BOXES);
    const isExpiring = flags.includes("--retention");
    const caller = (i) => tap(s.cluster.caller(`o${i}`, SHELVES));
    const eraser = (i) => tap(s.cluster.caller(`e${i}`, [], { scope: "shapeshift:admin" }));
    const owners = range(4).map(
      (i) => new Owner(caller(i), eraser(i), `${SEED} ${name} ${i}`, isExpiring),
    );
    const steps = owners.map((owner) => () => owner.step());
    const live = await s.device("live", 2, SHELVES, { migrations });
    const away = await s.device("away", 2, SHELVES, { migrations });
    const comeAndGo = async () => {
      away.disconnect();
      await sleep(7000);
      away.connect();
      await sleep(1500);
    };
    await during(faults(s.cluster, record, names), [...steps, comeAndGo]);
    await Promise.all(steps.map((step) => step())); // The backup begins straight after these edits.
    const ended = Date.now();

    await s.cluster.must("backup", `${s.cluster.dir}/backup`);
    await expectAll(owners, "HTTP", overHttp(s.admin));
    await sync(live, away);
    const fresh = await s.device("fresh", 2, SHELVES, { migrations });
    for (const db of [live, away, fresh]) await expectAll(owners, db.user, onDevice(db));

    const restored = await Cluster.create({ size: 1, flags });
    s.t.after(() => restored.close());
    await restored.must("restore", `${s.cluster.dir}/backup`);
    await expectAll(owners, "restored", overHttp(restored.admin));
    for (const owner of owners) {
      const { urls, token } = restored.caller(owner.name, SHELVES);
      owner.isRestored = true;
      Object.assign(owner.caller, { urls, token });
      Object.assign(owner.admin, { urls, token: restored.admin.token });
    }
    const erasedBefore = structuredClone(owners.map(({ boxes }) => ({ boxes })));
    await during(() => sleep(10_000), steps);
    await expectAll(owners, "restored, and edited", overHttp(restored.admin));

    await sleep(Math.max(0, ended + 45_000 - Date.now()));
    assert.deepEqual(filesWithErased(s.cluster, erasedBefore), []);
    for (const node of s.cluster.nodes) {
      const { bytes } = await s.admin.call("/metrics", undefined, node);
      assert.match(`${bytes}`, /^shapeshift_scrub_mismatches_total 0$/m);
    }
    s.t.diagnostic(JSON.stringify(owners.map(({ counts }) => counts)));
    passed();
  });
}

churn("three nodes give every verdict and read that the model calls for", 3, small, [
  "kill",
  "kill-all",
  "kill-all",
  "pause",
  "cut-off",
  "empty-disk",
  "old-disk",
  "split-and-kill",
]);

churn(
  "so does one node that is killed, and can keep few ids in memory",
  1,
  [...small, "--indexed-ids", "500", "--cache-bytes", "1048576"],
  ["kill", "kill-all", "kill-all", "kill-all", "terminate"],
);

churn(
  "so do five nodes on which deleted records expire",
  5,
  [...small, "--retention", `${RETENTION_MS}ms`, "--indexed-ids", "3000"],
  ["kill", "kill-all", "kill", "pause", "cut-off", "empty-disk", "terminate", "split-and-kill"],
);
