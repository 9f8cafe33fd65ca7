// Promised (docs/reference/backups.md): an edit that a restore loses comes back, or its user is told. Release 0.1 always set such edits aside.
import assert from "node:assert/strict";
import { job, NEW, OLD, storyOfUpgrade } from "./releases.js";

const FIELDS = "{title: string}";

const titleOf = async (w) => (await w.get(1, "jobs", "j"))?.title;
const retitle = (title) => (db, jobs) => jobs.update("j", { title }).then(() => db.synced());

/** Ana writes "Kept" before a backup, and "Later" after it. */
async function writeAroundBackup(w, releases) {
  await w.post(1, job("create", {}));
  await releases.launch(retitle("Kept"));
  releases.cli("backup", releases.backup);
  await releases.launch(retitle("Later"));
}

const endsWith = (w, title, aside) => async (db) =>
  assert.deepEqual([await titleOf(w), db.setAside.length, db.rejected], [title, aside, []]);

storyOfUpgrade("what a restore of release 0.1 undid stays undone", FIELDS, async (w, releases) => {
  await writeAroundBackup(w, releases);
  await releases.restoreWith(OLD);
  await releases.upgrade();
  await releases.launch(endsWith(w, "Kept", 1));
  await releases.launch((db) => db.setAside[0].resend().then(() => db.synced()));
  await releases.launch(endsWith(w, "Later", 0));
});

storyOfUpgrade(
  "edits of release 0.1 return after this release's restore",
  FIELDS,
  async (w, releases) => {
    await writeAroundBackup(w, releases);
    await releases.restoreWith(NEW);
    await releases.launch(endsWith(w, "Later", 0));
  },
);

storyOfUpgrade("so do those made after a restore of release 0.1", FIELDS, async (w, releases) => {
  await w.post(1, job("create", {}));
  releases.cli("backup", releases.backup);
  await releases.restoreWith(OLD);
  await releases.launch(retitle("Later"));
  await releases.restoreWith(NEW);
  await releases.launch(endsWith(w, "Later", 0));
});

for (const [moment, title, codes] of [
  ["before", "Pump", ["lost"]],
  ["during", "Leaks", []],
  ["after", "Leaks", []],
])
  storyOfUpgrade(
    `an edit that release 0.1 held and applied is there or told of, with a backup from ${moment} that`,
    FIELDS,
    async (w, releases) => {
      const pass = (now) => now === moment && releases.cli("backup", releases.backup);
      await w.post(1, job("create", { title: "Pump" }));
      pass("before");
      const allow = "int(after.title) > 0";
      releases.publishRules({ name: "gate", collection: "jobs", on: "update", allow });
      await releases.launch(async (db, jobs) => {
        await retitle("Leaks")(db, jobs);
        assert.equal(db.rejected[0].code, "rule_undecided");
        pass("during");
        releases.publishRules();
        await w.until(() => db.rejected.length === 0);
        await db.synced();
      });
      pass("after");
      await releases.restoreWith(NEW);
      if (moment === "during") {
        await releases.launch();
        releases.publishRules();
      }
      await w.until(async () => (await titleOf(w)) === title);
      await releases.launch((db) =>
        assert.deepEqual(
          db.rejected.map(({ code }) => code),
          codes,
        ),
      );
    },
  );
