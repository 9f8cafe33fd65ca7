import { invalid } from "../base/errors.js";
import { sql, type DamagedFile, type SqlValue } from "./sql.js";
import type { Storage } from "./storage.js";

/** The part of expo-sqlite's SQLiteDatabase that is used. */
export interface ExpoDatabase {
  readonly options?: { useNewConnection?: boolean };
  getAllAsync(source: string, parameters: SqlValue[]): Promise<unknown[]>;
  getAllSync?(source: string, parameters: SqlValue[]): unknown[];
  closeAsync(): Promise<void>;
}

/**
 * Keeps data in expo-sqlite: `expoSqlite((options) => SQLite.openDatabaseAsync("app.db", options))`.
 * Without those options, expo-sqlite gives the whole app one connection to a file, on which a
 * rollback by the app would undo edits that had been reported as saved.
 */
export function expoSqlite(
  connect: (options: { useNewConnection: true }) => Promise<ExpoDatabase>,
  damaged?: DamagedFile,
): Storage {
  return sql(async () => {
    const db = await connect({ useNewConnection: true });
    if (db.options && !db.options.useNewConnection) {
      // It is left open, since the app may be using it.
      throw invalid(
        "the SDK needs a connection of its own: write " +
          'expoSqlite((options) => openDatabaseAsync("app.db", options)), with the same file as before',
      );
    }
    return {
      query: (text, parameters) => db.getAllAsync(text, parameters),
      querySync: db.getAllSync?.bind(db),
      close: () => db.closeAsync(),
    };
  }, damaged);
}
