// One collection of one space, as the app uses it.

import { isPlain, valueAt, type Plain } from "./data.js";
import { CompositeWriter, keyOf } from "./edit/composite.js";
import { isWithin, makeDraft } from "./edit/draft.js";
import type { Editor, Write } from "./edit/editor.js";
import { Form } from "./edit/form.js";
import { OpBuilder, type Absent } from "./edit/ops.js";
import { invalid, ShapeshiftError } from "./errors.js";
import type { Shape } from "./lens/index.js";
import type { Listeners } from "./listeners.js";
import { newId } from "./random.js";
import { cursorOf } from "./store/layout.js";
import type { Rows } from "./store/rows.js";
import type { Change, Collection, CollectionWriter, Query, Reads, Untyped } from "./types.js";
import { Result } from "./view/result.js";
import type { SpaceView } from "./view/space-view.js";

export interface Place {
  rows: Rows;
  view: SpaceView;
  /** Of the collection. */
  name: string;
}

function reads({ view, name }: Place): Reads<Untyped[string]> {
  const document = (id: string) => {
    view.refresh();
    return view.document(view.shape(name)!, id);
  };
  const result = (query: Query<any>) => {
    view.refresh();
    return new Result(view, name, query);
  };
  return {
    get: (id) => document(id)?.fields,
    untranslated: (id) => document(id)?.untranslated ?? [],
    list: (query = {}) => result(query).read(),
    count: (query = {}) => result(query).count(),
  };
}

/** Returns the collection as part of an edit that is being made. */
export function collectionWriter(place: Place, write: Write): CollectionWriter {
  const { rows, view, name } = place;
  const { get, ...otherReads } = reads(place);
  const shape = view.shape(name)!;
  const table = shape.slot;
  const builder = (absent: Absent, form?: Form) =>
    new OpBuilder(view, cursorOf(rows, view.name), absent, form);
  view.refresh();
  if (shape.sources) return compositeWriter(place, write);
  return {
    get,
    ...otherReads,
    create(fields) {
      const id = idFor(shape, fields);
      write(builder("keep").create(shape, id, fields).finish());
      return id;
    },
    update(target: string | object, change: Change<Untyped[string]>) {
      const id = idOf(target);
      const current = get(id);
      if (!current) {
        const { born, deleted } = view.record(table, id);
        const code = born ? "record_deleted" : "record_missing";
        const unmet = !deleted && shape.conditions.length > 0;
        const gone = unmet ? "was deleted, or has left this collection" : "was deleted";
        const why = born ? gone : "is not on this device";
        throw new ShapeshiftError(code, `${shape.name} "${id}" ${why}`);
      }
      if (typeof target !== "string") {
        if (typeof change === "function") throw invalid("with a record, pass the form's values");
        const form = new Form(view, target);
        if (form.isOfAnother(shape, id, target)) {
          const why = "has gone, and another now has its id";
          throw new ShapeshiftError("record_missing", `${shape.name} "${id}" ${why}`);
        }
        const patch = form.patch(shape, id, target, change);
        write(builder("keep", form).update(shape, id, patch).finish(), form);
        return form.noteSaved();
      }
      if (typeof change !== "function") {
        return write(builder("keep").update(shape, id, change).finish());
      }
      const draft = makeDraft(current);
      const returned: unknown = change(draft);
      mustNotBeAsync(returned);
      const ops = builder("clear").update(shape, id, draft).finish();
      // `(d) => ({ ...d, title })` would be called applied, with nothing written.
      if (ops.length === 0 && isPlain(returned) && !isWithin(draft, returned)) {
        throw invalid("the function must change the draft; what it returns is not written");
      }
      write(ops);
    },
    delete: (id) => write(builder("keep").delete(shape, id).finish()),
    restore: (id) => write(builder("keep").restore(shape, id).finish()),
  };
}

function compositeWriter(place: Place, write: Write): CollectionWriter {
  const [{ view, name }, reading] = [place, reads(place)];
  const shape = view.shape(name)!;
  const writer = new CompositeWriter(
    view,
    shape,
    (source) => collectionWriter({ ...place, name: source.name }, write),
    write,
  );
  return {
    ...reading,
    create(fields) {
      const id = idFor(shape, fields);
      writer.create(id, fields as Plain);
      return id;
    },
    update(target: string | object, change: Change<Untyped[string]>) {
      const id = idOf(target);
      const shown = typeof target === "string" ? undefined : (target as Plain);
      if (typeof change !== "function") return writer.update(id, change as Plain, shown);
      if (shown) throw invalid("with a record, pass the form's values");
      writer.edit(id, change as (draft: unknown) => unknown);
    },
    delete: (id) => writer.delete(id),
    restore: (id) => writer.restore(id),
  };
}

export function collection(
  place: Place,
  editor: Editor,
  queries: Listeners,
  move: Collection["move"],
): Collection {
  const { view, name } = place;
  const { get, ...otherReads } = reads(place);
  const edit = async (id: string, change: (writer: CollectionWriter) => void) => {
    const made = await editor.edit(view.name, (write) => change(collectionWriter(place, write)));
    return { id, verdict: made.verdict };
  };
  return {
    get,
    ...otherReads,
    watchOne: (id, listener) => queries.watch(() => get(id), listener),
    watch(query, listener) {
      const result = new Result(view, name, query);
      const read = () => {
        view.refresh();
        return result.read();
      };
      const stop = view.observe(view.shape(name)!, result.expire);
      view.live.add(result);
      return queries.watch(read, listener, () => {
        view.live.delete(result);
        stop();
      });
    },
    watchCount(query, listener) {
      let count: number | undefined;
      const read = () => {
        view.refresh();
        return (count ??= otherReads.count(query));
      };
      const stop = view.observe(view.shape(name)!, () => (count = undefined));
      return queries.watch(read, listener, stop);
    },
    async create(fields) {
      const id = idFor(view.shape(name)!, fields);
      return edit(id, (writer) => writer.create({ ...fields, id }));
    },
    update: async (target: string | object, change: Change<Untyped[string]>) =>
      edit(idOf(target), (writer) => writer.update(target as string, change)),
    delete: (id) => edit(id, (writer) => writer.delete(id)),
    restore: (id) => edit(id, (writer) => writer.restore(id)),
    move,
  };
}

/** Returns the id of a record that is to be created. A part has that of its owner. */
function idFor(shape: Shape, fields: unknown): string {
  const { part } = shape;
  const given = valueAt(fields, ["id"]) ?? (part?.owner && valueAt(fields, [part.owner]));
  return (given as string | undefined) ?? keyOf(shape, fields) ?? newId();
}

function idOf(target: unknown): string {
  const id = isPlain(target) ? target.id : target;
  if (typeof id !== "string") throw invalid("update needs an id, or a record that has one");
  return id;
}

/** What a function did after its first `await` would be lost without a word. */
export function mustNotBeAsync(returned: unknown): void {
  if (!(returned instanceof Promise)) return;
  returned.catch(() => {});
  throw invalid("the function that makes an edit cannot be async");
}
