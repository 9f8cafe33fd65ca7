import "fake-indexeddb/auto";
import { expect, onTestFinished, test, vi } from "vitest";
import { indexeddb } from "../../src/storage/indexeddb.js";
import { QUEUE } from "../../src/store/layout.js";

// That is all that Firefox says of a row whose file is lost.
test("a queued edit that cannot be read is kept, and the error says that the store may be damaged", async () => {
  const storage = await indexeddb("unreadable").open();
  onTestFinished(() => storage.close());
  await storage.commit(0, [[QUEUE, "1", { title: "Valve 4" }]]);
  const read = vi.spyOn(IDBObjectStore.prototype, "getAll").mockImplementation(() => {
    throw new DOMException("The operation failed", "UnknownError");
  });
  await expect(storage.load()).rejects.toMatchObject({
    code: "storage",
    message: expect.stringContaining("may be damaged"),
    cause: { name: "UnknownError" },
  });
  read.mockRestore();
  expect((await storage.load()).rows).toEqual([[QUEUE, "1", { title: "Valve 4" }]]);
});
