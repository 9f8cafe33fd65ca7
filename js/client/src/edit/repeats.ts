// A call that asks only for what is on show makes no edit. But that may be on show because of a pending edit, and is then no more
// applied than that is.

import { equal, type Plain } from "../base/data.js";
import { kindOf, type Shape } from "../lens/index.js";
import type { Layer, PendingOp } from "../replica/pending.js";
import type { SpaceView } from "../view/space-view.js";
import { hasAssigned } from "./draft.js";
import { listsIn } from "./stored-field.js";
import type { Verdict } from "./types.js";
import { descendants } from "./unseen.js";

export interface Repeat {
  /** The edits to its record that have no verdict. */
  layers: Layer[];
  isStillShown(): boolean;
}

/** `values` are those that the call was given, or its draft. */
export function repeatOf(view: SpaceView, shape: Shape, id: string, values: Plain): Repeat {
  const names = Object.keys(values).filter((name) => hasAssigned(values, name));
  const read = () => {
    view.refresh();
    const fields = view.read(view.shape(shape.name)!, id)?.fields;
    return names.map((name) => fields?.[name]);
  };
  const shown = read();
  const row = shape.sources && view.composed(shape).get(id);
  const stored = row?.source ?? shape;
  const isAsked = ({ keys }: { keys: string[] }) => !!row?.item || names.includes(keys[0]);
  const slots = stored.fields.filter(isAsked).map(({ slot }) => slot);
  const root = { table: stored.slot, id: row?.record ?? id };
  const matters = ({ op }: PendingOp) =>
    op.table !== root.table ||
    kindOf(op) !== "update" ||
    op.writes.length === 0 ||
    op.writes.some((write) => slots.some((slot) => view.lenses.reader.marks(write.slot, slot)));
  const layers = descendants(view, root, stored.lists.filter(isAsked).flatMap(listsIn))
    .flatMap((key) => [...(view.replica.pending.on(key.table, key.id) ?? [])])
    .flatMap((part) =>
      names.length > 0 && !part.layer.applied && matters(part) ? part.layer : [],
    );
  return { layers, isStillShown: () => equal(read(), shown) };
}

/** Resolves with the first rejection that has taken away something that was asked for. */
export async function verdictOn(
  repeats: Repeat[],
  verdictOf: (layer: Layer) => Promise<Verdict>,
): Promise<Verdict> {
  const rejections = repeats.map(async ({ layers, isStillShown }) => {
    const all = await Promise.all(layers.map(verdictOf));
    return all.filter(({ status }) => status === "rejected" && !isStillShown());
  });
  return (await Promise.all(rejections)).flat()[0] ?? { status: "applied" };
}
