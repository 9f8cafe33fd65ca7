import type Database from "better-sqlite3";
import { entry } from "../data.js";
import { sql } from "./sql.js";
import type { Storage } from "./storage.js";

/** Keeps data in a SQLite file, through better-sqlite3. The file is made if it is missing. */
export function sqlite(file: string): Storage {
  return sql(async () => {
    const db = new (await driver())(file);
    const statements = new Map<string, Database.Statement>();
    return {
      query(text, parameters) {
        const statement = entry(statements, text, () => db.prepare(text));
        if (statement.reader) return statement.all(parameters);
        statement.run(parameters);
        return [];
      },
      close: () => db.close(),
    };
  });
}

/** It is not a dependency, or every app for a browser would have to install native code too. */
async function driver(): Promise<typeof Database> {
  try {
    return (await import("better-sqlite3")).default;
  } catch (cause) {
    throw new Error("sqlite() needs its driver: run `npm install better-sqlite3@12`", { cause });
  }
}
