// Set up before each file of tests. Its clusters' logs and data are kept if any of those fails.

import { mkdtempSync, readdirSync, rmSync } from "node:fs";
import { tmpdir } from "node:os";
import { join } from "node:path";
import { afterAll, afterEach } from "vitest";

const dir = (process.env.EVIDENCE_DIR = mkdtempSync(join(tmpdir(), "shapeshift-evidence-")));
let hasFailed = false;

afterEach(({ task }) => {
  hasFailed ||= task.result?.state === "fail" && !task.fails;
});

afterAll(() => {
  if (hasFailed && readdirSync(dir).length > 0) console.error(`The evidence is kept in ${dir}`);
  else rmSync(dir, { recursive: true, force: true, maxRetries: 5 });
});
