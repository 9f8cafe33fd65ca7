// Encrypts any storage with a key that the app supplies.
//
// Each row is sealed by itself with AES-256-GCM, together with its bucket and key, and is stored under
// a keyed hash of those. So the storage shows the number and sizes of its rows, and no name or value.

import { cmac, gcm } from "@noble/ciphers/aes.js";
import { bytesToHex, concatBytes, hexToBytes } from "@noble/ciphers/utils.js";
import { entry } from "../base/data.js";
import { invalid } from "../base/errors.js";
import { Pace } from "../base/pace.js";
import { decodeUtf8, encodeUtf8, randomBytes } from "../base/platform.js";
import { Reader, Writer } from "../wire/codec.js";
import { fromSegments, NONCE_BYTES, plainSegments, sealedRange } from "./segments.js";
import { sealedSegments, TAG_BYTES } from "./segments.js";
import { isBulky, ON_DISK, UNREADABLE } from "./storage.js";
import type { ByteRange, Row, RowWrite, Storage } from "./storage.js";

const KEY_BYTES = 32;
/** How many names of bulky rows are remembered, since to make one takes longer than to read a record. */
const MAX_NAMES = 4096;

const SEALED = "sealed";
/** Has the values of bulky rows. Each has an empty twin among the others, from which `load` learns its bucket and key. */
const SEALED_BULK = "bodies sealed";
/** Has them in place of that, if they are records and are sealed in segments. */
const SEGMENTED = "bodies sealed:segments";
/** These cannot be had again. They are stored as objects, which `sqlite()` can find in a file that it cannot open. */
const PRECIOUS = ["queue", "rejected"];
/**
 * The device's row says the format, so it is stored as bytes, which every SDK can read. One that could not would take
 * the store for a damaged one, and delete the rows that it cannot read. A copy under this name is an object.
 */
const DEVICE_COPY = "device";
const FILES = "file parts";
/** An SDK that is not given the key takes this for a format that it cannot read, and writes nothing. */
const NOTICE: Row = ["device", "", { format: "encrypted" }];

const isBulk = (bucket: string) => bucket === SEALED_BULK || bucket === SEGMENTED;

type Bytes = Uint8Array<ArrayBuffer>;
type Cipher = Record<"encrypt" | "decrypt", (nonce: Bytes, data: Bytes) => Promise<Uint8Array>>;

/** The key is 32 random bytes, which the app should keep in the platform's keychain. */
export function encrypted(storage: Storage, key: Uint8Array): Storage {
  if (key?.length !== KEY_BYTES) throw invalid(`the key must be ${KEY_BYTES} bytes`);
  const derive = (use: string) =>
    concatBytes(...[1, 2].map((half) => cmac(encodeUtf8(`${use} ${half}`), key))) as Bytes;
  const [nameKey, valueKey] = [derive("names"), derive("values")];
  const nameOf = (bucket: string, key: string) =>
    bucket === SEALED ? key : bytesToHex(cmac(encodeUtf8(JSON.stringify([bucket, key])), nameKey));

  return {
    async open() {
      const cipher = await makeCipher(valueKey);
      const inner = await storage.open();
      const [{ files }, pace] = [inner, new Pace()];
      const sync = synchronousCipher(valueKey);
      const inParts = sync && inner.readPart;

      const seal = async ([bucket, key, value]: RowWrite, copy?: string): Promise<RowWrite> => {
        const name = copy ?? nameOf(bucket, key);
        if (!value) return [SEALED, name, undefined];
        const isBytes = ArrayBuffer.isView(value);
        const body = isBytes ? (value as Uint8Array) : encodeUtf8(JSON.stringify(value));
        const plain = new Writer().text(bucket).text(key).flag(isBytes).bytes(body).finish();
        const nonce = randomBytes(NONCE_BYTES);
        const sealed = concatBytes(nonce, await cipher.encrypt(nonce, plain as Bytes));
        const stored = copy || PRECIOUS.includes(bucket) ? { hex: bytesToHex(sealed) } : sealed;
        return [SEALED, name, stored];
      };
      const decrypt = (sealed: Uint8Array) =>
        cipher.decrypt(
          sealed.subarray(0, NONCE_BYTES) as Bytes,
          sealed.subarray(NONCE_BYTES) as Bytes,
        );
      const unseal = async ([, name, value]: Row): Promise<Row> => {
        try {
          const sealed = ("hex" in value ? hexToBytes(value.hex as string) : value) as Bytes;
          return decodeRow(await decrypt(sealed));
        } catch {
          return [SEALED, name, UNREADABLE];
        }
      };
      const mapPaced = async <T, U>(items: readonly T[], each: (item: T) => Promise<U>) => {
        const results: Promise<U>[] = [];
        for (const item of items) {
          const start = performance.now();
          results.push(each(item));
          results.at(-1)!.catch(() => {}); // it is awaited later
          await pace.spend(start);
        }
        return Promise.all(results);
      };

      /** Rows that the storage underneath could not read, by the names that they have been given. */
      const unreadable = new Map<string, RowWrite>();
      const sealWrite = async (write: RowWrite): Promise<RowWrite[]> => {
        const [bucket, key, value] = write;
        if (bucket === SEALED && unreadable.has(key)) return [unreadable.get(key)!];
        if (value && inParts && bucket.startsWith("bodies ")) {
          const name = nameOf(bucket, key);
          const segments = plainSegments(name, value as Uint8Array).map(sync.encrypt);
          return [await seal([bucket, key, ON_DISK]), [SEGMENTED, name, concatBytes(...segments)]];
        }
        const sealed = await seal(write);
        // A row that could not be unsealed may have been a bulky one.
        if (!isBulky(bucket) && bucket !== SEALED) return [sealed];
        const rows: RowWrite[] = [
          await seal([bucket, key, value && ON_DISK]),
          [SEALED_BULK, sealed[1], sealed[2]],
        ];
        return value || bucket.startsWith("indexes ")
          ? rows
          : [...rows, [SEGMENTED, sealed[1], undefined]];
      };
      /** Returns a row whose twin is given. If it is damaged, so is the result. */
      const unsealSegments = async (twin: Row, [, name, value]: Row): Promise<Row> => {
        const [bucket, key] = await unseal(twin);
        try {
          const segments = await Promise.all(sealedSegments(value as Bytes).map(decrypt));
          if (bucket !== SEALED) return [bucket, key, fromSegments(name, segments)];
        } catch {
          // As below.
        }
        return [SEALED, name, UNREADABLE];
      };
      const names = new Map<string, string>();
      const read =
        inner.read &&
        sync &&
        ((bucket: string, key: string, range?: ByteRange) => {
          if (names.size > MAX_NAMES) names.clear();
          const name = entry(names, `${key} ${bucket}`, () => nameOf(bucket, key));
          const segments = range
            ? inner.readPart!(SEGMENTED, name, sealedRange(range))
            : inner.read!(SEGMENTED, name);
          const sealed = typeof segments === "number" ? inner.read!(SEALED_BULK, name) : segments;
          if (typeof sealed === "number") return sealed;
          try {
            if (sealed === segments)
              return fromSegments(name, sealedSegments(sealed).map(sync.decrypt), range);
            const row = decodeRow(sync.decrypt(sealed));
            if (row[0] !== bucket || row[1] !== key) return 0;
            return (row[2] as Uint8Array).subarray(...(range ?? []));
          } catch {
            return 0;
          }
        });
      return {
        read,
        readPart: inParts && read,
        revision: inner.revision?.bind(inner),
        sweep: async () => inner.sweep?.(),
        async load(asked) {
          const { rows: stored, ...loaded } = await inner.load(asked && !!read);
          const notice = stored.find(([bucket]) => bucket === NOTICE[0])?.[2];
          if (notice && "author" in notice) throw new Error("it was made without encryption");
          const sealed = stored.filter(([bucket]) => bucket === SEALED);
          const bulk = new Map(
            stored.filter(([bucket]) => isBulk(bucket)).map((row) => [row[1], row]),
          );
          const rows = await mapPaced(sealed, (row) => {
            const whole = !loaded.onDemand && bulk.get(row[1]);
            bulk.delete(row[1]);
            return whole && whole[0] === SEGMENTED
              ? unsealSegments(row, whole)
              : unseal(whole || row);
          });
          // To take a wrong key for damage would be to throw every pending edit away.
          if (rows.length > 0 && rows.every(([bucket]) => bucket === SEALED)) {
            throw new Error("the key is not the one that it was encrypted with");
          }
          for (const [bucket, key] of stored) {
            if (bucket === SEALED || bucket === NOTICE[0]) continue;
            if (isBulk(bucket) && !bulk.has(key)) continue;
            unreadable.set(`${bucket} ${key}`, [bucket, key, undefined]);
            rows.push([SEALED, `${bucket} ${key}`, UNREADABLE]);
          }
          return { ...loaded, rows: rows.sort((a, b) => (a[1] < b[1] ? -1 : 1)) };
        },
        async commit(expected, writes, erases, mayLag) {
          const sealed = (await mapPaced(writes, sealWrite)).flat();
          const device = writes.find(([bucket]) => bucket === NOTICE[0]);
          if (device) sealed.unshift(NOTICE, await seal(device, DEVICE_COPY));
          return inner.commit(expected, sealed, erases, mayLag);
        },
        discard:
          inner.discard &&
          (async (rows, expected) =>
            inner.discard!((await mapPaced(rows, sealWrite)).flat(), expected)),
        close: () => inner.close(),
        lost: inner.lost,
        onRebuilt: (listener) => inner.onRebuilt?.(listener),
        tabs: inner.tabs,
        files: files && {
          async get(key) {
            const sealed = await files.get(nameOf(FILES, key));
            const [bucket, , part] = sealed ? await unseal([SEALED, "", sealed]) : [];
            return bucket === FILES ? (part as Uint8Array) : undefined;
          },
          async put(key, part) {
            const [, name, sealed] = await seal([FILES, key, part]);
            await files.put(name, sealed as Uint8Array | undefined);
          },
        },
      };
    },
  };
}

function decodeRow(plain: Uint8Array): Row {
  const r = new Reader(plain);
  return [r.text(), r.text(), r.flag() ? r.bytes() : JSON.parse(decodeUtf8(r.bytes()))];
}

/** Only Node has one. WebCrypto cannot answer at once, and JavaScript is too slow to decrypt a chunk for each read. */
function synchronousCipher(key: Bytes) {
  const crypto = globalThis.process?.getBuiltinModule?.("node:crypto");
  if (!crypto) return undefined;
  const [secret, options] = [crypto.createSecretKey(key), { authTagLength: TAG_BYTES }];
  return {
    encrypt(plain: Uint8Array): Uint8Array {
      const nonce = crypto.randomBytes(NONCE_BYTES);
      const cipher = crypto.createCipheriv("aes-256-gcm", secret, nonce, options);
      return concatBytes(nonce, cipher.update(plain), cipher.final(), cipher.getAuthTag());
    },
    decrypt(sealed: Uint8Array): Uint8Array {
      const nonce = sealed.subarray(0, NONCE_BYTES);
      const decipher = crypto.createDecipheriv("aes-256-gcm", secret, nonce, options);
      decipher.setAuthTag(sealed.subarray(-TAG_BYTES));
      const plain = decipher.update(sealed.subarray(NONCE_BYTES, -TAG_BYTES));
      decipher.final();
      return new Uint8Array(plain.buffer, plain.byteOffset, plain.length);
    },
  };
}

/** WebCrypto is many times quicker, but React Native and insecure origins do not have it. */
async function makeCipher(key: Bytes): Promise<Cipher> {
  const subtle = globalThis.crypto?.subtle;
  if (!subtle) {
    return {
      encrypt: async (nonce, data) => gcm(key, nonce).encrypt(data),
      decrypt: async (nonce, data) => gcm(key, nonce).decrypt(data),
    };
  }
  const imported = await subtle.importKey("raw", key, "AES-GCM", false, ["encrypt", "decrypt"]);
  const run = (way: keyof Cipher) => async (iv: Bytes, data: Bytes) =>
    new Uint8Array(await subtle[way]({ name: "AES-GCM", iv }, imported, data));
  return { encrypt: run("encrypt"), decrypt: run("decrypt") };
}
