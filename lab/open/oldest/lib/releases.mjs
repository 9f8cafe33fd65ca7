// One node that passes from release to release, and apps with each release's SDK. Written by a model.
import { pathToFileURL } from "node:url";
import {
  command,
  dir,
  file,
  fine,
  freePort,
  launch,
  must,
  show,
  until,
} from "../../admitted/lib/world.mjs";

export * from "../../admitted/lib/world.mjs";

export const TODAY = process.cwd();
/** Returns the root of a built release, such as "01". */
export const rootOf = (release) =>
  must(process.env[`SHAPESHIFT_${release}`], `SHAPESHIFT_${release} must name that release, built`);

const binary = (root) => `${root}/bin/shapeshift`;
const load = (path) => import(pathToFileURL(path));

/** Starts a node of the release at `root`, which checks no tokens, and publishes jobs with some fields. */
export async function begin(root, fields, settings = []) {
  const [port, seqs, data] = [await freePort(), {}, `${dir}/data`],
    n = { url: `http://127.0.0.1:${port}`, data };
  let run;
  const serve = async () => {
    run = launch(
      [
        "serve",
        "--no-auth",
        "--data",
        data,
        "--listen",
        `127.0.0.1:${port}`,
        "--shards",
        2,
        ...settings,
      ],
      { program: binary(root) },
    );
    const isReady = async () => (await fetch(`${n.url}/readyz`).catch(() => ({}))).ok;
    must((await until(50_000, async () => run.over || isReady())) && !run.over, run.said);
  };
  n.cli = async (...args) => fine(await command([...args, "--url", n.url], binary(root)));
  /** Stops the node, and starts it with a later release. */
  n.upgrade = async (to) => {
    await run.kill("SIGTERM");
    if (root === process.env.SHAPESHIFT_01) fine(await command(["upgrade", data], binary(to)));
    root = to;
    await serve();
  };
  n.call = (space, route, body) =>
    fetch(
      `${n.url}/v1/spaces/${space}/${route}`,
      body && { method: "POST", body: Buffer.isBuffer(body) ? body : show(body) },
    );
  n.ask = async (...args) => {
    const reply = await n.call(...args),
      answer = await reply.json();
    return (must(reply.ok, answer), answer);
  };
  n.edit = async (space, ops) => {
    const edit = { seq: (seqs[space] = (seqs[space] ?? 0) + 1), ops: [ops].flat() },
      { verdicts } = await n.ask(space, "edits", {
        version: 1,
        writer: `office-${space.replace(":", "-")}`,
        edits: [edit],
      });
    must(verdicts[0].status === "applied", verdicts);
  };
  /** Launches a user's app with the SDK of a release, lets it sync and be used, and closes it. */
  n.app = async (user, sdk, space, use = () => {}) => {
    const out = `${dir}/${crypto.randomUUID()}.mjs`;
    fine(await command(["gen", "--migrations", `${dir}/migrations`, "--out", out], binary(sdk)));
    const [{ schema }, { open }, { sqlite }] = await Promise.all(
        [out, `${sdk}/js/client/dist/index.js`, `${sdk}/js/client/dist/storage/sqlite.js`].map(
          load,
        ),
      ),
      db = await open({
        url: n.url,
        schema,
        storage: sqlite(`${dir}/${user}.db`),
        spaces: [space],
      });
    await db.synced();
    const result = await use(db, db.space(space).jobs);
    return (await db.close(), result);
  };
  await serve();
  await n.cli(
    "migrate",
    "publish",
    file("migrations/001.yaml", `version: 1\nsteps:\n  - {create: jobs, fields: ${fields}}\n`),
  );
  return n;
}
