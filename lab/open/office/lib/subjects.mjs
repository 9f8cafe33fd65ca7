// Written by a model. An office whose node checks tokens, so that imports can have different subjects, and whose program can be changed.
import { BIN, call, dir, file, freePort, launch, must, show, until } from "./world.mjs";
import fs from "node:fs";

export const OLD = process.env.SHAPESHIFT_04 && `${process.env.SHAPESHIFT_04}/bin/shapeshift`;
let count = 0;
export async function run(program, ...args) {
  const r = launch(args, { program });
  await r.ended;
  return { code: r.code, said: r.said.replace(/\[[#. ]+\] +\d+%[^\r\n]*[\r\n]?/g, "").trim() };
}
/** `program` is that of the node and of the commands, until `o.restart` or `o.program` changes it. */
export async function guarded(versions, { program = BIN, flags = [] } = {}) {
  const home = `office-${count++}`,
    key = `${dir}/${home}-key`,
    port = await freePort(),
    o = { url: `http://127.0.0.1:${port}`, program, data: `${dir}/${home}-data` },
    tokens = {},
    seqs = {};
  await run(program, "token", "keygen", key);
  o.token = async (who) =>
    (tokens[who] ??= (
      await run(
        program,
        "token",
        "--key",
        key,
        "--subject",
        who,
        ...(who === "operator" ? ["--admin"] : ["--write", "*"]),
      )
    ).said);
  o.restart = async (next = o.program, wipe = false) => {
    await o.node?.kill("SIGTERM");
    if (wipe) fs.rmSync(o.data, { recursive: true });
    o.node = launch(
      [
        "serve",
        "--data",
        o.data,
        "--listen",
        `127.0.0.1:${port}`,
        "--auth-key",
        `${key}.pub`,
        ...flags,
      ],
      { program: (o.program = next) },
    );
    must(
      await until(40000, async () => (await call(`${o.url}/readyz`)).status === 200),
      `the node did not start: ${o.node.said}`,
    );
  };
  await o.restart();
  o.as = async (who, ...args) =>
    run(o.program, ...args, "--url", o.url, "--token", await o.token(who));
  o.cli = (...args) => o.as("operator", ...args);
  o.call = async (path, body, who = "operator") =>
    call(`${o.url}${path}`, body, 30000, { authorization: `Bearer ${await o.token(who)}` });
  o.yaml = (v, steps) =>
    file(
      `${home}/${String(v).padStart(3, "0")}.yaml`,
      `version: ${v}\nsteps:\n${steps.map((s) => `  - ${s}\n`).join("")}`,
    );
  o.publish = async (v, steps, ...more) => {
    const r = await o.cli("migrate", "publish", o.yaml(v, steps), ...more);
    must(!r.code, r.said);
  };
  for (const [i, steps] of versions.entries()) await o.publish(i + 1, steps);
  o.import = (who, space, v, collection, rows, ...more) =>
    o.as(
      who,
      "import",
      typeof rows === "string"
        ? file(`rows-${count++}.csv`, rows)
        : file(`rows-${count++}.ndjson`, rows.map(show).join("\n") + "\n"),
      "--version",
      v,
      "--collection",
      collection,
      "--space",
      space,
      ...more,
    );
  o.upsert = (...args) => o.import(...args, "--upsert");
  o.post = async (space, version, ops, { who = "ana", ...more } = {}) => {
    ops = [ops].flat();
    const seen = (
      await o.call(
        `/v1/spaces/${space}/records/${ops[0].collection.split(".")[0]}?version=${version}&limit=1`,
      )
    ).headers?.get("shapeshift-cursor");
    const r = await o.call(
      `/v1/spaces/${space}/edits`,
      {
        version,
        writer: who,
        edits: [{ seq: (seqs[who + space] = (seqs[who + space] ?? 0) + 1), ops, seen, ...more }],
      },
      who,
    );
    must(r.status === 200, `a write failed: ${r.text}`);
    return r.json.verdicts[0];
  };
  o.write = async (...args) => {
    const v = await o.post(...args);
    must(v.status === "applied", show(v));
  };
  o.get = async (space, v, collection, id) => {
    const r = await o.call(`/v1/spaces/${space}/records/${collection}/${id}?version=${v}`);
    must([200, 404].includes(r.status), r.text);
    return r.status === 200 ? r.json : null;
  };
  o.conflicts = async (space, v) =>
    (await o.call(`/v1/spaces/${space}/conflicts?version=${v}`)).json.conflicts;
  return o;
}
