import { constants, deflateRawSync } from "node:zlib";

/** Compresses sections into one stream, each with tables of its own. */
export const deflate = (parts: Uint8Array[]): Uint8Array =>
  Buffer.concat(
    parts.map((part, i) =>
      deflateRawSync(part, i < parts.length - 1 ? { finishFlush: constants.Z_SYNC_FLUSH } : {}),
    ),
  );
