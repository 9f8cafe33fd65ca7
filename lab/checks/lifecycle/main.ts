// The check of a record's life: moves, late edits, retries, restores and erasure at once. `make lifecycle` runs it.

import fs from "node:fs";
import { tmpdir } from "node:os";
import { parseArgs } from "node:util";
import { findProduct } from "../../harness/product.js";
import { play } from "./game.ts";

const { values: flags } = parseArgs({
  options: {
    seed: { type: "string", default: "1" },
    nodes: { type: "string", default: "3" },
    restores: { type: "string", default: "3" },
    harsh: { type: "boolean" },
    "first-port": { type: "string", default: "0" },
  },
});
const dir = fs.mkdtempSync(`${tmpdir()}/lifecycle-`);
const { ledger } = await play({
  product: findProduct(),
  dir,
  seed: flags.seed,
  nodes: Number(flags.nodes),
  restores: Number(flags.restores),
  isHarsh: flags.harsh,
  firstPort: Number(flags["first-port"]),
});
const findings = new Set(ledger.findings);
for (const finding of findings) console.log(finding);
if (findings.size === 0) {
  fs.rmSync(dir, { recursive: true });
} else {
  console.log(`The story, the nodes' logs, the backups and the final state are in ${dir}`);
  process.exitCode = 1;
}
const activity = Object.entries(ledger.activity).map(([what, count]) => `${count} ${what}`);
console.log(`${findings.size === 0 ? "PASS" : "FAIL"}; seed ${flags.seed}: ${activity.join(", ")}`);
