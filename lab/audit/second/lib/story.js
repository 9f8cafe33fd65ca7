// What the probes share: a cluster for one test, and devices in the test's own process.

import { randomBytes } from "node:crypto";
import fs from "node:fs";
import { test } from "node:test";
import { open, sqlite } from "../../harness/sdk.js";
import { Cluster, MIGRATIONS } from "./cluster.js";
import { sha256, sleep, within } from "./util.js";

export const create = (id, set) => ({
  op: "create",
  collection: "tickets",
  id,
  set: { title: id, ...set },
});
export const step = (id, set, op = "create") => ({ op, collection: "steps", id, set });
export const remove = (id) => ({ op: "delete", collection: "tickets", id });
export const update = (id, set, base) => ({ op: "update", collection: "tickets", id, set, base });

export const sync = async (...dbs) => {
  for (const db of dbs) {
    db.connect();
    await within(60_000, "a sync", db.synced());
  }
};

export const upload = async (caller, space, bytes = randomBytes(1000)) =>
  (await caller.ok(`/v1/spaces/${space}/files/${sha256(bytes)}/upload`, bytes)).ref;

/** Whether the space has the file's very bytes, or gets them within some seconds. */
export async function hasFile(caller, space, ref, seconds = 60) {
  for (let tries = 0; tries < seconds; tries++, await sleep(1000)) {
    const { status, bytes } = await caller.call(`/v1/spaces/${space}/files/${ref.slice(7, 71)}`);
    if (status === 200) return ref.includes(sha256(bytes));
  }
  return false;
}

/** Publishes rules, which are on the tickets of version 2 unless they say otherwise. */
export async function publishRules(cluster, ...rules) {
  const file = `${cluster.dir}/rules.yaml`;
  const named = rules.map((rule, i) => ({ name: `r${i}`, collection: "tickets", ...rule }));
  fs.writeFileSync(file, JSON.stringify({ version: 2, rules: named }));
  await cluster.must("rules", "publish", file);
}

/** Publishes versions of a probe's own, each given as its steps in YAML. Returns their directory. */
export async function publishSteps(cluster, versions) {
  const dir = `${cluster.dir}/migrations`;
  fs.mkdirSync(dir);
  versions.forEach((steps, i) =>
    fs.writeFileSync(`${dir}/${i + 1}.yaml`, `version: ${i + 1}\nsteps: [${steps}]`),
  );
  await cluster.must("migrate", "publish", dir);
  return dir;
}

/** A test with a cluster of its own, on which the first `versions` versions are published. */
export function story(name, { versions = 5, size = 1, flags, timeout = 180_000 }, body) {
  test(name, { timeout }, async (t) => {
    const cluster = await Cluster.create({ size, flags });
    const opened = [];
    t.after(async () => {
      await Promise.allSettled(opened.map((db) => db.close()));
      await cluster.close();
    });
    const files = fs.readdirSync(MIGRATIONS).slice(0, versions);
    if (versions)
      await cluster.must("migrate", "publish", ...files.map((f) => `${MIGRATIONS}/${f}`));

    /** Opens a device, which is synced unless `connect` is false. Its storage is named `file`. */
    async function device(sub, version, spaces, { file = sub, migrations, ...options } = {}) {
      const { schema } = await import(await cluster.generate(version, migrations));
      const db = await open({
        url: cluster.urls,
        schema,
        spaces,
        storage: sqlite(`${cluster.dir}/${file}.db`),
        token: cluster.token(sub, { spaces: { write: spaces } }),
        ...options,
      });
      opened.push(db);
      if (options.connect !== false) await sync(db);
      return db;
    }

    const { admin } = cluster;
    const path = (space, id) => `/v1/spaces/${space}/records/tickets/${id}`;
    const read = async (space, id, version = 1) =>
      (await admin.call(`${path(space, id)}?version=${version}`)).json;
    const move = (from, id, to, by = admin) => by.ok(`${path(from, id)}/move?version=1`, { to });
    const list = (space, what) => admin.all(`/v1/spaces/${space}/${what}?version=1`, what);
    await body({ t, cluster, admin, device, path, read, move, list });
    if (cluster.crashes.length > 0) throw new Error("a node stopped by itself");
    if (cluster.faulted.length > 0) throw new Error("a node met an internal error");
  });
}
