import type { Store } from "../store/store.js";
import type { Credentials } from "../sync/credentials.js";
import type { Link } from "../sync/link.js";
import type { SocketClass } from "../sync/socket.js";

/** What a field of type file holds: the file's hash, size and media type, as text. */
export type FileRef = string;

/** Photos, signatures and other files. Their bytes travel apart from edits, and behind them. */
export interface Files {
  /** Resolves once the file is safe on the device. It is uploaded after an edit has named it. */
  add(file: Blob | Uint8Array, options?: { type?: string }): Promise<FileRef>;
  /** Reads a file from the device, and downloads it first if need be. */
  get(ref: FileRef, options?: FetchOptions): Promise<Blob>;
  /** The same as `get`, for React Native, which cannot make a Blob of bytes. */
  bytes(ref: FileRef, options?: FetchOptions): Promise<Uint8Array>;
  /** Downloads files one after another. It waits through any time offline, and for those that have not arrived. */
  prefetch(refs: Iterable<FileRef | null | undefined>, options?: FetchOptions): Promise<void>;
  /** Calls the listener soon, and whenever the file's status changes. Returns a way to stop. */
  watch(ref: FileRef, listener: (status: FileStatus) => void): () => void;
  /** Lists the user's files that the server does not have yet. */
  uploads(): Promise<FileUpload[]>;
  /** Resolves once the server has them all. It tries any that have failed again, and rejects if one still fails. */
  uploaded(): Promise<void>;
  /** Deletes the device's copy of a file, and gives up its upload. */
  discard(ref: FileRef): Promise<void>;
}

export interface FetchOptions {
  /** The space whose record names the file. The default is to ask each one that is followed. */
  space?: string;
  /** How long to go on while nothing comes. The default is 30 s. */
  timeoutMs?: number;
  signal?: AbortSignal;
}

export interface FileStatus {
  /**
   * On the device: "uploading" and "failed" until the server has it, and otherwise "ready".
   * Not on the device: "remote" until it is asked for, and then "downloading", "not-arrived" or "offline".
   */
  state: "ready" | "uploading" | "failed" | "remote" | "downloading" | "not-arrived" | "offline";
  /** How many bytes have been uploaded or downloaded. */
  done: number;
  size: number;
  type: string;
  error?: UploadError;
}

export interface FileUpload {
  ref: FileRef;
  space: string;
  /** Why the last try failed. The device keeps the file, and tries again. */
  error?: UploadError;
}

export interface UploadError {
  /** Such as "too_large", "quota_exceeded", "store_full", "wrong_hash" or "forbidden". */
  code: string;
  message: string;
}

/** What files need of a database. */
export interface Host {
  store: Store;
  credentials: Credentials;
  link: Link;
  urls: readonly string[];
  WebSocket: SocketClass;
  /** No upload may start for now. */
  holdsUploads(): boolean;
  options: { onError?(error: unknown): void; fileCacheBytes?: number };
  spaces(): readonly string[];
  closed(): boolean;
  /** Resolves once each edit made so far is in the queue, or has failed. */
  saved(): Promise<void>;
}

/** What a database needs of files. */
export interface FileKeeper {
  files: Files;
  /** Follows a change to the store, the user or the link. */
  update(): void;
  /** Deletes the files that the device should no longer hold. */
  tidy(): Promise<void>;
}

export interface KeepFiles {
  (host: Host): FileKeeper;
  /** Deletes the files that the server has, before there is a database to do it. */
  emptyCache(store: Store): Promise<void>;
}
