// Promised (docs/erasure.md, docs/moves.md): it is safe to ask again. A late edit to an erased record is rejected.
//
// An email and a call have one id, so a union shows them as "a" and "a@calls". Once the email has gone, "a" means the call.
import assert from "node:assert";
import { knownBug, show, SPACE, World } from "./world.js";

async function namesakes() {
  const w = await World.start([
    [`{create: calls, fields: {who: string}}`, `{create: emails, fields: {who: string}}`],
    `{union: [calls, emails], into: contacts, by: kind}`,
  ]);
  await w.post(1, { op: "create", collection: "emails", id: "a", set: { who: "Ada" } });
  await w.post(1, { op: "create", collection: "calls", id: "a", set: { who: "Bo" } });
  return w;
}

async function callIsIntact(w) {
  const calls = await w.list(1, "calls");
  assert.deepEqual(calls, [{ id: "a", who: "Bo" }], `the calls are ${show(calls)}`);
}

for (const [verb, body] of [
  ["erase", {}],
  ["move", { to: "other:crew" }],
]) {
  knownBug(`a repeated request to ${verb} a record leaves its namesake alone`, async () => {
    const w = await namesakes();
    await w.http(`records/contacts/a/${verb}?version=2`, body);
    await w.http(`records/contacts/a/${verb}?version=2`, body);
    await callIsIntact(w);
  });
}

knownBug("a late edit to an erased record leaves its namesake alone", async () => {
  const w = await namesakes();
  const read = await fetch(`${w.url}/v1/spaces/${SPACE}/records/contacts/a?version=2`);
  const [base, seen] = [await read.json(), read.headers.get("Shapeshift-Cursor")];
  await w.http("records/contacts/a/erase?version=2", {});
  const op = {
    op: "update",
    collection: "contacts",
    id: "a",
    set: { who: "Ada Lee" },
    base: { who: base.who },
  };
  await w.post(2, op, { seen });
  await callIsIntact(w);
});
