// Written by a model. Two forms that were opened on one job each take 5 from its sum. The second save is listed as `maybe_repeated`, and Ana retries it, as the guide says.
// The sum is right, but a conflict opens although nobody else has written. CONTROL=1 has the second form opened after the first save.
import { CONTROL, create, finish, must, start } from "./lib/world.mjs";

const n = await start(["{create: jobs, fields: {stock: {type: int, merge: sum}}}"]);
await n.edit(1, create("jobs", "j", { stock: 50 }));
const ana = await n.device("ana"),
  copy = () => ({ ...ana.s.jobs.get("j") }),
  take = (shown) => ana.s.jobs.update(shown, { ...shown, stock: shown.stock - 5 });
const [first, second] = [copy(), copy()];
await take(first);
await ana.sync();
await take(CONTROL ? copy() : second);
await ana.sync();
if (!CONTROL) {
  must(ana.db.rejected[0]?.code === "maybe_repeated", "the second save was not listed");
  await ana.db.rejected[0].retry();
  await ana.sync();
}
const [{ stock }, open] = [await n.record("jobs", "j"), (await n.conflicts()).length];
finish(stock === 40 && !open, "40 and no conflict", `${stock}, with ${open} conflicts`);
