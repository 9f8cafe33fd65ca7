// @vitest-environment happy-dom

import { writeFileSync } from "node:fs";
import { join } from "node:path";
import { createRoot } from "react-dom/client";
import { afterAll, beforeAll, expect, onTestFinished, test } from "vitest";
import { startCluster, type Cluster } from "../../client/test/support/cluster.js";
import { launch, scratchDir, SPACE } from "../../client/test/support/device.js";
import { generate, MIGRATIONS } from "../../client/test/support/schemas.js";
import { follow } from "../src/caret.js";
import { ShapeshiftProvider, useRecord } from "../src/index.js";

/** By default a poll would also assert that a node answers within a second. */
const PATIENTLY = { timeout: 60_000 };

let cluster: Cluster;
beforeAll(async () => void (cluster = await startCluster()));
afterAll(() => cluster.stop());

/** Opens a device, and shows the notes of "i" in a controlled input. */
async function typist(rules: string, spaces = [SPACE]) {
  const { db, inspections } = await launch(6, {
    url: cluster.url,
    spaces,
    schema: generate(6, MIGRATIONS, rules),
  });
  await db.synced();
  if (!inspections.get("i"))
    await inspections.create({ id: "i", title: "Valve", notes: "Seal: . Pump: ." });
  await db.synced();
  function Notes() {
    const record = useRecord(inspections, "i")!;
    return (
      <textarea
        value={record.notes}
        onChange={(event) => inspections.update(record, { notes: event.target.value })}
      />
    );
  }
  const container = document.body.appendChild(document.createElement("div"));
  const root = createRoot(container);
  root.render(
    <ShapeshiftProvider db={db}>
      <Notes />
    </ShapeshiftProvider>,
  );
  onTestFinished(() => root.unmount());
  await expect.poll(() => container.firstChild, PATIENTLY).toBeTruthy();
  const input = container.firstChild as HTMLTextAreaElement;
  /** Presses a key, as a browser would: past React's own setter, and then the event. */
  const press = async (key: string, at = input.selectionStart) => {
    const text = input.value.slice(0, at) + key + input.value.slice(at);
    Reflect.set(HTMLTextAreaElement.prototype, "value", text, input);
    input.setSelectionRange(at + 1, at + 1);
    input.dispatchEvent(new Event("input", { bubbles: true }));
    await new Promise((resolve) => setTimeout(resolve));
  };
  return { db, input, press };
}

async function publish() {
  const rules = join(scratchDir(), "006-rules.yaml");
  writeFileSync(rules, "version: 6\nsteps: [{ alter: inspections.notes, merge: text }]");
  await cluster.migrate("publish", MIGRATIONS, rules);
  return rules;
}

test("two people type in the same notes, and neither loses a character or their place", async () => {
  const rules = await publish();
  const [ana, bo] = [await typist(rules), await typist(rules)];
  const [first, second] = ["worn right through, replace it", "runs hot, and rattles at start"];

  // A page has one focus, which is Bo's. Ana types earlier in the text, so his place keeps moving.
  bo.input.focus();
  bo.input.setSelectionRange("Seal: . Pump: ".length, "Seal: . Pump: ".length);
  for (let i = 0; i < first.length; i++) {
    await ana.press(first[i], "Seal: ".length + i);
    await bo.press(second[i]);
    if (i % 4 === 3) await Promise.all([ana.db.synced(), bo.db.synced()]);
  }
  const want = `Seal: ${first}. Pump: ${second}.`;
  await expect.poll(() => [ana.input.value, bo.input.value], PATIENTLY).toEqual([want, want]);
  expect(bo.input.selectionStart).toBe(want.length - 1);
  expect([...ana.db.conflicts, ...bo.db.conflicts]).toEqual([]);
});

test("a word that is being composed is not disturbed, and the other's change comes afterwards", async () => {
  const [rules, spaces] = [await publish(), ["north:composing"]];
  const [ana, bo] = [await typist(rules, spaces), await typist(rules, spaces)];
  const sync = async () => {
    for (const { db } of [ana, bo, ana]) await db.synced();
  };
  ana.input.dispatchEvent(new Event("compositionstart", { bubbles: true }));
  for (const [i, letter] of [..."worn"].entries()) {
    await ana.press(letter, "Seal: ".length + i);
    await sync();
    const { inspections } = bo.db.space(spaces[0]);
    if (i === 0) await inspections.update("i", { notes: "Seal: w. Pump: hot." });
    await sync();
    expect(ana.input.value).toBe(`Seal: ${"worn".slice(0, i + 1)}. Pump: .`);
  }
  ana.input.dispatchEvent(new Event("compositionend", { bubbles: true }));
  const want = "Seal: worn. Pump: hot.";
  await expect.poll(() => [ana.input.value, bo.input.value], PATIENTLY).toEqual([want, want]);
  expect([...ana.db.conflicts, ...bo.db.conflicts]).toEqual([]);
});

test.each([{ value: "Another job's notes" }, { readOnly: true }])(
  "a word that the browser drops for %j holds back no change",
  async (change) => {
    const [rules, spaces] = [await publish(), [`north:${Object.keys(change)[0]}`]];
    const [ana, bo] = [await typist(rules, spaces), await typist(rules, spaces)];
    ana.input.dispatchEvent(new Event("compositionstart", { bubbles: true }));
    await ana.press("w", 0);
    Object.assign(ana.input, change);
    await bo.db.space(spaces[0]).inspections.update("i", { title: "Cancelled" });
    const { inspections } = ana.db.space(spaces[0]);
    await expect.poll(() => inspections.get("i").title, PATIENTLY).toBe("Cancelled");
  },
);

test.each([
  ["one two|", "one two| three"],
  ["one| two", "zero one| two"],
  ["one two|", "zero one two| three"],
  ["one two| three", "1 two| 3"],
  ["one two| three", "|"],
  ["one a|", "one about a|"],
  ["one a|", "zero one about a| two"],
  ["|one", "|zero one"],
])("the caret in %j moves to %j", (before, after) => {
  const text = (marked: string) => marked.replace("|", "");
  expect(follow(before.indexOf("|"), text(before), text(after))).toBe(after.indexOf("|"));
});
