// A browser never repeats an import that has failed. So code is fetched on demand only if it is needed just after a server has
// answered, and if a failure loses nothing.

/** It is set once `loadRare` has resolved. */
export let rare: typeof import("./rare.js");

export const loadRare = async () => (rare ??= await import("./rare.js"));
