// Plays one of the project's own checks again, as it was when it failed. Written by a model.
import { spawnSync } from "node:child_process";
import { conclude } from "../../limits/lib/bench.mjs";

export const TSX = "js/node_modules/.bin/tsx";

/**
 * Runs a shell command from the root of the checkout, and ends the script. It has no trigger that CONTROL=1 could leave out.
 * @param {string} command
 * @param {RegExp} symptom what the check prints when it finds this. Any other failure counts as a run that could not be played.
 */
export function replay(command, symptom) {
  const { stdout, status } = spawnSync("sh", ["-c", `(${command}) 2>&1`], {
    encoding: "utf8",
    maxBuffer: Infinity,
  });
  console.log(stdout.slice(-20_000));
  const seen = status === 0 ? undefined : stdout.split("\n").find((line) => symptom.test(line));
  conclude(stdout.replaceAll("\n", " "), {
    wasPlayed: status === 0 || seen !== undefined,
    isWell: seen === undefined,
    outcome: `expected the check to pass; ${seen?.trim() ?? "so it did"}`,
  });
}
