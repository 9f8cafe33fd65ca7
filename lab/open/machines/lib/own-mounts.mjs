// Runs the script again in a mount namespace of its own, so that it can mount small disks which nobody else sees.
import { spawnSync } from "node:child_process";

if (!process.env.HAS_OWN_MOUNTS) {
  const flags = process.getuid() === 0 ? "-m" : "-rm";
  if (spawnSync("unshare", [flags, "true"]).status !== 0) {
    console.log("could not be played: `unshare` cannot make a mount namespace here");
    process.exit(2);
  }
  const again = spawnSync("unshare", [flags, process.execPath, ...process.argv.slice(1)], {
    stdio: "inherit",
    env: { ...process.env, HAS_OWN_MOUNTS: "1" },
  });
  process.exit(again.status ?? 2);
}
