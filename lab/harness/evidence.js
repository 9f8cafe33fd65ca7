// A failure may never come again, and its nodes' logs and data are all that can explain it.

import fs from "node:fs";

/** @type {string[]} */
const folders = [];

process.on("exit", () => {
  if (!process.exitCode) {
    for (const dir of folders) fs.rmSync(dir, { recursive: true, force: true, maxRetries: 5 });
  } else if (folders.length > 0) console.error(`The evidence is kept in ${folders.join(", ")}`);
});

/**
 * Has a folder deleted when the process ends, unless that or any of its tests has failed.
 * @param {string} dir
 */
export function discardUnlessFailed(dir) {
  folders.push(dir);
}
