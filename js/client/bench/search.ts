// Text search over a large store on SQLite: `npm run bench-search -w client -- --records 500000`. Every answer is checked.

import assert from "node:assert/strict";
import { randomBytes, randomInt } from "node:crypto";
import { mkdtempSync, rmSync, statSync } from "node:fs";
import { tmpdir } from "node:os";
import { join } from "node:path";
import { monitorEventLoopDelay } from "node:perf_hooks";
import { setTimeout as sleep } from "node:timers/promises";
import { parseArgs } from "node:util";
import { open } from "../src/index.js";
import { prepareSearch, search } from "../src/search/index.js";
import { encrypted } from "../src/storage/encrypted.js";
import { sqlite } from "../src/storage/sqlite.js";
import { download } from "../test/support/download.js";
import { inline } from "../test/support/schemas.js";

const { values: options } = parseArgs({
  options: {
    records: { type: "string", default: "500000" },
    fields: { type: "string", default: "title,notes" },
    encrypted: { type: "boolean" },
  },
});
const SPACE = "north:assets";
const schema = inline("{create: assets, fields: {title: string, notes: string}}");
const fields = options.fields.split(",") as ("title" | "notes")[];
const dir = mkdtempSync(join(tmpdir(), "shapeshift-bench-"));
const file = join(dir, "tablet.db");
const storage = options.encrypted ? encrypted(sqlite(file), randomBytes(32)) : sqlite(file);
const launch = () => open({ schema, storage, spaces: [SPACE] });

const letter = () => String.fromCharCode(97 + randomInt(26));
const vocabulary = Array.from({ length: 20_000 }, () =>
  Array.from({ length: randomInt(4, 11) }, letter).join(""),
);
/** As in a language, the nth word is n times rarer than the first. */
const word = () => vocabulary[Math.floor(vocabulary.length ** Math.random()) - 1];
const sentence = (length: number) => Array.from({ length }, word).join(" ");

/** Stores the records, and returns the searches with what a plain scan finds. */
async function fill() {
  const records = Array.from({ length: Number(options.records) }, (_, i) => ({
    id: String(i).padStart(7, "0"),
    title: `${sentence(2)} ${randomInt(1e7, 1e8)}`,
    notes: sentence(randomInt(10, 70)),
  }));
  await (await launch()).close();
  await download(storage, SPACE, schema, records);
  const texts = {
    "a serial number": records[randomInt(records.length)].title.slice(-8),
    "a rare word": vocabulary[15_000],
    "a common word": vocabulary[3],
    "two words": `${vocabulary[200]} ${vocabulary[300]}`,
    "three letters": vocabulary[5000].slice(0, 3),
    "one letter": "m",
    "no match": "zzzzzzzzzzzz",
  };
  return Object.entries(texts).flatMap(([name, text]) => {
    const patterns = text.split(" ").map((each) => new RegExp(`\\b${each}`));
    const all = records.filter((r) => patterns.every((p) => fields.some((f) => p.test(r[f]))));
    return (["id", "title"] as const).map((orderBy) => {
      const page = all
        .map((record) => record[orderBy])
        .sort()
        .slice(0, 50);
      return { name: `${name} (${all.length}), by ${orderBy}`, text, orderBy, page };
    });
  });
}

function heldMB(): number {
  gc!();
  gc!();
  const { heapUsed, arrayBuffers } = process.memoryUsage();
  return Math.round((heapUsed + arrayBuffers) / 1e6);
}

async function measure(name: string, runs: number, work: () => Promise<unknown>) {
  const delays = monitorEventLoopDelay({ resolution: 1 });
  const times: number[] = [];
  delays.enable();
  for (await sleep(5); times.length < runs; await sleep(5)) {
    const start = performance.now();
    await work();
    times.push(Math.round(performance.now() - start));
  }
  delays.disable();
  console.log(`${name}: ${times.join(", ")} ms, block ${Math.round(delays.max / 1e6)}`);
}

try {
  const searches = await fill();
  for (const phase of ["build", "load"]) {
    console.log(`the file has ${Math.round(statSync(file).size / 1e6)} MB`);
    const db = await launch();
    const { assets } = db.space(SPACE);
    await sleep(3000); // for the check for damage that follows a launch
    const before = heldMB();
    await measure(phase, 1, () => prepareSearch(assets, { fields }));
    console.log(`the index holds ${heldMB() - before} MB`);
    for (const { name, text, orderBy, page } of phase === "load" ? searches : []) {
      await measure(name, 5, async () => {
        const found = await search(assets, text, { fields, orderBy, limit: 50 });
        assert.deepEqual(
          found.map((record) => record[orderBy]),
          page,
        );
      });
    }
    await db.close();
  }
} finally {
  rmSync(dir, { recursive: true });
}
