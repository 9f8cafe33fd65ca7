// Promised (docs/revert.md): a revert undoes only one subject's work. That holds whichever device came back first after a restore.
import assert from "node:assert";
import { story, World } from "./world.js";

/** Each of two users writes in turn. After a restore they come back in the other order, and the edits of "bot" are reverted. */
async function play(setUp, ...turns) {
  const w = await World.start(
    [`{create: jobs, fields: {title: string, parts: {type: int, merge: sum}}}`],
    { auth: true },
  );
  await w.post(1, { op: "create", collection: "jobs", id: "j", set: { title: "New", parts: 10 } });
  for (const op of setUp) await w.post(1, { op, collection: "jobs", id: "j" });
  w.backup();
  for (const [subject, write] of turns) {
    const device = await w.device(1, undefined, w.token(subject, "--write", "*"));
    await write(device.s.jobs);
    await device.sync();
    device.off();
  }
  await w.restore();
  for (const device of w.devices.toReversed()) await device.sync();
  let isComplete = true;
  try {
    w.cli("revert", "--subject", "bot", "--since", "2020-01-01T00:00:00Z");
  } catch (error) {
    assert.match(error.stderr, /may still show/);
    isComplete = false;
  }
  return { ...(await w.get(1, "jobs", "j")), isComplete };
}

const set = (values) => (jobs) => jobs.update("j", values);

story("a record that the script restored keeps a colleague's later work", async () => {
  const restore = (jobs) => jobs.restore("j");
  const job = await play(["delete"], ["bot", restore], ["ana", set({ title: "Sealed" })]);
  assert.equal(job.title, "Sealed");
});

story("a figure that a colleague has typed stays", async () => {
  const job = await play([], ["bot", set({ parts: 500 })], ["ana", set({ parts: 12 })]);
  assert.equal(job.parts, 12);
});

story("the value that the script replaced comes back", async () => {
  const job = await play([], ["ana", set({ title: "Sealed" })], ["bot", set({ title: "x" })]);
  assert.deepEqual([job.title, job.isComplete], ["Sealed", true]);
});

story(
  "a revert that is repeated before a colleague returns gives her a conflict, and another run gives her value back",
  async () => {
    const w = await World.start(["{create: jobs, fields: {title: string}}"]);
    const write = (op, title, writer) =>
      w.post(1, { op, collection: "jobs", id: "j", set: { title } }, { writer });
    const revert = () =>
      w.cli("revert", "--subject", "", "--writer", "bot", "--since", "2020-01-01T00:00:00Z");
    await write("create", "New", "office");
    await write("update", "x", "bot");
    w.backup();
    revert();
    const ana = await w.device(1);
    await ana.s.jobs.update("j", { title: "Sealed" });
    await ana.sync();
    ana.off();
    await w.restore();
    revert();
    await ana.sync();
    assert.equal((await w.get(1, "jobs", "j")).title, "New");
    assert.equal(ana.db.conflicts.length, 1);
    assert.ok((await w.conflicts(1)).some(({ lost }) => lost.value === "Sealed"));
    revert();
    assert.equal((await w.get(1, "jobs", "j")).title, "Sealed");
  },
);
