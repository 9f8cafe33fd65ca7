// The objects inside arrays: their hidden ids, and what is done with those. It is the twin of the Go package items.

export { cut, insert, isCut, lay, moved, place, type ItemChange } from "./cut.js";
export { give, type Given, type Keys, type Save } from "./give.js";
export { at, CHOSEN, derive, differing, eachItem, hasIds, ID, idOf, idsOf, isList } from "./ids.js";
export {
  isLocal,
  listOf,
  rehome,
  rowId,
  same,
  shownIds,
  strip,
  typeAt,
  withMember,
  type Item,
} from "./ids.js";
export { itemwise, type Direction } from "./lens.js";
export { match, UNPAIRED } from "./match.js";
