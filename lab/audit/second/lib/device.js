// One tablet, as a process of its own so that it can be killed at any instruction.

import { randomBytes } from "node:crypto";
import { open, sqlite } from "../../harness/sdk.js";
import { dice, now, readEvents, recorder, sha256, sleep, tokenFor } from "./util.js";
import {
  choose,
  isDoomed,
  isRough,
  plain,
  SECRET,
  spacesOf,
  stampIn,
  valuesFor,
} from "./workload.js";

const { dir, w, version, urls, seed, launch, pauseMs, ...told } = JSON.parse(process.argv[2]);
process.on("message", (message) => Object.assign(told, message));
process.on("disconnect", () => process.exit());

const path = `${dir}/events/w${w}.ndjson`;
const earlier = readEvents(path).filter((event) => event.type === "edit");
let n = earlier.at(-1)?.n ?? 0;
const write = recorder(path);
const record = (type, event) => write(type, { w, version, launch, ...event });
const random = dice(`${seed}/${w}/${launch}`);
const spaces = told.spaces ?? spacesOf(w);

const db = await open({
  url: urls,
  schema: (await import(`${dir}/schema-${version}.mjs`)).schema,
  storage: sqlite(`${dir}/device-${w}/db`),
  spaces,
  token: () => tokenFor(dir, `user${w}`, { spaces: { write: spaces } }),
  onError: (error) => record("error", { error: error.stack }),
});

function watchVerdict(number, { verdict }) {
  verdict.then((value) => record("verdict", { n: number, ...value }));
}

function view(space, ticket) {
  const steps = ticket.steps ?? db.space(space).steps.list({ parent: ticket.id });
  return { space, id: ticket.id, view: plain(version, ticket, steps) };
}

const lasting = (space) => db.space(space).tickets.list({ where: ({ id }) => !isDoomed(id) });

const addFile = () => db.files.add(randomBytes(1 + random.below(60_000)), { type: "image/png" });

/** The files of this launch's edits that the server has not yet confirmed. */
const unconfirmed = new Set();

async function noteConfirmed() {
  const left = (await db.files.uploads()).map(({ ref }) => ref);
  for (const ref of unconfirmed) {
    if (!left.includes(ref) && unconfirmed.delete(ref)) record("confirmed", { ref });
  }
}

async function bury(tickets, id) {
  const key = `${w}/${launch}/${now()}`;
  record("deleting", { id, key });
  const { verdict } = await tickets.delete(id);
  verdict.then(() => record("delete-decided", { key }));
}

/** The ticket may have moved or been deleted since a form was opened. */
function notesOnShow(id) {
  const lists = spaces.flatMap((space) =>
    [false, true].map((deleted) => db.space(space).tickets.list({ deleted })),
  );
  const ticket = lists.flat().find((each) => each.id === id);
  return ticket && plain(version, ticket).notes;
}

/** Saves a form, which showed the ticket as `shown`. */
async function save(space, shown) {
  const { id } = shown;
  const head = { w, n: ++n, version, id };
  const { edit, wantsPhoto, wantsScan } = choose(random, head, plain(version, shown), told);
  if (wantsPhoto) edit.photo = await addFile();
  if (wantsScan) edit.scan = await addFile();
  Object.assign(edit, head, { space });
  const values = valuesFor(version, shown, edit);
  const { notes } = plain(version, { ...shown, ...values });
  // What the device shows of a text until it has the result.
  if (edit.word || edit.dropWord) edit.typed = { notes, over: notesOnShow(id) };
  const step = { label: edit.label, scan: edit.scan ?? null };
  if (edit.label && version < 3) values.steps = [...shown.steps, step];
  record("edit", edit);
  try {
    const saved = await db.transact(space, ({ tickets, steps }) => {
      tickets.update(shown, values);
      if (edit.label && version >= 3) steps.create({ ...step, ticket_id: id });
    });
    record("saved", { n: edit.n });
    watchVerdict(edit.n, saved);
    for (const ref of [edit.photo, edit.scan]) if (ref) unconfirmed.add(ref);
  } catch (error) {
    record("refused", { n: edit.n, code: error.code, error: error.message });
  }
}

const running = new Map();

/** Runs a slow call beside the edits, unless the last such call is still running. */
function inBackground(call) {
  const noteError = (error) => {
    if (error.code !== "upgrade_required") record("error", { error: error.stack });
  };
  return (...args) => {
    if (running.has(call)) return;
    const ended = call(...args).catch(noteError);
    running.set(call, ended);
    ended.finally(() => running.delete(call));
  };
}

const readAfterSync = inBackground(async () => {
  const began = now();
  await db.synced();
  const space = random.pick(spaces);
  for (const ticket of lasting(space)) record("read", { began, ...view(space, ticket) });
});

const move = inBackground(async (from, id) => {
  const to = random.pick(spaces.filter((space) => space !== from));
  record("moving", { id, from, to });
  try {
    await db.space(from).tickets.move(id, to);
    record("moved", { id, from, to });
  } catch (error) {
    if (!["refused", "record_missing", "record_deleted"].includes(error.code)) throw error;
    record("not-moved", { id, from, to, cause: error.cause });
  }
});

const fetchFile = inBackground(async (ref) => {
  try {
    const bytes = await db.files.bytes(ref, { timeoutMs: 2000 });
    record("fetched", { ref, hash: sha256(bytes) });
  } catch (error) {
    if (error.code !== "file_unavailable") throw error;
  }
});

for (const edit of db.pending) {
  const stamp = stampIn(edit.ops);
  if (stamp) watchVerdict(Number(stamp.split("/")[1]), edit);
}
let status;
db.subscribe(() => {
  if (status !== db.status) record("status", { status: (status = db.status) });
});

let form;
for (let backAt = 0; !told.stop; await sleep(random.below(2 * pauseMs))) {
  if (backAt && now() > backAt) {
    backAt = 0;
    db.connect();
  } else if (!backAt && random.chance(0.006)) {
    backAt = now() + random.below(10_000);
    db.disconnect();
  }
  await noteConfirmed();
  const space = random.pick(spaces);
  const { tickets } = db.space(space);
  const buried = random.pick(tickets.list({ deleted: true }));
  if (buried && random.chance(0.1)) await tickets.restore(buried.id);
  const ticket = random.pick(tickets.list());
  if (!ticket) continue;
  if (isDoomed(ticket.id)) {
    const title = random.chance(0.2) ? "breach" : SECRET;
    await tickets.update(ticket.id, { title, reading: `${SECRET} ${ticket.id} ${w} ${n}` });
    continue;
  }
  const shown = view(space, ticket);
  record("read", shown);
  if (isRough(ticket.id) && random.chance(0.03)) await bury(tickets, ticket.id);
  else if (random.chance(0.03)) move(space, ticket.id);
  else if (!form && random.chance(0.2)) form = { space, ticket };
  else if (form?.ticket.id !== ticket.id) await save(space, ticket);
  if (form && random.chance(0.1)) {
    await save(form.space, form.ticket);
    form = undefined;
  }
  if (random.chance(0.05)) readAfterSync();
  if (shown.view.photo) fetchFile(shown.view.photo);
}

db.connect();
await db.synced();
await db.files.uploaded();
await Promise.all(running.values());
record("drained", { rejected: db.rejected.map(({ ops, code }) => [stampIn(ops), code]) });
process.send("drained");
while (!told.finish) await sleep(50);
await db.synced();
const lists = { rejected: db.rejected.map((edit) => edit.ops), conflicts: db.conflicts };
record("final", {
  spaces,
  views: spaces.flatMap((space) =>
    db
      .space(space)
      .tickets.list()
      .map((ticket) => view(space, ticket)),
  ),
  holdsSecret: Object.keys(lists).filter((name) => JSON.stringify(lists[name]).includes(SECRET)),
  pings: spaces.map((space) => db.space(space).pings.count()),
  pending: db.pending.length,
  setAside: db.setAside.length,
  restores: db.details.restores,
});
await db.close();
process.exit();
