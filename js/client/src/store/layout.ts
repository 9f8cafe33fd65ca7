// What a device stores. Apart from the indexes, which are caches, none of it is in the shape of any
// one version. That is why an upgrade or a downgrade has nothing to convert.

import { ShapeshiftError } from "../errors.js";
import type { Bundle, Code, Conflict, Entry, Op } from "../lens/index.js";
import type { SetAsideReason } from "../types.js";
import type { Key, Range } from "../wire/pages.js";
import type { Bucket, Readable, Transaction } from "./rows.js";

/** The number of this layout. An SDK refuses a store with a later one, rather than wiping it. */
const FORMAT = 4;
/** A store from this number on is read as it is, and gets the present one when the device's row is next written. */
const OLDEST_FORMAT = 2;

export interface Device {
  format: number;
  author: string;
  /** Who last signed in; "" until somebody has. */
  user: string;
  /** The permanent id of the cluster that the data comes from; 0 before the first connection. */
  cluster: number;
  /** Of the cluster that the cursors and the catalog come from; 0 before the first connection. */
  epoch: number;
  /** How many times the epoch has changed. */
  restores: number;
  /** Set if it last changed because the device went over to another cluster. */
  adopted?: boolean;
  /** How many edits have ever been queued. */
  edits: number;
  /** No queued edit with a higher key has a verdict, so a backlog need not be searched for one. */
  lastDecided: string;
  /** How many edits have left the queue unapplied, with no trace left of why. */
  forgotten: number;
  /** How many times a tab has given up on the one that held the connection. */
  takeovers: number;
}

/** An edit as it was made. */
export interface WrittenEdit {
  space: string;
  user: string;
  /** The tab that made it, if that had signed out or its token had yet to name its user. Nobody who was signed in elsewhere may take it. */
  unnamed?: string;
  version: number;
  fingerprint: string;
  seen: number;
  ops: readonly Op[];
  /** By the device's clock, for people only. */
  time: number;
  /** Names some of the writes that its author had seen (view/sight.ts). */
  saw?: string[];
  /** Names those of its records, and of their parents, that have left its space. Its ops do not show on others that take their ids. */
  gone?: readonly string[];
  /** The identities of those, by which each is known if it arrives anywhere. */
  identities?: readonly number[];
  /** It gives a child to a record that had moved into its space. If it is made again and that is missing, it is elsewhere. */
  parentMovedIn?: boolean;
  /** It is the retry of an earlier edit, so its place in the queue does not say when it was made. */
  retried?: boolean;
  /** It is the retry of one whose record was missing. The server goes by its ids, so it shows on a record that has been made since. */
  loose?: boolean;
  /** The records from before a restore hold it, so it is not shown on them again. */
  inFormer?: boolean;
  /** It is not sent until the edits before it have been decided, since what it adds depends on those (edit/brought.ts). */
  waits?: boolean;
}

/** An edit stays in the queue until it has its verdict and the server's cells hold it. */
export interface QueuedEdit extends WrittenEdit {
  launch: number;
  seq: number;
  /** The device's id, repeated here in case a damaged storage loses its own row. */
  author?: string;
  /** Set once it is known to be applied: the space's log holds it at or before this position. */
  through?: number;
  /** The server's cells show whatever effect it had, but its verdict has not come. */
  absorbed?: boolean;
  /** It had none, since the log has refused it. */
  refused?: boolean;
  /** Edits that have seen this position were made once it was no longer shown. */
  shownUntil?: number;
  /** Set while it is neither shown nor sent. */
  aside?: SetAsideReason;
  /** Its records may have left its space, so it stays until a barrier that began after its verdict. */
  away?: boolean;
  /** Its space has said that one of its records, or the parent of one, has left or has been purged. */
  left?: boolean;
  /** How far the device had read its space when it left that, if this was its last pending edit there. */
  read?: { cursor: number; time?: number };
  /** Some log has had it as an edit that was forwarded there. */
  passed?: boolean;
  /** Names the moving records whose cells are known to hold its ops. */
  ended?: string[];
  /** The indexes of the ops whose records have been erased. They are still sent, but shown nowhere. */
  erased?: number[];
  /** The identities of the rejected creates that its ops name. */
  unmade?: number[];
  /** It was set aside and has been sent again, so the server may have skipped its number. */
  resent?: boolean;
  /** By space, the indexes of the ops that are shown on records which have arrived there. */
  over?: Record<string, number[]>;
}

/** The records that one move brought to a space, for as long as the device withholds them (sync/arrivals.ts). */
export interface Arrival {
  space: string;
  position: number;
  keys: readonly Key[];
  /** They have left the space instead. It hides nothing, but a slower feed may yet bring an older copy. */
  left?: boolean;
  /** Stands for what the records held as they arrived, or as they left. */
  digest?: number;
  /** The log has told of the step, and `ended` says which queued edits the records have taken in. */
  exact?: boolean;
}

export interface Grounds {
  code: Code;
  reason: string;
}

/** What a form still needs of a rejected edit that it may have shown. It holds no values, since no erasure reaches it. */
export interface Trace {
  space: string;
  seen: number;
  /** Its own launch and number, and those of the edits that it followed. */
  after: [launch: number, seq: number][];
  /** The first slots that it wrote, each with a hash of its record's id, and every id that was in its way with the slot 0. */
  wrote: [record: number, slot: number][];
}

export interface StoredRejection extends WrittenEdit, Grounds {
  /** Names the edit if it is made again. It is unset if the server may have applied the edit after all. */
  ticket?: number;
  /** The launch and the number that it had in the queue. */
  number?: [launch: number, seq: number];
  /** The hashes of the ids that were in the way of its creates. */
  taken?: number[];
  /** The token could not write to its space, and it is retried once one can. */
  awaitsAccess?: boolean;
}

export interface StoredConflict extends Conflict {
  space: string;
  /** For a delete or a chained conflict, which of those that it stands for the app is done with. */
  dismissed?: string[];
  /** It is higher for a row that the device added later. */
  arrival?: number;
  /** For a chained conflict, the keys of the previous row of its sequence, and of the first. */
  after?: string;
  first?: string;
  /** It had not merged when the device last ran out of room for those that may have. */
  shown?: boolean;
  /** A restore may have lost its winner, so it does not prove that an item has come along (edit/brought.ts). */
  undone?: boolean;
}

/** A space of which the device keeps a copy. */
export interface SpaceCopy {
  cursor: number;
  /** Of the change at the cursor. By it a lone node can tell that it has since lost that change. */
  time?: number;
  download?: Download;
}

/** A snapshot on its way, whose records are staged. */
export interface Download {
  resume: string;
  received: number;
  total: number;
  /** What its pages have covered, in order of key, each with the first chunk that is as new as the page. */
  spans: readonly (Range & { asOf: number; chunk: string })[];
  /** A page has been laid over some of the staged chunks before this one. */
  contested: string;
  /** It has taken part of the log, which can make records where no page has been. */
  logged?: boolean;
  /** Something in it is damaged. */
  spoiled?: boolean;
}

/** A file that an edit names, until the server has it in the edit's space. */
export interface Upload {
  ref: string;
  space: string;
  user: string;
  /** The key in the queue of the last edit that named it. */
  edit: string;
  /** The key of the first, and how many have named it from that one on and have not been erased since, if that is known. */
  named?: [first: string, count: number];
  /** Its edits only repeat a reference that their records had, so the file is another device's to send. */
  repeats?: boolean;
  error?: { code: string; message: string };
}

/** One copy of a file on the device. */
export interface StoredFile {
  hash: string;
  size: number;
  /** How many of its bytes the device has, or -1 while it is being added. */
  have: number;
  /** Those that are known to have it on the server. Their readers may see it. */
  spaces: readonly string[];
  /** Who added it, if it was not downloaded. */
  user?: string;
  /** The device's count of restores when the server confirmed the upload. */
  restores?: number;
  /** When it was last read, to within an hour, by the device's clock. */
  used: number;
  /** While no edit names it, how many days (or hours, while it is being added) the device has seen pass. */
  age?: number;
}

export const DEVICE: Bucket<Device> = "device";
/** By revision. */
export const CATALOG: Bucket<Entry> = "catalog";
/** By the revision of an amendment or a rollback, how far the device had read each space when that came. */
export const AMENDED: Bucket<{ cursors: Record<string, number> }> = "amended";
/** Of every app that has opened this store, so that any of them can read the others' edits. */
export const BUNDLES: Bucket<Bundle> = "bundles";
/** By the order in which the edits were made. */
export const QUEUE: Bucket<QueuedEdit> = "queue";
/** By the key that the edit had in the queue. */
export const REJECTED: Bucket<StoredRejection> = "rejected";
/** The last rejections to be dismissed or retried, for a tab that has yet to hear of them. */
export const DISMISSED: Bucket<Grounds & Partial<Trace>> = "dismissed";
export const CONFLICTS: Bucket<StoredConflict> = "conflicts";
/** Anybody's deletes, until it is known that they hid no work of this device's, nor by it. */
export const DELETIONS: Bucket<StoredConflict> = "deletions";
/** The last conflicts that the app was done with, in order. A download may bring one again once its record has moved. */
export const SETTLED: Bucket<{ name: string }> = "settled";
/** The device's latest launches, by their numbers, with who used each. */
export const LAUNCHES: Bucket<{ user: string; edits: number }> = "launches";
export const SPACES: Bucket<SpaceCopy> = "spaces";
/** By space, and by position or first record. */
export const ARRIVALS: Bucket<Arrival> = "arrivals";

/** The last records to have gone from any space, each as a hash of its place and its identity. It has `left` unless a restore took it. */
export const VACATED: Bucket<{ hash: number; identity: number; left?: boolean }> = "vacated";

/** The spaces that have a download staged, each with the key of its first chunk, and whether the earlier ones stay. */
export const STAGED: Bucket<{ from: string; keep: boolean }> = "staged";
/**
 * The spaces whose stored records are damaged, until they have been downloaded again. With `behind`, they may only
 * lack some of the device's own edits, until their feed has caught up.
 */
export const DAMAGED: Bucket<{ behind?: boolean }> = "damaged";
/**
 * Its one row is deleted along with edits that the records do not hold yet. A storage that is over its quota can write
 * nothing, so only something missing can tell the next launch.
 */
export const WHOLE: Bucket<object> = "whole";
/** The spaces whose records are from before a restore, each with the fingerprints that the versions then had. */
export const FORMER: Bucket<Record<number, string>> = "former";
/** By space, where its log had ended in each backup from which it was restored, as of its last download. */
export const RESTORED: Bucket<{ points: number[] }> = "restored";
/** By space, the position of its last download. The device has read every change since. */
export const DOWNLOADED: Bucket<{ cursor: number }> = "downloaded";

/** By space, how far the device had read the records that it keeps from before a restore, and in which epoch. */
export const FORMER_CURSOR: Bucket<{ cursor: number; epoch?: number }> = "former cursor";
/** By collection, the fields that the queries of the last launch used. */
export const QUERIED: Bucket<{ paths: string[] }> = "queried";
/** By space, the users to whom the server has sent it. */
export const READERS: Bucket<{ users: string[] }> = "readers";
/** By space, the users whose applied edits have not been checked since a restore. */
export const UNCHECKED: Bucket<{ users: string[] }> = "unchecked";
/** By user, the tab that last signed them out. The others see the row change, and do the same. */
export const SIGN_OUTS: Bucket<{ tab: string; nonce: number }> = "sign-outs";
/** By user, a hash of the newest token that any tab has been given, and when that was issued. */
export const TOKENS: Bucket<{ hash: number; issued: number }> = "tokens";
/** By space, hash and user. */
export const UPLOADS: Bucket<Upload> = "uploads";
/** By hash, the last files to be uploaded to a space that the device does not keep, so that it can find them again. */
export const SENT: Bucket<{ space: string; user: string }> = "sent";
/** By a random id, which also names its parts. */
export const FILES: Bucket<StoredFile> = "files";
/** By space, the erasures that a transaction has heard of. It carries them out before it commits. */
export const ERASING: Bucket<{ ops: Op[] }> = "erasing";
export const COUNTERS: Bucket<{ last: number }> = "counters";

/** The server's cells, in chunks by number. */
export const chunks = (space: string): Bucket<Uint8Array> => `chunks ${space}`;

/** Undoes `chunks`, if that made this name. */
export function spaceOfChunks(bucket: string): string | undefined {
  return bucket.startsWith("chunks ") ? bucket.slice("chunks ".length) : undefined;
}

/** The device's own last edits to a space, once they have left the queue. */
export const applied = (space: string): Bucket<Uint8Array> => `applied ${space}`;

/** The front of a page that is too large for one frame, by offset. */
export const pieces = (space: string): Bucket<Uint8Array> => `pieces ${space}`;

/** Caches that make queries quick. Each key starts with that of a chunk, followed by a blank. */
export const indexes = (space: string): Bucket<Uint8Array> => `indexes ${space}`;

/** Returns a key that sorts as its number does. */
export const numbered = (n: number) => String(n).padStart(16, "0");

export const bundleKey = (version: number, fingerprint: string) => `${version} ${fingerprint}`;

export function device(rows: Readable): Device {
  return rows.get(DEVICE, "")!;
}

export function updateDevice(tx: Transaction, change: Partial<Device>): void {
  tx.put(DEVICE, "", { ...device(tx), ...change, format: FORMAT });
}

/** This write has the storage overwrite old copies of its rows, and the cache of files tidy itself. */
export function noteErasure(tx: Transaction): void {
  tx.put(COUNTERS, "erasures", { last: (tx.get(COUNTERS, "erasures")?.last ?? 0) + 1 });
}

export function cursorOf(rows: Readable, space: string): number {
  return rows.get(SPACES, space)?.cursor ?? 0;
}

/** Makes a new store into a device, and checks that an old one can be read. */
export function initialize(tx: Transaction, author: string): void {
  const found = tx.get(DEVICE, "");
  if (found && !(found.format >= OLDEST_FORMAT && found.format <= FORMAT)) {
    const problem = `the storage has format ${found.format}, and this SDK reads ${FORMAT}`;
    throw new ShapeshiftError("upgrade_required", problem);
  }
  if (found?.format !== FORMAT) tx.put(WHOLE, "", {});
  const counts = { cluster: 0, epoch: 0, restores: 0, edits: 0, forgotten: 0, takeovers: 0 };
  tx.put(DEVICE, "", { author, user: "", lastDecided: "", ...counts, ...found, format: FORMAT });
}
