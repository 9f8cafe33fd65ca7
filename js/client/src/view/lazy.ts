// The parts of a long result that is returned before its records are sorted or made.

/** A stretch this short is sorted whole. */
const SHORT_STRETCH = 64;

/**
 * Returns a function that gives the item at an index of the sorted order. It is a quicksort, in place,
 * that divides only the stretch which holds that index. So a first screen costs about two comparisons
 * for each item, where a whole sort of 50,000 costs fifteen.
 */
export function sortOnDemand<T>(items: T[], compare: (a: T, b: T) => number): (i: number) => T {
  const placed = new Uint8Array(items.length + 1).fill(1, -1);
  return (index) => {
    while (!placed[index]) {
      const from = placed.lastIndexOf(1, index) + 1;
      const to = placed.indexOf(1, index);
      if (to - from <= SHORT_STRETCH) {
        items.splice(from, to - from, ...items.slice(from, to).sort(compare));
        placed.fill(1, from, to);
        break;
      }
      // A random pivot is quick whatever the order in which the items came.
      const at = from + Math.floor(Math.random() * (to - from));
      const pivot = items[at];
      items[at] = items[to - 1];
      let low = from;
      for (let i = from; i < to - 1; i++) {
        const item = items[i];
        if (compare(item, pivot) >= 0) continue;
        items[i] = items[low];
        items[low++] = item;
      }
      items[to - 1] = items[low];
      items[low] = pivot;
      placed[low] = 1;
    }
    return items[index];
  };
}

/** Returns a frozen array whose items are getters. Unlike a Proxy, it can be given to `structuredClone`. */
export function lazyArray<T>(length: number, get: (index: number) => T): readonly T[] {
  const array = new Array(length).fill(0);
  // This old method takes two thirds of the time of Object.defineProperty.
  for (let i = 0; i < length; i++) (array as any).__defineGetter__(i, get.bind(null, i));
  // Node would otherwise print "[Getter]" for each.
  Object.defineProperty(array, Symbol.for("nodejs.util.inspect.custom"), {
    value: () => [...array],
  });
  return Object.freeze(array);
}
