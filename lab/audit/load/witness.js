// What the cluster says has happened in a space, once a run is over. The checker believes none of it untested.
import { getPath, parseLines, until } from "../harness/basics.js";
import { call, mustRun } from "../harness/surface.js";
import { tagIn } from "../oracle/model.js";
import { fieldsOf, worksAt } from "../oracle/museum.js";

/** Between them, these show each whole and each of its parts. The second has every collection. */
const VERSIONS = [1, 4];

export async function testimony({ cluster, token, env }, space) {
  const get = async (path) => {
    const { body } = await until(`${path} is answered`, async () => {
      const answer = await call(`${cluster.urls[0]}/v1/spaces/${space}/${path}`, { token });
      return answer.status === 200 && answer;
    });
    return body;
  };
  const log = parseLines(await mustRun(["log", space, "--json"], env));
  const results = await resultsByPosition(get);
  return {
    // An entry with no author is a repair, after the amendment.
    entries: log
      .filter(({ status, author }) => status === "applied" && author)
      .map(({ ops, position, version, revision }) => ({
        tag: tagIn(ops),
        position,
        version,
        revision,
        result: results.get(position),
      })),
    migrations: log
      .filter(({ type }) => type === "migration")
      .map((m) => `${m.action} ${m.version}`),
    conflicts: await conflictsOf(get),
  };
}

/** The facts of a work that each edit set once it had merged, by the change feed. */
async function resultsByPosition(get) {
  const results = new Map();
  for (const version of VERSIONS) {
    const changes = parseLines(await get(`changes?version=${version}&retired=true&follow=false`));
    for (const { position, ops } of changes) {
      const op = ops.find(
        ({ collection, id }) => collection === worksAt(version) && !id.startsWith("mark-"),
      );
      const facts = Object.entries(fieldsOf(version, "work"))
        .map(([path, fact]) => [fact, getPath(op?.set, path)])
        .filter(([, value]) => value !== undefined);
      results.set(position, { ...results.get(position), ...Object.fromEntries(facts) });
    }
  }
  return results;
}

/** The positions of the two sides of each open conflict. */
async function conflictsOf(get) {
  const all = [];
  for (let after = ""; after !== null;) {
    const page = await get(`conflicts?version=${VERSIONS[1]}${after}`);
    all.push(
      ...page.conflicts.map(({ kind, lost, won }) => ({
        kind,
        lost: lost.position,
        won: won.position,
      })),
    );
    after = page.next && `&after=${page.next}`;
  }
  return all;
}
