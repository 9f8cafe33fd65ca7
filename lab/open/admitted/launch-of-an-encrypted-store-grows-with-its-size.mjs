// Two tablets have encrypted stores, one with 1,000 records and one with 100,000. Each is launched six times, and shows its first page. The larger
// takes several times as long at best. With CONTROL=1 neither is encrypted. Written by a model.
import { randomBytes } from "node:crypto";
import { A, B, CONTROL, create, dir, finish, sdk, start } from "./lib/world.mjs";

const n = await start(["{create: jobs, fields: {notes: string}}"]),
  [{ sqlite }, { encrypted }] = await Promise.all(["storage/sqlite", "storage/encrypted"].map(sdk)),
  key = randomBytes(32);

/** Returns the milliseconds of the quickest launch of a tablet that has a space with so many records. */
async function quickest(space, count) {
  for (let i = 0; i < count; i += 500)
    await n.edit(
      1,
      Array.from({ length: 500 }, (_, k) =>
        create("jobs", `j${i + k}`, { notes: randomBytes(100).toString("hex") }),
      ),
      space,
    );
  const store = () => {
      const plain = sqlite(`${dir}/${count}.db`);
      return { storage: CONTROL ? plain : encrypted(plain, key) };
    },
    tablet = await n.device("ana", 1, [space], store()),
    times = [];
  for (let i = 0; i < 6; i++) {
    tablet.s.jobs.list({ limit: 50 });
    await tablet.db.close();
    const began = performance.now();
    await tablet.launch(store());
    tablet.s.jobs.list({ limit: 50 });
    times.push(performance.now() - began);
  }
  return Math.round(Math.min(...times));
}
const [small, large] = [await quickest(A, 1000), await quickest(B, 100_000)];
finish(large < 2 * small + 15, `about the ${small} ms of the small store`, `${large} ms`);
