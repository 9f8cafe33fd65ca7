// Encrypts any storage with a key that the app supplies.
//
// Each row is sealed by itself with AES-256-GCM, together with its bucket and key, and is stored under
// a keyed hash of those. So the storage shows the number and sizes of its rows, and no name or value.

import { cmac, gcm } from "@noble/ciphers/aes.js";
import { bytesToHex, concatBytes, hexToBytes } from "@noble/ciphers/utils.js";
import { invalid } from "../base/errors.js";
import { Pace } from "../base/pace.js";
import { decodeUtf8, encodeUtf8, randomBytes } from "../base/platform.js";
import { Reader, Writer } from "../wire/codec.js";
import { UNREADABLE, type Row, type RowWrite, type Storage } from "./storage.js";

const KEY_BYTES = 32;
const NONCE_BYTES = 12;

const SEALED = "sealed";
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
      const unseal = async ([, name, value]: Row): Promise<Row> => {
        try {
          const sealed = ("hex" in value ? hexToBytes(value.hex as string) : value) as Bytes;
          const plain = await cipher.decrypt(
            sealed.subarray(0, NONCE_BYTES),
            sealed.subarray(NONCE_BYTES),
          );
          const r = new Reader(plain);
          return [r.text(), r.text(), r.flag() ? r.bytes() : JSON.parse(decodeUtf8(r.bytes()))];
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
      return {
        async load() {
          const { revision, rows: stored } = await inner.load();
          const notice = stored.find(([bucket]) => bucket === NOTICE[0])?.[2];
          if (notice && "author" in notice) throw new Error("it was made without encryption");
          const sealed = stored.filter(([bucket]) => bucket === SEALED);
          const rows = await mapPaced(sealed, unseal);
          // To take a wrong key for damage would be to throw every pending edit away.
          if (rows.length > 0 && rows.every(([bucket]) => bucket === SEALED)) {
            throw new Error("the key is not the one that it was encrypted with");
          }
          for (const [bucket, key] of stored) {
            if (bucket === SEALED || bucket === NOTICE[0]) continue;
            unreadable.set(`${bucket} ${key}`, [bucket, key, undefined]);
            rows.push([SEALED, `${bucket} ${key}`, UNREADABLE]);
          }
          return { revision, rows: rows.sort((a, b) => (a[1] < b[1] ? -1 : 1)) };
        },
        async commit(expected, writes, erases) {
          const sealed = await mapPaced(writes, async (write) => {
            return (write[0] === SEALED && unreadable.get(write[1])) || seal(write);
          });
          const device = writes.find(([bucket]) => bucket === NOTICE[0]);
          if (device) sealed.unshift(NOTICE, await seal(device, DEVICE_COPY));
          return inner.commit(expected, sealed, erases);
        },
        discard:
          inner.discard &&
          (async (rows, expected) =>
            inner.discard!(await mapPaced(rows, (row) => seal(row)), expected)),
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
