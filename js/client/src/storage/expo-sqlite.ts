import { sql, type DamagedFile, type SqlValue } from "./sql.js";
import type { Storage } from "./storage.js";

/** The part of expo-sqlite's SQLiteDatabase that is used. */
export interface ExpoDatabase {
  getAllAsync(source: string, parameters: SqlValue[]): Promise<unknown[]>;
  closeAsync(): Promise<void>;
}

/** Keeps data in expo-sqlite: `expoSqlite(() => SQLite.openDatabaseAsync("app.db"))`. */
export function expoSqlite(connect: () => Promise<ExpoDatabase>, damaged?: DamagedFile): Storage {
  return sql(async () => {
    const db = await connect();
    return {
      query: (text, parameters) => db.getAllAsync(text, parameters),
      close: () => db.closeAsync(),
    };
  }, damaged);
}
