// Three technicians and one job, on a real node of their own.

import { writeFileSync } from "node:fs";
import { join } from "node:path";
import { onTestFinished } from "vitest";
import { memory } from "../../src/storage/memory.js";
import { shapeshift, startCluster, type Cluster } from "./cluster.js";
import { launch, scratchDir } from "./device.js";
import { generate } from "./schemas.js";

const JOBS = `{create: jobs, fields: {
  status: string,
  notes: {type: string, merge: text},
  hours: {type: int, merge: sum},
  parts: {type: array, of: {text: string, done: bool}},
  steps: {type: array, of: {text: string, done: bool}}}}`;
const EXTRACT = "{extract: jobs.parts, into: parts, parent: job_id, position: rank}";

export const items = (...texts: string[]) => texts.map((text) => ({ text, done: false }));
export const texts = (list: { text: string }[]) => list.map(({ text }) => text);

async function start(...flags: string[]) {
  const cluster = await startCluster(...flags);
  onTestFinished(() => cluster.stop());
  return cluster;
}

/** Ana, Bo and Cy have all seen the job "j". Unless another second migration is given, `parts` is extracted and `steps` is a plain array. */
export async function crew(job: object, later = EXTRACT) {
  const dir = scratchDir();
  for (const [i, step] of [JOBS, later].entries())
    writeFileSync(join(dir, `00${i + 1}.yaml`), `{version: ${i + 1}, steps: [${step}]}`);
  const cluster = await start("--migrations", dir);
  const storages = { ana: memory(), bo: memory(), cy: memory() };
  const open = (name: keyof typeof storages, { url }: Cluster) =>
    launch(1, { url, schema: generate(1, dir), storage: storages[name] });
  const [ana, bo, cy] = await Promise.all(
    (["ana", "bo", "cy"] as const).map((name) => open(name, cluster)),
  );
  await ana.jobs.create({ id: "j", ...job });
  for (const { db } of [ana, bo, cy]) await db.synced();

  /** Takes a backup. The result restores it, and returns a way to open each device on the new cluster. */
  async function backUp() {
    const backup = scratchDir();
    await shapeshift("backup", backup, "--url", cluster.url);
    return async () => {
      await Promise.all([ana, bo, cy].map(({ db }) => db.close()));
      const restored = await start();
      await shapeshift("restore", backup, "--url", restored.url);
      const reopen = async (name: keyof typeof storages) => {
        const device = await open(name, restored);
        await device.db.synced();
        return device;
      };
      return Object.assign(reopen, { url: restored.url });
    };
  }
  const newApp = () => launch(2, { url: cluster.url, schema: generate(2, dir) });
  return { cluster, ana, bo, cy, newApp, backUp, schemaOf: (v: number) => generate(v, dir) };
}
