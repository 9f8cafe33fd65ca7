import type { Launch, Store } from "../store/store.js";
import type { Views } from "../view/views.js";

/** What launch/ adds to the core. */
export interface QuickLaunch {
  load: Launch;
  attach(store: Store, views: Views): LaunchNotes;
}

export interface LaunchNotes {
  /** Follows a commit, or the end of `open`. */
  update(): void;
  /** Makes them for the last time. */
  stop(): Promise<void>;
}
