// What the checks of the upgrade share. They use the migrations and rules of lab/released.
import fs from "node:fs";
import net from "node:net";
import { scratch, sha256, sleep, World } from "../released/drive.mjs";
import { op } from "../released/fixture.mjs";
import { canonical, differences, ops, pick } from "../released/observe.mjs";
import story from "../released/story.mjs";

/** The binary of release 0.1. */
export const OLD = process.env.SHAPESHIFT_OLD_BIN;
export const SPACES = ["north:crew", "south:crew", "east:crew"];
/** With this, a leader looks for unfinished erasures and files ten times a second. */
export const PROMPT = ["--erase-within", "36s"];

export { op };
export const add = (id, bolts, set, base) =>
  op("update", id, { bolts, ...set }, { bolts: 0, ...base });
export const recordAt = (space, id, action = "") =>
  `spaces/${space}/records/inspections/${id}${action}?version=3`;

/** The first rule refuses all but Sue's "done". The second cannot judge a priority of 0, unless it is mended. */
export function publishRules(w, isMended = false) {
  const rule = (name, field, allow) => ({
    name,
    collection: "inspections",
    on: "update",
    fields: [field],
    allow,
  });
  const rules = [
    rule(
      "approval",
      "status",
      'after.status != "done" || auth.role == "supervisor"',
    ),
    rule(
      "urgency",
      "priority",
      isMended ? "after.priority >= 0" : "100 / after.priority > 0",
    ),
  ];
  w.command(
    "rules",
    "publish",
    w.text("rules.yaml", JSON.stringify({ version: 5, rules })),
  );
}

export function publish(w) {
  w.command(
    "migrate",
    "publish",
    ...[1, 2, 3, 4, 5].map((v) =>
      w.text(`migrations/00${v}.yaml`, story.migrations[v]),
    ),
  );
  publishRules(w);
}

export const amend = (w, factor) =>
  w.command(
    "migrate",
    "amend",
    w.text(
      "migrations/005.yaml",
      story.migrations[5].replaceAll("7.0", factor),
    ),
  );

/** A world in an empty folder. A single node needs only one port, which the kernel picks. */
export async function newWorld(port) {
  const server = net.createServer();
  await new Promise((done) => server.listen(0, "127.0.0.1", done));
  port ??= server.address().port - 1;
  await new Promise((done) => server.close(done));
  return new World({ ...story, port }, scratch());
}

export function copy(from, to) {
  fs.rmSync(to, { recursive: true, force: true });
  fs.cpSync(from, to, { recursive: true });
}

/** Every view, conflict, kept edit, erasure and file that a cluster shows. */
export async function snapshot(w) {
  const all = {};
  for (const space of SPACES) {
    for (const version of [1, 3, 4, 5]) {
      for (const collection of story.collections[version])
        for (const deleted of [false, true])
          for (const record of await w.pages(
            `spaces/${space}/records/${collection}?version=${version}&deleted=${deleted}`,
            "records",
          ))
            all[
              `${record.inspection_id ?? record.id} ${space} v${version} ${deleted ? "deleted " : ""}${collection} ${record.id}`
            ] = record;
    }
    // Release 0.1 also lists a conflict in the spaces that its record has left, and has one for each field of an op.
    // An overwrite is compared by what to keep its lost side would change.
    for (const { kind, id, lost, won } of await w.pages(
      `spaces/${space}/conflicts?version=3`,
      "conflicts",
    )) {
      const record =
        all[`${id} ${space} v3 inspections ${id}`] ??
        all[`${id} ${space} v3 deleted inspections ${id}`];
      if (!record) continue;
      const changes = (all[
        `${id} ${space} ${kind} of ${lost.subject} ${lost.deviceTime} by ${won.subject} ${won.deviceTime}`
      ] ??= {});
      for (const [field, value] of Object.entries(
        kind === "overwrite" ? lost.set : {},
      ))
        if (differences(canonical(record[field]), canonical(value)).length > 0)
          changes[field] = value;
    }
    for (const kept of await w.pages(
      `spaces/${space}/rejections`,
      "rejections",
    ))
      if (!kept.reason.includes("when the cluster was upgraded"))
        (all[`${kept.ops?.[0]?.id} ${space} rejections`] ??= []).push({
          ...pick(kept, "subject version code rule"),
          reapplied: !!kept.reapplied,
          ops: ops(kept.ops),
        });
    for (const [name, hash] of Object.entries(w.notes.files)) {
      const reply = await w.http(`spaces/${space}/files/${hash}`);
      if (reply.status === 200)
        all[`${name} ${space} file`] = sha256(reply.bytes) === hash;
    }
  }
  for (const line of w.command("erase", "list").split("\n").filter(Boolean))
    all[`${JSON.parse(line).id} erased`] = true;
  return canonical(all);
}

/** Waits until a cluster shows what is expected. If it never does, returns how it differs. */
export async function settle(w, expected, narrow = (all) => all, seconds = 15) {
  for (const end = performance.now() + seconds * 1000; ; await sleep(100)) {
    const found = differences(narrow(expected), narrow(await snapshot(w)));
    if (found.length === 0 || performance.now() > end) return found;
  }
}
