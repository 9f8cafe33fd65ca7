// The SDK, through its public API.
const PAGE = { where: { status: "open" }, orderBy: "title", limit: 50 };

export const shapeshift =
  (open, storage) =>
  async ({ schema, url, space }) => {
    const db = await open({
      schema,
      url,
      storage,
      spaces: [space],
      connect: false,
    });
    const { inspections } = db.space(space);
    return {
      connect: () => db.connect(),
      synced: () => db.synced(),
      page: () => inspections.list(PAGE),
      watch: (listener) => inspections.watch(PAGE, listener),
      update: (id, set) => inspections.update(id, set),
      pending: () =>
        db.pending.length + db.rejected.length + db.conflicts.length,
      all: () => inspections.list(),
      close: () => db.close(),
    };
  };
