// Lets an app ask whether the rules would allow an edit. Only the server refuses one, so nothing in
// the core depends on this, and an app that does not ask does not carry it.

import { Database } from "../api/database.js";
import { ShapeshiftError } from "../base/errors.js";
import type { Value } from "../lens/index.js";
import type { Lenses } from "../replica/lenses.js";
import { claimsOf } from "../sync/credentials.js";
import type { SchemaTypes, SpaceWriter } from "../api/types.js";
import { Book } from "./book.js";
import { Judge, type Objection } from "./judge.js";

export type { Objection };

/** The claims that the server keeps from the rules. */
const HIDDEN_CLAIMS = ["exp", "iat", "nbf", "jti", "spaces", "spaces_read", "spaces_write"];

const books = new WeakMap<Lenses, Book>();

/**
 * Returns why the rules would not allow an edit, or undefined if they would. `build` is as for
 * `db.transact`, but nothing is written. `token` is the user's token, or its claims.
 *
 * It works offline, from the rules and the records that the device has. Either may have changed by
 * the time that the edit arrives, so the answer is advice.
 */
export function checkRules<C extends SchemaTypes<C>>(
  db: Database<C>,
  token: string | Record<string, unknown> | undefined,
  space: string,
  build: (collections: SpaceWriter<C>) => void,
): Objection | undefined {
  let view, layer;
  try {
    [view, layer] = Database.rehearse(db, space, build);
  } catch (error) {
    // An app asks while it renders, and a live query may list a record for a moment after it has gone.
    const code = error instanceof ShapeshiftError && error.code;
    if (code !== "record_missing" && code !== "record_deleted") throw error;
    return { code, rule: "", reason: (error as Error).message };
  }
  view.refresh(); // which forgets the records as the edit left them
  const { lenses } = view;
  if (!books.has(lenses)) books.set(lenses, new Book(lenses.catalog, lenses.reader));

  const given = typeof token === "string" ? claimsOf(token) : token;
  const claims: Record<string, Value> = { sub: db.user, ...given };
  for (const name of HIDDEN_CLAIMS) delete claims[name];
  const admin = String(claims.scope).split(" ").includes("shapeshift:admin");

  const judge = new Judge(
    books.get(lenses)!,
    { claims, admin },
    (table, id) => view.record(table, id),
    (table, link, parent) => view.children(table, link, parent).map(({ id }) => id),
  );
  return judge.edit(layer.parts);
}
