// Promised (docs/moves.md): a device shows one copy of a moved record, and shows it with all of its own edits.
//
// Ana changes a job. It moves to another of her spaces, and a second job takes its id in the first.
// Her device shows the moved job without her change.
import assert from "node:assert";
import { knownBug, SPACE, World } from "./world.js";

knownBug(
  "a pending edit shows on its moved record, although another has taken that id",
  async () => {
    const w = await World.start([`{create: jobs, fields: {name: string, note: string}}`]);
    const create = (name) => ({ op: "create", collection: "jobs", id: "j", set: { name } });
    await w.post(1, create("first"));
    const ana = await w.device(1, [SPACE, "g:other"]);

    // An edit of a version that is not published holds up her queue, so that the news comes before the verdict.
    w.write(2, `{add: jobs.rank, type: int}`);
    await ana.off().launch(await w.schema(2));
    await ana.s.jobs.create({ id: "other", rank: 1 });
    await ana.launch(await w.schema(1));
    await ana.s.jobs.update("j", { note: "leaks" });
    const { left } = await w.http("records/jobs/j/move?version=1", { to: "g:other" });
    await w.post(1, create("second"), { seen: left });
    // She hears from the first space before the second.
    const { spaces } = ana.options;
    ana.online = true;
    ana.options.spaces = [SPACE];
    await ana.launch();
    await new Promise((come) =>
      ana.s.jobs.watchOne("j", (job) => job?.name === "second" && come()),
    );
    ana.options.spaces = spaces;
    await ana.launch();
    const { jobs } = ana.db.space("g:other");
    await new Promise((come) => jobs.watchOne("j", (job) => job && come()));
    assert.equal(jobs.get("j").note, "leaks", "the moved job is shown without her note");
  },
);
