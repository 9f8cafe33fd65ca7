// Runs workers in a probe's own process while nodes fail, and records their HTTP traffic.

import fs from "node:fs";
import { tmpdir } from "node:os";
import { dirname } from "node:path";
import { nodeFaults } from "./faults.js";
import { dice, recorder, sleep } from "./util.js";

export const SEED = process.env.AUDIT_SEED ?? "1";

/** Starts a recording, which outlives the probe only if that fails. Call `passed` at its end. */
export function recording(t) {
  const file = `${fs.mkdtempSync(`${tmpdir()}/audit-third-`)}/events.ndjson`;
  const record = recorder(file);
  t.after(() => fs.existsSync(file) && t.diagnostic(`the recording is ${file}`));

  /** Makes a caller record each request, with its answer. */
  function tap(caller) {
    const once = caller.once.bind(caller);
    caller.once = async (path, body, options) => {
      const answer = await once(path, body, options);
      const { began, status, bytes } = answer;
      const got = bytes?.toString("utf8", 0, 4000);
      record("http", { by: caller.writer, path, body, began, status, got });
      return answer;
    };
    return caller;
  }
  return { record, tap, passed: () => fs.rmSync(dirname(file), { recursive: true }) };
}

/** Calls each worker again and again until `main` ends. The first failure stops them all. */
export async function during(main, workers) {
  const state = { over: false };
  const repeat = async (work) => {
    while (!state.over) await work();
  };
  const ends = await Promise.allSettled(
    [main(state), ...workers.map(repeat)].map((run) => run.finally(() => (state.over = true))),
  );
  for (const { status, reason } of ends) if (status === "rejected") throw reason;
}

/** Returns a `main` for `during`, which injects the named faults in a shuffled order. */
export const faults = (cluster, record, names) => async (state) => {
  const random = dice(`faults ${SEED}`);
  const inject = nodeFaults(cluster, random);
  for (const left = [...names]; left.length > 0 && !state.over;) {
    const [name] = left.splice(random.below(left.length), 1);
    await sleep(3000);
    record("fault", { name });
    await inject[name]();
    await cluster.ready();
    record("healed", { name });
  }
  await sleep(3000);
};
