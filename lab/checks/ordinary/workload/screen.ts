// What each version of the app shows, in terms that are the same for all versions.

import type { Conflict, Records, Row } from "../../../harness/devices/device.ts";
import { LISTS, YES } from "../history.ts";
import type { List, ShownConflict, ShownItem, ShownJob, Topic } from "../history.ts";

/** The version that makes each list a collection. */
export const EXTRACTED_IN: Record<List, number> = { parts: 2, checks: 3, steps: 5 };
/** The first version that shows photos. */
export const PHOTOS_IN = 3;
export const ADDRESS_PARTS = ["street", "city", "postcode"];

export function collectionsOf(version: number): string[] {
  return ["jobs", ...LISTS.filter((list) => version >= EXTRACTED_IN[list])];
}

/** A job on one device's screen, made of the very objects that the client gave out. */
export interface Page {
  space: string;
  job: Row;
  /** The items of each list in order, whether the version has it as an array or as a collection. */
  items: Record<List, readonly Row[]>;
}

export function pagesOf(spaces: Record<string, Records>): Page[] {
  const pages = Object.entries(spaces).flatMap(([space, records]) =>
    records.jobs.map((job) => {
      const items = (list: List) =>
        records[list]?.filter((row) => row.job_id === job.id).sort((a, b) => a.rank - b.rank) ??
        job[list] ??
        [];
      return {
        space,
        job,
        items: { parts: items("parts"), checks: items("checks"), steps: items("steps") },
      };
    }),
  );
  return pages.sort((a, b) => a.job.id.localeCompare(b.job.id));
}

export const markersIn = (text?: string | null): string[] => text?.match(/\bk\d+\b/g) ?? [];
export const markerIn = (text?: string | null): string | null => markersIn(text)[0] ?? null;

export function shownJob({ job, items }: Page): ShownJob {
  const address = job.address?.split(", ") ?? ADDRESS_PARTS.map((part) => job[part]);
  return {
    id: job.id,
    permit: job.permit === true,
    fields: {
      status: markerIn(job.status),
      contact: markerIn(job.contact ?? job.person),
      ...Object.fromEntries(ADDRESS_PARTS.map((part, i) => [part, markerIn(address[i])])),
    },
    notes: markersIn(job.notes ?? job.diary),
    tags: [...(job.tags ?? [])],
    hours: job.hours ?? 0,
    lists: {
      parts: items.parts.map(shownItem),
      checks: items.checks.map(shownItem),
      steps: items.steps.map(shownItem),
    },
  };
}

function shownItem(row: Row): ShownItem {
  const fields = {
    text: markerIn(row.text),
    done: row.done ? YES : null,
    remark: markerIn(row.remark),
  };
  return {
    code: row.code,
    fields: "photo" in row ? { ...fields, photo: markerIn(row.photo) } : fields,
  };
}

const TOPICS: Record<string, Topic> = {
  ...Object.fromEntries(
    [...LISTS, "status", "address", "contact", "notes", "hours", "tags"].map((t) => [
      t,
      t as Topic,
    ]),
  ),
  ...Object.fromEntries(ADDRESS_PARTS.map((part) => [part, "address"])),
  person: "contact",
  phone: "contact",
  diary: "notes",
};

export function shownConflict(conflict: Conflict): ShownConflict {
  const { key, kind, collection, id, record, fields, lost, won } = conflict;
  const topicsIn = (names: readonly (string | undefined)[]) =>
    new Set(names.flatMap((name) => TOPICS[name?.split(".")[0] ?? ""] ?? []));

  const topics = [topicsIn([collection]), topicsIn([...fields, lost.field])];
  const named = topics.find((set) => set.size === 1);
  return {
    key,
    kind,
    job: [record, id].find((name) => /^job\d+$/.test(name ?? "")),
    topic: named && [...named][0],
    lost: lost.subject,
    won: won.subject,
    settled: conflict.settled,
    times: [lost, won].map(({ time }) => new Date(time ?? 0).getTime()).join(),
    markers: markersIn(JSON.stringify(lost.value)),
  };
}
