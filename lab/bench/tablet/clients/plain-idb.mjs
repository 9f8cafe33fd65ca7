// The floor on IndexedDB: a row for each record, one index, and a queue. Nothing is loaded until it is asked for.
const result = (request) =>
  new Promise(
    (done, fail) => (
      (request.onsuccess = () => done(request.result)),
      (request.onerror = () => fail(request.error))
    ),
  );

export async function plainIdb({ url }) {
  const opening = indexedDB.open("floor");
  opening.onupgradeneeded = () => {
    opening.result
      .createObjectStore("records", { keyPath: "id" })
      .createIndex("page", ["status", "title"]);
    opening.result.createObjectStore("queue", { autoIncrement: true });
    opening.result.createObjectStore("cursor");
  };
  const db = await result(opening),
    store = (name) => db.transaction(name).objectStore(name);
  const page = () =>
    result(
      store("records")
        .index("page")
        .getAll(IDBKeyRange.bound(["open", ""], ["open", []]), 50),
    );
  const transact = (work) =>
    new Promise((done, fail) => {
      const tx = db.transaction(["records", "queue", "cursor"], "readwrite", {
        durability: "strict",
      });
      tx.oncomplete = done;
      tx.onabort = () => fail(tx.error);
      work(
        ...["records", "queue", "cursor"].map((name) => tx.objectStore(name)),
      );
    });
  let listener,
    busy = 0;
  const notify = async () => listener?.(await page());
  return {
    connect() {},
    async synced() {
      const edits = await result(store("queue").getAll());
      if (edits.length > 0)
        await (
          await fetch(`${url}/upload`, {
            method: "POST",
            body: JSON.stringify(edits),
          })
        ).text();
      for (let at = (await result(store("cursor").get(0))) ?? 0; ;) {
        const { rows, next } = await (
          await fetch(`${url}/changes?since=${at}`)
        ).json();
        if (rows.length === 0)
          return (await transact((_, queue) => queue.clear()), notify());
        await transact(
          (records, _, cursor) => (
            rows.forEach((row) => records.put(row)),
            cursor.put((at = next), 0)
          ),
        );
      }
    },
    page,
    watch: (callback) => ((listener = callback), notify()),
    async update(id, set) {
      busy++;
      await transact(
        async (records, queue) => (
          queue.add([id, set]),
          records.put({ ...(await result(records.get(id))), ...set })
        ),
      );
      if (--busy === 0) await notify();
    },
    pending: () => result(store("queue").count()),
    all: () => result(store("records").getAll()),
    close: () => db.close(),
  };
}
