// The steps that the stories of a part's files share. Written by a model.
import crypto from "node:crypto";
import * as w from "./releases.mjs";
export * from "./releases.mjs";
/** Starts a node with scopes by assignee. It is of release 0.4 if OLD=1. */
export async function yard(steps, rules = w.BY_ASSIGNEE, options) {
  w.limit(+process.env.LIMIT || 100);
  if (process.env.OLD) w.release.program = w.OLD;
  const c = await w.cluster([steps], options);
  await c.rules(1, rules);
  /** The office uploads a text, and gets its reference. */
  c.upload = async (text, space = w.S) => {
    const hash = crypto.createHash("sha256").update(text).digest("hex");
    const reply = await fetch(
      `${c.nodes[0].url}/v1/spaces/${space}/files/${hash}/upload?type=text/plain`,
      { method: "POST", headers: { authorization: `Bearer ${w.whole("office")}` }, body: text },
    );
    return (w.must(reply.ok, `the upload got ${reply.status}`), (await reply.json()).ref);
  };
  return c;
}
/** Returns a file's text, or the code of the failure. */
export const fetched = (device, ref, options) =>
  device.db.files.bytes(ref, { timeoutMs: 3000, ...options }).then(
    (b) => Buffer.from(b).toString(),
    (e) => e.code,
  );
