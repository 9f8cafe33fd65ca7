// The HTTP callers: two clerks who edit and move tickets, readers, a follower of each space's
// changes, and a bulk writer whose load makes the nodes fold their logs into pages.

import { randomBytes } from "node:crypto";
import { Caller } from "./http.js";
import { dice, jsonLines, now, range, recorder, sha256, sleep, tokenFor } from "./util.js";
import * as workload from "./workload.js";

const { choose, DEVICES, firstSpace, isRough, plain, SECRET, SPACES, stampIn, TICKETS, valuesFor } =
  workload;
const { dir, urls, seed, ...told } = JSON.parse(process.argv[2]);
process.on("message", (message) => Object.assign(told, message));
process.on("disconnect", () => process.exit());
const record = recorder(`${dir}/events/callers.ndjson`);
const caller = (sub) => new Caller(urls, tokenFor(dir, sub, { spaces: { write: ["*"] } }), sub);
const lastSeenIn = new Map(TICKETS.map((id) => [id, firstSpace(id)]));

/** Reads a ticket wherever it is now. Returns nothing if it is deleted. */
async function find(http, id, version) {
  for (let space = lastSeenIn.get(id); ;) {
    const answer = await http.call(`/v1/spaces/${space}/records/tickets/${id}?version=${version}`);
    const { began, status, json, cursor } = answer;
    if (status === 200) {
      lastSeenIn.set(id, space);
      record("read", { began, space, id, version, view: plain(version, json) });
      return { space, ticket: json, cursor };
    }
    if (!json?.movedTo) return void record("absent", { began, space, id, status, json });
    space = json.movedTo;
  }
}

async function upload(http, space, random) {
  const bytes = randomBytes(1 + random.below(60_000));
  const path = `/v1/spaces/${space}/files/${sha256(bytes)}/upload?type=image/png`;
  const { ref, stored } = await http.ok(path, bytes);
  if (!stored) throw new Error(`a whole file was not stored: ${path}`);
  return ref;
}

async function clerk(w) {
  const http = caller(`user${w}`);
  const random = dice(`${seed}/${w}`);
  for (let n = 1; !told.stop; n++) {
    const id = random.pick(TICKETS);
    const version = Math.min(told.newest, 2 + random.below(2));
    const found = await find(http, id, version);
    if (!found) continue;
    const { space, ticket, cursor } = found;
    await sleep(random.below(60));
    if (random.chance(0.08)) {
      const move = { id, from: space, to: random.pick(SPACES.filter((to) => to !== space)) };
      record("moving", move);
      const path = `/v1/spaces/${space}/records/tickets/${id}/move?version=${version}`;
      const { status, json } = await http.call(path, { to: move.to });
      record(status === 200 ? "moved" : "not-moved", { ...move, cause: json });
    }
    const head = { w, n, version, id };
    const { edit, wantsPhoto, wantsScan } = choose(random, head, plain(version, ticket), {});
    if (wantsPhoto) edit.photo = await upload(http, space, random);
    if (wantsScan) edit.scan = await upload(http, space, random);
    Object.assign(edit, head, { space });
    const set = valuesFor(version, ticket, edit);
    const base = Object.fromEntries(Object.keys(set).map((field) => [field, ticket[field]]));
    const ops = [{ op: "update", collection: "tickets", id, set, base }];
    if (edit.label) {
      const step = { op: "create", id: edit.label, set: { label: edit.label, scan: edit.scan } };
      if (version < 3) ops.push({ ...step, collection: "tickets.steps", parent: id });
      else ops.push({ ...step, collection: "steps", set: { ...step.set, ticket_id: id } });
    }
    record("edit", edit);
    record("saved", { w, n });
    const [{ seq, ...verdict }] = await http.write(space, version, [{ ops, seen: cursor }]);
    record("verdict", { w, n, ...verdict });
    if (!random.chance(0.1)) continue;
    const repeat = { version, writer: http.writer, edits: [{ seq, ops, seen: cursor }] };
    const { verdicts } = await http.ok(`/v1/spaces/${space}/edits`, repeat);
    record("verdict", { w, n, ...verdicts[0] });
  }
}

async function reader(i) {
  const http = caller(`reader${i}`);
  const random = dice(`${seed}/reader${i}`);
  for (; !told.stop; await sleep(30)) {
    await find(http, random.pick(TICKETS), 2 + random.below(told.newest - 1));
  }
}

async function follower(space) {
  const http = caller("follower");
  const deleted = new Set();
  for (let after = "", last = false; !last; await sleep(500)) {
    last = told.finish;
    const path = `/v1/spaces/${space}/changes?version=2&follow=false${after}`;
    const { status, bytes, json } = await http.call(path, undefined, { timeoutMs: 60_000 });
    if (status !== 200) return record("feed-ended", { space, status, json });
    for (const { cursor, position, ops, movedFrom, subject } of jsonLines(bytes.toString())) {
      after = `&after=${encodeURIComponent(cursor)}`;
      const stamp = movedFrom ? undefined : stampIn(ops);
      record("change", {
        space,
        position,
        subject,
        stamp,
        deleted: stamp ? undefined : [...deleted],
      });
      for (const { op, id, collection } of ops) {
        if (collection !== "tickets" || !isRough(id) || op === "update") continue;
        if (op === "delete") deleted.add(id);
        else deleted.delete(id);
      }
    }
  }
}

/** Also measures P14: it gives up on a node after 3 s, as a device does on a silent one. */
async function bulk(space) {
  const http = caller(`bulk-${space}`);
  for (let count = 0; !told.stop; await sleep(400)) {
    const edits = range(40).map(() => {
      const set = { text: randomBytes(100).toString("hex") };
      return { ops: [{ op: "create", collection: "pings", id: `p${count++}`, set }] };
    });
    const began = now();
    const verdicts = await http.write(space, 2, edits, { timeoutMs: 3000 });
    const applied = verdicts.filter((verdict) => verdict.status === "applied").length;
    record("bulk", { began, space, sent: edits.length, applied });
  }
}

/** Creates tickets, lets devices find them, moves them, and erases them by way of any of their spaces. */
async function eraser() {
  const http = new Caller(urls, tokenFor(dir, "eraser", { scope: "shapeshift:admin" }), "eraser");
  const random = dice(`${seed}/eraser`);
  const photos = [];
  for (let i = 0; told.erase && !told.stop; i++) {
    const id = `x${i}`;
    const path = (space) => `/v1/spaces/${space}/records/tickets/${id}`;
    const spaces = [random.pick(SPACES)];
    const photo = await upload(http, spaces[0], random);
    const set = { title: SECRET, photo, steps: [{ label: SECRET }] };
    await http.edit(spaces[0], 2, { op: "create", collection: "tickets", id, set });
    for (let moves = random.below(4); moves >= 0; moves--) {
      await sleep(random.below(1500));
      const to = random.pick(SPACES.filter((space) => space !== spaces.at(-1)));
      if (moves > 0) await http.ok(`${path(spaces.at(-1))}/move?version=2`, { to });
      if (moves > 0) spaces.push(to);
    }
    await http.ok(`${path(random.pick(spaces))}/erase?version=2`, {});
    for (const space of spaces) {
      const read = await http.call(`${path(space)}?version=2`);
      const url = `/v1/spaces/${space}/files/${photo.slice(7, 71)}`;
      record("erased", { id, space, read: read.status, file: (await http.call(url)).status });
      photos.push({ id, space, url });
    }
  }
  for (const { url, ...photo } of photos) {
    record("long-erased", { ...photo, file: (await http.call(url)).status });
  }
}

const followers = Promise.all(SPACES.map(follower));
await Promise.all([
  clerk(DEVICES),
  clerk(DEVICES + 1),
  reader(0),
  reader(1),
  eraser(),
  ...SPACES.map(bulk),
]);
process.send("drained");
await followers;
process.exit();
