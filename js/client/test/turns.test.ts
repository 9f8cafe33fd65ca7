// What one user's download, sign-out or look-up must not do to another user of the tablet, or take from another cluster.

import { readFileSync } from "node:fs";
import { join } from "node:path";
import { expect, test, vi } from "vitest";
import { NOBODY, type Conflict } from "../src/lens/index.js";
import { memory } from "../src/storage/memory.js";
import { sqlite } from "../src/storage/sqlite.js";
import { lookUp } from "../src/sync/look-up.js";
import { launch, scratchDir, tokenFor } from "./support/device.js";
import { close, CREATE, op, page, pass, scripted, verdicts } from "./support/script.js";
import { step } from "./support/jobs.js";

const MARK = 2 ** 52;

/** A tablet that has Ana's part, which is one record. */
async function anasTablet(storage = memory()) {
  const server = scripted();
  const device = await launch(1, { ...server.options, storage, token: tokenFor("ana") });
  const connect = async (subject: string, epoch = 1) => {
    device.db.setToken(tokenFor(subject));
    await pass();
    const line = server.lines.at(-1)!;
    await line.emit("open");
    await line.welcome({ subject, epoch });
    return line;
  };
  const line = await connect("ana");
  await line.say(page({ a: "Hers" }, { cursor: 1, time: MARK + 1 }));
  return { ...device, connect, line };
}

function conflictOf(author: string, title: string) {
  const { table, writes } = op(CREATE, "a", { title });
  const side = (stamp: object) => ({ stamp: { ...NOBODY, ...stamp }, sets: writes });
  const lost = side({ subject: "office", author: "desk", position: 1 });
  const won = side({ subject: "ana", author, position: 2, op: { writer: 7, seq: 1, index: 0 } });
  return [{ table, id: "a" }, { kind: 0, item: "", lost, won } as unknown as Conflict] as const;
}

test.each([false, true])(
  "another user's download brings its conflicts only once it ends: %s",
  async (ends) => {
    const { db, connect } = await anasTablet();
    const conflicts = [[...conflictOf(db.author, "Secret")]] as never;
    const sues = await connect("sue");
    await sues.say(page({ a: "All of it" }, { resume: "1", conflicts }));
    if (ends) await sues.say(step({ first: false, cursor: 2 }));
    else await connect("ana");
    expect(db.conflicts.length).toBe(+ends);
  },
);

test("a sign-out spares the applied edits of a colleague whose part its copy has replaced", async () => {
  const { db, inspections, connect, line } = await anasTablet();
  await inspections.update("a", { title: "A day's work" });
  await pass();
  await line.say(
    verdicts([{ through: 2 }]),
    page({ a: "A day's work" }, { cursor: 2, time: MARK + 2 }, 2),
  );
  await (await connect("bo")).say(page({ b: "His" }, { cursor: 3, time: MARK + 3 }, 3));
  await db.signOut({ remove: true });
  await (await connect("ana")).say(close("restored", { epoch: 2 }));
  await pass(1000);
  expect(db.pending.length).toBe(1);
});

test("a sign-out takes the user's unfinished download out of the file", async () => {
  const file = join(scratchDir(), "tablet.db");
  const { db, connect } = await anasTablet(sqlite(file));
  await (await connect("sue")).say(page({ s: "Only for supervisors" }, { resume: "1" }));
  const closed = vi.fn();
  const done = db.signOut({ remove: true }).then(() => db.close());
  void done.then(closed);
  await vi.waitFor(() => expect(closed).toHaveBeenCalled(), 30_000); // which also moves the fake clock
  expect(readFileSync(file, "latin1")).not.toContain("Only for supervisors");
});

test("a look-up takes no answer from another cluster", async () => {
  const ask = (cluster: number) => {
    const fetch = async () =>
      Response.json({ id: "a" }, { headers: { "Shapeshift-Cluster": "7" } });
    const caller = { urls: ["http://a"], fetch, version: 1, cluster, token: async () => "" };
    return lookUp(caller, ["north:crew", "records", "jobs", "a"], "");
  };
  expect(await ask(7)).toEqual({ id: "a" });
  await expect(ask(8)).rejects.toMatchObject({ code: "offline" });
});
