import type Database from "better-sqlite3";
import { setImmediate } from "node:timers/promises";
import type { ExpoDatabase } from "../../src/storage/expo-sqlite.js";

/** expo-sqlite runs only on a phone. This has its signatures, and answers late as it does. */
export function likeExpo(db: Database.Database): ExpoDatabase {
  return {
    async getAllAsync(source, parameters) {
      await setImmediate();
      const statement = db.prepare(source);
      if (statement.reader) return statement.all(parameters);
      statement.run(parameters);
      return [];
    },
    closeAsync: async () => void db.close(),
  };
}
