// An HTTP caller that is the only writer of its boxes and their items. So it knows what every
// verdict and every read must be, whatever the nodes and the other owners are doing.

import assert from "node:assert/strict";
import { dice, now, range, sha256 } from "./util.js";

export const BOXES = [
  `{create: boxes, fields: {label: string, items: {type: list, of: {label: string}}}}`,
  `{extract: boxes.items, into: items, parent: box_id}`,
];
/** The retention of a cluster whose deleted records are expiring. */
export const RETENTION_MS = 5000;
export const SHELVES = ["p:one", "p:two", "q:one", "r:one"];

// Ids that are prefixes of each other, that are long, and that sort differently as UTF-8 and UTF-16.
const ENDINGS = ["", "", "-", "é", "\uffee", "😀", "x".repeat(200)];

const hidden = (r) => r.deleted || r.box?.deleted === true;
const erased = (r) => (r.box ?? r).erased === true;
const spaceOf = (r) => (r.box ?? r).space;
export const lines = (records) =>
  records.map(({ id, label, box_id }) => `${id} ${label} ${box_id ?? ""}`).sort();

export class Owner {
  boxes = [];
  items = [];
  /** The creates of rejected edits, whose ids must stay free. */
  ghosts = [];
  counts = { edits: 0, rejected: 0, reads: 0, moves: 0, erasures: 0 };
  #serial = 0;

  /** If deleted records and forwarding addresses are `expiring`, it relies on neither. */
  constructor(caller, admin, seed, expiring) {
    Object.assign(this, { caller, admin, expiring, name: caller.writer, random: dice(seed) });
  }

  #id() {
    const n = this.#serial++;
    const stem = n % 2 ? n : `${sha256(`${n}`).slice(0, 4)}.${n}`;
    return `${this.name}.${stem}${this.random.pick(ENDINGS)}`;
  }

  #label(box) {
    const n = this.#serial++;
    return `${box ? `@${box.mark}@` : ""}${sha256(`${this.name}${n}`)}`;
  }

  /** Half of the choices are of recent records, which the shard may hold only in memory. */
  #pick(records) {
    return this.random.pick(this.random.chance(0.5) ? records.slice(-8) : records);
  }

  #write(op, r) {
    const refusal = erased(r) ? "record_erased" : hidden(r) ? "record_deleted" : undefined;
    const set = { label: this.#label(r.box ? undefined : r), ...(r.box && { box_id: r.box.id }) };
    if (!refusal) r.label = set.label;
    const ops = [{ op, collection: r.box ? "items" : "boxes", id: r.id, set }];
    const deletedAt = Math.min(
      ...[r, r.box].map((each) => (each?.deleted ? each.deletedAt : Infinity)),
    );
    return { ops, refusal, deletedAt };
  }

  /** Chooses an edit, applies it to the model, and says on what ground it must be rejected. */
  #edit(space, boxes, items) {
    const { random } = this;
    const [box, item, roll] = [this.#pick(boxes), this.#pick(items), random.below(100)];
    const r = item && random.chance(0.5) ? item : box;
    const bare = (op) => ({ ops: [{ op, collection: r.box ? "items" : "boxes", id: r.id }] });
    if (!box || roll < 15) {
      const made = { id: this.#id(), mark: `${this.name}m${this.#serial}`, space, left: [] };
      [this.boxes, boxes].forEach((list) => list.push(made));
      return this.#write("create", made);
    }
    if (roll < 40) {
      const made = { id: this.#id(), box };
      const edit = this.#write("create", made);
      if (!edit.refusal) [this.items, items].forEach((list) => list.push(made));
      return edit;
    }
    if (roll < 52 && !erased(r) && !r.box?.deleted && !(r.deleted && this.expiring)) {
      [r.deleted, r.deletedAt] = [!r.deleted, now()];
      return bare(r.deleted ? "delete" : "restore");
    }
    if (roll < 62 && item && ![item, box].some((each) => hidden(each) || erased(each))) {
      item.box = box;
      return this.#write("update", item);
    }
    if (roll > 94) {
      const ghost = { op: "create", collection: "boxes", id: this.#id(), set: { label: "ghost" } };
      const earlier = this.ghosts.length > 0 ? random.pick(this.ghosts) : "never";
      this.ghosts.push(ghost.id);
      return { ops: [ghost, { ...ghost, op: "update", id: earlier }], refusal: "record_missing" };
    }
    return this.#write("update", r);
  }

  async #send(space, edits) {
    const bodies = edits.map(({ ops }) => ({ ops }));
    const verdicts = await this.caller.write(space, 2, bodies);
    edits.forEach(({ ops, refusal, deletedAt }, i) => {
      const { code } = verdicts[i];
      const mayHaveExpired = this.expiring && now() - deletedAt > RETENTION_MS;
      if (mayHaveExpired && code === "record_missing") return;
      assert.equal(code, refusal, JSON.stringify({ space, ops, got: verdicts[i] }));
    });
    this.counts.edits += edits.length;
    this.counts.rejected += edits.filter(({ refusal }) => refusal).length;
  }

  /** What a list of the collection must show, as `lines`. */
  expected(space, collection, deleted = false) {
    const shown = (r) => spaceOf(r) === space && !erased(r) && hidden(r) === deleted;
    return lines(this[collection].filter(shown).map((r) => ({ ...r, box_id: r.box?.id })));
  }

  #path(box) {
    return `/v1/spaces/${box.space}/records/boxes/${encodeURIComponent(box.id)}`;
  }

  async #readBox(box) {
    const { status, json } = await this.caller.call(`${this.#path(box)}?version=1`);
    assert.equal(status, box.deleted || box.erased ? 404 : 200, this.#path(box));
    if (status !== 200) return;
    const items = this.items.filter((item) => item.box === box && !item.deleted);
    assert.deepEqual(lines([json, ...json.items]), lines([box, ...items]), this.#path(box));
  }

  async #readMore(space, boxes) {
    const { random, caller } = this;
    if (random.chance(0.6)) {
      const some = range(50).map(() => this.#pick(boxes));
      const ids = some.filter((box) => !(box.deleted && this.expiring)).map(({ id }) => id);
      const asked = [...new Set([...ids, ...this.ghosts.slice(-20), "never"])];
      const known = await caller.ok(`/v1/spaces/${space}/known/boxes?version=2`, { ids: asked });
      return assert.deepEqual(new Set(known.ids), new Set(ids), `known in ${space}`);
    }
    const [collection, deleted] = [
      random.pick(["boxes", "items"]),
      !this.expiring && random.chance(0.3),
    ];
    const path = `/v1/spaces/${space}/records/${collection}?version=2&deleted=${deleted}`;
    const mine = (await caller.all(path, "records")).filter((r) => r.id.startsWith(this.name));
    assert.deepEqual(lines(mine), this.expected(space, collection, deleted), path);
  }

  /** Sends some edits, perhaps moves or erases a box, and reads at once from other nodes. */
  async step() {
    const { random } = this;
    const space = random.pick(SHELVES);
    const [boxes, items] = [this.boxes, this.items].map((all) =>
      all.filter((r) => spaceOf(r) === space),
    );
    const edits = range(random.pick([1, 5, 40, 200])).map(() => this.#edit(space, boxes, items));
    await this.#send(space, edits);
    const box = this.#pick(boxes);
    if (!box.erased && !this.expiring && random.chance(0.08)) {
      // No device ever comes to the restored cluster, so an erasure there must not wait for any.
      await this.admin.ok(`${this.#path(box)}/erase?version=2`, { now: this.isRestored });
      box.erased = true;
      this.counts.erasures++;
    } else if (!box.erased && !box.deleted && random.chance(0.4)) {
      const to = random.pick(SHELVES.filter((other) => other !== space));
      await this.caller.ok(`${this.#path(box)}/move?version=2`, { to });
      box.left.push(space);
      box.space = to;
      this.counts.moves++;
    }
    const moved = random.pick(this.boxes.filter(({ left }) => left.length > 0));
    if (moved && !this.expiring)
      await this.#send(random.pick(moved.left), [this.#write("update", moved)]);
    const read = [box, moved ?? box, this.#pick(boxes)];
    await Promise.all([...read.map((each) => this.#readBox(each)), this.#readMore(space, boxes)]);
    this.counts.reads += 4;
  }
}
