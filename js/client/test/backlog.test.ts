// Work that is done for each edit must not grow with the queue, or a backlog costs its square.

import { expect, onTestFinished, test, vi } from "vitest";
import { SightBuilder } from "../src/replica/sight.js";
import { Rows } from "../src/store/rows.js";
import { launch } from "./support/device.js";
import { scripted, verdicts } from "./support/script.js";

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
