// Work that is done for each edit must not grow with the queue, or a backlog costs its square.

import { expect, onTestFinished, test, vi } from "vitest";
import { SightBuilder } from "../src/replica/sight.js";
import { Rows } from "../src/store/rows.js";
import { Table } from "../src/store/table.js";
import { launch } from "./support/device.js";
import { change, op, page, pass, scripted, UPDATE, verdicts } from "./support/script.js";

const BACKLOG = 2000;

test("an edit, a verdict and a change each look at only a little of a backlog", async () => {
  const server = scripted();
  const { db, inspections } = await launch(1, server.options);
  const line = await server.accept();
  await line.welcome();
  await inspections.create({ title: "In flight" });
  await Promise.all(Array.from({ length: BACKLOG }, () => inspections.create({ title: "" })));
  db.subscribe(() => {});

  const [reads, listings] = [vi.spyOn(Rows.prototype, "get"), vi.spyOn(db, "pending", "get")];
  onTestFinished(() => void vi.restoreAllMocks());
  await inspections.create({ title: "One more" });
  await line.say(verdicts([{ through: 1 }]), line.echo(line.runs[0], 1));
  expect(listings).not.toHaveBeenCalled();
  expect(reads.mock.calls.length).toBeLessThan(BACKLOG / 5);
  expect(db.pending).toHaveLength(BACKLOG + 1);
});

test("a save looks at only a few of its record's pending edits", async () => {
  const { db, inspections } = await launch(1);
  await inspections.create({ id: "a", title: "Valve" });
  const edit = (_, i) => inspections.update("a", { [i % 3 ? "notes" : "title"]: `${i}` });
  await Promise.all(Array.from({ length: BACKLOG }, edit));
  const named = vi.spyOn(SightBuilder.prototype, "name");
  await inspections.update("a", { notes: "One more" });
  expect(named.mock.calls.length).toBeLessThan(10);
  expect(db.pending).toHaveLength(BACKLOG + 2);
});

test("a return reads each record only a few times, however long its edits wait for their feed", async () => {
  const [edits, missed] = [300, 100];
  const ids = Array.from({ length: edits }, (_, i) => `job-${1000 + i}`);
  const server = scripted();
  const { db, inspections } = await launch(1, server.options);
  let line = await server.accept();
  await line.welcome();
  await line.say(page(Object.fromEntries(ids.map((id) => [id, "Valve"])), { cursor: 1 }));
  db.disconnect();
  await Promise.all([pass(10), ...ids.map((id) => inspections.update(id, { notes: "Seen" }))]);
  db.connect();
  line = await server.accept();
  await line.welcome();
  await pass(10);

  const reads = vi.spyOn(Table.prototype, "get");
  const [run] = line.runs;
  await line.say(verdicts([{ through: 1 + missed + edits }]));
  for (let i = 0; i < missed; i++) {
    await line.say(change(2 + i, [op(UPDATE, ids[i], { title: "Pump" })]));
    await pass(10);
  }
  await line.say(line.echo(run, 2 + missed));
  await pass(100);
  expect(reads.mock.calls.length).toBeLessThan(5 * (edits + missed));
  expect(db.pending).toEqual([]);
  expect(inspections.list({ where: { title: "Pump", notes: "Seen" } })).toHaveLength(missed);
});
