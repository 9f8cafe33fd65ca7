// One launch of an app, in a process of its own. It edits until it is killed or, with `drain`,
// syncs, reads and exits.
import { readFileSync } from "node:fs";
import { setTimeout as sleep } from "node:timers/promises";
import { getPath, now, random, setPath } from "../harness/basics.js";
import { open, sqlite } from "../harness/sdk.js";
import { mint } from "../harness/surface.js";
import { liftMarks, markOf, tagIn } from "../oracle/model.js";
import { collectionsAt, homeOf, worksAt } from "../oracle/museum.js";
import { recorder } from "./recorder.js";
import { chooseOp, chooseTag } from "./workload.js";

const STEERED_WITHIN_MS = 12_000;
const EDIT_GAP_MS = 30;
/** Short, so that tokens keep expiring in mid-sync. */
const TOKEN_SECONDS = 5;

const { dir, name, launch, version, urls, spaces, home, seed, hermit, drain, last } = JSON.parse(
  process.argv[2],
);
const record = recorder(dir, name);
const rng = random(`${seed}/${launch}`);
const key = readFileSync(`${dir}/key`);
const { schema } = await import(`${dir}/schema-${version}.mjs`);
const db = await open({
  url: urls,
  schema,
  spaces,
  home,
  storage: sqlite(`${dir}/${name}/app.db`),
  token: () => mint(key, { sub: name, spaces: { write: spaces } }, TOKEN_SECONDS),
  connect: !hermit,
});

const noted = new Set();
function noteRejections() {
  for (const { ops, code, reason, key } of db.rejected) {
    if (!noted.has(key)) record("verdict", { tag: tagIn(ops), status: "rejected", code, reason });
    noted.add(key);
  }
}

function look(space) {
  const collections = collectionsAt(version).map((each) => [each, db.space(space)[each].list()]);
  return liftMarks(version, Object.fromEntries(collections));
}

function read(space, since) {
  noteRejections();
  record("read", { space, version, since, last, view: look(space) });
}

async function syncAndRead() {
  const since = now();
  try {
    await db.synced();
    for (const space of spaces) read(space, since);
  } catch (error) {
    if (error.code !== "upgrade_required") throw error;
    record("shut out", { version, pending: db.pending.length });
    process.send("shut out");
  }
}

function fill(target, set = {}) {
  for (const [path, value] of Object.entries(set)) setPath(target, path, structuredClone(value));
  return target;
}

function perform(space, { op, kind, id, parent, set }) {
  const { list, collection, via } = homeOf(version, kind);
  if (list) {
    return space[worksAt(version)].update(parent, (draft) => {
      const items = draft[list];
      const index = items.findIndex((item) => (item.id ?? item) === id);
      if (op === "update") fill(items[index], set);
      else if (op === "delete") items.splice(index, 1);
      else
        items.splice(rng.below(items.length + 1), 0, kind === "keyword" ? id : fill({ id }, set));
    });
  }
  if (op === "create")
    return space[collection].create(fill(via ? { id, [via]: parent } : { id }, set));
  if (op === "update") return space[collection].update(id, (draft) => void fill(draft, set));
  return space[collection][op](id);
}

/** What the app shows in each field that an update sets. */
function baseOf(view, { op, kind, id, set }) {
  if (op !== "update") return undefined;
  const { list, collection } = homeOf(version, kind);
  const records = list ? view[worksAt(version)].flatMap((work) => work[list]) : view[collection];
  const shown = records.find((each) => each.id === id);
  return Object.fromEntries(Object.keys(set).map((path) => [path, getPath(shown, path)]));
}

const follow = (tag, { verdict }) => verdict.then((given) => record("verdict", { tag, ...given }));

async function edit(n) {
  const space = rng.pick(spaces);
  const view = look(space);
  // The first edit creates the launch's mark, which all the others need.
  const isFirst = !view.marks.some((mark) => mark.startsWith(`${launch}#`));
  const tag = isFirst ? `${launch}#${n}` : chooseTag(rng, launch, n);
  const op = chooseOp(rng, version, view, tag.replace("#", "-"));
  if (!op) return;
  record("edit", { tag, space, version, op, base: baseOf(view, op), marks: view.marks });
  try {
    const saved = await db.transact(space, (writer) => {
      perform(writer, op);
      writer[worksAt(version)].create(markOf(tag));
    });
    record("saved", { tag });
    void follow(tag, saved);
  } catch (error) {
    record("refused", { tag, detail: `${JSON.stringify(op)} was refused: ${error.message}` });
  }
}

async function work() {
  let syncing;
  for (let n = 1; ; n++) {
    void edit(n);
    if (rng.chance(0.05)) read(rng.pick(spaces));
    if (rng.chance(0.1)) syncing ??= syncAndRead().then(() => (syncing = undefined));
    if (!hermit && rng.chance(0.01)) db.disconnect();
    if (!hermit && rng.chance(0.03)) db.connect();
    await sleep(rng.below(EDIT_GAP_MS));
  }
}

const tags = (edits) => edits.map(({ ops }) => tagIn(ops));
record("launch", { version, pending: tags(db.pending), rejected: tags(db.rejected) });
for (const pending of db.pending) void follow(tagIn(pending.ops), pending);
process.on("disconnect", () => process.exit());
if (drain) {
  await syncAndRead();
  // A device at work is seldom idle for long enough to be steered. So its first launch waits for that, and the next ones remember the node.
  if (home && launch.endsWith(".1")) await sleep(STEERED_WITHIN_MS);
  await db.close();
  process.disconnect();
} else {
  process.send("open");
  await work();
}
