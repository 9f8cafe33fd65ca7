// The files of a token with a part, against a real node.

import { writeFileSync } from "node:fs";
import { join } from "node:path";
import { expect, onTestFinished, test } from "vitest";
import { shapeshift, startCluster } from "./support/cluster.js";
import { launch, scratchDir } from "./support/device.js";
import { generate } from "./support/schemas.js";

const MEDIA = join(import.meta.dirname, "media");
const DEPOT = "north:depot";
/** A job's title names its holder. */
const RULES = `version: 1
scopes:
  - { collection: jobs, match: [{ record: title, token: auth.sub }] }
`;

test("a copied reference needs no upload if the space has the file, though she may no longer fetch it", async () => {
  const [key, rules] = ["key", "rules.yaml"].map((name) => join(scratchDir(), name));
  await shapeshift("token", "keygen", key);
  const cluster = await startCluster("--migrations", MEDIA, "--auth-key", key);
  onTestFinished(() => cluster.stop());
  const tokenOf = (user: string, ...grant: string[]) =>
    shapeshift("token", "--key", key, "--subject", user, ...grant);
  writeFileSync(rules, RULES);
  const admin = await tokenOf("root", "--admin");
  await shapeshift("rules", "publish", rules, "--url", cluster.url, "--token", admin);
  const device = async (user: string, grant: string) => {
    const token = await tokenOf(user, grant, DEPOT);
    return launch(1, { schema: generate(1, MEDIA), url: cluster.url, spaces: [DEPOT], token });
  };

  const office = await device("office", "--write");
  const drawing = await office.db.files.add(new Blob(["The drawing"], { type: "text/plain" }));
  await office.jobs.create({ id: "first", title: "ana", photo: drawing });
  await office.db.files.uploaded();
  const ana = await device("ana", "--write-part");
  await ana.db.synced();
  ana.db.disconnect();
  await ana.jobs.create({ title: "bo", photo: drawing });
  await office.jobs.update("first", { title: "cy" });
  await office.db.synced();
  ana.db.connect();
  await ana.db.files.uploaded();
  const refusal = { cause: { code: "not_arrived" } };
  await expect(ana.db.files.get(drawing, { timeoutMs: 0 })).rejects.toMatchObject(refusal);

  await ana.jobs.create({ title: "bo", photo: `sha256:${"1".repeat(64)}:10:image/jpeg` });
  await expect(ana.db.files.uploaded()).rejects.toMatchObject(refusal);
});
