// SQLite on a real file system of 16 MB, which Linux lets any user mount in a namespace of their own.

import { execFile } from "node:child_process";
import { writeFileSync } from "node:fs";
import { join } from "node:path";
import { promisify } from "node:util";
import { afterAll, beforeAll, describe, expect, test } from "vitest";
import { startCluster, type Cluster } from "../support/cluster.js";
import { scratchDir } from "../support/device.js";
import { fernhollow, MIGRATIONS } from "../support/schemas.js";

const TABLET = join(import.meta.dirname, "../support/small-disk.ts");
const MOUNT = 'mount -t tmpfs -o size=16m tmpfs "$0" && exec "$@"';

let cluster: Cluster;
beforeAll(async () => void (cluster = await startCluster("--migrations", MIGRATIONS)));
afterAll(() => cluster.stop());

describe.each(["Node", "Expo"])("in %s, a tablet", (driver) => {
  test.for([
    ["that its own photos have filled sends them, and has room for more", "photos"],
    ["on which other apps have left no room opens, and sends its edits", "0"],
    ["on which they have left less than its reserve syncs", "300000"],
    ["that a download has filled can leave that space, and then saves and syncs", "download"],
  ])("%s", async ([, story], { signal }) => {
    const [disk, schema, space] = [
      scratchDir(),
      join(scratchDir(), "schema"),
      `${driver}:${story}`,
    ];
    writeFileSync(schema, JSON.stringify(fernhollow(1)));
    const tablet = ["--import", "tsx", TABLET, disk, schema, cluster.url, space, driver, story];
    const command = [
      "--map-root-user",
      "--mount",
      "sh",
      "-c",
      MOUNT,
      disk,
      process.execPath,
      ...tablet,
    ];
    const saved = parseInt((await promisify(execFile)("unshare", command, { signal })).stdout);
    expect(saved).toBeGreaterThan(5);
    expect(await cluster.records(space, 1)).toHaveLength(saved);
  });
});
