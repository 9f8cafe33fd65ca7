// Cases that the checks in lab/ have found, each reduced to a few steps.

import { expect, test } from "vitest";
import { memory } from "../src/storage/memory.js";
import { shapeshift } from "./support/cluster.js";
import { crew } from "./support/crew.js";
import { launch, SPACE } from "./support/device.js";

test("a job does not lose an entity in silence to a delete that had not seen it", async () => {
  const { ana, newApp } = await crew(
    { status: "open" },
    "{extract: jobs, key: status, into: statuses, reference: status_id}",
  );
  const cy = await newApp();
  await cy.db.synced();
  cy.db.disconnect();
  const { statuses } = cy.db.space(SPACE);
  await statuses.delete("open");
  await ana.jobs.create({ id: "k", status: "open" });
  await ana.db.synced();
  cy.db.connect();
  await cy.db.synced();
  expect([statuses.get("open"), cy.db.conflicts.length]).not.toEqual([undefined, 0]);
});

test("a create from before a restore does not take a newer record from the other side of a partition", async () => {
  const { cluster, ana, schemaOf, backUp } = await crew(
    { status: "open" },
    `{partition: jobs, into: alarms, where: 'status == "alarm"'}, {remove: alarms.status}`,
  );
  const restore = await backUp();
  for (let hours = 1; hours <= 3; hours++) await ana.jobs.update("j", { hours });
  await ana.db.synced();
  const app = { schema: schemaOf(2), storage: memory() };
  const before = await launch(2, { url: cluster.url, ...app });
  await before.db.synced();
  before.db.disconnect();
  await before.db.space(SPACE).alarms.create({ id: "k" });
  await before.db.close();

  const reopen = await restore();
  const bo = await reopen("bo");
  await bo.jobs.create({ id: "k", status: "open" }); // at a position that the lost history had passed
  await bo.db.synced();
  const { db } = await launch(2, { url: reopen.url, ...app });
  await db.synced();
  expect(db.rejected.map(({ code }) => code)).toEqual(["id_taken"]);
  expect(db.space(SPACE).jobs.get("k").status).toBe("open");
});

test("a pending change to a sum in a coarser unit keeps the remainder on show", async () => {
  const { cluster, schemaOf } = await crew(
    { hours: 29 },
    "{convert: jobs.hours, to: {days: int}, up: hours / 8, down: days * 8}",
  );
  const device = { url: cluster.url, storage: memory() };
  const newer = await launch(2, { ...device, schema: schemaOf(2) });
  await newer.db.synced();
  newer.db.disconnect();
  await newer.jobs.update("j", { days: -1 }); // the hours that are left would round to 0 days
  expect(newer.jobs.get("j").days).toBe(-1);
  await newer.jobs.update("j", { days: 4 });
  await newer.db.close();
  const older = await launch(1, { ...device, schema: schemaOf(1), connect: false });
  expect(older.jobs.get("j").hours).toBe(37);
});

test("a figure that was typed after a refusal is in no doubt once an admin has applied the refused edit", async () => {
  const { cluster, ana } = await crew({ hours: 10 });
  const post = (path: string, body: object) =>
    fetch(`${cluster.url}/v1/admin/${path}`, { method: "POST", body: JSON.stringify(body) });
  const publish = (rules: string) =>
    post("rules/publish", {
      file: { name: "r.yaml", source: `{version: 1, rules: [${rules}]}` },
    });
  await publish("{name: few, collection: jobs, valid: hours < 50}");
  await ana.jobs.update("j", { hours: 60 });
  await ana.db.synced();
  ana.db.disconnect();
  await ana.jobs.update("j", { hours: 12 });
  await publish("");
  await post(`spaces/${SPACE}/rejections/2/apply`, {});
  ana.db.connect();
  await ana.db.synced();
  expect([ana.jobs.get("j").hours, ana.db.conflicts.length]).toEqual([62, 0]);
  expect(ana.db.rejected).toMatchObject([{ reapplied: true }]);
  await ana.db.rejected[0].retry();
  expect(ana.jobs.get("j").hours).toBe(62);
  await ana.db.synced();
  expect([ana.jobs.get("j").hours, ana.db.rejected, ana.db.pending]).toEqual([62, [], []]);
});

/** Ana adds 5 hours to the job "j", in an edit that also changes a job which is then erased. */
async function editBesideAnErasure(isSentFirst: boolean) {
  const { cluster, ana, backUp } = await crew({ hours: 10 });
  await ana.jobs.create({ id: "gone" });
  await ana.db.synced();
  const restore = await backUp();
  if (!isSentFirst) ana.db.disconnect();
  await ana.db.transact(SPACE, ({ jobs }) => {
    jobs.update("gone", { status: "secret" });
    jobs.update("j", { hours: 15 });
  });
  if (isSentFirst) await ana.db.synced();
  const erase = (url: string) =>
    shapeshift("erase", "record", SPACE, "jobs", "gone", "--version", "1", "--url", url);
  await erase(cluster.url);
  ana.db.connect();
  await ana.db.synced();
  return { ana, restore, erase };
}

test("an edit that is rejected for an erased record keeps the values of its other records", async () => {
  const { ana } = await editBesideAnErasure(false);
  const [{ code, ops }] = ana.db.rejected;
  expect([code, ops[1].set]).toEqual(["record_erased", { hours: 15 }]);
  expect(JSON.stringify(ops)).not.toContain("secret");
});

test("an applied edit returns after a restore, though one of its records has been erased", async () => {
  const { restore, erase } = await editBesideAnErasure(true);
  const reopen = await restore();
  await erase(reopen.url);
  const { jobs, db } = await reopen("ana");
  expect([jobs.get("j").hours, jobs.get("gone"), db.rejected]).toEqual([15, undefined, []]);
});

test("a second job with one id conflicts with its author's first, which a restore has brought back", async () => {
  const { cluster, schemaOf, ana, backUp } = await crew({ status: "first" });
  const restore = await backUp();
  // Ana's own device would send its move again after the restore.
  const office = await launch(1, { url: cluster.url, schema: schemaOf(1) });
  await office.jobs.move("j", "south:crew-1");
  await office.db.close();
  await ana.db.synced();
  ana.db.disconnect();
  await ana.jobs.create({ id: "j", status: "second" });
  const { db } = await (await restore())("ana");
  expect(db.conflicts.map(({ lost, won }) => [lost.value, won.value])).toEqual([
    ["first", "second"],
  ]);
});

test("a sum that starts from a formula counts each lost edit once, in whatever order they return", async () => {
  const { cluster, schemaOf, backUp } = await crew(
    { hours: 78 },
    "{add: jobs.spare, type: int, from: hours, merge: sum}",
  );
  const restore = await backUp();
  const apps = [0, 1].map(() => ({ schema: schemaOf(2), storage: memory() }));
  for (const [i, spare] of [86, 88].entries()) {
    const { db, jobs } = await launch(2, { url: cluster.url, ...apps[i] });
    await db.synced();
    await jobs.update("j", { spare });
    await db.synced();
    await db.close();
  }
  const { url } = await restore();
  const shown = [];
  for (const app of apps.toReversed()) {
    const { db, jobs } = await launch(2, { url, ...app });
    await db.synced();
    shown.push(jobs.get("j").spare);
  }
  expect(shown).toEqual([80, 88]);
});

test("a job and its child stay together on a device that has yet to download one space after a restore", async () => {
  const { cluster, schemaOf, backUp } = await crew(
    {},
    "{create: photos, fields: {job: {type: ref, to: jobs, on_delete: cascade}}}",
  );
  const [restore, away] = [await backUp(), "south:crew-1"];
  const app = { schema: schemaOf(2), storage: memory(), spaces: [SPACE, away] };
  const before = await launch(2, { url: cluster.url, ...app });
  await before.db.synced();
  await before.jobs.move("j", away);
  await before.db.space(away).photos.create({ job: "j" });
  await before.db.synced();
  await before.db.close();

  const { url } = await restore();
  await shapeshift("space", "quarantine", away, "--url", url); // so that its download lags
  const { db, jobs } = await launch(2, { url, ...app });
  await new Promise((resolve) => jobs.watchOne("j", (job) => job && resolve(job)));
  expect(db.space(away).photos.count()).toBe(db.space(away).jobs.count());
});
