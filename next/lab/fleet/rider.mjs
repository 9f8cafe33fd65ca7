// One client of the TypeScript SDK, steered by rider.go: a line of JSON in, a line of JSON out.
import { createInterface } from "node:readline";
import { pathToFileURL } from "node:url";

let db, space;
const verdicts = [];

const requests = {
  async open({ sdk, url, token, schema, space: name }) {
    const load = (module) => import(pathToFileURL(`${sdk}/dist/${module}.js`));
    const [{ open }, { memory }] = await Promise.all([load("index"), load("storage/memory")]);
    db = await open({ url, token, schema, storage: memory(), spaces: [name] });
    space = db.space(name);
    await db.synced();
    db.disconnect();
  },

  async update({ op, online }) {
    if (online && db.status === "offline") db.connect();
    if (!space[op.collection].get(op.id)) return;
    const edit = await space[op.collection].update(op.id, op.set);
    verdicts.push(edit.verdict);
  },

  async settle() {
    db.connect();
    return Promise.all(verdicts);
  },

  async list(collection) {
    await db.synced();
    return space[collection].list();
  },
};

for await (const line of createInterface({ input: process.stdin })) {
  const request = JSON.parse(line);
  console.log(JSON.stringify((await requests[request.do](request.with)) ?? null));
}
process.exit();
