// SQLite as WebAssembly on the origin's private file system, for the floor in a browser.
import factory from "@journeyapps/wa-sqlite/dist/wa-sqlite.mjs";
import { Factory, SQLITE_ROW } from "@journeyapps/wa-sqlite";
import { AccessHandlePoolVFS } from "@journeyapps/wa-sqlite/src/examples/AccessHandlePoolVFS.js";

let sqlite, db;
const calls = {
  async open() {
    const module = await factory({ locateFile: () => "/wa-sqlite.wasm" });
    sqlite = Factory(module);
    sqlite.vfs_register(await AccessHandlePoolVFS.create("pool", module), true);
    db = await sqlite.open_v2("tablet.db");
    await sqlite.exec(
      db,
      "PRAGMA locking_mode = EXCLUSIVE; PRAGMA journal_mode = WAL; PRAGMA synchronous = FULL; PRAGMA cache_size = -16000",
    );
  },
  exec: (text) => sqlite.exec(db, text),
  all: (text, values = []) => calls.each(text, [values]),
  async each(text, list) {
    const rows = [];
    for await (const statement of sqlite.statements(db, text))
      for (const values of list) {
        sqlite.bind_collection(statement, values);
        while ((await sqlite.step(statement)) === SQLITE_ROW)
          rows.push(sqlite.row(statement));
        await sqlite.reset(statement);
      }
    return rows;
  },
  close: () => sqlite.close(db),
};
let turn = Promise.resolve();
onmessage = ({ data: [id, name, args] }) =>
  (turn = turn
    .then(() => calls[name](...args))
    .then(
      (result) => postMessage([id, result]),
      (error) => postMessage([id, undefined, String(error)]),
    ));
