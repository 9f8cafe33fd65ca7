// PowerSync's published client, with an index for the page, no throttle on the watch, and uploads of 1,000 edits.
const PAGE =
  "SELECT * FROM inspections WHERE status = 'open' ORDER BY title LIMIT 50";

export const powersync =
  ({ PowerSyncDatabase, Schema, Table, column }, options) =>
  async ({ url, version }) => {
    const { text, real, integer } = column;
    const fields = {
      title: text,
      street: text,
      city: text,
      postcode: text,
      status: text,
      notes: text,
      inspector: text,
      pressure_psi: real,
      depth_cm: real,
      location: text,
      priority: integer,
    };
    if (version > 3) fields.pressure_kpa = real; // its upgrade is a new view over the same rows, and translates nothing
    const db = new PowerSyncDatabase({
      schema: new Schema({
        inspections: new Table(fields, {
          indexes: { page: ["status", "title"] },
        }),
      }),
      ...options,
    });
    await db.init();
    const pending = async () => (await db.getUploadQueueStats()).count;
    const connector = {
      fetchCredentials: async () => ({ endpoint: url, token: "none" }),
      async uploadData() {
        const batch = await db.getCrudBatch(1000);
        if (!batch) return;
        const reply = await fetch(`${url}/upload`, {
          method: "POST",
          body: JSON.stringify(batch.crud.map((c) => [c.id, c.opData])),
        });
        if (!reply.ok)
          throw new Error(`the upload failed with ${reply.status}`);
        await reply.text();
        await batch.complete();
      },
    };
    return {
      connect: () =>
        void db.connect(connector, {
          connectionMethod: "http",
          crudUploadThrottleMs: 10,
        }),
      // It applies a checkpoint only once that has all of its own uploads. The app then waits for the right page as well.
      synced: () => db.waitForFirstSync(),
      page: () => db.getAll(PAGE),
      watch: (listener) =>
        db.watch(
          PAGE,
          [],
          {
            onResult: (result) => listener(result.array ?? result.rows._array),
          },
          { throttleMs: 0 },
        ),
      update: (id, set) =>
        db.execute(
          `UPDATE inspections SET ${Object.keys(set).map((k) => `${k} = ?`)} WHERE id = ?`,
          [...Object.values(set), id],
        ),
      pending,
      all: () => db.getAll("SELECT * FROM inspections"),
      close: () => db.close(),
    };
  };
