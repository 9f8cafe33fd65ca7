// The specification's saves, with and without news of the colleague's change.

import { mkdtempSync, readFileSync, rmSync, writeFileSync } from "node:fs";
import { tmpdir } from "node:os";
import { join } from "node:path";
import { afterAll, describe, expect, test } from "vitest";
import { parse } from "yaml";
import { memory } from "../src/storage/memory.js";
import { startCluster } from "./support/cluster.js";
import { launch, SPACE } from "./support/device.js";
import { generate, ROOT } from "./support/schemas.js";

const { migrations, record, vectors } = parse(
  readFileSync(join(ROOT, "spec/vectors/saves/jobs.yaml"), "utf8"),
);
const dir = mkdtempSync(join(tmpdir(), "shapeshift-saves-"));
writeFileSync(join(dir, "001.yaml"), JSON.stringify(migrations[0]));
const cluster = await startCluster("--migrations", dir);
afterAll(async () => {
  await cluster.stop();
  rmSync(dir, { recursive: true });
});

const schema = generate(1, dir);
const copy = (value: unknown) => JSON.parse(JSON.stringify(value));
let spaces = 0;

describe.each([true, false])("heard: %s", (hasHeard) => {
  const cases = Object.entries<any>(vectors).filter(([, v]) => !hasHeard || !v.offline);
  test.each(cases)("%s", async (_, vector) => {
    const options = { schema, spaces: [`${SPACE}-${++spaces}`], url: cluster.url };
    const [ana, bo] = [
      await launch(1, { ...options, storage: memory() }),
      await launch(1, { ...options, storage: memory() }),
    ];
    await bo.jobs.create({ id: "j", ...copy(record) });
    await bo.db.synced();
    await ana.db.synced();
    const first = ana.jobs.get("j");
    if (!hasHeard) await ana.db.disconnect();
    await bo.jobs.update(bo.jobs.get("j"), copy(vector.colleague ?? {}));
    await bo.db.synced();
    if (hasHeard) await ana.db.synced();

    let shown = first;
    for (const { set, stale } of vector.saves) {
      if (stale) shown = first;
      const values = copy({ ...shown, ...set });
      await ana.jobs.update(shown, values);
      shown = values;
    }
    if (!hasHeard) ana.db.connect();
    await ana.db.synced();
    await bo.db.synced();
    expect(bo.jobs.get("j")).toMatchObject(vector.gives);
    expect(ana.db.conflicts).toHaveLength(vector.conflicts ?? 0);
    expect(ana.db.rejected).toHaveLength(vector.rejected ?? 0);
  });
});
