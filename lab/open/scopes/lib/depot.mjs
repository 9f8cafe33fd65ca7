// A depot with jobs, and the steps that the stories of tenures share. Written by a model.
import fs from "node:fs";
import * as w from "./releases.mjs";
export * from "./releases.mjs";
export const BY_CREW =
  "scopes:\n  - {collection: jobs, match: [{record: crew, token: auth.crews}]}\n";
export const inCrew = (user, crew) => w.token(user, { crews: [crew] });
/** Starts a node with one job, of Ana and the red crew. The node is of release 0.4 if `isOld`. */
export async function depot(rules, { isOld, more = "", size } = {}) {
  w.limit(100);
  if (isOld) {
    w.must(process.env.SHAPESHIFT_04, "SHAPESHIFT_04 must name a built checkout of release 0.4");
    w.release.program = w.OLD;
  }
  const c = await w.cluster(
    [
      `  - create: jobs\n    fields: {assignee: string, crew: string, notes: string, price: int}\n${more}`,
    ],
    { size },
  );
  if (rules) await c.rules(1, rules);
  await c.post(1, w.create("jobs", "j", { assignee: "ana", crew: "red", price: 917 }));
  const sure = async (...args) => {
      const r = await c.cli(...args);
      w.must(r.ok, r.said);
    },
    [n] = c.nodes;
  c.backup = () => sure("backup", `${w.dir}/backups/one`);
  c.restore = async () => {
    await n.run.kill();
    fs.renameSync(n.data, `${n.data}.old`);
    n.start();
    await n.ready();
    await sure("restore", `${w.dir}/backups/one`, "--since", `${n.data}.old`);
  };
  /** Syncs a tablet for some seconds, and ends the story by whether the job has its notes. */
  c.finish = async (tablet, { space = w.S, collection = "jobs", id = "j" } = {}) => {
    const notes = async () => (await c.get(1, collection, id, w.admin, space)).notes;
    await w.until(8000, async () => (await tablet.sync(), (await notes()) === "Done"));
    w.finish(
      (await notes()) === "Done",
      "her notes to be applied, as in release 0.4",
      `${w.show(await notes())}, and she lists ${w.show(tablet.db.rejected.map((r) => `${r.code}: ${r.reason}`))}`,
    );
  };
  return c;
}
