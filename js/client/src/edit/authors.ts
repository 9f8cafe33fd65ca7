// Who has written a cell, or has put an entry in its list.

import { lastCell, type Cell, type Shape } from "../lens/index.js";
import { FIRST_PENDING_POSITION } from "../replica/pending.js";
import { device } from "../store/layout.js";
import type { SpaceView } from "../view/space-view.js";

/** Reports whether another device has written a cell. */
export const isColleagues = ({ rows }: SpaceView, cell?: Cell): boolean =>
  !!cell &&
  cell.stamp.position < FIRST_PENDING_POSITION &&
  cell.stamp.author !== device(rows).author;

/** Returns the write that put an entry in its present parent. */
export const linkOf = (view: SpaceView, list: Shape, id: string): Cell | undefined =>
  lastCell(view.record(list.slot, id), list.link!.slot);
