// One short season on real nodes, with all three clients.

import assert from "node:assert/strict";
import fs from "node:fs";
import { tmpdir } from "node:os";
import { test } from "node:test";
import { discardUnlessFailed } from "../../harness/evidence.js";
import { findProduct } from "../../harness/product.js";
import { ERRORS } from "./judge/findings.ts";
import { judge } from "./judge/judge.ts";
import { trace } from "./judge/trace.ts";
import type { Event } from "./history.ts";
import { playSeason } from "./season.ts";

function errors(history: Event[]): string[] {
  return judge(history)
    .findings.filter(({ kind }) => kind in ERRORS)
    .map((finding) => trace(finding, history, "the short run"));
}

test("a crew's work survives releases, moves, deletes, restores and faults", async () => {
  const dir = fs.mkdtempSync(`${tmpdir()}/ordinary-`);
  discardUnlessFailed(dir);
  const season = {
    product: findProduct(),
    dir,
    seed: "test",
    saves: 320,
    nodes: 3,
    without: ["kotlin"], // `make test-kotlin` has a run with it.
  };
  for (const history of Object.values(await playSeason(season))) {
    assert.deepEqual(errors(history), []);

    const saves = history.filter((event) => event.type === "save").slice(1);
    assert.equal(saves.length, 160);
    assert.deepEqual(
      new Set(saves.map(({ how }) => how.split(" ")[0])),
      new Set(["sdk", "go", "http"]),
    );
    assert.ok(judge(history).activity.conflicts > 0);

    // The judge sees it if the same history ends with the notes gone.
    for (const event of history.slice(-10)) {
      if (event.type === "sync") for (const job of event.jobs) job.notes = [];
    }
    assert.match(errors(history)[0], /^silent losses: .*notes/);
  }
});
