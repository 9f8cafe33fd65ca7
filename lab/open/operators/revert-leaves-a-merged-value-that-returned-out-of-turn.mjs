// After the backup Ana adds a part to a job's array, and a faulty app then sets that part's quantity to 999. The cluster is restored, and the
// faulty app reconnects before Ana, so the job reads as it did. The operator reverts the faulty app. The command lists the field as changed
// and fails, although nobody has written it since, and the quantity stays 999.
// VARIANT=text: the app cuts a word from Ana's new note. VARIANT=set: it puts back a tag that Ana has removed.
// With CONTROL=1 the devices return in the order of their edits. RELEASE names another built checkout. Written by a model.
import { CONTROL, finish, must, sleep } from "./lib/world.mjs";
import { restorable } from "./lib/restores.mjs";

const SPACE = "north:depot",
  steps = `  - create: jobs
    fields:
      parts: {type: array, of: {name: string, qty: int}}
      note: {type: string, merge: text}
      tags: {type: array, of: string, merge: set}
`;
const [field, work, damage] = {
  item: ["parts", (j) => j.parts.push({ name: "seal", qty: 2 }), (j) => (j.parts[1].qty = 999)],
  text: ["note", (j) => (j.note = "gas leak"), (j) => (j.note = "gas")],
  set: ["tags", (j) => j.tags.shift(), (j) => j.tags.push("safe")],
}[process.env.VARIANT ?? "item"];
const w = await restorable({ steps, release: process.env.RELEASE });
await w.c.create(SPACE, "j", {
  parts: [{ name: "valve", qty: 1 }],
  note: "nothing to report",
  tags: ["safe", "outdoors"],
});
const ana = await w.device("ana", [SPACE]),
  faulty = await w.device("faulty", [SPACE]),
  since = new Date().toISOString();
await w.backup();
const write = async (d, change) => {
  await w.sync(d);
  await w.applied(
    d,
    d.jobs(SPACE).update("j", (job) => void change(job)),
  );
};
const read = async () => JSON.stringify((await w.c.get(SPACE, "j")).json[field]);
await write(ana, work);
const sound = await read();
await write(faulty, damage);
const spoiled = await read();

await w.restore();
await w.sync(...(CONTROL ? [ana, faulty] : [faulty, ana]));
await w.settle();
must("the restore did not bring both edits back", (await read()) === spoiled);
const revert = await w.c.cli("revert", "--subject", "faulty", "--since", since);
await sleep(200);
const got = await read();
finish(
  got === sound,
  `expected ${sound}; it is ${got}, and the revert exited ${revert.code}: ${revert.out}`,
);
