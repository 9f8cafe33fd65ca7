// Promised (docs/reference/sdk.md): a second save from one `shown` repeats nothing and undoes nothing in silence, even after a relaunch.
import assert from "node:assert/strict";
import { CLIENTS, copyOf, jobsWith, settle } from "./form-users.js";
import { show, SPACE, story, World } from "./world.js";

const PART = "{name: string, note: string}";
const FIELDS = {
  notes: "string",
  report: "{type: string, merge: text}",
  isolated: "bool",
  valves: "{type: map, of: bool}",
  hours: "{type: int, merge: sum}",
  list: `{type: list, of: ${PART}}`,
  array: `{type: array, of: ${PART}}`,
  tags: "{type: list, of: string}",
  names: "{type: array, of: string, merge: list}",
};
const JOB = { isolated: false, hours: 10, array: [], names: [], tags: ["gas", "urgent"] };
const parts = (...names) => names.map((name) => ({ name }));
const namesIn = (items) => items.map((item) => item.name ?? item).sort();

/** Ana has a form open. `save` saves it from a copy of the record that it first showed. */
async function crew(client) {
  const w = await World.start([jobsWith(FIELDS, client)]);
  await w.post(1, { op: "create", collection: "jobs", id: "j", set: JOB });
  const [ana, bo] = [await CLIENTS[client](w), await CLIENTS[client](w)];
  const shown = await ana.read("j");
  return {
    w,
    ana,
    bo,
    shown,
    save: (changes) => ana.save(copyOf(shown), { ...shown, ...changes }),
    async writes(user, how) {
      await settle(ana, bo);
      await user.change("j", how);
      await settle(ana, bo);
    },
    /** Checks how many edits are listed as maybe repeated, and dismisses them, since Ana has only one form. */
    async hasRepeats(count) {
      const repeats = (await ana.rejected()).filter(({ code }) => code === "maybe_repeated");
      assert.equal(repeats.length, count);
      for (const edit of repeats) await edit.dismiss();
    },
    /** Returns the job, and how many conflicts and listed edits Ana has. */
    async outcome() {
      await settle(ana, bo);
      const told = [(await ana.conflicts()).length, (await ana.rejected()).length];
      return [await w.get(1, "jobs", "j"), told];
    },
    async retry() {
      for (const edit of await ana.rejected()) await edit.retry();
    },
  };
}

for (const client of Object.keys(CLIENTS)) {
  const play = (name, how) => story(`${name}, in ${client}`, async () => how(await crew(client)));

  for (const isPending of [true, false])
    play(
      `a restored form repeats nothing of a ${isPending ? "pending" : "decided"} save`,
      async (c) => {
        const values = { list: parts("Valve"), array: parts("Valve"), names: ["Valve"], hours: 12 };
        await c.save(values);
        if (!isPending) await c.ana.sync();
        await c.ana.relaunch();
        assert.equal(await c.save(values), undefined);
        await c.hasRepeats(4); // each may be a second form's
        const [{ list, array, names, hours }, told] = await c.outcome();
        assert.deepEqual(
          [list.length, array.length, names.length, hours, told],
          [1, 1, 1, 12, [0, 0]],
        );
      },
    );

  play("what a restored form takes back is listed, even after another relaunch", async (c) => {
    await c.save({ isolated: true });
    await c.ana.relaunch();
    assert.equal(await c.save({}), "invalid");
    await c.save({ notes: "Still live" });
    await c.ana.relaunch();
    const [{ isolated, notes }, listed] = await c.outcome();
    assert.deepEqual([isolated, notes, listed], [true, "Still live", [0, 1]]);
    await c.retry();
    const [job, told] = await c.outcome();
    assert.deepEqual([job.isolated, told], [false, [0, 0]]);
  });

  for (const who of ["ana", "bo"])
    play(`a restored form leaves the note that ${who} has given its new entry`, async (c) => {
      const list = [{ id: "p", name: "Valve", note: null }];
      await c.save({ list });
      await c.writes(c[who], (job) => (job.list[0].note = "Leaks"));
      await c.ana.relaunch();
      assert.equal(await c.save({ list, notes: "Gate" }), undefined);
      const [job, told] = await c.outcome();
      assert.deepEqual([job.list[0].note, job.notes, told], ["Leaks", "Gate", [0, 0]]);
    });

  play("a restored form that clears what a colleague has changed in its entry fails", async (c) => {
    await c.save({ list: [{ id: "p", name: "Valve", note: "Stiff" }] });
    await c.writes(c.bo, (job) => (job.list[0].note = "Loose"));
    await c.ana.relaunch();
    assert.equal(await c.save({ list: [{ id: "p", name: "Valve", note: null }] }), "invalid");
    assert.equal((await c.outcome())[0].list[0].note, "Loose");
  });

  play("a restored form goes on beside a colleague's entry", async (c) => {
    await c.save({ list: parts("Valve") });
    await c.writes(c.bo, (job) => job.list.push({ name: "Pump" }));
    await c.ana.relaunch();
    assert.equal(await c.save({ list: parts("Valve", "Seal") }), undefined);
    await c.hasRepeats(1);
    const [job, told] = await c.outcome();
    assert.deepEqual(
      [namesIn(job.list), told],
      [
        ["Pump", "Seal", "Valve"],
        [0, 0],
      ],
    );
  });

  for (const valves of [null, { main: true }])
    for (const relaunches of [false, true])
      play(
        `a member of ${show(valves)} that is replaced goes, or the save fails: ${relaunches}`,
        async (c) => {
          await c.writes(c.bo, (job) => (job.valves = valves));
          const shown = await c.ana.read("j");
          await c.ana.save(copyOf(shown), { valves: { ...valves, red: true } });
          if (relaunches) await c.ana.relaunch();
          const refusal = await c.ana.save(copyOf(shown), { valves: { ...valves, blue: true } });
          await c.retry();
          const [job] = await c.outcome();
          assert.deepEqual(job.valves, { ...valves, [refusal ? "red" : "blue"]: true });
        },
      );

  for (const field of ["list", "array"]) {
    play(`retries leave a corrected row in the ${field}`, async (c) => {
      await c.writes(c.bo, (job) => job[field].push(...parts("Pump", "Seal")));
      const shown = await c.ana.read("j");
      const [pump, seal] = shown[field];
      const [typed, corrected] = parts("Valv", "Valve");
      for (const rows of [
        [pump, seal, typed],
        [pump, seal, corrected],
        [pump, corrected],
      ])
        assert.equal(await c.ana.save(shown, { ...shown, [field]: rows }), undefined);
      // Go's harness passes a new copy each time, and in an array the row has taken the place of another.
      await c.hasRepeats(client === "Go" && field === "list" ? 1 : 0);
      await c.retry();
      assert.deepEqual(namesIn((await c.outcome())[0][field]), ["Pump", "Valve"]);
    });

    play(`an item stays once in the ${field} if its listed removal is dismissed`, async (c) => {
      await c.save({ [field]: parts("Valve") });
      await c.save({ notes: "Gate" });
      await (await c.ana.rejected())[0].dismiss();
      await c.save({ notes: "Gate", [field]: parts("Valve") });
      assert.deepEqual(namesIn((await c.outcome())[0][field]), ["Valve"]);
    });
  }

  play("a form that had gone on from its saved values is restored with its first", async (c) => {
    const first = { ...c.shown, notes: "Gate" };
    const second = { ...first, list: parts("Valve") };
    await c.ana.save(c.shown, first);
    await c.ana.save(first, second);
    await c.ana.relaunch();
    assert.equal(await c.save(second), undefined);
    await c.hasRepeats(1);
    const [job, told] = await c.outcome();
    assert.deepEqual([namesIn(job.list), told], [["Valve"], [0, 0]]);
  });

  play("a new form on values that have come back is not taken for a repeat", async (c) => {
    await c.save({ notes: "Done" });
    await c.writes(c.bo, (job) => (job.notes = null));
    await c.writes(c.bo, (job) => (job.notes = "Wait"));
    await c.save({ notes: "Done" });
    const [job, told] = await c.outcome();
    assert.deepEqual([job.notes, told], ["Done", [1, 0]]);
  });

  for (const who of ["ana", "bo"])
    play(`a form that is opened after ${who} has undone a save is a new one`, async (c) => {
      await c.save({ hours: 9, notes: "Done" });
      await c.writes(c[who], (job) => Object.assign(job, { hours: 10, notes: null }));
      assert.deepEqual(await c.ana.read("j"), c.shown);
      await c.writes(c.bo, (job) => Object.assign(job, { hours: 9, notes: "Wait" }));
      await c.save({ hours: 9 });
      const [job, [, listed]] = await c.outcome();
      assert.deepEqual([job.hours, job.notes, listed], [8, "Wait", 0]);
    });

  play("a colleague's equal figure is not taken for a restored form's own", async (c) => {
    await c.save({ hours: 9 });
    await c.writes(c.bo, (job) => (job.hours = 10));
    await c.writes(c.bo, (job) => (job.hours = 9));
    await c.ana.relaunch();
    await c.save({ hours: 9 });
    const [job, [, listed]] = await c.outcome();
    assert.deepEqual([job.hours, listed], [8, 1]);
    await c.retry();
    assert.equal((await c.outcome())[0].hours, 9);
  });

  for (const relaunches of [false, true]) {
    const types = async (c, ...reports) => {
      await c.writes(c.bo, (job) => (job.report = "The gate"));
      const shown = await c.ana.read("j");
      for (const report of reports) {
        assert.equal(await c.ana.save(copyOf(shown), { report }), undefined);
        if (relaunches) await c.ana.relaunch();
      }
      const [job, told] = await c.outcome();
      return [job.report, told];
    };
    const form = relaunches ? "a restored form" : "a form";

    play(`${form} goes on typing in a text that merges`, async (c) => {
      const typed = ["The gate is r", "The gate is red", "The gate is red and shut"];
      assert.deepEqual(await types(c, ...typed), [typed[2], [0, 0]]);
    });

    play(`a word that ${form} has replaced in such a text is listed`, async (c) => {
      const [merged, [, listed]] = await types(c, "The gate is red", "The gate is blue");
      assert.deepEqual([/red/.test(merged), /blue/.test(merged), listed], [true, true, 1]);
      await c.retry();
      const [job, told] = await c.outcome();
      assert.deepEqual([job.report, told], ["The gate is blue", [0, 0]]);
    });
  }

  play("a restored form that repeats words which a colleague has changed is told", async (c) => {
    await c.save({ report: "Gasket ordered" });
    await c.writes(c.bo, (job) => (job.report = "Gasket fitted"));
    await c.ana.relaunch();
    await c.save({ report: "Gasket ordered" });
    const [{ report }, [, listed]] = await c.outcome();
    assert.deepEqual([/fitted/.test(report), listed], [true, 1]);
  });

  play("to retry a listed text over a colleague's words is a conflict", async (c) => {
    await c.save({ report: "Red" });
    await c.writes(c.bo, (job) => (job.report = "Red and shut"));
    await c.save({ report: "Blue" });
    await settle(c.ana, c.bo);
    for (const conflict of await c.bo.conflicts()) await conflict.dismiss();
    await c.retry();
    assert.equal((await c.outcome())[0].report, "Blue");
    assert.equal((await c.bo.conflicts()).length, 1);
  });

  for (const isOnline of [true, false])
    play(
      `a value is removed, put back and removed, ${isOnline ? "online" : "offline"}`,
      async (c) => {
        for (const [i, tags] of [["gas"], ["gas", "urgent"], ["gas"]].entries()) {
          await c.ana.save(c.shown, { ...c.shown, tags, notes: `Save ${i}` });
          await c.retry();
          if (isOnline) await c.ana.sync();
        }
        const [job, told] = await c.outcome();
        assert.deepEqual([job.tags, told], [["gas"], [0, 0]]);
      },
    );

  play("a restored form does not repeat a save that a rule holds", async (c) => {
    const allow = "int(after.notes) > 0";
    c.w.publishRules(1, { name: "broken", collection: "jobs", on: "update", allow });
    const values = { notes: "Gate", list: parts("Valve") };
    await c.save(values);
    await c.ana.sync();
    await c.ana.relaunch();
    assert.equal((await c.ana.rejected())[0].code, "rule_undecided");
    assert.equal(await c.save(values), undefined);
    await c.hasRepeats(1);
    await c.ana.sync();
    c.w.publishRules(1);
    await c.w.until(async () => {
      const [, [, held]] = await c.outcome();
      return held === 0;
    });
    assert.deepEqual(namesIn((await c.outcome())[0].list), ["Valve"]);
  });

  play("after an erasure, a restored form neither repeats nor drops a change", async (c) => {
    await c.save({ isolated: true, array: parts("Valve") });
    await c.writes(c.bo, (job) => job.array.push({ name: "Pump" }));
    await c.w.post(1, { op: "create", collection: "jobs", id: "k" });
    await c.ana.sync();
    c.w.cli("erase", "record", SPACE, "jobs", "k", "--version", 1);
    await c.ana.sync();
    await c.ana.relaunch();
    assert.equal(await c.save({ isolated: true, array: parts("Valve") }), "invalid");
    await c.save({ notes: "Gate", array: undefined });
    const [job, told] = await c.outcome();
    assert.deepEqual(
      [namesIn(job.array), told],
      [
        ["Pump", "Valve"],
        [0, 1],
      ],
    );
  });
}
