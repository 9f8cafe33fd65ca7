// The SDK's conformance program. It uses nothing of Node's or of a test runner's, so any engine can run it.

import { open, type Options, type Schema, type Storage, type Untyped } from "../../src/browser.js";
import { equal } from "../../src/base/data.js";
import { compile, Failure, measure, type Node, type Value } from "../../src/expr/index.js";
import { randomBytes } from "../../src/base/platform.js";
import { encrypted } from "../../src/storage/encrypted.js";
import { lazyArray, sortOnDemand } from "../../src/view/lazy.js";
import { Player } from "../support/player.js";

export interface Input {
  url: string;
  space: string;
  /** Fernhollow's versions 1 and 5. */
  schemas: Record<1 | 5, Schema>;
  expressions: Expression[];
  lenses: { name: string; steps: { want?: unknown }[] }[];
}

interface Expression {
  name: string;
  inputs: [name: string, type: string, value: Value][];
  value?: Value;
  fails?: true;
  tree: Node;
  steps: number;
}

export interface Report {
  checks: number;
  failures: string[];
}

const RECORDS = 1500;
const TEXT = "\ufeffPüree 🔧 \0 ".repeat(20);

/** `storage` returns the same storage for the same name. */
export async function run(input: Input, storage: (name: string) => Storage): Promise<Report> {
  const report: Report = { checks: 0, failures: [] };
  const check: Check = (what, got, want) => {
    report.checks++;
    if (equal(got, want)) return;
    report.failures.push(`${what}: got ${JSON.stringify(got)}, want ${JSON.stringify(want)}`);
  };
  for (const vector of input.expressions) checkExpression(vector, check);
  for (const { name, steps } of input.lenses) {
    const player = new Player();
    steps.forEach((step, i) => {
      if (player.asks(step)) check(`${name}, step ${i + 1}`, player.answer(step), step.want);
      else player.follow(step);
    });
  }
  await checkCommits(storage("commits"), check).catch((error) => check("commits", `${error}`, ""));
  await tellStory(input, storage, check).catch((error) =>
    check("the story", `${error} ${error.stack}`, "its end"),
  );
  return report;
}

type Check = (what: string, got: unknown, want: unknown) => void;

/** The engine itself must refuse a commit from an earlier revision, and make none of its writes. */
async function checkCommits(storage: Storage, check: Check): Promise<void> {
  const opened = await storage.open();
  const found: number[] = [];
  for (const [i, expected] of [0, 0, 1, 1, 0].entries())
    found.push(await opened.commit(expected, [["rows", `${i}`, {}]]));
  const { revision, rows } = await opened.load();
  check("commits", [found, revision, rows.map(([, key]) => key)], [[0, 1, 1, 2, 2], 2, ["0", "2"]]);
  await opened.close();
}

function checkExpression(
  { name, inputs, tree, value, fails, steps }: Expression,
  check: Check,
): void {
  const values = inputs.map(([, , each]) => each);
  try {
    check(name, compile(tree)(values), fails ? "a failure" : value);
  } catch (error) {
    check(name, error instanceof Failure ? "a failure" : `${error}`, fails ? "a failure" : value);
  }
  check(`the steps of ${name}`, measure(tree, values).steps, steps);
}

async function tellStory(input: Input, storage: (name: string) => Storage, check: Check) {
  const { url, space, schemas } = input;
  const launch = async (version: 1 | 5, storage: Storage, rest: Partial<Options<Untyped>> = {}) => {
    const db = await open({ url, storage, schema: schemas[version], spaces: [space], ...rest });
    return { db, inspections: db.space(space).inspections, photos: db.space(space).photos };
  };

  const old = await launch(1, storage("tablet"), { connect: false });
  const create = (i: number) =>
    old.inspections.create({
      id: `${i}`,
      title: `Valve ${i}`,
      address: `${i} Elm, York, YO1`,
      notes: TEXT,
    });
  await Promise.all(Array.from({ length: RECORDS }, (_, i) => create(i)));
  await old.inspections.update("7", (draft) => void draft.photos.push({ url: TEXT }));
  const picture = randomBytes(20_000);
  const file = await old.db.files.add(picture, { type: "image/png" });
  await old.inspections.update("9", { notes: file });
  await old.db.close();

  const tablet = await launch(5, storage("tablet"), { connect: false });
  check("pending edits after an upgrade", tablet.db.pending.length, RECORDS + 2);
  tablet.db.connect();
  await tablet.db.synced();
  await tablet.db.files.uploaded();

  const key = randomBytes(32);
  const office = await launch(5, encrypted(storage("office"), key));
  await office.db.synced();
  const query = { where: { "site.city": "York" }, orderBy: "-site.street", limit: 2 };
  const ids = (records: readonly { id: string }[]) => records.map(({ id }) => id);
  check("a query after a download", ids(office.inspections.list(query)), ["999", "998"]);
  check("text", office.photos.list({ parent: "7" })[0].url, TEXT);

  await office.db.files.prefetch([office.inspections.get("9").notes]);

  const shown = tablet.inspections.get("7");
  await office.inspections.update("7", { title: "Office", priority: 1 });
  for (const taken_at of ["2026-03-01T09:00:00.5Z", "2026-03-01T10:00:00+01:00"]) {
    await office.photos.create({ id: taken_at, inspection_id: "8", taken_at });
  }
  await office.db.synced();
  await tablet.db.synced();
  await tablet.inspections.update(shown, { ...shown, title: "Tablet" });
  await tablet.db.synced();
  check(
    "a conflict",
    tablet.db.conflicts.map(({ lost }) => lost.value),
    ["Office"],
  );
  check(
    "instants",
    tablet.photos.list({ parent: "8", orderBy: "taken_at" })[0].id.slice(-6),
    "+01:00",
  );

  const otherTab = await launch(1, storage("tablet"));
  await otherTab.inspections.delete("999");
  await otherTab.db.synced();
  await tablet.db.synced();
  check("another tab's edit", tablet.inspections.count(), RECORDS - 1);
  await office.db.synced();
  for (const { db } of [otherTab, tablet, office]) await db.close();

  const offline = await launch(1, encrypted(storage("office"), key), { connect: false });
  const { title, notes, address } = offline.inspections.get("7");
  check("a cold start", [title, notes, address], ["Tablet", TEXT, "7 Elm, York, YO1"]);
  check("a file", (await offline.db.files.bytes(file)).join(), picture.join());
  check("a count", offline.inspections.count(), RECORDS - 1);
  await offline.db.close();

  const long = lazyArray(
    3,
    sortOnDemand([3, 1, 2], (a, b) => a - b),
  );
  check("a long result", [long, Object.isFrozen(long)], [[1, 2, 3], true]);
}
