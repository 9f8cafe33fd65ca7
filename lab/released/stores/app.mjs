// One small app, which runs with either release's SDK, in Node or in a page.
export const SPACE = "north:crew-12";
export const PHOTO_BYTES = 200_000;

/** Opens a device, offline. */
export function launch(sdk, storage, { smallReserve, ...options }) {
  if (smallReserve) storage = withSmallReserve(storage);
  return sdk.open({ ...options, storage, spaces: [SPACE], connect: false });
}

/** A device pads its store with 1 MiB of noise, which no archive can compress. This keeps only the start of it. */
const withSmallReserve = (storage) => ({
  async open() {
    const opened = await storage.open();
    const { files } = opened;
    const put = (key, part) =>
      files.put(key, part?.length >= 1 << 20 ? part.slice(0, 16) : part);
    if (files) opened.files = { get: (key) => files.get(key), put };
    return opened;
  },
});

export async function sync(db) {
  db.connect();
  await db.synced();
  await db.files.uploaded();
  db.disconnect();
}

/** Returns all that a user can see of the device's own record, which is named after that user. */
export async function look(db) {
  const record = db.space(SPACE).inspections.get(db.user);
  const bytes = await db.files.bytes(record.photo, { timeoutMs: 500 });
  const ids = (edits) => edits.map(({ ops, code }) => [code, ops[0].set]);
  const conflicts = db.conflicts.map((c) => [c.kind, c.lost.set, c.won.set]);
  const shown = {
    record,
    conflicts,
    pending: ids(db.pending),
    rejected: ids(db.rejected),
    uploads: (await db.files.uploads()).map(({ ref }) => ref),
    photoBytes: bytes.length,
  };
  return JSON.parse(JSON.stringify(shown));
}

/** Leaves a device of release 0.1 with conflicts, rejected edits, an upload under way and a queue. */
export async function work(db, office) {
  const [{ inspections }, id] = [db.space(SPACE), db.user];
  await sync(db);
  await inspections.update(id, { title: "Mine" });
  await inspections.update(`${id}-gone`, { bolts: 13 });
  await office("race", id);
  await sync(db);

  const bytes = new Uint8Array(PHOTO_BYTES).fill(id.length);
  const photo = await db.files.add(bytes, { type: "image/jpeg" });
  await inspections.update(id, { photo });
  db.connect();
  await db.synced();
  await office("stall", id);
  db.disconnect();

  await inspections.update(id, { bolts: 15 });
  await inspections.update(id, (draft) => void (draft.parts[0].qty = 3));
}

/** Returns everything in an IndexedDB database, as JSON. */
export async function dumpDatabase(name) {
  const db = await done(indexedDB.open(name));
  const stores = {};
  for (const store of db.objectStoreNames) {
    const rows = db.transaction(store).objectStore(store);
    stores[store] = await Promise.all(
      [rows.getAllKeys(), rows.getAll()].map(done),
    );
  }
  db.close();
  return toJson({ version: db.version, stores });
}

/** Undoes `dumpDatabase`, with no code of the SDK's. */
export async function loadDatabase(name, json) {
  const { version, stores } = fromJson(json);
  const request = indexedDB.open(name, version);
  request.onupgradeneeded = () => {
    for (const [store, [keys, values]] of Object.entries(stores)) {
      const rows = request.result.createObjectStore(store);
      keys.forEach((key, i) => rows.put(values[i], key));
    }
  };
  (await done(request)).close();
}

const done = (request) =>
  new Promise((resolve, reject) => {
    request.onsuccess = () => resolve(request.result);
    request.onerror = () => reject(request.error);
  });

function toBase64(bytes) {
  let text = "";
  for (let at = 0; at < bytes.length; at += 4096)
    text += String.fromCharCode(...bytes.subarray(at, at + 4096));
  return btoa(text);
}

export const toJson = (data) =>
  JSON.stringify(data, (_, value) => {
    if (value instanceof Uint8Array) return { $bytes: toBase64(value) };
    if (value instanceof Blob || value instanceof ArrayBuffer)
      throw new Error(`${value} would be lost`);
    return value;
  });

export const fromJson = (json) =>
  JSON.parse(json, (_, value) =>
    value?.$bytes === undefined
      ? value
      : Uint8Array.from(atob(value.$bytes), (c) => c.charCodeAt(0)),
  );

/** An app's own storage, with only what the contract requires. So the bytes of its files are rows too. */
export function ownStorage(state = { revision: 0, rows: [] }) {
  const commit = async (expected, writes) => {
    if (state.revision !== expected) return state.revision;
    const rows = new Map(
      [...state.rows, ...writes].map((row) => [`${row[0]}\n${row[1]}`, row]),
    );
    state.rows = [...rows.keys()].sort().map((key) => rows.get(key));
    state.rows = state.rows.filter(([, , value]) => value);
    return state.revision++;
  };
  const load = async () => ({ ...state });
  return { state, open: async () => ({ load, commit, close: async () => {} }) };
}
