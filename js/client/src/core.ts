// The package without the code for files, sums, joins, weaves and the quick launch of a large store. Nothing that it imports needs Node.

export type { Database } from "./api/database.js";
export { positionBetween } from "./edit/positions.js";
export { ShapeshiftError, type ErrorCode } from "./base/errors.js";
export type { FetchOptions, FileRef, Files, FileStatus, FileUpload } from "./files/types.js";
export type { UploadError } from "./files/types.js";
export type { Untranslated, Write } from "./lens/index.js";
export { open } from "./api/open.js";
export type { OpenStorage, Row, RowValue, RowWrite, Storage, Tabs } from "./storage/storage.js";
export type { FileParts } from "./storage/storage.js";
export { UNREADABLE } from "./storage/storage.js";
export type { Socket, SocketClass } from "./sync/socket.js";
export type { TokenSource } from "./sync/credentials.js";
export type * from "./api/types.js";
