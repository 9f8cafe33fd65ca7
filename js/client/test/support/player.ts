// Plays the scripts that Go makes from the stories. The server's log goes through the SDK's own intake and store, and
// each question is answered by its views.

import { compareText } from "../../src/expr/index.js";
import { Catalog, DELETED } from "../../src/lens/index.js";
import { CONFLICTS, CATALOG, initialize, numbered } from "../../src/store/layout.js";
import { admitReader } from "../../src/store/readers.js";
import { Rows, Transaction } from "../../src/store/rows.js";
import { Intake } from "../../src/sync/intake.js";
import { describeConflict } from "../../src/view/describe.js";
import { Views } from "../../src/view/views.js";
import { decodeFrames } from "../../src/wire/decode.js";
import { compareKeys } from "../../src/wire/pages.js";

const SPACE = "story";
/** A device keeps only the conflicts in which it made a side, so this one is the author of every edit. */
const AUTHOR = "everybody";

const label = ({ version, field }) => `v${version} ${field}`;
const openedAt = ({ lost, won }) => Math.max(lost.stamp.position, won.stamp.position);

export class Player {
  private entries = [];
  private rows = new Rows();
  /** By version. They live until the catalog changes, so they follow each change as an app's would. */
  private views = new Map();
  private lastEdit = 0;

  constructor() {
    this.startAfresh();
  }

  /** Reports whether a step is a question that a device can answer. */
  asks(step) {
    return ["reads", "flags", "lists", "keeps", "compares"].includes(step.do);
  }

  /** Takes in what a step has changed on the server. */
  follow(step) {
    if (step.entry) this.migrate(step.entry);
    if (step.do === "restore") this.startAfresh();
    if (!step.log && step.named) this.lastEdit = 0;
    for (const frame of step.log ?? []) {
      const [change] = decodeFrames(Uint8Array.from(frame));
      const lenses = () => this.view(this.entries[0].number).lenses.server;
      const intake = (tx) => new Intake(tx, lenses, { user: "", subject: "" }, () => undefined);
      this.commit((tx) => intake(tx).changes([{ ...change, space: SPACE, author: AUTHOR }]));
      this.lastEdit = change.position;
    }
  }

  answer({ do: verb, version, collection, id, only }) {
    const view = this.view(version);
    if (verb === "compares") return this.compare(view);
    const shape = view.shape(collection);
    if (verb === "keeps") return view.record(shape.slot, id).cells.map((c) => this.name(view, c));
    if (verb === "lists") return this.list(view, shape);
    const { fields = null, untranslated = [] } = this.read(view, shape, id) ?? {};
    if (verb === "reads")
      return fields && only
        ? Object.fromEntries(Object.entries(fields).filter(([key]) => only.includes(key)))
        : fields;
    const offers = ({ written }) => written.map((write) => ({ [label(write)]: write.value }));
    return Object.fromEntries(untranslated.map((each) => [each.field, offers(each)]));
  }

  disputesRow(version) {
    return this.opened(this.view(version)).some((each) => each?.record && each.record !== each.id);
  }

  /** An app reads an entry only as part of its list, so no view keeps a document of one. */
  private read(view, shape, id) {
    if (!shape.list || shape.sources) return view.read(shape, id);
    return view.lenses.reader.document(shape, id, view.record(shape.slot, id), view);
  }

  private list(view, shape) {
    if (shape.sources) return [...view.composed(shape).keys()].sort(compareText);
    return [...view.ids(shape.slot)].filter((id) => this.read(view, shape, id)).sort(compareText);
  }

  private name(view, cell) {
    if (cell.slot === DELETED) return `v${cell.stamp.version} deleted`;
    if (cell.wide) return `v${cell.stamp.version} whole field`;
    return label(view.lenses.reader.write(cell.stamp, cell));
  }

  private compare(view) {
    return this.opened(view).map((each) =>
      each ? { lost: each.lost.set, won: each.won.set } : null,
    );
  }

  /** Returns the conflicts that the last edit has opened. */
  private opened(view) {
    const all = [...this.rows.all(CONFLICTS).values()].sort(compareKeys);
    return all.filter((c) => openedAt(c) === this.lastEdit).map((c) => describeConflict(view, c));
  }

  private view(version) {
    if (!this.views.has(version)) {
      const versions = [...new Catalog(this.entries).versions.values()];
      this.views.set(version, new Views(this.rows, { version, versions }, ""));
    }
    const view = this.views.get(version).space(SPACE);
    view.refresh();
    return view;
  }

  private migrate(entry) {
    this.entries.push(entry);
    this.views.clear();
    this.commit((tx) => tx.put(CATALOG, numbered(entry.revision), entry));
  }

  private startAfresh() {
    this.rows = new Rows();
    this.commit((tx) => initialize(tx, AUTHOR));
    this.commit((tx) => admitReader(tx, SPACE, ""));
    for (const entry of this.entries.splice(0)) this.migrate(entry);
  }

  private commit(step) {
    const tx = new Transaction(this.rows);
    step(tx);
    const writes = tx.writes();
    this.rows.apply(writes);
    for (const views of this.views.values()) views.update(writes, "");
  }
}
