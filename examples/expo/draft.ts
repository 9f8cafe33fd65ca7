// The open form, stored at each keystroke, since the system may end an app that is off the screen.

import type { Frozen } from "@shapeshift-sync/client";
import Storage from "expo-sqlite/kv-store";
import type { Inspections } from "./schema";

export type Values = Pick<Inspections, "title" | "notes">;

export interface Draft {
  /** The record as it was when the form opened, so that saving undoes no colleague's change. */
  shown: Frozen<Inspections>;
  values: Values;
}

const KEY = "draft";

export const newDraft = (shown: Draft["shown"]): Draft => ({
  shown,
  values: { title: shown.title, notes: shown.notes },
});

export function storedDraft(): Draft | undefined {
  const stored = Storage.getItemSync(KEY);
  return stored ? JSON.parse(stored) : undefined;
}

export function storeDraft(draft: Draft | undefined): void {
  if (draft) Storage.setItemSync(KEY, JSON.stringify(draft));
  else Storage.removeItemSync(KEY);
}
