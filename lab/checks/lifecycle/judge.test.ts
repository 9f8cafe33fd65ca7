import assert from "node:assert/strict";
import { test } from "node:test";
import { erasedValuesIn, judgeEnding } from "./judge.ts";
import { Ledger } from "./ledger.ts";

test("only an edit to a lost note of an erased job may keep its values for a while", () => {
  const ledger = new Ledger();
  const [job, lost, kept, erased, later] = ["job", "lost", "kept", "erased", "later"];
  for (const note of [lost, kept, erased]) ledger.parents.set(note, job);
  ledger.restoreOnly(new Set([kept]));
  ledger.parents.set(later, job);
  ledger.erased.add(job).add(erased);
  const mayBeLate = (address: string, place: string) => {
    const traces = { [place]: ledger.add([], "ana", address, false, false)!.tag };
    return erasedValuesIn(ledger, { spaces: {}, kept: "", traces, screens: [] })[0].mayBeLate;
  };
  assert.equal(mayBeLate(lost, "the server's logs"), true);
  assert.equal(mayBeLate(lost, "the server's conflicts"), false);
  for (const address of [job, kept, erased, later])
    assert.equal(mayBeLate(address, "the server's logs"), false, address);
});

test("an edit may await a move only if a restore has taken its job from a contractor", () => {
  const held = 'it is held until what it needs returns after the restore: jobs "j"';
  const findings = (isContractor: boolean, isUnmoved: boolean, reason: string) => {
    const ledger = new Ledger();
    const { tag, address } = ledger.add([], "cy", "jobs j of a:crew", false, false)!;
    if (isUnmoved) ledger.unmoved.add(address);
    const ops = JSON.stringify([{ set: { tag } }]);
    const rejected = [{ key: "", code: "record_missing", reason, ops }];
    const screens = [{ user: "cy", isContractor, spaces: {}, rejected }];
    judgeEnding(ledger, { spaces: {}, kept: tag, traces: {}, screens });
    return ledger.findings.length;
  };
  const awaits = `${held} has yet to be moved here again`;
  assert.equal(findings(true, true, awaits), 0);
  assert.equal(findings(false, true, awaits), 1);
  assert.equal(findings(true, false, awaits), 1);
  assert.equal(findings(true, true, `${held} does not exist`), 1);
});
