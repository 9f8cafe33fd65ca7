// A seeded law of forms, for both clients. In each story one form is saved several times while a colleague, and its own user on another
// screen, change the same job. The form goes on from its saved values, or from its first `shown` as an object or as JSON. The app may
// relaunch, and an erasure may take the device's notes. Every value and item is a new word, so the judge needs no model of a client:
//
//   kept     a word that somebody else wrote is on show at the end, unless there is a conflict
//   once     no word is on show twice, once the app has retried what was listed, but for what may be repeated
//   meant    the form's own words on show are then those of its last save that did not fail, unless there is a conflict
//   quiet    a form that goes on from its saved values is never refused, and has nothing listed, while the device has its notes
//
// Several forms are then opened on equal values, and each takes from one sum:
//
//   counted  every withdrawal counts once, if the app reads again after a refusal and retries only what is listed as maybe repeated
//
// One form then goes back and forth between the objects that it has saved, and two equal forms add an equal item:
//
//   undone   the record ends with the values of the last save, and nothing is refused or listed
//   added    both items count, as the withdrawals do
//
// SEED and STORIES set the first seed and how many are played.
import assert from "node:assert/strict";
import { CLIENTS, copyOf, jobsWith, settle } from "./form-users.js";
import { show, SPACE, story, World } from "./world.js";

const FIRST = Number(process.env.SEED ?? 1);
const STORIES = Number(process.env.STORIES ?? 50);
/** How many stories share a node and its devices. */
const BATCH = 50;

const ITEM = "{name: string, remark: string}";
const FIELDS = {
  note: "string",
  list: `{type: list, of: ${ITEM}}`,
  owned: `{type: list, of: ${ITEM}}`,
  array: `{type: array, of: ${ITEM}}`,
  texts: "{type: list, of: string}",
  set: "{type: array, of: string, merge: set}",
  merged: "{type: array, of: string, merge: list}",
  stock: "{type: int, merge: sum}",
};
const LISTS = Object.keys(FIELDS).slice(1, -1);
const hasObjects = (field) => FIELDS[field].includes(ITEM);
const wordsIn = (value, by) => show(value).match(new RegExp(`"${by}\\d+"`, "g")) ?? [];
const isRepeat = ({ code }) => code === "maybe_repeated";

class Story {
  words = 0;
  log = [];
  broken = new Set();
  /** The words of the colleague and of the other screen. */
  others = [];

  constructor(seed, world, ana, bo) {
    Object.assign(this, { id: `j${seed}`, state: Math.imul(seed, 0x9e3779b1), world, ana, bo });
    this.fields = [this.pick(LISTS), this.pick(LISTS)];
    this.style = this.pick(["saved", "object", "json", "json"]);
  }

  below(count) {
    this.state = (Math.imul(this.state, 1664525) + 1013904223) | 0;
    return (this.state >>> 8) % count;
  }

  pick(all) {
    return all[this.below(all.length)];
  }

  word(by) {
    return `${by}${++this.words}`;
  }

  item(field, by) {
    if (!hasObjects(field)) return this.word(by);
    const id = field === "owned" && { id: `${this.id}-${this.words}` };
    return { ...id, name: this.word(by), remark: null };
  }

  /** The user changes the form's values. */
  type(values) {
    const field = this.pick(this.fields);
    const all = values[field];
    const [at, kind] = [this.below(all.length || 1), this.below(6)];
    if (kind === 0) values.note = this.below(2) ? this.word("form") : null;
    else if (kind === 1 && all[at]) all.splice(at, 1);
    else if (kind === 2 && all[at] && hasObjects(field))
      all[at].remark = all[at].remark && this.below(2) ? null : this.word("form");
    else all.push(this.item(field, "form"));
  }

  async somebodyAdds() {
    const by = this.pick(["bo", "own"]);
    const field = this.pick(this.fields);
    const added = this.item(field, by);
    await (by === "bo" ? this.bo : this.ana).change(this.id, (job) => job[field].push(added));
    this.others.push(...wordsIn(added, by));
    this.log.push(`${by} adds to ${field}`);
    if (this.below(2)) await settle(this.ana, this.bo);
  }

  async eraseAnotherJob() {
    const id = `erased-${this.id}-${this.log.length}`;
    await this.world.post(1, { op: "create", collection: "jobs", id, set: { note: "Secret" } });
    await this.ana.sync();
    this.world.cli("erase", "record", SPACE, "jobs", id, "--version", 1);
    await this.ana.sync();
    this.log.push("erasure");
  }

  async play() {
    const { world, ana, bo, id, style } = this;
    const old = LISTS.map((field) => [field, [this.item(field, "old"), this.item(field, "old")]]);
    await world.post(1, { op: "create", collection: "jobs", id, set: Object.fromEntries(old) });
    await settle(ana, bo);
    const opened = await ana.read(id);
    const values = copyOf(opened);
    let [shown, meant] = [style === "object" ? opened : copyOf(opened), opened];
    for (let saves = 2 + this.below(4); saves > 0; saves--) {
      for (let changes = this.below(3); changes > 0; changes--) this.type(values);
      const refusal = await ana.save(style === "json" ? copyOf(shown) : shown, copyOf(values));
      const listed = await ana.rejected();
      const saved = ["note", ...new Set(this.fields)].map((field) => values[field]);
      this.log.push(`save ${show(saved)} ${refusal ?? ""} listed ${listed.length}`);
      const mustBeQuiet = style === "saved" && !this.log.includes("erasure");
      if (mustBeQuiet && (refusal || listed[0])) this.broken.add("quiet");
      if (refusal) break;
      meant = copyOf(values);
      if (style === "saved") shown = meant;
      // The app retries blindly, which may undo what its own user did elsewhere. That is what a retry asks for.
      if (!listed.every(isRepeat))
        this.others = this.others.filter((each) => !each.startsWith('"own'));
      for (const edit of listed) await (isRepeat(edit) ? edit.dismiss() : edit.retry());
      if (this.below(2)) await settle(ana, bo);
      if (this.below(3) === 0) await this.somebodyAdds();
      if (this.below(20) === 0) await this.eraseAnotherJob();
      if (this.below(3) > 0) continue;
      await ana.relaunch();
      shown = copyOf(shown);
      this.log.push("relaunch");
    }
    await this.judge(meant);
    await this.withdrawInEqualForms();
    await this.undoAndRedo();
    await this.addInEqualForms();
  }

  async undoAndRedo() {
    const { world, ana, bo, id } = this;
    const states = [await ana.read(id)];
    const textOf = (job) => show([job.stock, wordsIn(job, "[a-z]+").sort()]);
    for (let at = 0, steps = 3 + this.below(4); steps > 0; steps--) {
      const from = states[at];
      if (at > 0 && this.below(2)) at--;
      else if (!states[++at]) {
        states[at] = { ...copyOf(from), stock: from.stock - 1 };
        this.type(states[at]);
      }
      const refusal = await ana.save(from, states[at]);
      this.log.push(`go to state ${at} ${textOf(states[at])} ${refusal ?? ""}`);
      if (this.below(2)) await ana.sync();
      if (steps === 1) await settle(ana, bo);
      const job = steps === 1 ? await world.get(1, "jobs", id) : states[at];
      if (refusal || (await ana.rejected())[0] || textOf(job) !== textOf(states[at]))
        this.broken.add("undone");
    }
    for (const each of await ana.rejected()) await each.dismiss();
  }

  async addInEqualForms() {
    const { world, ana, bo, id } = this;
    const field = this.pick(["list", "array", "texts"]);
    const item = this.item(field, "equal");
    const forms = [await ana.read(id), await ana.read(id)];
    for (const read of forms) {
      const shown = this.style === "object" ? read : copyOf(read);
      const refusal = await ana.save(shown, { [field]: [...shown[field], item] });
      if (refusal) await ana.change(id, (job) => job[field].push(item));
      for (const edit of await ana.rejected())
        await (isRepeat(edit) ? edit.retry() : edit.dismiss());
      const next = this.pick(["nothing", "sync", "relaunch"]);
      this.log.push(`add an equal item to ${field} ${refusal ?? ""}, then ${next}`);
      await ana[next]?.();
    }
    await settle(ana, bo);
    if (wordsIn(await world.get(1, "jobs", id), "equal").length !== 2) this.broken.add("added");
    for (const user of [ana, bo]) for (const each of await user.conflicts()) await each.dismiss();
  }

  async withdrawInEqualForms() {
    const { world, ana, bo, id } = this;
    let stock = 100;
    await bo.change(id, (job) => (job.stock = stock));
    await settle(bo, ana);
    const forms = [];
    for (let count = 2 + this.below(2); count > 0; count--) {
      const read = await ana.read(id);
      forms.push(this.style === "object" ? read : copyOf(read));
    }
    for (const shown of forms) {
      const taken = this.pick([1, 1, 1, 2]);
      const note = this.below(2) ? { note: this.word("form") } : {};
      const refusal = await ana.save(shown, { stock: shown.stock - taken, ...note });
      if (refusal) await ana.change(id, (job) => (job.stock -= taken));
      stock -= taken;
      const listed = await ana.rejected();
      for (const edit of listed) await (isRepeat(edit) ? edit.retry() : edit.dismiss());
      const next = this.pick(["nothing", "sync", "relaunch", "colleague", "erasure"]);
      this.log.push(
        `take ${taken} ${refusal ?? ""} listed ${listed.map(({ code }) => code)}, then ${next}`,
      );
      if (next === "colleague") await bo.change(id, (job) => (job.stock -= 1));
      if (next === "colleague") stock--;
      if (next === "sync" || next === "colleague") await settle(bo, ana);
      if (next === "relaunch") await ana.relaunch();
      if (next === "erasure" && this.below(4) === 0) await this.eraseAnotherJob();
    }
    await settle(ana, bo);
    if ((await world.get(1, "jobs", id)).stock !== stock) this.broken.add("counted");
    for (const user of [ana, bo]) for (const each of await user.conflicts()) await each.dismiss();
  }

  async judge(meant) {
    const { world, ana, bo, broken } = this;
    await settle(ana, bo);
    const end = await world.get(1, "jobs", this.id);
    const conflicts = [...(await ana.conflicts()), ...(await bo.conflicts())];
    const all = wordsIn(end, "(form|old|bo|own)");
    const formsIn = (job) => show(wordsIn(job, "(form|old)").sort());
    if (!conflicts[0] && this.others.some((each) => !all.includes(each))) broken.add("kept");
    if (new Set(all).size < all.length) broken.add("once");
    if (!conflicts[0] && formsIn(end) !== formsIn(meant)) broken.add("meant");
    this.log.push(show(end), `${conflicts.length} conflicts`);
    for (const each of [...conflicts, ...(await ana.rejected())]) await each.dismiss();
  }
}

for (const [client, start] of Object.entries(CLIENTS))
  for (let first = FIRST; first < FIRST + STORIES; first += BATCH) {
    const last = Math.min(first + BATCH, FIRST + STORIES) - 1;
    story(`forms in ${client} keep the law of saves, with seeds ${first} to ${last}`, async () => {
      const world = await World.start([jobsWith(FIELDS, client)]);
      const [ana, bo] = [await start(world), await start(world)];
      const failures = [];
      for (let seed = first; seed <= last; seed++) {
        const played = new Story(seed, world, ana, bo);
        await played.play();
        const { broken, style, fields, log } = played;
        const title = `seed ${seed} breaks ${[...broken]}: ${style}, ${fields}`;
        if (broken.size > 0) failures.push([title, ...log].join("\n  "));
      }
      assert.ok(failures.length === 0, failures.join("\n"));
    });
  }
