// Clients of the HTTP API.
import { setTimeout as sleep } from "node:timers/promises";
import { now, parseLines, random, until } from "../harness/basics.js";
import { call } from "../harness/surface.js";
import { liftMarks, markOf, tagIn } from "../oracle/model.js";
import { collectionsAt, homeOf, worksAt } from "../oracle/museum.js";
import { recorder } from "./recorder.js";
import { WORKS, chooseOp, chooseTag } from "./workload.js";

const BATCH_EDITS = 24;
const BATCH_GAP_MS = 60;
/** Shorter than a pause, so that requests are given up and sent again while they are still alive. */
const IMPATIENCE_MS = 1500;
const DELAYS = [0, 429, 503];

/** A back office that works in one space, and is upgraded now and then. */
export class Office {
  #seq = 0;

  constructor(world, name, space, version) {
    Object.assign(this, { world, name, space, version });
    this.rng = random(`${world.seed}/${name}`);
    this.record = recorder(world.dir, name);
  }

  /** Asks any node until one answers. `request` is made anew each time, for the present version. */
  async #ask(request) {
    const { cluster, token } = this.world;
    return until(`${this.name} gets an answer`, async () => {
      const { version } = this;
      const { path, body } = request(version);
      const since = now();
      const url = `${this.rng.pick(cluster.urls)}/v1/spaces/${this.space}/${path}`;
      const answer = await call(url, { body, token, timeout: IMPATIENCE_MS });
      if (answer.status === 200) return { ...answer, since, version };
      if (answer.status === 426) {
        this.record("shut out", { version });
        this.version++;
      } else if (!DELAYS.includes(answer.status)) {
        throw new Error(`${url}: ${answer.status} ${JSON.stringify(answer.body)}`);
      }
    });
  }

  /** Reads every collection, and returns them unless the version was retired meanwhile. */
  async read(last) {
    const { space, version: wanted } = this;
    const whole = {};
    for (let i = 0; i < collectionsAt(wanted).length; i++) {
      const answer = await this.#ask((version) => ({
        path: `records/${collectionsAt(version).at(i) ?? worksAt(version)}?version=${version}`,
      }));
      const { body, headers, since, version } = answer;
      if (version !== wanted) return undefined;
      const view = liftMarks(version, { [collectionsAt(version)[i]]: body.records });
      const position = parseInt(headers.get("shapeshift-cursor"));
      this.record("read", { space, version, since, position, last, view });
      Object.assign(whole, view);
    }
    return whole;
  }

  async write(ops) {
    const edits = ops.map((op) => this.#number(op));
    for (let times = this.rng.chance(0.1) ? 2 : 1; times > 0; times--) {
      const { body } = await this.#ask((version) => ({
        path: "edits",
        body: { version, writer: this.name, edits },
      }));
      for (const { seq, ...verdict } of body.verdicts) {
        const tag = tagIn(edits.find((edit) => edit.seq === seq).ops);
        this.record("verdict", { tag, ...verdict });
      }
    }
  }

  #number(op) {
    const { space, version } = this;
    const seq = ++this.#seq;
    const tag = seq > WORKS.length ? chooseTag(this.rng, this.name, seq) : `${this.name}#${seq}`;
    this.record("edit", { tag, space, version, op });
    this.record("saved", { tag });
    const { id, title } = markOf(tag);
    const mark = { op: "create", collection: worksAt(version), id, set: { title } };
    return { seq, version, ops: [inHttpTerms(version, op), mark] };
  }

  stock() {
    return this.write(WORKS.map((id) => ({ op: "create", kind: "work", id, set: { title: id } })));
  }

  async work() {
    for (let batch = 1; this.world.busy; batch++) {
      if (this.version > 1 && this.rng.chance(0.05)) this.version = this.world.anyVersion(this.rng);
      const view = await this.read();
      const ops = Array.from({ length: view ? 1 + this.rng.below(BATCH_EDITS) : 0 }, (_, i) =>
        chooseOp(this.rng, this.version, view, `${this.name}-${batch}-${i}`),
      );
      // A device's keyword has an id that no read shows.
      const reachable = ops.filter(
        (op) => op && (op.kind !== "keyword" || op.id.startsWith("office")),
      );
      if (reachable.length > 0) await this.write(reachable);
      await sleep(this.rng.below(BATCH_GAP_MS));
    }
  }

  /** Follows the changes, from node to node, until it has all that came before `world.over`. */
  async follow() {
    const tags = [];
    let after = "";
    for (let over = false; !over; await sleep(BATCH_GAP_MS)) {
      const wasOver = this.world.over;
      const { body } = await this.#ask((version) => ({
        path: `changes?version=${version}&follow=false${after}`,
      }));
      for (const { cursor, ops, author } of parseLines(body)) {
        if (author) tags.push(tagIn(ops)); // A repair has none.
        after = `&after=${cursor}`;
      }
      over = wasOver;
    }
    this.record("stream", { space: this.space, tags });
  }
}

function inHttpTerms(version, { op, kind, id, parent, set }) {
  const { collection, list, via } = homeOf(version, kind);
  if (op !== "create") return { op, collection, id, set };
  if (list) return { op, collection, id, parent, set: set ?? { value: id } };
  return { op, collection, id, set: via ? { ...set, [via]: parent } : set };
}
