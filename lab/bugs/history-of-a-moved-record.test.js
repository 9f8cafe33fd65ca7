// Promised (P12): a value that has been overwritten can be read from the record's history. Each space that it has been in has a part.
import assert from "node:assert/strict";
import { spawnSync } from "node:child_process";
import { show, SPACE, story, World } from "./world.js";

const [SECOND, THIRD] = ["h:second", "i:third"];
const JOBS = "{create: jobs, fields: {title: string, tags: {type: list, of: {name: string}}}}";
const job = (op, set, id = "j") => ({ op, collection: "jobs", id, set });
const move = (w, space, to) => w.http("records/jobs/j/move?version=1", { to }, { space });
async function retitle(w, space, title) {
  const base = await w.http("records/jobs/j?version=1", undefined, { space });
  await w.post(1, { ...job("update", { title }), base }, { space, writer: title });
}
const history = (w, space, token, more = "") =>
  w.http(`records/jobs/j/history?version=1&departed=true${more}`, undefined, { space, token });
const written = ({ history }) =>
  history.map(({ written: { set } }) => set?.title ?? set?.name).filter(Boolean);

async function startWithJourney(options) {
  const w = await World.start([JOBS], options);
  await w.post(1, job("create", { title: "Boiler", tags: [{ id: "t", name: "gas" }] }));
  await w.post(1, job("create", { title: "Other", tags: [{ name: "wet" }] }, "k"));
  await retitle(w, SPACE, "Valve");
  await move(w, SPACE, SECOND);
  await retitle(w, SECOND, "Pump");
  await retitle(w, SECOND, "Seal");
  await move(w, SECOND, THIRD);
  await retitle(w, THIRD, "Pipe");
  return w;
}

story("a moved record's history names its former spaces, and each has its part", async () => {
  const w = await startWithJourney();
  const [first, second, third] = await Promise.all(
    [SPACE, SECOND, THIRD].map((s) => history(w, s)),
  );
  assert.deepEqual([third.formerSpaces, third.movedTo], [[SPACE, SECOND], undefined]);
  assert.deepEqual([first.movedTo, second.movedTo], [SECOND, THIRD]);
  assert.deepEqual([first, second, third].map(written), [
    ["Boiler", "gas", "Valve"],
    ["Pump", "Seal"],
    ["Pipe"],
  ]);
  const previous = ({ history }, title) =>
    history.find((event) => event.written.set?.title === title).previous.title;
  assert.deepEqual([previous(first, "Valve"), previous(second, "Seal")], ["Boiler", "Pump"]);
  assert.ok(![first, second, third].some(({ trimmed }) => trimmed));

  const unasked = await fetch(`${w.url}/v1/spaces/${SPACE}/records/jobs/j/history?version=1`);
  assert.deepEqual([unasked.status, (await unasked.json()).movedTo], [404, SECOND]);

  const paged = [];
  for (let after = "0"; after;) {
    const page = await history(w, SPACE, undefined, `&limit=1&after=${after}`);
    paged.push(...page.history);
    after = page.next;
  }
  assert.deepEqual(paged, first.history);
});

story("a space to which it has returned has both of its stays", async () => {
  const w = await startWithJourney();
  await move(w, THIRD, SPACE);
  await retitle(w, SPACE, "Home");
  const both = ["Boiler", "gas", "Valve", "Home"];
  const page = await history(w, SPACE);
  assert.deepEqual([written(page), page.formerSpaces], [both, [SECOND, THIRD]]);
  await move(w, SPACE, SECOND);
  assert.deepEqual(written(await history(w, SPACE)), both);
});

story("each part is only for those who may read its space", async () => {
  const w = await startWithJourney({ auth: true });
  const [old, recent] = [w.token("ana", "--read", SPACE), w.token("bo", "--read", THIRD)];
  assert.equal((await history(w, SPACE, recent)).code, "forbidden");
  assert.doesNotMatch(show(await history(w, THIRD, recent)), /Boiler|Pump/);
  assert.doesNotMatch(show(await history(w, SPACE, old)), /Pump|Seal|Pipe/);

  const run = (space, token) => {
    const args = ["space", "history", space, "jobs", "j", "--version=1", "--url", w.url];
    return spawnSync(w.node.spawnfile, [...args, "--token", token], { encoding: "utf8" });
  };
  const titles = (space, token) => run(space, token).stdout.match(/(?<="title":")\w+/g);
  for (const space of [SPACE, SECOND, THIRD])
    assert.deepEqual(titles(space, w.admin), ["Boiler", "Valve", "Pump", "Seal", "Pipe"]);
  assert.deepEqual(titles(SPACE, old), ["Boiler", "Valve"]);
  const both = w.token("cy", "--read", SPACE, "--read", THIRD);
  assert.deepEqual(titles(THIRD, both), ["Boiler", "Valve", "Pipe"]);
  assert.match(run(THIRD, both).stderr, /^warning: any edits in h:second are left out/);
  assert.deepEqual([run(THIRD, w.admin).stderr, run(SPACE, recent).status], ["", 1]);
});

story("no space has a part once the record is erased", async () => {
  const w = await startWithJourney();
  await w.http("records/jobs/j/erase?version=1", { now: true }, { space: THIRD });
  for (const space of [SPACE, SECOND, THIRD]) assert.equal(await history(w, space), undefined);
});

story("an item of an extracted array has a part where its record was", async () => {
  const w = await World.start([
    "{create: jobs, fields: {parts: {type: array, of: {id: string, name: string}}}}",
    "{extract: jobs.parts, into: parts, parent: job}",
  ]);
  await w.post(1, job("create", { parts: [{ id: "p", name: "nut" }] }));
  await w.post(2, { op: "update", collection: "parts", id: "p", set: { name: "bolt" } });
  await move(w, SPACE, SECOND);
  const read = (space) =>
    w.http("records/parts/p/history?version=2&departed=true", undefined, { space });
  assert.deepEqual((await read(SECOND)).formerSpaces, [SPACE]);
  const { history: events } = await read(SPACE);
  assert.deepEqual(
    events.slice(0, 2).map(({ translated }) => translated.set.name),
    ["nut", "bolt"],
  );
});
