// A call that asks only for what is on show makes no edit. But that may be on show because of a pending edit, and is then no more
// applied than that is.

import { equal, isPlain } from "../base/data.js";
import type { Shape } from "../lens/index.js";
import type { Layer } from "../replica/pending.js";
import type { SpaceView } from "../view/space-view.js";
import type { Verdict } from "./types.js";
import { descendants } from "./unseen.js";

export interface Repeat {
  /** The edits to its record that have no verdict. */
  layers: Layer[];
  isStillShown(): boolean;
}

/** `change` is the values that the call was given, or its function. */
export function repeatOf(view: SpaceView, shape: Shape, id: string, change: unknown): Repeat {
  const read = () => {
    view.refresh();
    const fields = view.read(view.shape(shape.name)!, id)?.fields;
    return isPlain(change) ? Object.keys(change).map((name) => fields?.[name]) : fields;
  };
  const shown = read();
  const row = shape.sources && view.composed(shape).get(id);
  const root = { table: (row?.source ?? shape).slot, id: row?.record ?? id };
  const lists = view.lenses.shapes.filter(({ list }) => list);
  const layers = descendants(view, root, lists)
    .flatMap((key) => [...(view.replica.pending.in(key.table).get(key.id) ?? [])])
    .flatMap(({ layer }) => (layer.applied ? [] : layer));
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
