// What a technician waits for, on the real clients, with every answer checked. lab/bench/README.md has the options.
// The cluster is at version 5. The device runs version 3, and the crew writes at version 1.

import assert from "node:assert/strict";
import { execFileSync } from "node:child_process";
import fs from "node:fs";
import { createRequire } from "node:module";
import path from "node:path";
import { pathToFileURL } from "node:url";
import { digest } from "./app.mjs";
import { launcher } from "./devices.mjs";
import { startNode } from "./node.mjs";
import {
  BINARY,
  dir,
  MIGRATIONS,
  options,
  peer,
  PEERS,
  SPACE,
  times,
} from "./settings.mjs";
import { standIn } from "./stand-in.mjs";
import {
  crewEdit,
  firstPage,
  inspection,
  ownEdit,
  random,
  seed,
  words,
} from "./work.mjs";

/** So many of the device's edits are made one at a time, on its first page, and timed. */
const SINGLY = 21;

const schemas = {};
for (const version of [3, 5]) {
  execFileSync(
    BINARY,
    [
      "gen",
      "--migrations",
      MIGRATIONS,
      "--version",
      `${version}`,
      "--out",
      `${dir}/v${version}.mjs`,
    ],
    { stdio: "pipe" },
  );
  schemas[version] = (
    await import(pathToFileURL(`${dir}/v${version}.mjs`))
  ).schema;
}

async function story(client, launch, size, slowdown) {
  const [records, own, missed] = size.split("/").map(Number),
    home = fs.mkdtempSync(`${dir}/device-`);
  const isOurs = [
    "sqlite",
    "encrypted",
    "indexeddb",
    "worker",
    "go",
    "kotlin",
  ].includes(client);
  const server = isOurs
    ? await startNode()
    : await standIn(
        client.startsWith("powersync") && createRequire(peer("x"))("bson"),
      );
  seed(+options.seed);
  const all = times(records, inspection),
    model = new Map(all.map((r) => [r.id, { ...r }]));
  function apply(edits) {
    for (const [id, set] of edits) Object.assign(model.get(id), set);
    return edits;
  }
  async function step(label, kind, pending, more = {}) {
    const wanted =
      options.steps === "all" || options.steps.split(",").includes(label);
    if (!wanted && kind === "open") return;
    const { version = 3 } = more,
      page = firstPage(model).map((r) => r.title),
      before = server.cpu();
    const profile = label === options["profile-step"] ? options.profile : "";
    const task = {
      client,
      step: kind,
      url: server.url,
      space: SPACE,
      file: `${home}/store`,
      sdk: options.sdk,
      peers: PEERS,
      slowdown: wanted ? slowdown : 1,
      schema: schemas[version],
      version,
      page,
      profile,
      ...more,
    };
    const row = {
      client,
      size,
      slowed: `${slowdown}x`,
      step: more.sdk ? `${label} ${path.basename(more.sdk)}` : label,
    };
    try {
      const {
        page: shown,
        pending: left,
        digest: sum,
        ...figures
      } = await launch(task);
      assert.deepEqual(
        shown,
        page,
        `${client}: the page is wrong after "${label}"`,
      );
      assert.equal(
        left,
        pending,
        `${client}: ${left} edits are pending, rejected or in conflict after "${label}"`,
      );
      if (more.digest)
        assert.equal(
          sum,
          digest(model.values()),
          `${client}: some record is wrong after "${label}"`,
        );
      Object.assign(
        row,
        figures,
        kind === "return" && { serverCpu: server.cpu() - before },
      );
    } catch (error) {
      if (error.message === "too slow")
        console.log(
          client.padEnd(14),
          size.padEnd(18),
          row.slowed,
          label.padEnd(20),
          `not done in ${(row.over = options.limit)} s`,
        );
      throw error;
    } finally {
      if (wanted && options.json)
        fs.appendFileSync(options.json, `${JSON.stringify(row)}\n`);
    }
    const figures = Object.entries(row)
      .filter(([, v]) => Number.isFinite(v))
      .map(([k, v]) => `${k} ${v < 10 ? v.toFixed(1) : Math.round(v)}`);
    if (wanted)
      console.log(
        client.padEnd(14),
        size.padEnd(18),
        row.slowed,
        row.step.padEnd(20),
        figures.join("  "),
      );
  }
  try {
    await server.create(all);
    await step("download", "download", 0);
    await step("cold open", "open", 0);
    await step("open and list all", "open", 0, { listsAll: true });
    const shown = firstPage(model);
    const edits = times(own, (n) =>
      n < SINGLY
        ? [shown[n].id, { notes: words(20) }]
        : [all[random(records)].id, ownEdit(n)],
    );
    await step("save", "work", own, { edits: apply(edits), singly: SINGLY });
    await step("open with backlog", "open", own);
    await server.update(
      apply(times(missed, () => [all[random(records)].id, crewEdit()])),
    );
    const copies = options.compare && fs.mkdtempSync(`${dir}/copies-`);
    for (const sdk of options.compare
      ? times(+options.rounds, () => options.compare.split(",")).flat()
      : []) {
      await server.rewind(home, copies);
      await server.update([[all[0].id, { inspector: sdk }]]); // so that the node has read the space again
      await step("return", "return", 0, { digest: true, sdk });
    }
    if (options.compare) return fs.rmSync(copies, { recursive: true });
    await step("return", "return", 0, { digest: true });
    assert.equal(
      digest(await server.all()),
      digest(model.values()),
      `${client}: some record is wrong on the server`,
    );
    await step("open after return", "open", 0);
    await step("open after upgrade", "open", 0, { version: 5 });
  } catch (error) {
    if (error.message !== "too slow") throw error;
  } finally {
    await server.stop();
    fs.rmSync(home, { recursive: true, force: true, maxRetries: 9 });
  }
}

const launchers = {};
for (const client of options.clients.split(","))
  launchers[client] = await launcher(client);
if (options["server-cores"])
  execFileSync("taskset", ["-apc", options["server-cores"], `${process.pid}`]);
console.log("Times are in ms. A case is records / own edits / missed edits.");
for (let round = 0; round < (options.compare ? 1 : options.rounds); round++)
  for (const slowdown of options.slowdown.split(",").map(Number))
    for (const size of options.cases.split(","))
      for (const [client, launch] of Object.entries(launchers))
        await story(client, launch, size, slowdown);
console.log(
  `Every answer was right. It took ${Math.round(performance.now() / 1000)} s.`,
);
process.exit(0);
