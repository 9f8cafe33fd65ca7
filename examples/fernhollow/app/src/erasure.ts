// An erasure reaches what the SDK stores, but not what an app does. So the app asks the server about its own drafts.

import { call, type Cluster } from "./cluster";
import type { Draft } from "./drafts";

interface Entry {
  number: number;
  /** Those that the entry erases. */
  slots?: number[];
  version?: { tables: { name: string; fields: { path: string; slot: number }[] }[] };
}

type Get = <T>(path: string) => Promise<T>;

/** Says whether a draft's field or its inspection has been erased. With no answer from the server, neither has. */
export async function whatIsErased(
  cluster: Cluster,
  token: () => Promise<string>,
  draft: Draft,
  version: number,
): Promise<"field" | "inspection" | undefined> {
  const get: Get = async (path) => call(cluster, path, undefined, await token());
  try {
    // Only a field of a retired version can be erased, and this one syncs.
    if (draft.version !== version && (await isFieldErased(get, draft))) return "field";
    const id = encodeURIComponent(draft.shown.id);
    await get(`/v1/spaces/${draft.space}/records/inspections/${id}?version=${version}`);
    return undefined;
  } catch (error) {
    const isErased = error instanceof Error && error.message.endsWith("has been erased");
    return isErased ? "inspection" : undefined;
  }
}

async function isFieldErased(get: Get, { version, field }: Draft): Promise<boolean> {
  const { entries } = await get<{ entries: Entry[] }>("/v1/catalog");
  const tables = entries.find(({ number }) => number === version)?.version?.tables;
  const fields = tables?.find(({ name }) => name === "inspections")?.fields;
  const slot = fields?.find(({ path }) => path === field)?.slot;
  return entries.some(({ slots }) => slot && slots?.includes(slot));
}
