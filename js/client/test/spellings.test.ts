// One save ends with the same values through the SDK and over HTTP, in each spelling, however its items are stored.
// A newer version marks every item, and a colleague works on them between the read and the save.
// The colleague may also delete the job, which comes back after the save.

import { writeFileSync } from "node:fs";
import { join } from "node:path";
import fc from "fast-check";
import { expect, onTestFinished, test } from "vitest";
import { startCluster } from "./support/cluster.js";
import { launch, scratchDir } from "./support/device.js";
import { generate } from "./support/schemas.js";

const SPACE = "north:spellings";
const RUNS = { seed: Number(process.env.SEED ?? 1), numRuns: Number(process.env.RUNS ?? 25) };

const jobs = (type: string) =>
  `{create: jobs, fields: {checks: {type: ${type}, of: {text: string, note: string}}}}`;
const EXTRACT = "{extract: jobs.checks, into: checks, parent: job}";
const CONTAINERS = {
  "a list": jobs("list"),
  "a list that has become an array": `${jobs("list")}, {alter: jobs.checks, type: array}`,
  "an array": jobs("array, merge: list"),
  "an array that has become a list": `${jobs("array")}, {alter: jobs.checks, type: list}`,
  "an extracted list": `${jobs("list")}, ${EXTRACT}`,
  "an extracted array": `${jobs("array")}, ${EXTRACT}`,
};
const SPELLINGS = ["offline", "form", "copy", "base-seen", "base", "seen"] as const;

interface Check {
  id?: string;
  job?: string;
  text: string;
  note?: string | null;
  mark?: string | null;
}

const action = fc.record({
  kind: fc.constantFrom("add", "remove", "note", "move"),
  item: fc.nat(1),
  place: fc.nat(4),
});
type Action = typeof action extends fc.Arbitrary<infer A> ? A : never;

/** Each of the two works on her own checks, so that there is one right result. */
const OWN = { ana: ["Seal", "Pump"], bo: ["Valve", "Gate"] };
const START = ["Seal", "Valve", "Pump", "Gate"].map((text) => ({ text, mark: `of ${text}` }));

function perform(who: keyof typeof OWN, actions: Action[], shown: readonly Check[]): Check[] {
  const checks = [...shown];
  actions.forEach(({ kind, item, place }, n) => {
    const at = checks.findIndex(({ text }) => text === OWN[who][item]);
    const text = `${who} ${n}`;
    if (kind === "add")
      checks.splice(place, 0, { text, ...(who === "bo" && { mark: `of ${text}` }) });
    else if (at < 0) return;
    else if (kind === "note") checks[at] = { ...checks[at], note: text };
    else if (kind === "move") checks.splice(place, 0, ...checks.splice(at, 1));
    else checks.splice(at, 1);
  });
  return checks;
}

const does = (actions: Action[], kind: Action["kind"]) =>
  actions.some((each) => each.kind === kind);

const spell = (checks: Check[]) => checks.map(({ text, note, mark }) => [text, note, mark].join());

/** Returns the ops that turn some rows into others. Each update has the whole row. */
function rowOps(job: string, shown: Check[], saved: Check[]) {
  const gone = shown.filter(({ id }) => !saved.some((row) => row.id === id));
  return [
    ...gone.map((base) => ({ op: "delete", id: base.id, base, set: undefined })),
    ...saved.flatMap((set) => {
      const base = shown.find(({ id }) => id === set.id);
      if (!base) return { op: "create", id: `${job} ${set.text}`, base, set: { ...set, job } };
      return base === set ? [] : { op: "update", id: set.id, base, set };
    }),
  ];
}

/** Starts a node whose second version adds the marks. */
async function serve(steps: string) {
  const dir = scratchDir();
  const hasRows = steps.includes(EXTRACT);
  for (const [i, each] of [
    steps,
    `{add: ${hasRows ? "" : "jobs."}checks.mark, type: string}`,
  ].entries())
    writeFileSync(join(dir, `${i + 1}.yaml`), `{version: ${i + 1}, steps: [${each}]}`);
  const { url, stop } = await startCluster("--migrations", dir);
  onTestFinished(stop);
  return { dir, hasRows, url };
}

/** Has an admin apply a writer's rejected edits, and restore what they need. */
async function applyRejections(url: string, space: string, writer: string) {
  const { rejections } = await (
    await fetch(`${url}/v1/spaces/${space}/rejections?limit=10000`)
  ).json();
  for (const { position, author } of rejections) {
    if (author !== writer) continue;
    const answer = await fetch(`${url}/v1/admin/spaces/${space}/rejections/${position}/apply`, {
      method: "POST",
      body: JSON.stringify({ restore: true }),
    });
    expect(answer.status, await answer.text()).toBe(200);
  }
}

/** Returns the author of the winning side of each open conflict, from every page. */
async function winnersOfConflicts(api: string, after = ""): Promise<string[]> {
  const query = `version=2&limit=10000${after && `&after=${encodeURIComponent(after)}`}`;
  const { conflicts, next } = await (await fetch(`${api}/conflicts?${query}`)).json();
  const winners = conflicts.map(({ won }: { won: { author: string } }) => won.author);
  return next ? [...winners, ...(await winnersOfConflicts(api, next))] : winners;
}

test.each(Object.entries(CONTAINERS))(
  "every spelling of a save to %s agrees",
  async (name, steps) => {
    const { dir, hasRows, url } = await serve(steps);
    const open = (version: number) =>
      launch(version, { url, spaces: [SPACE], schema: generate(version, dir) });
    const [away, ana, bo] = await Promise.all(
      [1, 1, 2].map(async (version) => (await open(version)).db),
    );
    const api = `${url}/v1/spaces/${SPACE}`;
    type Device = typeof ana;

    const read = (db: Device, job: string): { id: string; checks: Check[] } => {
      const { jobs, checks } = db.space(SPACE);
      return hasRows ? { id: job, checks: [...checks.list({ where: { job } })] } : jobs.get(job);
    };
    const save = (db: Device, shown: ReturnType<typeof read>, saved: Check[]) =>
      db.transact(SPACE, ({ jobs, checks }) => {
        if (!hasRows) return jobs.update(shown, { checks: saved });
        for (const { op, id, base, set } of rowOps(shown.id, shown.checks, saved))
          if (op === "delete") checks.delete(id!);
          else if (op === "create") checks.create({ ...set, id });
          else checks.update(base, set);
      });
    const sync = async (...devices: Device[]) => {
      for (const db of devices) await (db.connect(), db.synced());
    };

    /** Reads a job, and returns a way to save it. */
    async function form(
      spelling: (typeof SPELLINGS)[number],
      job: string,
      actions: Action[],
      isDeleted: boolean,
    ) {
      if (!/base|seen/.test(spelling)) {
        const db = spelling === "offline" ? away : ana;
        const shown = spelling === "copy" ? structuredClone(read(db, job)) : read(db, job);
        return () => save(db, shown, perform("ana", actions, shown.checks));
      }
      const answer = await fetch(
        `${api}/records/${hasRows ? `checks?search=${job}&` : `jobs/${job}?`}version=1`,
      );
      const body = await answer.json();
      const shown: Check[] = body.checks ?? body.records;
      const checks = perform("ana", actions, shown);
      const ops = hasRows
        ? rowOps(job, shown, checks)
        : [{ op: "create", id: job, set: { checks }, base: body }];
      const edit = {
        seq: 1,
        seen: spelling.includes("seen") ? answer.headers.get("Shapeshift-Cursor") : undefined,
        ops: ops.map(({ base, ...op }) => ({
          ...op,
          collection: hasRows ? "checks" : "jobs",
          ...(spelling.includes("base") && { base }),
        })),
      };
      return async () => {
        if (ops.length === 0) return;
        const request = {
          method: "POST",
          body: JSON.stringify({ version: 1, writer: job, edits: [edit] }),
        };
        const { verdicts } = await (await fetch(`${api}/edits`, request)).json();
        if (!isDeleted || verdicts[0].code !== "record_deleted")
          return expect(verdicts).toMatchObject([{ status: "applied" }]);
        await applyRejections(url, SPACE, job);
      };
    }

    let round = 0;
    let earlierConflicts = 0; // of all spellings but a base alone
    async function agree(ours: Action[], theirs: Action[], isDeleted: boolean) {
      // With no ids on show, a removal beside an addition may be a rewording, which takes a guess.
      fc.pre(
        name !== "an array" ||
          ![ours, theirs].some((each) => does(each, "add") && does(each, "remove")),
      );
      round++;
      const ids = SPELLINGS.map((spelling) => `_${round}-${spelling}_`);
      for (const id of ids)
        await bo.space(SPACE).jobs.create({ id, ...(!hasRows && { checks: [] }) });
      await sync(bo, ana);
      for (const id of ids) {
        read(ana, id); // or else a copy might be from before the marks
        await save(bo, read(bo, id), START);
      }
      await sync(bo, ana, away);
      away.disconnect();
      const forms = await Promise.all(
        SPELLINGS.map((spelling, i) => form(spelling, ids[i], ours, isDeleted)),
      );
      for (const id of ids)
        await save(bo, read(bo, id), perform("bo", theirs, read(bo, id).checks));
      const deleted = ids.filter((id) => isDeleted && /offline|base|seen/.test(id)); // a synced device would refuse the save
      for (const id of deleted) await bo.space(SPACE).jobs.delete(id);
      await sync(bo, ana);
      for (const submit of forms) await submit();
      await sync(away, ana, bo);
      for (const id of deleted)
        if (!bo.space(SPACE).jobs.get(id)) await bo.space(SPACE).jobs.restore(id);
      await sync(bo);

      const places = (actions: Action[]) => does(actions, "add") || does(actions, "move");
      const expected = spell(
        places(ours)
          ? perform("bo", theirs, perform("ana", ours, START))
          : perform("ana", ours, perform("bo", theirs, START)),
      );
      const inOrder = (all: string[]) =>
        hasRows || (places(ours) && places(theirs)) ? all.toSorted() : all;
      for (const id of ids)
        expect(inOrder(spell(read(bo, id).checks)), id).toEqual(inOrder(expected));
      // A move can contradict the other's order. A base alone does not say that the mark of a removed item was there to be seen.
      const winners = (await winnersOfConflicts(api)).filter((each) => !each.endsWith("-base_"));
      // To remove a marked item is a conflict in every spelling. The rows of an extracted list are records, whose delete is none.
      const left = perform("ana", ours, START);
      const removed = START.filter(({ text }) => !left.some((check) => check.text === text));
      const due = name === "an extracted list" ? 0 : removed.length * (SPELLINGS.length - 1);
      if (!places(ours) || !places(theirs) || !does([...ours, ...theirs], "move"))
        expect(winners.length - earlierConflicts).toBe(due);
      earlierConflicts = winners.length;
    }
    const actions = fc.array(action, { maxLength: 3 });
    await fc.assert(fc.asyncProperty(actions, actions, fc.boolean(), agree), {
      ...RUNS,
      endOnFailure: true,
    });
  },
  600_000,
);

/** What happens between the reading of a form and its save, which removes an item. */
const RACES = [undefined, "note", "mark"].flatMap((field) =>
  ["ana", "bo"].flatMap((writer) =>
    [false, true].flatMap((isDeleted) =>
      [false, true].map((hasSeen) => ({ field, writer, isDeleted, hasSeen })),
    ),
  ),
);

test.each(Object.entries(CONTAINERS))(
  "a removal from %s is a conflict only if another form has worked on the item",
  async (_, steps) => {
    const { hasRows, url } = await serve(steps);
    for (const [n, race] of RACES.entries()) {
      const space = `north:race-${n}`;
      const api = `${url}/v1/spaces/${space}`;
      const seqs: Record<string, number> = {};
      const send = async (writer: string, version: number, ops: object[], seen?: string | null) => {
        const edits = [{ seq: (seqs[writer] = (seqs[writer] ?? 0) + 1), seen, ops }];
        const answer = await fetch(`${api}/edits`, {
          method: "POST",
          body: JSON.stringify({ version, writer, edits }),
        });
        expect([undefined, "record_deleted"]).toContain((await answer.json()).verdicts[0].code);
      };
      const job = { collection: "jobs", id: "j" };
      const form = async (writer: string, version: number) => {
        const answer = await fetch(
          `${api}/records/${hasRows ? "checks" : "jobs/j"}?version=${version}`,
        );
        const base = await answer.json();
        const shown: Check[] = base.checks ?? base.records;
        return (change: (shown: Check[]) => Check[]) =>
          send(
            writer,
            version,
            hasRows
              ? rowOps("j", shown, change(shown)).map((op) => ({ ...op, collection: "checks" }))
              : [{ op: "create", ...job, set: { checks: change(shown) }, base }],
            race.hasSeen ? answer.headers.get("Shapeshift-Cursor") : undefined,
          );
      };

      await send("dispatch", 1, [{ op: "create", ...job }]);
      await (
        await form("dispatch", 1)
      )(() => [{ text: "Seal" }, { text: "Pump" }]);
      const [work, remove] = [await form(race.writer, 2), await form("ana", 1)];
      if (race.isDeleted) await send("dispatch", 1, [{ op: "delete", ...job }]);
      const { field } = race;
      if (field) await work(([first, ...rest]) => [{ ...first, [field]: "Worn" }, ...rest]);
      await remove((shown) => shown.slice(1));
      for (const writer of ["bo", "ana"]) await applyRejections(url, space, writer);

      const { conflicts } = await (await fetch(`${api}/conflicts?version=2`)).json();
      expect.soft(conflicts.length > 0, JSON.stringify(race)).toBe(field !== undefined);
    }
  },
  600_000,
);
