import type { DamagedFile } from "@shapeshift-sync/client/sql";
import { File } from "expo-file-system";
import { defaultDatabaseDirectory } from "expo-sqlite";

/** Lets the SDK save the pending edits of a database that SQLite finds corrupt. expo-sqlite cannot reach the file. */
export function damagedFile(name: string): DamagedFile {
  const file = (suffix: string) => new File(`file://${defaultDatabaseDirectory}`, name + suffix);
  const bytes = async (suffix: string) => (file(suffix).exists ? file(suffix).bytes() : undefined);
  const discard = async () => {
    for (const old of [".damaged-wal", ".damaged"]) if (file(old).exists) file(old).delete();
  };
  return {
    discard,
    async setAside() {
      // An earlier journal must not be read with this file. With no earlier file, it is this one's, from before a kill.
      if (file(".damaged").exists) await discard();
      if (file("-wal").exists) await file("-wal").move(file(".damaged-wal"), { overwrite: true });
      await file("").move(file(".damaged"));
    },
    async read() {
      const old = await bytes(".damaged");
      return old && { file: old, wal: await bytes(".damaged-wal") };
    },
  };
}
