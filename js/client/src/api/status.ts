// How the connection stands for this tab, which may not be the one that holds it.

import { isFull } from "../base/errors.js";
import { unmarkedDamage } from "../store/copies.js";
import { DAMAGED, device, QUEUE, SPACES, WHOLE } from "../store/layout.js";
import type { Lenses } from "../replica/lenses.js";
import { isOwn, undecided } from "../store/queue.js";
import type { Rows } from "../store/rows.js";
import { awaitingAccess } from "../sync/access.js";
import type { Report } from "../sync/peers.js";
import { TOO_MANY_SPACES } from "../sync/session.js";
import type { Details, Status, StorageProblem } from "./types.js";

export interface Situation {
  rows: Rows;
  lenses: Lenses;
  report: Report;
  user: string;
  spaces: readonly string[];
  /** Some edit has yet to reach the store. */
  saving: boolean;
  /** Records have arrived that live queries do not show yet. */
  indexing: boolean;
  /** Why the last commit failed, if it did. */
  failure?: Error;
  /** This launch found rows missing from the storage. */
  repaired: boolean;
}

export function statusOf(situation: Situation): { status: Status; reason?: string } {
  const { rows, lenses, report, user, saving } = situation;
  const { version, catalog } = lenses;
  if (catalog.retired.has(version) && lenses.published) {
    return { status: "upgrade-required", reason: `version ${version} is retired` };
  }
  if (lenses.tooNew) return { status: "upgrade-required", reason: "the catalog needs a newer SDK" };
  if (report.state !== "online") return { status: report.state, reason: report.reason };
  if (report.settled && !lenses.published) {
    return { status: "held", reason: `this app's version ${version} is not published` };
  }
  const [front] = undecided(rows, user);
  if (report.blocked && front) {
    const reason = `an edit waits for the version ${front[1].version} that wrote it to be published`;
    return { status: "held", reason };
  }
  const reason = front ? undefined : overLimit(situation);
  if (reason) return { status: "held", reason };
  if (catalog.withdrawn.has(version)) return { status: "withdrawn" };
  const isDownloading = () =>
    situation.spaces.some(
      (space) => rows.get(SPACES, space)?.download && !(space in (report.denied ?? {})),
    );
  const isWhole = isCaughtUp(situation);
  if (!isWhole || front || saving || isDownloading()) return { status: "syncing" };
  const [refused] = awaitingAccess(rows, user);
  return refused ? { status: "held", reason: refused[1].reason } : { status: "synced" };
}

/** Says which of the tab's spaces has no feed because the device follows too many, if any has none. */
export function overLimit({ report, spaces }: Situation): string | undefined {
  const space = spaces.find((each) => report.denied?.[each] === TOO_MANY_SPACES);
  return space && `${space} does not sync, since ${TOO_MANY_SPACES}`;
}

/** Reports whether queries show all that the cursors stand for. */
export function isSound({ rows, spaces, indexing }: Situation): boolean {
  return (
    !indexing &&
    !unmarkedDamage(rows).some((space) => spaces.includes(space)) &&
    !spaces.some((space) => {
      const damage = rows.get(DAMAGED, space);
      return damage && !damage.behind;
    })
  );
}

export function isCaughtUp(situation: Situation): boolean {
  const { report, spaces } = situation;
  if (!isSound(situation)) return false;
  const { settled, caughtUp, denied } = report;
  return !!settled && spaces.every((space) => caughtUp!.includes(space) || space in denied!);
}

/** Reports whether a feed has yet to bring one of the user's applied edits, up to this key of the queue. */
export function awaitsFeed({ rows, report, user, spaces }: Situation, last: string): boolean {
  for (const [key, edit] of rows.all(QUEUE)) {
    if (key > last) break;
    const space = edit.applied?.space ?? edit.space;
    const isWanted = spaces.includes(space) && !(space in (report.denied ?? {}));
    const followed = isWanted || report.caughtUp?.includes(space);
    if (followed && edit.applied && !edit.lingers && isOwn(edit, user)) return true;
  }
  return false;
}

export function detailsOf(situation: Situation): Details {
  const { rows, lenses, report, spaces } = situation;
  const { reason } = statusOf(situation);
  const downloads = spaces.flatMap((space) => rows.get(SPACES, space)?.download ?? []);
  const progress = { received: 0, total: 0 };
  for (const { received, total } of downloads) {
    progress.received += received;
    progress.total += Math.max(total, received);
  }
  const denied = Object.entries(report.denied ?? {}).filter(([space]) => spaces.includes(space));
  const storage = storageProblem(situation);
  return {
    ...(storage && { storage }),
    ...(reason !== undefined && { reason }),
    ...(downloads.length > 0 && { progress }),
    ...(report.sending && { sending: report.sending }),
    ...(report.receiving && { receiving: report.receiving }),
    denied: Object.fromEntries(denied),
    withdrawn: lenses.published && lenses.catalog.withdrawn.has(lenses.version),
    restores: device(rows).restores,
  };
}

function storageProblem({ rows, failure, repaired }: Situation): StorageProblem | undefined {
  if (failure) return { kind: isFull(failure) ? "full" : "failed", message: failure.message };
  const damaged = [...rows.all<object>(rows.get(WHOLE, "") ? DAMAGED : SPACES).keys()].join(", ");
  const losses = [
    repaired && "some unsent edits may have been lost",
    damaged && `records of ${damaged} may be missing or old until they are downloaded again`,
  ].filter(Boolean);
  if (losses.length === 0) return undefined;
  return { kind: "damaged", message: `the storage was damaged: ${losses.join(", and ")}` };
}
