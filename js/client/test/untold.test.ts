// Cases in which a user is not told of what became of her work, or cannot have it back.

import { randomBytes } from "node:crypto";
import { writeFileSync } from "node:fs";
import { join } from "node:path";
import { describe, expect, test } from "vitest";
import { crew, items, texts } from "./support/crew.js";
import { scratchDir, SPACE, until } from "./support/device.js";

type Device = Awaited<ReturnType<typeof crew>>["ana"];

/** Ana's status is applied, and she goes offline. Bo's then overwrites it, unaware. */
async function overwrite(ana: Device, bo: Device) {
  bo.db.disconnect();
  await bo.jobs.update("j", { status: "done" });
  await ana.jobs.update("j", { status: "unsafe" });
  await ana.db.synced();
  ana.db.disconnect();
  await reconnect(bo);
}

async function reconnect({ db }: Device) {
  db.connect();
  await db.synced();
}

const SOUTH = "south:crew-1";

/** Has the log outgrow the space, so that Ana is sent its pages in place of what she has missed. */
async function outgrowLog({ db, jobs }: Device) {
  await jobs.create({ id: "busy" });
  for (let i = 0; i < 40; i++)
    await jobs.update("busy", { status: randomBytes(30_000).toString("base64") });
  await jobs.update("busy", { status: "" });
  await db.synced();
}

describe.each(["reads the log", "downloads afresh"])("a loser who %s is told", (how) => {
  async function comeBack(ana: Device, bo: Device) {
    if (how === "downloads afresh") {
      await outgrowLog(bo);
      await ana.db.leave(SPACE);
      await ana.db.follow(SPACE);
    }
    await reconnect(ana);
    const values = how === "reads the log" && { lost: { value: "unsafe" }, won: { value: "done" } };
    expect(ana.db.conflicts).toMatchObject([
      { id: "j", fields: ["status"], outcome: "lost", ...values },
    ]);
    return ana.db.conflicts[0];
  }

  test("even if the winner has kept his own side", async () => {
    const { ana, bo } = await crew({ status: "open" });
    await overwrite(ana, bo);
    await bo.db.conflicts[0].keep("won");
    await bo.db.synced();
    const notice = await comeBack(ana, bo);
    expect([ana.jobs.get("j").status, notice.settled, bo.db.conflicts]).toEqual(["done", true, []]);
    await notice.dismiss();
    await ana.db.leave(SPACE);
    await ana.db.follow(SPACE);
    await ana.db.synced();
    expect(ana.db.conflicts).toEqual([]);
  });

  test("even if the job has moved to a space that she does not follow", async () => {
    const { ana, bo } = await crew({ status: "open" });
    await overwrite(ana, bo);
    await bo.db.follow(SOUTH);
    await bo.jobs.move("j", SOUTH);
    const notice = await comeBack(ana, bo);
    expect([ana.jobs.get("j"), notice.settled, notice.space]).toEqual([
      undefined,
      undefined,
      SPACE,
    ]);
    await notice.keep("lost");
    for (const { db } of [ana, bo]) await db.synced();
    expect([bo.db.space(SOUTH).jobs.get("j").status, ana.db.conflicts]).toEqual(["unsafe", []]);
  });
});

describe("a winner", () => {
  test.each([false, true])("is told after the job has gone (afresh: %s)", async (afresh) => {
    const { ana, bo } = await crew({ status: "open" });
    await overwrite(ana, bo);
    bo.db.disconnect();
    await reconnect(ana);
    await ana.jobs.move("j", SOUTH);
    if (afresh) {
      await outgrowLog(ana);
      await bo.db.leave(SPACE);
      await bo.db.follow(SPACE);
    }
    await reconnect(bo);
    expect(bo.db.conflicts).toMatchObject([{ id: "j", fields: ["status"], outcome: "won" }]);
    await bo.db.conflicts[0].keep("lost");
    await bo.db.follow(SOUTH);
    await bo.db.synced();
    expect([bo.db.space(SOUTH).jobs.get("j").status, bo.db.conflicts]).toEqual(["unsafe", []]);
  });

  test.each(["won", "lost"] as const)(
    "who follows the job lists nothing once %s is kept",
    async (side) => {
      const { ana, bo } = await crew({ status: "open" });
      for (const { db } of [ana, bo]) await db.follow(SOUTH);
      await overwrite(ana, bo);
      await bo.jobs.move("j", SOUTH);
      await reconnect(ana);
      await ana.db.conflicts[0].keep(side);
      for (const { db } of [ana, bo]) await db.synced();
      expect(bo.db.conflicts).toEqual([]);
    },
  );
});

test("a loser who follows the job has its conflict once, and none when her side is kept", async () => {
  const { ana, bo } = await crew({ status: "open" });
  for (const { db } of [ana, bo]) await db.follow(SOUTH);
  await overwrite(ana, bo);
  await bo.jobs.move("j", SOUTH);
  await reconnect(ana);
  expect(ana.db.conflicts).toMatchObject([{ space: SOUTH }]);
  await bo.db.conflicts[0].keep("lost");
  for (const { db } of [bo, ana]) await db.synced();
  expect(ana.db.conflicts).toEqual([]);
});

test("a loser is told even if she loses only after the job has left her space", async () => {
  const { ana, bo } = await crew({ status: "open" });
  bo.db.disconnect();
  await bo.jobs.update("j", { status: "done" });
  await ana.jobs.update("j", { status: "unsafe" });
  await ana.jobs.move("j", SOUTH);
  await reconnect(bo);
  await until(ana.db, () => ana.db.conflicts.length > 0);
  expect(ana.db.conflicts).toMatchObject([{ id: "j", fields: ["status"] }]);
  await ana.db.conflicts[0].keep("lost");
  await ana.db.follow(SOUTH);
  await ana.db.synced();
  expect([ana.db.space(SOUTH).jobs.get("j").status, ana.db.conflicts]).toEqual(["unsafe", []]);
});

test("a late edit's author is told if it loses two moves later, and the old space's reads go on working", async () => {
  const { cluster, ana, bo, cy } = await crew({ status: "open" });
  for (const { db } of [bo, cy]) db.disconnect();
  await bo.jobs.update("j", { status: "unsafe" });
  await cy.jobs.update("j", { status: "done" });
  await ana.jobs.move("j", SOUTH);
  await reconnect(bo);
  await ana.db.follow(SOUTH);
  await ana.db.synced();
  await ana.db.space(SOUTH).jobs.move("j", "west:crew-1");
  await reconnect(cy);
  await until(bo.db, () => bo.db.conflicts.length > 0);
  expect([bo.db.conflicts, bo.jobs.list()]).toMatchObject([[{ id: "j" }], []]);
  const read = async (path: string) => {
    const answer = await fetch(`${cluster.url}/v1/spaces/${SPACE}/${path}?version=1`);
    expect(answer.status).toBe(200);
    return answer.text();
  };
  for (const path of ["log", "records/jobs", "conflicts"])
    expect(await read(path)).not.toContain("unsafe");
});

test("a program's addition of an item whose key a colleague has added unseen is no silent double", async () => {
  const { cluster, ana } = await crew(
    { parts: [] },
    "{extract: jobs.parts, into: parts, parent: job, key: text}",
  );
  const at = `${cluster.url}/v1/spaces/${SPACE}`;
  const { cursor } = await (await fetch(`${at}/records/jobs?version=2`)).json();
  await ana.jobs.update("j", { parts: items("seal") });
  await ana.db.synced();
  const ops = [{ op: "create", collection: "parts", id: "p", set: { job: "j", text: "seal" } }];
  const body = JSON.stringify({
    version: 2,
    writer: "office",
    edits: [{ seq: 1, seen: cursor, ops }],
  });
  await fetch(`${at}/edits`, { method: "POST", body });
  await ana.db.synced();
  expect([ana.jobs.get("j").parts.length, ana.db.conflicts.length]).not.toEqual([2, 0]);
});

test("to keep the lost side of a wrong guess takes a hidden value off the wrong item", async () => {
  const { ana, newApp } = await crew(
    { steps: items("valve", "seal") },
    "{add: jobs.steps.signature, type: string}",
  );
  const cy = await newApp();
  await cy.db.synced();
  await cy.jobs.update("j", (job) => void (job.steps[1].signature = "Cy"));
  for (const { db } of [cy, ana]) await db.synced();
  await ana.jobs.update("j", { steps: items("valve", "meter") });
  for (const { db } of [ana, cy]) await db.synced();
  await cy.db.conflicts[0].keep("lost");
  await cy.db.synced();
  expect(texts(cy.jobs.get("j").steps.filter(({ signature }) => signature))).toEqual(["seal"]);
});

test("a delete of an entity is rejected if it would hide a job that its user had not seen", async () => {
  const { ana, newApp } = await crew(
    { status: "open" },
    `{extract: jobs, key: status, into: statuses, reference: status_id}, {alter: jobs.status_id, on_delete: cascade}`,
  );
  const cy = await newApp();
  await cy.db.synced();
  cy.db.disconnect();
  const { statuses } = cy.db.space(SPACE);
  await statuses.delete("open");
  await ana.jobs.create({ id: "k", status: "open" });
  await ana.db.synced();
  await reconnect(cy);
  expect([statuses.get("open")?.id, cy.db.rejected.map((edit) => edit.code)]).toEqual([
    "open",
    ["record_in_use"],
  ]);
  await statuses.delete("open");
  await cy.db.synced();
  expect([statuses.get("open"), cy.db.rejected.length]).toEqual([undefined, 1]);
});

test("a program can read that it lost, even if the winner has kept her own side", async () => {
  const { cluster, ana } = await crew({ status: "open" });
  const at = `${cluster.url}/v1/spaces/${SPACE}`;
  ana.db.disconnect();
  await ana.jobs.update("j", { status: "done" });
  const ops = [
    {
      op: "update",
      collection: "jobs",
      id: "j",
      set: { status: "unsafe" },
      base: { status: "open" },
    },
  ];
  await fetch(`${at}/edits`, {
    method: "POST",
    body: JSON.stringify({ version: 1, writer: "office", edits: [{ seq: 1, ops }] }),
  });
  await reconnect(ana);
  await ana.db.conflicts[0].keep("won");
  await ana.db.synced();
  const { conflicts } = await (await fetch(`${at}/conflicts?version=1&writer=office`)).json();
  expect(conflicts).toMatchObject([{ id: "j", settled: true, lost: { author: "office" } }]);
});

test("a loser is told if an amendment undoes her keep, and the winner then keeps his side", async () => {
  const split = (separator: string) =>
    `{split: jobs.status, into: [valve, seal], separator: "${separator}"}`;
  const { cluster, ana, bo } = await crew({ status: "open, open" }, split(", "));
  bo.db.disconnect();
  await bo.jobs.update("j", { status: "done, open" });
  await ana.jobs.update("j", { status: "unsafe, worn" });
  for (const device of [ana, bo, ana]) await reconnect(device);
  await ana.db.conflicts[0].keep("lost");
  for (const { db } of [ana, bo]) await db.synced();
  ana.db.disconnect();
  const amendment = join(scratchDir(), "002.yaml");
  writeFileSync(amendment, `{version: 2, steps: [${split(";")}]}`);
  await cluster.migrate("amend", amendment);
  await until(bo.db, () => bo.db.conflicts.length > 0);
  await bo.db.conflicts[0].keep("won");
  for (const device of [bo, ana]) await reconnect(device);
  expect([ana.jobs.get("j").status, bo.db.conflicts]).toEqual(["done, open", []]);
  expect(ana.db.conflicts).toMatchObject([{ id: "j", outcome: "lost", settled: true }]);
});
