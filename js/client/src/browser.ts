// The package for browsers and React Native: the core, with files, sums, joins, weaves and a quick launch. Nothing that it imports needs Node.

import { keepFiles } from "./files/index.js";
import { openWith, type open as openCore } from "./api/open.js";
import { quickLaunch } from "./launch/index.js";
import { withQueries } from "./queries/index.js";
import { weaver } from "./sync/push.js";
import { weave } from "./sync/weave.js";

export * from "./core.js";

/** Opens a device's data. It needs no network, and connects in the background. */
export const open: typeof openCore = (options) => {
  weaver.weave = weave;
  return openWith(options, keepFiles, quickLaunch).then(withQueries);
};
