import assert from "node:assert/strict";
import { test } from "node:test";
import { erasedValuesIn } from "./judge.ts";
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
