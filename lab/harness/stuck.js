// Keeps what the nodes and the devices are doing when a wait runs out, since a hang may never show again.

import fs from "node:fs";
import os from "node:os";

/** Child processes inherit this name, and append to the same file. */
export const STUCK_FILE =
  (process.env.LAB_STUCK_FILE ??= `${os.tmpdir()}/shapeshift-stuck-${process.pid}.txt`);

/** The signal that asks a process for the state of its devices. */
export const TELL_STATE = "SIGUSR2";

/**
 * Each describes one node or device, or gives undefined if it has nothing to say.
 * @type {Set<() => Promise<string | undefined>>}
 */
export const witnesses = new Set();

/** @param {string} what */
export async function keepState(what) {
  const accounts = await Promise.all([...witnesses].map((witness) => witness().catch(String)));
  const heading = `# ${new Date().toISOString()}: ${what}`;
  fs.appendFileSync(STUCK_FILE, `${[heading, ...accounts.filter(Boolean)].join("\n\n")}\n\n`);
}

/**
 * Returns the error for a wait that has run out, once the state is kept.
 * @param {string} message
 */
export async function stuck(message) {
  await keepState(message);
  return new Error(`${message}; ${STUCK_FILE} has the state of the nodes and the devices`);
}

/**
 * Waits for `work`, and fails with `complaint` if that takes too long.
 * @template T
 * @param {number} ms
 * @param {() => string} complaint
 * @param {Promise<T>} work
 * @returns {Promise<T>}
 */
export async function inTime(ms, complaint, work) {
  /** @type {NodeJS.Timeout | undefined} */
  let limit;
  /** @type {Promise<undefined>} */
  const late = new Promise((resolve) => (limit = setTimeout(resolve, ms, undefined)));
  const finished = Promise.resolve(work).then((result) => ({ result }));
  const done = await Promise.race([finished, late]).finally(() => clearTimeout(limit));
  if (!done) throw await stuck(complaint());
  return done.result;
}
