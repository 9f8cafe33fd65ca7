// Several records may have one id, in turn or in different spaces. An edit's `seen` says which of them it is for, but a
// restore makes `seen` 0. So a create gives its record an identity, and every op names that of its record and of each parent
// that it sets. If two devices each create one id, the record has both identities. An entity is known by its id alone.

import { SEQ_SPAN } from "./conflict.js";
import { CREATE, type Op, type Origin, type StoredRecord } from "./record.js";

/** The keys of an op's `meant`, besides the slots that hold its parents' ids. */
const [RECORD, BEFORE, MOVED_IN, MADE_IN, READ_IN, MADE_AT, BEGAN] = [0, 1, 3, 4, 6, 7, 8];
/** The least that a record's body can hold. */
const LEAST_IDENTITY = 3;
const MAX_ALIASES = 32;

/** `isNew` says that only the author's own pending create had made the record, so the server may have another with its id. */
export type Named = readonly [identity: number, isNew: boolean];

/** Makes an identity from a random number. It need only differ from those of records with the same id. */
export const newIdentity = (random: number) => Math.max(random % SEQ_SPAN, LEAST_IDENTITY);

const find = (op: Op, key: number) => op.meant?.find(([each]) => each === key);

/** Returns the op's own record, or the parent in a slot, as its author knew it. The identity is 0 if it is not named. */
export function meant(op: Op, key = RECORD): Named {
  const [, identity = 0, isNew = false] = find(op, key) ?? [];
  return [identity, isNew];
}

/** Has an op name its own record, or the parent in a slot, unless it does already. */
export const naming = (op: Op, named: Named | undefined, key = RECORD): Op =>
  !named || find(op, key) ? op : { ...op, meant: [...(op.meant ?? []), [key, ...named]] };

/** If an op is from before a restore, returns how far its author had read then, or 0. */
export const readBefore = (op: Op) => find(op, BEFORE)?.[1];

/** A tag that matches any. */
const SEVERAL_EPOCHS = 2 ** 20 + 1;
/** Two tags are held as the later, plus this times the earlier. */
const TAG_SPAN = 2 ** 21;

/** A short tag that tells the histories of a cluster apart. */
const epochTag = (epoch: number): Named => [1 + (epoch % 2 ** 20), false];

/** Has an op say that, and in which epoch if that is known, unless an earlier restore has. */
export const withBefore = (op: Op, position: number, epoch?: number) =>
  find(op, BEFORE)
    ? op
    : naming(epoch ? naming(op, epochTag(epoch), READ_IN) : op, [position, false], BEFORE);

/** Has an op say that a record which it names had come from another space, or had taken the id of another. */
export const withMovedIn = (op: Op) => naming(op, [0, false], MOVED_IN);

/** Reports whether an op is from before a restore, which may have lost the arrival of its record in its space. */
export const mayLackArrival = (op: Op) => !!find(op, MOVED_IN) && !!find(op, BEFORE);

/** Returns the last restore point of the history in which a create was made, or 0 if it had none. */
export const began = (op: Op) => meant(op, BEGAN)[0];

/** Has a create say that. */
export const withBegan = (op: Op, position: number) => naming(op, [position, false], BEGAN);

/** Has a create say in which epochs it was applied without merging with another, and by which position. */
export function withMadeIn(op: Op, epoch: number, position: number): Op {
  const [[earlier], [later]] = [meant(op, MADE_IN), epochTag(epoch)];
  const tags = earlier < SEVERAL_EPOCHS ? earlier * TAG_SPAN + later : SEVERAL_EPOCHS;
  op = { ...op, meant: op.meant?.filter(([key]) => key !== MADE_IN && key !== MADE_AT) };
  return naming(naming(op, [tags, false], MADE_IN), [position, false], MADE_AT);
}

/** Returns an op that names no record which only a pending create had made, unless it is that create. */
export const loosened = (op: Op): Op => ({
  ...op,
  meant: op.meant?.filter(([key, , isNew]) => !isNew || (key === RECORD && op.kind === CREATE)),
});

/** Reports whether a record may have forgotten an alias. */
export const isCrowded = ({ aliases }: StoredRecord) => aliases?.length === MAX_ALIASES;

/** Returns an op that names no identity but that which it gives, if it is a create. */
export function byId(op: Op): Op {
  if (!op.meant) return op;
  const { meant: _, ...rest } = op;
  return naming(rest, op.kind === CREATE && find(op, RECORD) ? meant(op) : undefined);
}

/** Does so for a cluster whose records have other identities. To that one, every create is of a new record. */
export function forAnotherCluster(op: Op): Op {
  const { meant: kept, ...rest } = byId(op);
  return naming(rest, kept && [kept[0][1], true]);
}

/** The key under which the server gives a create its record's `remade`. */
const REMADE = 5;

/** Reports whether an op from before a restore may be for a record that has been made in place of the one which it names. */
export function mayBeRemade(record: StoredRecord, op: Op): boolean {
  const [remade, [readIn]] = [record.remade!, meant(op, READ_IN)];
  // The positions of two histories say nothing about each other.
  const isOtherEpoch = remade > SEQ_SPAN && readIn > 0 && readIn !== Math.floor(remade / SEQ_SPAN);
  const isInTime = remade % SEQ_SPAN <= readBefore(op)! || isOtherEpoch;
  return isInTime && !isNewcomer(record) && !find(op, MOVED_IN);
}

/** The `remade` of a record whose id another has had in its space. Nobody has read so far. */
export const SUCCESSOR = 2 ** 50;

/** Has a create say that its record takes the id of one that has left, since a restore may make the server forget that. */
export const asSuccessor = (op: Op) => naming(op, [SUCCESSOR, false], REMADE);

/** Reports whether a record has moved in, or has taken the id of one that had left. No other stands in for it if it is lost. */
export const isNewcomer = ({ arrived, remade }: StoredRecord) => !!arrived || remade === SUCCESSOR;

/**
 * Reports whether a create may change a record that it does not name. One from before a restore does if the space has had no other,
 * and one of a new record does unless either has taken the id of a record that had left, which may be the other.
 */
export function takesCreate(record: StoredRecord, op: Op): boolean {
  const [, isNew] = meant(op);
  if (readBefore(op) === undefined) return isNew;
  return isNew ? ![record.remade, meant(op, REMADE)[0]].includes(SUCCESSOR) : !isNewcomer(record);
}

/** Comes before a create is applied. An HTTP writer's later ops name no identity, so its create adds no alias. */
export function identify(record: StoredRecord, op: Op, from: Origin): void {
  const [[identity, isNew], { born, origin, aliases = [] }] = [meant(op), record];
  if (find(op, REMADE)) record.remade = meant(op, REMADE)[0] || undefined;
  if (identity < LEAST_IDENTITY) return;
  if (!born) record.origin = identity;
  else if (isNew && from.launch && identity !== origin && !aliases.includes(identity))
    record.aliases = [...aliases, identity].slice(-MAX_ALIASES);
}
