// A sum that the rules hide, against a real node.

import { writeFileSync } from "node:fs";
import { join } from "node:path";
import { expect, onTestFinished, test } from "vitest";
import { shapeshift, startCluster } from "./support/cluster.js";
import { launch, scratchDir } from "./support/device.js";
import { generate } from "./support/schemas.js";

const DEPOT = "north:depot";
const JOBS = "{create: jobs, fields: {cost: {type: int, merge: sum}}}";
const RULES = `version: 1
scopes: [{ collection: jobs, match: all }]
hide: [{ collection: jobs, fields: [cost], unless: 'auth.sub != "ana"' }]
`;

test("a recount that was made while its sum was hidden is a conflict with the hidden figure", async () => {
  const dir = scratchDir();
  const [key, rules] = ["key", "rules.yaml"].map((name) => join(scratchDir(), name));
  writeFileSync(join(dir, "1.yaml"), `{version: 1, steps: [${JOBS}]}`);
  writeFileSync(rules, RULES);
  await shapeshift("token", "keygen", key);
  const { url, stop } = await startCluster("--migrations", dir, "--auth-key", key);
  onTestFinished(stop);
  const tokenOf = (user: string, ...grant: string[]) =>
    shapeshift("token", "--key", key, "--subject", user, ...grant);
  const admin = await tokenOf("root", "--admin");
  await shapeshift("rules", "publish", rules, "--url", url, "--token", admin);
  const schema = generate(1, dir);
  const device = async (user: string, grant: string) =>
    launch(1, { schema, url, spaces: [DEPOT], token: await tokenOf(user, grant, DEPOT) });

  const office = await device("office", "--write");
  for (const id of ["hidden", "added to"]) await office.jobs.create({ id, cost: 900 });
  await office.jobs.create({ id: "unset" });
  await office.db.synced();
  const ana = await device("ana", "--write-part");
  await ana.db.synced();
  ana.db.disconnect();
  await ana.jobs.increment("added to", "cost", 1);
  for (const id of ["hidden", "added to", "unset"]) await ana.jobs.recount(id, "cost", 5);
  ana.db.setToken(await tokenOf("ana", "--write", DEPOT));
  ana.db.connect();
  for (const { db } of [ana, office]) await db.synced();
  const lost = office.db.conflicts.map(({ id, lost }) => `${id} ${lost.value}`).sort();
  expect([lost, ana.db.rejected]).toEqual([["added to 901", "hidden 900"], []]);
});
