// The floor: a row for each record, one index, a queue, and fsync. It has no versions, merges, checksums or history.
// `sql` is { exec(text), all(text, values), each(text, listOfValues) }, and may answer with promises.
const PAGE =
  "SELECT body FROM records WHERE status = 'open' ORDER BY title LIMIT 50";
const PUT =
  "INSERT INTO records VALUES (?, ?, ?, ?) ON CONFLICT (id) DO UPDATE SET status = excluded.status, title = excluded.title, body = excluded.body";
const rowOf = (r) => [r.id, r.status, r.title, JSON.stringify(r)];

export const plain =
  (connect) =>
  async ({ url }) => {
    const sql = await connect();
    await sql.exec(`CREATE TABLE IF NOT EXISTS records (id TEXT PRIMARY KEY, status TEXT, title TEXT, body TEXT);
    CREATE INDEX IF NOT EXISTS page ON records (status, title);
    CREATE TABLE IF NOT EXISTS queue (edit TEXT); CREATE TABLE IF NOT EXISTS cursor (at INTEGER)`);
    const read = async (text, values) =>
      (await sql.all(text, values)).map(([body]) => JSON.parse(body));
    let [listener, turn] = [undefined, Promise.resolve()];
    const notify = async () => listener?.(await read(PAGE));
    const transact = (work) =>
      (turn = turn.then(
        async () => (
          await sql.exec("BEGIN"),
          await work(),
          await sql.exec("COMMIT")
        ),
      ));
    return {
      connect() {},
      async synced() {
        const edits = await read("SELECT edit FROM queue");
        if (edits.length > 0)
          await (
            await fetch(`${url}/upload`, {
              method: "POST",
              body: JSON.stringify(edits),
            })
          ).text();
        const since = (await sql.all("SELECT at FROM cursor"))[0]?.[0] ?? 0;
        await transact(async () => {
          for (let at = since; ;) {
            const changes = await (
              await fetch(`${url}/changes?since=${at}`)
            ).json();
            if (changes.rows.length === 0)
              return sql.exec(
                `DELETE FROM queue; DELETE FROM cursor; INSERT INTO cursor VALUES (${at})`,
              );
            await sql.each(PUT, changes.rows.map(rowOf));
            at = changes.next;
          }
        });
        await notify();
      },
      page: () => read(PAGE),
      watch: (callback) => ((listener = callback), notify()),
      async update(id, set) {
        await transact(async () => {
          const [record] = await read("SELECT body FROM records WHERE id = ?", [
            id,
          ]);
          await sql.each(PUT, [rowOf({ ...record, ...set })]);
          await sql.each("INSERT INTO queue VALUES (?)", [
            [JSON.stringify([id, set])],
          ]);
        });
        await (turn = turn.then(notify));
      },
      pending: async () => (await sql.all("SELECT count(*) FROM queue"))[0][0],
      all: () => read("SELECT body FROM records"),
      close: () => sql.close(),
    };
  };
