// A fault at every commit of one story: a download in pages, edits, a rejection and a catch-up.

import { expect, test } from "vitest";
import type { Storage } from "../src/index.js";
import { memory } from "../src/storage/memory.js";
import { decodeLoggedEdit } from "../src/wire/edit.js";
import { type Change, type Outcome, type Run } from "../src/wire/frames.js";
import { intercept, launch } from "./support/device.js";
import { CREATE, change, op, page, scripted, verdicts, type Line } from "./support/script.js";

const IDS = ["1", "2", "refused", "4", "5"];
const SNAPSHOT_CURSOR = 10;

/** Decides edits by their numbers alone, as a shard does, and remembers every one. */
class Log {
  readonly ids: string[] = [];
  private readonly changes: Change[] = [change(11, [op(CREATE, "z", { title: "z" })])];
  private readonly decided = new Map<number, string[]>();

  /** Answers all that a connection has asked so far, one message at a time. */
  async serve(line: Line, state = { cursor: -1, pushes: 0 }) {
    if (state.cursor < 0) state.cursor = await this.greet(line);
    for (const { runs } of line.sent("push").slice(state.pushes)) {
      state.pushes++;
      await line.say(verdicts(runs.map((run) => this.decide(line, run))));
    }
    for (const each of this.changes.filter(({ position }) => position > state.cursor)) {
      await line.say(each);
    }
    await line.level((state.cursor = this.head));
    return state;
  }

  private get head(): number {
    return SNAPSHOT_CURSOR + this.changes.length;
  }

  private async greet(line: Line): Promise<number> {
    await line.welcome();
    const [{ cursor, resume }] = line.sent("follow");
    if (cursor > 0) return cursor;
    if (!resume) await line.say(page({ x: "x" }, { resume: "after x" }));
    await line.say(page({ y: "y" }, { first: false, cursor: SNAPSHOT_CURSOR }));
    return SNAPSHOT_CURSOR;
  }

  private decide(line: Line, run: Run): Partial<Outcome> {
    const decided = this.decided.get(run.writer) ?? [];
    this.decided.set(run.writer, decided);
    const rejections: Outcome["rejections"] = [];
    for (const [i, body] of run.edits.entries()) {
      const [seq, { id }] = [run.seq + i, decodeLoggedEdit(body).ops[0]];
      if (id === "refused") rejections.push({ seq, count: 1, code: "forbidden", reason: "no" });
      if (seq > decided.length) {
        decided[seq - 1] = id;
        this.ids.push(id);
        const results = id === "refused" ? [{ code: "forbidden" }] : [];
        this.changes.push({ ...line.echo({ ...run, seq, edits: [body] }, this.head + 1), results });
      }
      expect(decided[seq - 1], "a number was used for two edits").toBe(id);
    }
    return { through: this.head, rejections };
  }
}

/** Plays the story until its end or a fault, and returns the ids whose calls resolved. */
async function play(storage: Storage, log: Log): Promise<string[]> {
  const server = scripted();
  const saved: string[] = [];
  const device = await launch(1, { storage, ...server.options }).catch(() => undefined);
  if (!device) return saved;
  const line = await server.accept();
  let state;
  for (const [i, id] of IDS.entries()) {
    await device.inspections.create({ id, title: id }).then(
      () => saved.push(id),
      () => {},
    );
    if (i % 2 === 1 && !line.closed) state = await log.serve(line, state);
  }
  await device.db.close();
  return saved;
}

async function checkAfterRelaunch(storage: Storage, log: Log, saved: string[], unsure: boolean) {
  const server = scripted();
  const { db, inspections } = await launch(5, { storage, ...server.options });
  const shown = () => inspections.list().map(({ id }) => id);
  const applied = (ids: string[]) => ids.filter((id) => id !== "refused");
  expect(shown()).toEqual(expect.arrayContaining(applied(saved)));
  expect(shown().includes("x"), "half a snapshot is on show").toBe(shown().includes("y"));

  await log.serve(await server.accept());
  expect([db.status, db.pending]).toEqual(["synced", []]);
  expect(log.ids).toEqual(
    IDS.filter((id) => saved.includes(id) || (unsure && log.ids.includes(id))),
  );
  expect(shown()).toEqual([...applied(log.ids), "x", "y", "z"]);
  expect(db.rejected).toHaveLength(log.ids.includes("refused") ? 1 : 0);
  await db.close();
}

test.each([
  { fault: "a kill just before", written: false, fatal: true },
  { fault: "a kill just after", written: true, fatal: true },
  { fault: "full storage at", written: false, fatal: false },
  { fault: "an error from a storage that did make", written: true, fatal: false },
])("$fault each commit loses no edit, and applies none twice", async ({ written, fatal }) => {
  let target = 0;
  // The last round is the first whose story ends before the fault.
  for (let struck = true; struck; target++) {
    let commits = 0;
    const [storage, log] = [memory(), new Log()];
    const faulty = intercept(storage, async (commit) => {
      const n = commits++;
      if (n < target || (n > target && !fatal)) return commit();
      if (n === target && written) await commit();
      throw new Error("fault");
    });
    const saved = await play(faulty, log);
    struck = commits > target;
    await checkAfterRelaunch(storage, log, saved, written);
  }
  expect(target).toBeGreaterThan(15);
});

test("edits built on one that could not be saved fail with it", async () => {
  let full = false;
  const storage = intercept(memory(), (commit) =>
    full ? Promise.reject(new Error("full")) : commit(),
  );
  const { db, inspections } = await launch(1, { storage });
  const counts: number[] = [];
  inspections.watch({}, (records) => counts.push(records.length));
  full = true;
  const calls = [
    inspections.create({ id: "a", title: "A" }),
    inspections.update("a", { notes: "" }),
  ];
  const failure = { status: "rejected", reason: { code: "storage" } };
  expect(await Promise.allSettled(calls)).toMatchObject([failure, failure]);
  expect([counts, db.pending]).toEqual([[0, 1, 1, 0], []]);
});
