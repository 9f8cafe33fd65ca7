// Asking the rules beforehand: the same verdicts as Go's, and as a real node's.

import { execFileSync } from "node:child_process";
import { writeFileSync } from "node:fs";
import { join } from "node:path";
import { expect, onTestFinished, test } from "vitest";
import { Catalog, missingRecord, Translator, type StoredRecord } from "../src/lens/index.js";
import { layOp } from "../src/replica/lay.js";
import { Pending } from "../src/replica/pending.js";
import { Book } from "../src/rules/book.js";
import { checkRules } from "../src/rules/index.js";
import { Judge } from "../src/rules/judge.js";
import { memory } from "../src/storage/memory.js";
import { shapeshift, startCluster } from "./support/cluster.js";
import { launch, scratchDir, SPACE } from "./support/device.js";
import { INCIDENT, MIGRATIONS } from "./support/schemas.js";
import { CREATE, DELETE, opOn, RESTORE, UPDATE } from "./support/script.js";

const KINDS = [undefined, CREATE, UPDATE, DELETE, RESTORE];
const WORDS = { rule_refused: "refused", rule_undecided: "held" };

test("every story and random history gets the verdicts that Go gives", () => {
  const histories = process.env.RULES_HISTORIES ?? "10";
  const tool = ["run", "./model/story/storytest/rulecases", `-histories=${histories}`];
  const cwd = join(import.meta.dirname, "../../..");
  const printed = execFileSync("go", tool, { cwd, encoding: "utf8", maxBuffer: 1 << 29 });
  for (const { name, steps } of JSON.parse(printed)) {
    const [entries, records, pending] = [[], new Map<string, StoredRecord>(), new Pending()];
    let book: Book;
    for (const { entry, rules, claims, admin, want, applied, ops, from } of steps) {
      if (entry) entries.push(entry);
      if (rules) {
        const catalog = new Catalog([...entries, rules]);
        book = new Book(catalog, new Translator(catalog.versions.values(), catalog.head));
      }
      if (!want) continue;
      const layer = pending.begin({ space: SPACE, version: from.Version, writer: 1, seq: 1 });
      for (const { kind, table, id, sets } of ops)
        pending.add(layer, opOn(KINDS[kind], table, id, sets));
      const judge = new Judge(
        book,
        { claims, admin },
        (table, id) => records.get(table + id),
        (table) => [...records.keys()].map((key) => key.slice(`${table}`.length)),
      );
      const objection = judge.edit(layer.parts);
      const got = objection ? `${WORDS[objection.code]} ${objection.rule}` : "allowed";
      expect(got, `${name}, edit ${from.Position}`).toBe(want);
      for (const part of applied ? layer.parts : []) {
        const key = part.op.table + part.op.id;
        records.set(key, records.get(key) ?? missingRecord());
        layOp(book.lenses, records.get(key), part);
      }
    }
  }
});

async function start(...flags: string[]) {
  const [key, file] = ["key", "rules.yaml"].map((name) => join(scratchDir(), name));
  await shapeshift("token", "keygen", key);
  const cluster = await startCluster(...flags, "--auth-key", key);
  onTestFinished(() => cluster.stop());
  const sign = (subject: string, ...flags: string[]) =>
    shapeshift("token", "--key", key, "--subject", subject, "--write", SPACE, ...flags);
  const admin = await sign("ops", "--admin");
  const run = (...args: string[]) => shapeshift(...args, "--url", cluster.url, "--token", admin);
  const publish = (rules: string, ...flags: string[]) => {
    writeFileSync(file, rules);
    return run("rules", "publish", file, ...flags);
  };
  return { url: cluster.url, sign, run, publish };
}

const APPROVAL = `version: 5
rules:
  - name: approve
    collection: inspections
    on: update
    fields: status
    allow: after.status != "done" || auth.role == "supervisor"
    message: Ask a supervisor`;

test("an old app asks beforehand, is refused all the same, and blocks nothing", async () => {
  const { url, sign, publish } = await start("--migrations", MIGRATIONS);
  const token = await sign("tom", "--claim", "role=technician");
  const { db, inspections } = await launch(1, { url, token });
  await inspections.create({ id: "a", title: "Valve", status: "closed" });
  await inspections.update("a", { status: "open" });
  await db.synced();
  expect(await publish(APPROVAL, "--dry-run")).toMatch(/Tried 2 recent edits.*allowed them all/s);
  await publish(APPROVAL);
  await db.synced();

  db.disconnect();
  const close = (tx: any) => tx.inspections.update("a", { status: "closed" });
  const objection = checkRules(db, token, SPACE, close)!;
  expect(objection).toMatchObject({ rule: "approve", message: "Ask a supervisor" });
  expect(checkRules(db, { role: "supervisor" }, SPACE, close)).toBeUndefined();
  expect([inspections.get("a").status, db.pending]).toEqual(["open", []]);

  const edits = [await db.transact(SPACE, close), await inspections.update("a", { notes: "n" })];
  db.connect();
  expect(await Promise.all(edits.map(({ verdict }) => verdict))).toEqual([
    { status: "rejected", code: objection.code, reason: objection.reason },
    { status: "applied" },
  ]);
  expect(inspections.get("a")).toMatchObject({ status: "open", notes: "n" });
});

test("to ask about a record that has gone gives an objection, since a list may still show it", async () => {
  const { db, inspections } = await launch(1);
  await inspections.create({ id: "kept", title: "Valve" });
  await inspections.create({ id: "deleted", title: "Pump" });
  await inspections.delete("deleted");
  const ask = (id: string, fields: object = { notes: "n" }) =>
    checkRules(db, {}, SPACE, (tx: any) => {
      tx.inspections.update("kept", { title: "Tap" });
      tx.inspections.update(id, fields);
    });
  expect(ask("deleted")).toMatchObject({ code: "record_deleted", rule: "" });
  expect(ask("missing")).toEqual({
    code: "record_missing",
    rule: "",
    reason: 'inspections "missing" is not on this device',
  });
  expect(() => ask("kept", { unknown: 1 })).toThrow(/unknown/);
  expect([inspections.get("kept").title, db.pending.length]).toEqual(["Valve", 3]);
});

test("a backlog that arrives after a rollback has broken a rule is applied once it is mended", async () => {
  const { url, sign, run, publish } = await start("--migrations", MIGRATIONS);
  await run("migrate", "publish", join(INCIDENT, "006-amended.yaml"));
  await publish("version: 6\nrules: [{name: risk, collection: inspections, valid: risk <= 100}]");
  const { db, inspections } = await launch(1, { url, token: await sign("tom"), connect: false });
  await inspections.create({ id: "a", title: "Valve", notes: "first" });
  await inspections.update("a", { notes: "second", photos: [{ url: "u" }] });
  await inspections.update("a", { notes: "third" });
  expect(await run("migrate", "rollback", "6")).toMatch("rule risk does not fit");

  db.connect();
  await db.synced();
  expect(db.rejected.map(({ code }) => code)).toEqual(Array(3).fill("rule_undecided"));
  expect(await run("rules", "status")).toMatch(/DOES NOT FIT.*Held in north:crew-12: 3/s);

  await publish("version: 5\nrules: []");
  await expect.poll(() => inspections.get("a")?.notes, { timeout: 60_000 }).toBe("third");
  await inspections.update("a", { title: "Valve 4" });
  await db.synced();
  expect(inspections.get("a")).toMatchObject({ title: "Valve 4", photos: [{ url: "u" }] });
  expect([db.conflicts, db.pending, db.rejected]).toEqual([[], [], []]);
});

test("held edits outlive a backup and a restore, and are applied once", async () => {
  const [former, restored] = [await start("--migrations", MIGRATIONS), await start()];
  const [storage, dir] = [memory(), scratchDir()];
  await former.publish(
    "version: 5\nrules: [{name: r, collection: inspections, valid: 6 / priority > 0}]",
  );
  const before = await launch(5, { url: former.url, token: await former.sign("tom"), storage });
  await before.inspections.create({ id: "a", title: "Valve", priority: 0 });
  await before.inspections.update("a", { notes: "second" });
  await before.db.synced();
  await before.db.close();
  await former.run("backup", dir);
  await restored.run("restore", dir);
  expect(await restored.run("rules", "status")).toMatch("Held in north:crew-12: 2");

  const token = await restored.sign("tom");
  const { db, inspections } = await launch(5, { url: restored.url, token, storage });
  await db.synced();
  expect(db.rejected).toHaveLength(2);
  await restored.publish("version: 5\nrules: []");
  await expect.poll(() => db.rejected, { timeout: 60_000 }).toEqual([]);
  expect(inspections.get("a")).toMatchObject({ title: "Valve", notes: "second" });
  const log = (await restored.run("log", SPACE, "--json")).split("\n");
  expect(log.filter((line) => /"second"/.test(line) && !/undecided/.test(line))).toHaveLength(1);
});
