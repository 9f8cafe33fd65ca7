// The specification's queries, on pending edits and on the index.

import { mkdtempSync, readFileSync, rmSync, writeFileSync } from "node:fs";
import { tmpdir } from "node:os";
import { join } from "node:path";
import { afterAll, describe, expect, test } from "vitest";
import { parse } from "yaml";
import { memory } from "../src/storage/memory.js";
import { startCluster } from "./support/cluster.js";
import { launch, SPACE } from "./support/device.js";
import { generate, ROOT } from "./support/schemas.js";

const { migrations, records, deleted, vectors } = parse(
  readFileSync(join(ROOT, "spec/vectors/queries/jobs.yaml"), "utf8"),
);
const dir = mkdtempSync(join(tmpdir(), "shapeshift-queries-"));
for (const each of migrations)
  writeFileSync(join(dir, `00${each.version}.yaml`), JSON.stringify(each));
const cluster = await startCluster("--migrations", dir);
afterAll(async () => {
  await cluster.stop();
  rmSync(dir, { recursive: true });
});

const mapValues = (object: object, change: (value: any) => unknown) =>
  Object.fromEntries(Object.entries(object).map(([key, value]) => [key, change(value)]));

let spaces = 0;

describe.each(["pending", "synced"])("with the edits %s", (state) => {
  test.each<[string, any]>(Object.entries(vectors))("%s", async (_, vector) => {
    const [name, storage] = [`${SPACE}-${++spaces}`, memory()];
    const options = { storage, spaces: [name], url: state === "synced" ? cluster.url : undefined };
    const writer = await launch(1, { ...options, schema: generate(1, dir) });
    await writer.db.transact(name, (space) => {
      for (const [collection, all] of Object.entries<any[]>(records))
        for (const record of all) space[collection].create(record);
    });
    for (const [collection, id] of deleted.map((path: string) => path.split("/")))
      await writer.db.space(name)[collection].delete(id);
    if (options.url) await writer.db.synced();
    await writer.db.close();

    const { db, jobs } = await launch(1, {
      ...options,
      schema: generate(vector.version ?? 1, dir),
    });
    const run = () => {
      const { list, aggregate } = vector;
      if (aggregate) return jobs.aggregate(aggregate);
      if (!list.with) return jobs.list(list).map((record: any) => record.id);
      const references = mapValues(list.with, ([to, path]) => [db.space(name)[to], path]);
      const rows = jobs.list({ ...list, with: references });
      return rows.map((row) => mapValues(row, (record) => record?.id ?? null));
    };
    if (vector.fails) expect(run).toThrow(vector.fails);
    else expect(run()).toEqual(vector.gives);
  });
});
