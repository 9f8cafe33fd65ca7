import assert from "node:assert/strict";
import fs from "node:fs";
import { tmpdir } from "node:os";
import { test } from "node:test";
import { discardUnlessFailed } from "../../harness/evidence.js";
import { ERRORS } from "../../checks/ordinary/judge/findings.ts";
import { judgeSeason } from "../../checks/ordinary/report.ts";
import { playSeason } from "../../checks/ordinary/season.ts";
import { findProduct } from "../../harness/product.js";

test("a Kotlin device's work survives releases, moves, restores and faults beside the other clients'", async () => {
  const dir = fs.mkdtempSync(`${tmpdir()}/ordinary-kotlin-`);
  discardUnlessFailed(dir);
  const season = {
    product: findProduct(),
    dir,
    seed: "kotlin",
    saves: 160,
    nodes: 3,
    without: [],
  };
  const histories = await playSeason(season);
  const { findings } = judgeSeason(histories, "the short run");
  assert.deepEqual(
    findings.filter(({ kind }) => kind in ERRORS),
    [],
  );
  const saves = Object.values(histories)
    .flat()
    .filter((event) => event.type === "save");
  assert.ok(saves.some(({ how }) => how.startsWith("kotlin ")));
});
