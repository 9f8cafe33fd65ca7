// Promised (docs/reference/sdk.md): a side of a conflict says what the app would show if that side were kept.
import assert from "node:assert/strict";
import { story, World } from "./world.js";

for (const who of ["ana", "bo"])
  story(`a listed conflict has the street that ${who} has since written`, async () => {
    const w = await World.start([
      "{create: jobs, fields: {address: string}}",
      '{split: jobs.address, into: [street, postcode], separator: ", "}',
    ]);
    const [ana, bo] = [await w.device(1), await w.device(2)];
    await ana.s.jobs.create({ id: "j", address: "Old St, LS1" });
    await w.settle();
    await ana.off().s.jobs.update("j", { address: "Old St, LS2" });
    await bo.off().s.jobs.update("j", { postcode: "LS3" });
    await w.settle();
    const listed = ana.db.conflicts;
    await bo.s.jobs.create({ id: "other" });
    await w.settle();
    assert.equal(ana.db.conflicts, listed, "a change to another record leaves the list as it is");

    let heard;
    ana.db.subscribe(() => (heard = ana.db.conflicts[0]));
    if (who === "bo") await bo.s.jobs.update("j", { street: "New Rd" });
    else await ana.s.jobs.update("j", { address: "New Rd, LS3" });
    await w.settle();
    const { key, lost, won, keep } = heard;
    assert.deepEqual(
      [key, lost.set.address, won.set.address],
      [listed[0].key, "New Rd, LS2", "New Rd, LS3"],
    );
    await keep("lost");
    await w.settle();
    assert.equal(ana.s.jobs.get("j").address, "New Rd, LS2");
  });

const FIELDS =
  "{create: jobs, fields: {psi: int, parts: {type: array, of: {sku: string, qty: int}}}}";
const ROWS = "{extract: jobs.parts, into: parts, parent: job_id}";
const changeRow = ({ s }, qty) => s.parts.update(s.parts.list()[0].id, { qty });
const changeItem = ({ s }, qty) => {
  const shown = s.jobs.get("j");
  return s.jobs.update(shown, { parts: [{ ...shown.parts[0], qty }] });
};

/** By kind of value: the version, how to write a figure, and the fields that then show it. */
const CHAINS = {
  "a field": [1, ({ s }, psi) => s.jobs.update("j", { psi }), (psi) => ({ psi })],
  "an item": [1, changeItem, (qty) => ({ parts: [{ sku: "nut", qty }] })],
  "a row": [2, changeRow, (qty) => ({ qty })],
};

/** Ana's 101 loses to Bo's 102. Returns a way to read that conflict on her device and over HTTP. */
async function race(version, write) {
  const w = await World.start([FIELDS, ROWS]);
  const set = { psi: 1, parts: [{ sku: "nut", qty: 1 }] };
  await w.post(1, { op: "create", collection: "jobs", id: "j", set });
  const [ana, bo, cy] = [await w.device(version), await w.device(version), await w.device(version)];
  for (const [i, device] of [ana, bo].entries()) await write(device.off(), 101 + i);
  await w.settle();
  const views = async () =>
    [ana.db.conflicts[0], (await w.conflicts(version))[0]].map(({ lost, won, current }) => [
      lost.set,
      won.set,
      current,
    ]);
  return { w, ana, cy, views };
}

for (const [kind, [version, write, shows]] of Object.entries(CHAINS))
  for (const side of ["lost", "won"])
    story(
      `a conflict over ${kind} names the later value that outlasts keep("${side}")`,
      async () => {
        const { w, ana, cy, views } = await race(version, write);
        for (const view of await views())
          assert.deepEqual(view, [shows(101), shows(102), undefined]);
        await write(cy, 103);
        await w.settle();
        for (const view of await views()) assert.deepEqual(view, [101, 102, 103].map(shows));
        await ana.db.conflicts[0].keep(side);
        await w.settle();
        const { psi, parts } = await w.get(1, "jobs", "j");
        assert.equal(kind === "a field" ? psi : parts[0].qty, 103);
      },
    );

story("a conflict over a row that has since been deleted has no current values", async () => {
  const { w, cy, views } = await race(2, changeRow);
  await cy.s.parts.delete(cy.s.parts.list()[0].id);
  await w.settle();
  for (const view of await views()) assert.deepEqual(view, [{ qty: 101 }, { qty: 102 }, {}]);
});
