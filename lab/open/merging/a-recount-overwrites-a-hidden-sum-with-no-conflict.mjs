// The rules hide a sum from Ana, so it reads as unset while the office has 900 in it. Offline, she recounts it to 5, and then gets a supervisor's token. A typed figure would have a conflict,
// but the recount replaces the 900 and nobody is told (P12). CONTROL=1 has her miss the 900 by being offline, and not by a rule. Written by a model.
import fs from "node:fs";
import { CONTROL, World, play, show } from "./lib/world.mjs";
await play(async () => {
  const w = await World.start([
    `{create: jobs, fields: {title: string, cost: {type: int, merge: sum}}}`,
  ]);
  fs.writeFileSync(
    `${w.dir}/r.yaml`,
    show({
      version: 1,
      scopes: [{ collection: "jobs", match: "all" }],
      hide: [{ collection: "jobs", fields: ["cost"], unless: 'auth.role == "supervisor"' }],
    }),
  );
  w.cli("rules", "publish", `${w.dir}/r.yaml`);
  const become = (role) =>
    w.tokens.set(
      "ana",
      w.run(
        "token",
        "--key",
        w.key,
        "--subject",
        "ana",
        "--write-part",
        "g:*",
        "--claim",
        `role=${role}`,
      ),
    );
  const book = () => w.post(1, { op: "update", collection: "jobs", id: "j", set: { cost: 900 } });
  await w.create(1, "jobs", "j", { title: "Leak" });
  if (!CONTROL) await book();
  become(CONTROL ? "supervisor" : "technician");
  const ana = await w.device("ana", 1);
  if (CONTROL) await book();
  await ana.s.jobs.recount("j", "cost", 5);
  become("supervisor");
  await ana.launch();
  await w.settle();
  const { cost } = await w.get(1, "jobs", "j"),
    conflicts = (await w.conflicts(1)).length;
  return {
    ok: cost !== 5 || conflicts > 0 || ana.told.length > 0,
    expected: "the 900 to stay, or a conflict",
    came: `${cost} with ${conflicts} conflicts`,
  };
});
