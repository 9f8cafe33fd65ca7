// K14, X22. Two people count 300 where the form shows 500, and save the form as the guide says. CONTROL=1 calls `recount`.
import { CONTROL, create, finish, refusal, start } from "./lib/world.mjs";

const n = await start(["{create: bins, fields: {stock: {type: int, merge: sum}}}"]);
await n.edit(1, create("bins", "b", { stock: 500 }));
const people = [await n.device("ana"), await n.device("bo")];
let refused;
for (const { s } of people)
  refused ??= await refusal(() => {
    const shown = s.bins.get("b");
    return CONTROL
      ? s.bins.recount("b", "stock", 300)
      : s.bins.update(shown, { ...shown, stock: 300 });
  });
await n.settle();
const { stock } = await n.record("bins", "b"),
  told = people[0].told + people[1].told;
finish(
  stock === 300 || told > 0 || !!refused,
  "300, a conflict or a refusal",
  `${stock}, with ${told} conflicts or rejections`,
);
