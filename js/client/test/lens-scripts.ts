// Plays the scripts that Go makes (see spec/README.md) on the TypeScript lens core.

import { execFileSync, spawn } from "node:child_process";
import { once } from "node:events";
import { createInterface } from "node:readline";
import { fileURLToPath } from "node:url";
import { entry } from "../src/data.js";
import { compose, rowsOf, type Documents } from "../src/lens/composite.js";
import { Pass } from "../src/lens/chain.js";
import { CHAINED, NOBODY, Catalog, Translator, decide, losses } from "../src/lens/index.js";
import { merged } from "../src/lens/merge.js";
import type { Conflict, Entry, Op, Source, StoredRecord, Write } from "../src/lens/index.js";
import { encodeUtf8 } from "../src/platform.js";

export interface Script {
  name: string;
  steps: Step[];
  /** The processor's time that the Go tool has taken so far, if the script says. */
  workMs?: number;
}

export interface Step {
  do: "migrate" | "edit" | "reads" | "flags" | "lists" | "keeps" | "conflicts" | "compares";
  want: unknown;
  entry: Entry & { source: string };
  version: number;
  collection: string;
  id: string;
  only?: string[];
  ops: (Omit<Op, "sets"> & Partial<Op>)[];
  position: number;
  author: string;
  seen?: number;
  launch?: number;
  revision?: number;
  named: NamedOp[];
  offline?: boolean;
}

export interface NamedOp {
  op: "create" | "update" | "delete" | "restore";
  collection: string;
  id: string;
  parent?: string;
  set?: Record<string, unknown>;
}

/** A function, so that other engines, which get only the player, never call it. */
const root = () => fileURLToPath(new URL("../../..", import.meta.url));
const SILENCE_LIMIT_MS = 315_000;
const TOOL = ["run", "./model/lens/lenstest/scripts"];

export function vectors(): Script[] {
  const lines = execFileSync("go", TOOL, { cwd: root(), encoding: "utf8", maxBuffer: 1 << 28 });
  return lines.trimEnd().split("\n").map(parse);
}

export async function* randomScripts(
  edits: number,
  seed: number,
  skip = 0,
): AsyncGenerator<Script> {
  const args = [...TOOL, `-edits=${edits}`, `-seed=${seed}`, `-skip=${skip}`, "-timed"];
  const tool = spawn("go", args, { cwd: root(), stdio: ["ignore", "pipe", "inherit"] });
  const closed = once(tool, "close");
  const stall = () => tool.stdout.destroy(new Error("the Go tool has stalled"));
  let silence = setTimeout(stall, SILENCE_LIMIT_MS);
  try {
    for await (const line of createInterface(tool.stdout)) {
      clearTimeout(silence);
      yield parse(line);
      silence = setTimeout(stall, SILENCE_LIMIT_MS);
    }
  } finally {
    clearTimeout(silence);
    tool.stdout.destroy(); // which ends the tool, if the reader gave up early
  }
  const [code] = await closed;
  if (code !== 0) throw new Error(`the Go tool exited with ${code}`);
}

/** Freezes everything, so that a lens that changed its input would throw. */
function frozen<T>(value: T): T {
  if (typeof value === "object" && value !== null) Object.values(value).forEach(frozen);
  return Object.freeze(value);
}

const parse = (line: string): Script => frozen(JSON.parse(line));

const label = ({ version, field }: Write) => `v${version} ${field}`;
const utf8 = (text: string) => String.fromCharCode(...encodeUtf8(text));
const byBytes = (a: string, b: string) => +(utf8(a) > utf8(b)) - +(utf8(a) < utf8(b));

/** One space in memory. */
export class Player implements Source {
  catalog = new Catalog();
  translator = new Translator([]);
  private readonly tables = new Map<number, Map<string, StoredRecord>>();
  private conflicts: Conflict[] = [];

  private readonly documents: Documents = {
    ids: ({ slot }) => [...(this.tables.get(slot)?.keys() ?? [])].sort(byBytes),
    record: ({ slot }, id) => this.record(slot, id),
    document: (shape, id) => this.translator.document(shape, id, this.record(shape.slot, id), this),
    rows: (shape, id) => {
      const view = this.documents.document(shape, id);
      return view ? rowsOf(shape, id, view) : [];
    },
    documentOf: (shape, id, record) => this.translator.document(shape, id, record, this),
    marks: (written, slot) => this.translator.marks(written, slot),
  };

  record(table: number, id: string) {
    return this.tables.get(table)?.get(id);
  }

  children(table: number) {
    return Array.from(this.tables.get(table) ?? [], ([id, record]) => ({ id, record }));
  }

  /** Plays one step and returns its answer. */
  play(step: Step): unknown {
    const { translator } = this;
    switch (step.do) {
      case "migrate":
        this.catalog = this.catalog.apply(step.entry);
        this.translator = new Translator(this.catalog.versions.values(), this.catalog.eras);
        return null;
      case "edit":
        return this.edit(step);
      case "conflicts":
        return this.shown().map(({ won, lost, work }) => {
          if (work)
            return `v${won.version} delete over ${label(translator.write({ ...lost, ...work[0].sets[0] }))}`;
          return [won, lost].map((cell) => label(translator.write(cell))).join(" over ");
        });
      case "compares":
        return this.shown().map((conflict) => {
          const { cells } = this.record(conflict.table, conflict.id)!;
          const named = translator.translateConflict(cells, conflict, step.version);
          return named ? { lost: named.lost.set, won: named.won.set } : null;
        });
      default:
        return this.ask(step);
    }
  }

  private shown(): Conflict[] {
    const { nodes, deletions } = this.translator;
    const passes = new Map<string, Pass>();
    const passOf = ({ table, id }: Conflict) =>
      entry(
        passes,
        `${table} ${id}`,
        () => new Pass(nodes, table, (c) => this.translator.restates(c)),
      );
    return this.conflicts
      .flatMap((c) => (c.kind === CHAINED ? passOf(c).losses(c) : losses(c)))
      .flatMap((c) => (merged(nodes, c) ? [] : deletions.burials(c, this)));
  }

  private edit(step: Step): string {
    const { version, position, author, seen = 0, launch = 0, revision = 0, ops: sparse } = step;
    const ops = sparse.map((op) => ({ sets: [], ...op }));
    this.conflicts = [];
    if (this.translator.validate(version, ops)) return "invalid";
    const kept: Op[] = [];
    const rejection = decide(this.translator, version, ops, this, kept);
    if (rejection) return rejection.code;
    kept.forEach((op, i) => {
      const table = this.tables.get(op.table) ?? new Map<string, StoredRecord>();
      const record = table.get(op.id) ?? { born: 0, deleted: false, cells: [] };
      this.tables.set(op.table, table.set(op.id, record));
      this.translator.apply(
        record,
        op,
        i,
        { ...NOBODY, position, version, author, seen, launch, seq: position, revision },
        this.conflicts,
      );
    });
    return "applied";
  }

  private ask({ do: verb, version, collection, id, only }: Step): unknown {
    const shape = this.translator.shape(version, collection)!;
    const rows = shape.sources && compose(shape, this.documents);
    const read = (id: string) => (rows ? rows.get(id)?.view : this.documents.document(shape, id));
    switch (verb) {
      case "reads": {
        const fields = read(id)?.fields ?? null;
        return fields && only ? Object.fromEntries(only.map((key) => [key, fields[key]])) : fields;
      }
      case "flags": {
        const offer = (write: Write) => ({ [label(write)]: write.value });
        const flagged = read(id)?.untranslated ?? [];
        return Object.fromEntries(flagged.map(({ field, written }) => [field, written.map(offer)]));
      }
      case "lists":
        return [...(rows?.keys() ?? this.documents.ids(shape))].filter(read).sort(byBytes);
      default:
        return this.record(shape.slot, id)?.cells.map((c) => label(this.translator.write(c))) ?? [];
    }
  }
}
