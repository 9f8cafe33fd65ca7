// A device with jobs, on a scripted server.

import type { Storage } from "../../src/index.js";
import type { Bundle, Op } from "../../src/lens/index.js";
import type { Snapshot } from "../../src/wire/frames.js";
import { launch, tokenFor } from "./device.js";
import { change, opOn, page, type scripted } from "./script.js";

export const JOBS = "{create: jobs, fields: {status: string, hours: {type: int, merge: sum}}}";

/** A step of a download that has no page. */
export const step = (rest: Partial<Snapshot>) =>
  page({}, { page: new Uint8Array(), pageBytes: 0, ...rest });

/** An op on a job, in the words of a schema's last version. */
export function job(schema: Bundle, kind: string, id: string, path: string, value: unknown): Op {
  const { slot: table, fields } = schema.versions.at(-1)!.tables[0];
  const { slot } = fields.find((field) => field.path === path)!;
  return opOn(kind, table, id, [{ slot, value }]);
}

export const logged = (schema: Bundle, position: number, ops: Op[]) => ({
  ...change(position, ops),
  version: schema.version,
  revision: schema.version,
});

/** Launches a device, and connects it to a server that has its schema. */
export async function connected(
  server: ReturnType<typeof scripted>,
  schema: Bundle,
  storage: Storage,
  user = "",
) {
  const token = user ? tokenFor(user) : undefined;
  const device = await launch(1, { schema, storage, token, ...server.options });
  const line = await server.accept();
  await line.welcome({ schema, subject: user });
  return { ...device, line };
}
