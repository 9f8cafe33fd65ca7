// One device, with the TypeScript SDK on SQLite. It takes the commands of the harness's Go device, and some for forms and retries.
import { createInterface } from "node:readline";
import { pathToFileURL } from "node:url";
import { sdk } from "../lib.mjs";

const { open, sqlite } = await sdk(),
  clock = Date.now,
  forms = new Map();
let db;

// The commands give ops as the HTTP API takes them.
const apply = (tx, { op, collection, id, set }) =>
  op === "create" ? tx[collection].create({ id, ...set }) : tx[collection][op](id, set);
const commands = {
  async open({ schema, file, token, urls, spaces, skew }) {
    await db?.close();
    Date.now = () => clock() + skew;
    db = await open({
      url: urls,
      schema: (await import(pathToFileURL(schema))).schema,
      storage: sqlite(file),
      spaces,
      token,
      connect: false,
      onError: (e) => (console.error(e), process.exit(3)),
    });
  },
  connect: () => void db.connect(),
  disconnect: () => void db.disconnect(),
  async "catch-up"() {
    db.connect();
    const eager = setInterval(() => db.status === "offline" && db.connect(), 700);
    await db.synced().finally(() => clearInterval(eager));
  },
  read: ({ spaces: [space], collections }) => ({
    [space]: Object.fromEntries(collections.map((name) => [name, db.space(space)[name].list()])),
  }),
  save: async ({ space, ops }) =>
    void (await db.transact(space, (tx) => ops.forEach((op) => apply(tx, op)))),
  openForm: ({ space, job }) => void forms.set(job, db.space(space).jobs.get(job)),
  async saveForm({ space, ops: [{ id, set }] }) {
    await db.space(space).jobs.update(forms.get(id), { ...forms.get(id), ...set });
  },
  retry: async ({ mark }) =>
    void (await db.rejected.find((x) => JSON.stringify(x.ops).includes(`"${mark}"`))?.retry()),
  rejected: () =>
    db.rejected.map(({ code, reason, ops }) => ({ code, reason, ops: JSON.stringify(ops) })),
  conflicts: () =>
    db.conflicts.map(({ kind, collection, id, record, lost, won }) => ({
      kind,
      collection,
      id,
      record,
      lost,
      won,
    })),
};
for await (const line of createInterface(process.stdin)) {
  const command = JSON.parse(line);
  try {
    console.log(JSON.stringify({ id: command.id, answer: await commands[command.do](command) }));
  } catch (e) {
    console.log(JSON.stringify({ id: command.id, error: `${e.code}: ${e.stack}` }));
  }
}
process.exit(0);
