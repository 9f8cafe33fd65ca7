// A launch that does not depend on the size of the store, or on the length of the queue. The package's main entry adds it, and /core
// does without: that reads every chunk's head and every edit, as any launch does which finds no notes.

import type { QuickLaunch } from "../api/quick-launch.js";
import { sparesEdited } from "./edited.js";
import { findInFront } from "./front.js";
import { load } from "./load.js";
import { LaunchNotes } from "./notes.js";

export const quickLaunch: QuickLaunch = {
  load,
  attach(store, views) {
    Object.assign(views.shortcuts, { findFirst: findInFront, sparesEdited });
    return new LaunchNotes(store, views);
  },
};
