// Written by a model. A receiver is sent a depth of 30 m through a wrong lens, which is then amended. The space has no further edit,
// so nothing tells the receiver. CONTROL=1 makes one.
import {
  CONTROL,
  SECRET,
  dir,
  office,
  receiver,
  launch,
  create,
  must,
  finish,
  limit,
  show,
  until,
} from "./lib/world.mjs";
limit(120);
const metres = (by) => [
  `{convert: jobs, from: [cm], to: {m: number}, up: {m: cm / ${by}}, down: {cm: m * ${by}}}`,
];
const o = await office([["{create: jobs, fields: {cm: number}}"], metres("10.0")]),
  hook = await receiver(),
  space = "north:crew-1";
const sink = launch([
  "sink",
  "webhook",
  "--version",
  2,
  "--to",
  hook.url,
  "--secret",
  SECRET,
  "--state",
  `${dir}/state`,
  "--url",
  o.url,
]);
await o.write(space, 1, create("jobs", "j", { cm: 300 }));
must(await until(30000, () => hook.events.length), sink.said);
const amended = await o.cli("migrate", "amend", o.yaml(2, metres("100.0")));
must(!amended.code, amended.said);
if (CONTROL) await o.write(space, 1, create("jobs", "later", {}));
finish(
  await until(15000, () => hook.events.length > 1),
  `expected an event that says to read the depth again; came ${show(hook.events.map((e) => [e.type, e.data.stale]))}`,
);
