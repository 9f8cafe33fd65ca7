// Turns what each client wrote down into edits and reads that know their own circumstances.
import { readFileSync, readdirSync } from "node:fs";

/** The events of a run, by client. The client "operator" has the catalog's changes and the logs. */
export function load(dir) {
  const clients = readdirSync(dir).filter((name) => name.endsWith(".events"));
  const events = (name) =>
    readFileSync(`${dir}/${name}`, "utf8")
      .split("\n")
      .filter((line) => line.endsWith("\t")) // Any other was cut short by kill -9.
      .map((line) => JSON.parse(line));
  return Object.fromEntries(clients.map((name) => [name.replace(".events", ""), events(name)]));
}

/**
 * A client's *line* is its edits in the order that it made them. Putting back an older copy of its
 * storage cuts the line back, and the edits cut off are *forsaken*: unless acknowledged, they may be
 * gone, and they have no order with those that follow. An edit's `forsaken` counts the restores until then.
 */
export function digest(clients) {
  const history = { edits: new Map(), reads: [], others: [] };
  for (const [client, events] of Object.entries(clients)) {
    const reader = new ClientReader(client, history);
    for (const event of events) {
      if (event.type in reader) reader[event.type](event);
      else history.others.push({ client, ...event });
    }
  }
  return history;
}

class ClientReader {
  #line = [];
  #launched = false;
  #copied = 0;
  #restores = 0;
  #queued = new Set();
  #rejected = new Set();

  constructor(client, history) {
    Object.assign(this, { client, history });
  }

  edit({ tag, space, version, op, base, marks, at }) {
    // The SDK leaves out an update that changes nothing, so that only the mark is sent.
    const idle = this.#launched && op.op === "update" && Object.keys(op.set).length === 0;
    const previous = this.#line.at(-1);
    const edit = { tag, space, version, op, at, idle, previous, client: this.client, verdicts: [] };
    Object.assign(edit, { base, marks, restores: this.#restores, isDevice: this.#launched });
    this.history.edits.set(edit.tag, edit);
    this.#line.push(edit);
    this.#queued.add(edit);
  }

  saved({ tag }) {
    this.history.edits.get(tag).saved = true;
  }

  refused({ tag, ...event }) {
    this.#queued.delete(this.history.edits.get(tag));
    this.history.others.push({ ...event, type: "trouble", client: this.client });
  }

  verdict({ tag, status, code, reason, at }) {
    const edit = this.history.edits.get(tag);
    edit.verdicts.push({ status, code, reason, at });
    if (status !== "rejected") return;
    this.#queued.delete(edit);
    this.#rejected.add(edit);
  }

  /** A saved edit that is neither pending nor rejected is one that the device holds to be applied. */
  launch({ pending, rejected, at }) {
    const edits = (tags) => new Set(tags.map((tag) => this.history.edits.get(tag)));
    this.#launched = true;
    this.#queued = edits(pending);
    this.#rejected = edits(rejected);
    for (const edit of this.#line) {
      if (!edit.saved || this.#queued.has(edit)) continue;
      const status = this.#rejected.has(edit) ? "rejected" : "applied";
      if (edit.verdicts.at(-1)?.status !== status)
        edit.verdicts.push({ status, at, inferred: true });
    }
  }

  copy() {
    this.#copied = this.#line.length;
  }

  restore() {
    for (const edit of this.#line.splice(this.#copied)) edit.forsaken = this.#restores + 1;
    this.#restores++;
  }

  read(event) {
    const isDevice = this.#launched;
    const line = isDevice ? this.#line.filter((edit) => edit.space === event.space) : [];
    const queued = new Set(line.filter((edit) => this.#queued.has(edit)));
    const storage = `${this.client}/${this.#restores}`;
    this.history.reads.push({ ...event, client: this.client, isDevice, storage, line, queued });
  }
}
