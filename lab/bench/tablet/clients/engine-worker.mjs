// A trial of the SDK's engine in a worker, with its records in SQLite on the origin's private file system. It serves one tab, and
// only the calls that the benchmark makes. journal/a-quick-launch.md says what a product would need beyond it.
import factory from "@journeyapps/wa-sqlite/dist/wa-sqlite.mjs";
import { Factory, SQLITE_DONE, SQLITE_ROW } from "@journeyapps/wa-sqlite";
import { AccessHandlePoolVFS } from "@journeyapps/wa-sqlite/src/examples/AccessHandlePoolVFS.js";
import { shapeshift } from "./shapeshift.mjs";

const [TEXT, BLOB, NULL] = [3, 4, 5];
/** Has SQLite copy a parameter. */
const TRANSIENT = -1;

/** The library's own calls return promises, so this uses SQLite's C interface, which answers at once. */
async function driver() {
  const c = await factory({ locateFile: () => "/wa-sqlite.wasm" });
  const sqlite = Factory(c);
  sqlite.vfs_register(await AccessHandlePoolVFS.create("engine", c), true);
  const db = await sqlite.open_v2("tablet.db");
  const [encoder, decoder] = [new TextEncoder(), new TextDecoder()];
  const statements = new Map();
  const failure = () => new Error(c.UTF8ToString(c._sqlite3_errmsg(db)));
  function withBytes(bytes, use) {
    const at = c._sqlite3_malloc(bytes.length + 1);
    c.HEAPU8.set(bytes, at);
    use(at, bytes.length);
    c._sqlite3_free(at);
  }
  function prepare(text) {
    const out = c._sqlite3_malloc(4);
    withBytes(encoder.encode(text), (at, size) =>
      c._sqlite3_prepare_v3(db, at, size, 0, out, 0),
    );
    const statement = c.getValue(out, "*");
    c._sqlite3_free(out);
    if (!statement) throw failure();
    return statements.set(text, statement).get(text);
  }
  function bind(statement, value, i) {
    if (typeof value === "number")
      return (value | 0) === value
        ? c._sqlite3_bind_int(statement, i, value)
        : c._sqlite3_bind_double(statement, i, value);
    const isText = typeof value === "string";
    const call = isText ? c._sqlite3_bind_text : c._sqlite3_bind_blob;
    withBytes(isText ? encoder.encode(value) : value, (at, size) =>
      call(statement, i, at, size, TRANSIENT),
    );
  }
  function column(statement, i) {
    const type = c._sqlite3_column_type(statement, i);
    if (type === NULL) return null;
    if (type !== TEXT && type !== BLOB)
      return c._sqlite3_column_double(statement, i);
    const at = c._sqlite3_column_blob(statement, i);
    const bytes = c.HEAPU8.slice(
      at,
      at + c._sqlite3_column_bytes(statement, i),
    );
    return type === TEXT ? decoder.decode(bytes) : bytes;
  }
  function query(text, values = []) {
    const [statement, rows] = [statements.get(text) ?? prepare(text), []];
    values.forEach((value, i) => bind(statement, value, i + 1));
    let status;
    while ((status = c._sqlite3_step(statement)) === SQLITE_ROW) {
      const row = {};
      for (let i = 0; i < c._sqlite3_column_count(statement); i++)
        row[c.UTF8ToString(c._sqlite3_column_name(statement, i))] = column(
          statement,
          i,
        );
      rows.push(row);
    }
    const error = status !== SQLITE_DONE && failure();
    c._sqlite3_reset(statement);
    if (error) throw error;
    return rows;
  }
  query("PRAGMA locking_mode = EXCLUSIVE");
  async function close() {
    for (const statement of statements.values()) c._sqlite3_finalize(statement);
    await sqlite.close(db);
  }
  return { query, querySync: query, close };
}

/** Answers the page's calls. A page of records is also sent unasked, whenever it changes. */
export function serve(open, sql) {
  let client;
  const calls = {
    open: async (task) =>
      void (client = await shapeshift(open, sql(driver))(task)),
    watch: () => void client.watch((page) => postMessage(["page", page])),
    update: async (id, set) => void (await client.update(id, set)),
    all: () => [...client.all()],
  };
  onmessage = async ({ data: [id, name, args] }) => {
    try {
      postMessage([id, await (calls[name] ?? client[name])(...args)]);
    } catch (error) {
      postMessage([id, undefined, String(error.stack)]);
    }
  };
}
