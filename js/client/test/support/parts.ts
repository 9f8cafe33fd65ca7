// A real node whose depot has scopes. A job's title names its holder.

import { writeFileSync } from "node:fs";
import { join } from "node:path";
import { onTestFinished } from "vitest";
import { shapeshift, startCluster } from "./cluster.js";
import { launch, scratchDir } from "./device.js";
import { generate } from "./schemas.js";

export const MEDIA = join(import.meta.dirname, "../media");
export const [DEPOT, REPORTS] = ["north:depot", "north:reports"];
export const SCOPES = `version: 1
scopes:
  - { collection: jobs, match: [{ record: title, token: auth.sub }] }
`;

export async function startDepot(moreRules = "") {
  const [key, rules] = ["key", "rules.yaml"].map((name) => join(scratchDir(), name));
  await shapeshift("token", "keygen", key);
  const cluster = await startCluster("--migrations", MEDIA, "--auth-key", key);
  onTestFinished(() => cluster.stop());
  const tokenOf = (user: string, ...grant: string[]) =>
    shapeshift("token", "--key", key, "--subject", user, ...grant);
  writeFileSync(rules, SCOPES + moreRules);
  const admin = await tokenOf("root", "--admin");
  await shapeshift("rules", "publish", rules, "--url", cluster.url, "--token", admin);
  /** Everybody may write to all the reports. */
  const device = async (user: string, grant: "--write" | "--write-part") => {
    const token = await tokenOf(user, grant, DEPOT, "--write", REPORTS);
    const spaces = [DEPOT, REPORTS];
    return launch(1, { schema: generate(1, MEDIA), url: cluster.url, spaces, token });
  };
  return { url: cluster.url, admin, device };
}
