// Where drafts are kept: in localStorage, which is written before a call returns, or in memory if that is full.

const inMemory = new Map<string, string>();

addEventListener("beforeunload", (event) => inMemory.size > 0 && event.preventDefault());

export const shelf = {
  get: (key: string) => inMemory.get(key) ?? localStorage.getItem(key),
  keys: () => [...Object.keys(localStorage), ...inMemory.keys()],
  /** Reports whether a value would be lost with the page. */
  isInMemory: (key: string) => inMemory.has(key),

  set(key: string, value: string): void {
    try {
      localStorage.setItem(key, value);
      inMemory.delete(key);
    } catch {
      localStorage.removeItem(key); // or the next launch would save the 5 of a 54
      inMemory.set(key, value);
    }
  },

  delete(key: string): void {
    localStorage.removeItem(key);
    inMemory.delete(key);
  },
};
