// What the game has found, reduced to a few steps.

import assert from "node:assert/strict";
import fs from "node:fs";
import { tmpdir } from "node:os";
import { test, type TestContext } from "node:test";
import { discardUnlessFailed } from "../../harness/evidence.js";
import { Api } from "../../harness/api.ts";
import { Cluster } from "../../harness/cluster.ts";
import type { Row } from "../../harness/devices/device.ts";
import { loadSdk } from "../../harness/devices/load-sdk.js";
import { SdkDevice } from "../../harness/devices/sdk.ts";
import { findProduct } from "../../harness/product.js";
import { publishApp } from "./game.ts";

const [home, away] = ["a:crew", "b:crew"];

/** After a backup, a job moves to a contractor's space, and he changes it. */
async function contractorsEdit(t: TestContext) {
  const setting = {
    product: findProduct(),
    dir: fs.mkdtempSync(`${tmpdir()}/lifecycle-`),
    nodes: 1,
  };
  const cluster = await Cluster.start(setting);
  const [api, app] = [
    new Api(cluster.urls, cluster.adminToken),
    await publishApp(setting, cluster),
  ];
  const backup = `${setting.dir}/backup`;
  const options = {
    user: "cy",
    token: cluster.token("cy", [away]),
    urls: cluster.urls,
    spaces: [away],
    app,
  };
  const cy = await SdkDevice.open(await loadSdk(setting.product), options);
  t.after(async () => {
    await cy.close();
    await cluster.close();
    discardUnlessFailed(setting.dir);
  });

  const edits = [{ seq: 1, ops: [{ op: "create", collection: "jobs", id: "j" }] }];
  await api.must(`/v1/spaces/${home}/edits`, { version: 1, writer: "office", edits });
  await cluster.command("backup", backup);
  await api.must(`/v1/spaces/${home}/records/jobs/j/move?version=1`, { to: away });
  await cy.sync();
  const [shown] = (await cy.read())[away].jobs;
  const change = (job: Row) => void (job.tag = "op-1");
  await cy.save(away, [{ op: "update", collection: "jobs", shown, change }], "spread");
  const restore = async () => {
    await cluster.wipe();
    await cluster.command("restore", backup, "--keep-tokens");
  };
  return { api, cy, restore };
}

test("the server keeps a contractor's edit to a job whose move a restore undid", async (t) => {
  const { api, cy, restore } = await contractorsEdit(t);
  await cy.sync();
  await restore();
  await cy.sync();
  const logs = await Promise.all([home, away].map((space) => api.must(`/v1/spaces/${space}/log`)));
  assert.match(JSON.stringify(logs), /op-1/);
});

test("one sync takes an erased job's values from a contractor whose space has never had it", async (t) => {
  const { api, cy, restore } = await contractorsEdit(t);
  const note = { id: "n", job: "j", tag: "op-2" };
  await cy.save(away, [{ op: "create", collection: "notes", values: note }], "spread");
  await restore();
  await api.must(`/v1/spaces/${home}/records/jobs/j/erase?version=1`, { now: true });
  await cy.sync();
  const rejected = await cy.rejected();
  assert.equal(rejected.length, 2);
  assert.doesNotMatch(JSON.stringify(rejected), /op-\d/);
});
