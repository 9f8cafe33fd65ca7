// Only an example gives away a lens whose two mistakes undo each other, and the token for CI may see no real one.
import assert from "node:assert/strict";
import { story, World } from "./world.js";

story("a check with the token for CI shows generated examples, and no real value", async () => {
  const w = await World.start(["{create: jobs, fields: {cm: number}}"], { auth: true });
  await w.post(1, { op: "create", collection: "jobs", id: "secret", set: { cm: 48_271 } });
  const file = w.write(2, "{convert: jobs.cm, to: {m: number}, up: cm / 10.0, down: m * 10.0}");
  const check = (token, ...flags) =>
    w.run("migrate", "check", file, "--url", w.url, "--token", token, ...flags);
  const ci = w.token("ci", "--check");

  const report = check(ci);
  assert.match(report, /1 real value.*\n.*withheld/);
  const [cm, m] = report
    .match(/{"cm":(.*)} -> {"m":(.*)}/)
    .slice(1)
    .map(Number);
  assert.ok(cm !== 0 && m === cm / 10, report);
  assert.doesNotMatch(report + check(ci, "--json"), /4827|secret|g:s/);

  assert.match(check(w.admin), /{"cm":48271} -> {"m":4827.1}/);
  assert.doesNotMatch(check(w.admin), /withheld/);
});
