// One short game on real nodes. Its ending is then spoiled in several ways, each of which the judge must see.

import assert from "node:assert/strict";
import fs from "node:fs";
import { tmpdir } from "node:os";
import { test } from "node:test";
import { findProduct } from "../../harness/product.js";
import { play } from "./game.ts";
import { judgeEnding, type Ending } from "./judge.ts";
import { addressOf, timesCounted } from "./ledger.ts";

test("each op counts once through moves, retries, erasures, kills and a restore", async (t) => {
  const dir = fs.mkdtempSync(`${tmpdir()}/lifecycle-`);
  t.diagnostic(`If the game fails, its story, its ending and the nodes' data stay in ${dir}`);
  const setting = { product: findProduct(), dir, seed: "test", nodes: 3, restores: 1 };
  const { ledger, ending } = await play(setting);
  assert.deepEqual(ledger.findings, []);
  fs.rmSync(dir, { recursive: true });
  for (const what of ["moves", "cut-offs", "parted", "retries", "revocations"])
    assert.ok(ledger.activity[what] > 0, `there were no ${what}`);

  const jobsOf = ({ spaces }: Ending) => Object.values(spaces).flatMap(({ jobs }) => jobs);
  const recount = (times: number) => (copy: Ending) => {
    for (const job of jobsOf(copy)) {
      const op = ledger.on(addressOf("jobs", job)).find((each) => timesCounted(each, job.total));
      job.total += times * op!.amount;
    }
  };
  const everyTag = [...ledger.additions.keys()].join();
  const listAllAsRefused = (copy: Ending) => {
    const ops = JSON.stringify([...ledger.additions.keys()].map((tag) => ({ set: { tag } })));
    for (const { rejected } of copy.screens)
      rejected.push({ key: "", code: "rule_refused", reason: "", ops });
  };
  const ways: Record<string, (copy: Ending) => unknown> = {
    "an op is lost": recount(-1),
    "an op counts twice": recount(1),
    "a record has another's op": (copy) => (jobsOf(copy)[0].tag = jobsOf(copy)[1].tag),
    "a record is in two spaces": (copy) => (copy.spaces.other = { jobs: jobsOf(copy) }),
    "a device differs from the server": (copy) => (jobsOf(copy)[0].never = 1),
    "the server has not kept a rejected op": (copy) => (copy.kept = ""),
    "a rejection has no ground": (copy) =>
      copy.screens.flatMap(({ rejected }) => rejected).forEach((edit) => (edit.code = "parted")),
    "a rejected op counts": listAllAsRefused,
    "an applied op is not marked as such": listAllAsRefused,
    "an erased value stays": (copy) => {
      ledger.erased.add(addressOf("jobs", jobsOf(copy)[0]));
      copy.traces["the server's logs"] = everyTag;
    },
  };
  for (const [kind, spoil] of Object.entries(ways)) {
    const copy = structuredClone(ending);
    spoil(copy);
    judgeEnding(ledger, copy);
    assert.ok(
      ledger.findings.splice(0).some((each: string) => each.startsWith(`${kind}:`)),
      kind,
    );
  }
});
