// Checks the record of a run against promises P1 to P12, and P15; journal/audit.md lists them.
//
// The cluster's log is only a witness to the order of edits. That order is first tested against
// what clients saw and when. Then the edits, as their clients wrote them down, are replayed in it
// through the model, and every read must equal the model at a moment that the read could have seen.
import { WHOLES } from "./facts.js";
import { digest } from "./history.js";
import { checkMerges } from "./merges.js";
import { Model, lines } from "./model.js";
import { MM_PER_CM, latestVersions } from "./museum.js";

/** Returns `{violations, counts}`. Each violation is `{promise, detail}`. */
export function check(clients) {
  const run = { ...digest(clients), violations: [], tally: { merges: 0, overwrites: 0 } };
  run.fail = (promise, detail) => run.violations.push({ promise, detail });
  run.events = (type) => run.others.filter((event) => event.type === type);
  run.change = (name) => run.events("catalog").find((event) => event.name === name);
  run.latest = latestVersions(run.events("catalog").map(({ name }) => name));
  run.logs = new Map(run.events("log").map((log) => [log.space, placeEdits(run, log)]));

  for (const edit of run.edits.values()) checkVerdicts(run, edit);
  for (const read of run.reads) placeRead(run, read);
  markKnown(run);
  for (const [space, log] of run.logs) {
    const reads = run.reads.filter((read) => read.space === space);
    const timeline = timelineOf(log);
    checkOrder(run, log, timeline);
    for (const read of reads) checkFreshness(run, read, log, timeline);
    checkRejections(run, space, log, timeline);
    checkMerges(run, log, run.events("log").find((each) => each.space === space).conflicts);
    checkContents(run, log, reads);
    checkConvergence(run, reads);
  }
  checkMonotonic(run);
  checkStreams(run);
  checkWindow(run);
  checkCatalogLog(run);
  for (const { client, detail } of run.events("trouble"))
    run.fail("trouble", `${client}: ${detail}`);
  return { violations: run.violations, counts: count(run) };
}

/** Gives each applied edit its `index` among those of its space, from 1, and returns them. */
function placeEdits(run, { space, entries }) {
  const log = [];
  for (const { tag, version, ...place } of entries) {
    const edit = run.edits.get(tag);
    if (edit?.space !== space) run.fail("P3", `${tag} is in the log of ${space}, but was not sent`);
    else if (edit.index) run.fail("P3", `${tag} was applied twice`);
    else log.push(Object.assign(edit, place, { index: log.length + 1 }));
    if (edit && version !== edit.version) run.fail("P11", `${tag} is logged as version ${version}`);
  }
  return log;
}

function checkVerdicts(run, { tag, verdicts, index, saved, forsaken }) {
  const said = new Set(verdicts.map((verdict) => verdict.status));
  const told = verdicts.filter((verdict) => verdict.status === "rejected" && !verdict.inferred);
  if (said.size > 1 || new Set(told.map(({ code }) => code)).size > 1) {
    run.fail("P3", `the verdict of ${tag} changed: ${JSON.stringify(verdicts)}`);
  }
  if (said.has("applied") && !index) run.fail("P1", `${tag} was acknowledged, and is lost`);
  if (said.has("rejected") && index) run.fail("P3", `${tag} was rejected, and applied`);
  if (said.size === 0 && saved && !forsaken) run.fail("P3", `${tag} never got a verdict`);
  if (told.some(({ reason }) => !reason)) run.fail("P3", `${tag} was rejected with no reason`);
}

/**
 * Finds how much of the log a read shows: at least `index` edits and, since a device's own edits
 * look the same pending or applied, at most `reach`.
 */
function placeRead(run, read) {
  const log = run.logs.get(read.space);
  if (!read.isDevice) {
    read.index = read.reach = countWhile(log, (edit) => edit.position <= read.position);
    return;
  }
  const own = new Set(read.line);
  const others = read.view.marks.map((tag) => run.edits.get(tag)).filter((edit) => !own.has(edit));
  read.index = read.reach = Math.max(0, ...others.map((edit) => edit?.index ?? 0));
  while (own.has(log[read.reach])) read.reach++;
}

/**
 * Sets `known`: when anybody first knew that an edit was decided. A client's edits are decided in
 * order, so to know that of one is to know it of those before it, in whatever space.
 */
function markKnown(run) {
  const learn = (edit, at) => {
    for (; edit && at < (edit.known ?? Infinity); edit = edit.previous) edit.known = at;
  };
  const sightings = run.reads.map((read) => [run.logs.get(read.space)[read.index - 1], read.at]);
  for (const edit of run.edits.values())
    sightings.push(...edit.verdicts.map(({ at }) => [edit, at]));
  for (const [edit, at] of sightings.sort((a, b) => a[1] - b[1])) learn(edit, at);
}

/** Returns a function from a time to how much of the log was known to be decided before it. */
function timelineOf(log) {
  const known = log.map((edit) => edit.known ?? Infinity);
  for (let i = known.length - 2; i >= 0; i--) known[i] = Math.min(known[i], known[i + 1]);
  return (time) => countWhile(known, (at) => at < time);
}

/** How many items pass a test, given that those which do come first. */
function countWhile(items, passes) {
  let [low, high] = [0, items.length];
  while (low < high) {
    const middle = (low + high) >> 1;
    if (passes(items[middle])) low = middle + 1;
    else high = middle;
  }
  return low;
}

function appliedBefore(edit) {
  let before = edit.previous;
  while (before && !(before.index && before.space === edit.space)) before = before.previous;
  return before;
}

function checkOrder(run, log, timeline) {
  for (const edit of log) {
    const before = appliedBefore(edit);
    if (before?.index > edit.index) run.fail("P5", `${edit.tag} was applied before ${before.tag}`);
    if (timeline(edit.at) >= edit.index) {
      run.fail("P2", `${edit.tag} is logged before an edit that was decided before it was made`);
    }
  }
}

const describe = (read) => `${read.client}'s read of ${read.space} at v${read.version}, ${read.at}`;

function checkFreshness(run, read, log, timeline) {
  const owed = read.since === undefined ? 0 : timeline(read.since);
  if (read.reach < owed) run.fail("P2", `${describe(read)} lacks ${log[owed - 1].tag}`);
}

/**
 * A rejection must be what the model says at some moment between the edit and its verdict. Sets
 * `earliest` on each edit that was not applied: how much of the log must come before its rejection.
 */
function checkRejections(run, space, log, timeline) {
  const waiting = new Map();
  for (const edit of run.edits.values()) {
    if (edit.space !== space || edit.index) continue;
    const from = (edit.earliest = Math.max(timeline(edit.at), appliedBefore(edit)?.index ?? 0));
    const verdict = edit.verdicts.find(({ code }) => code);
    if (verdict) waiting.set(from, [...(waiting.get(from) ?? []), { edit, verdict }]);
  }
  const model = new Model(MM_PER_CM.right);
  let open = [];
  for (let index = 0; index <= log.length; index++) {
    const next = log[index];
    open.push(...(waiting.get(index) ?? []));
    open = open.filter(({ edit, verdict }) => {
      edit.earliest = index;
      if (model.objection(edit) === verdict.code) return false;
      if (next && next.at < verdict.at) return true;
      run.fail("P3", `${edit.tag} was rejected as ${verdict.code} without grounds`);
      return false;
    });
    if (!next) break;
    if (model.objection(next))
      run.fail("P3", `${next.tag} was applied to a missing or deleted record`);
    else model.apply(next);
  }
}

function checkContents(run, log, reads) {
  const amend = run.change("amend 5");
  const wrong = new Model(MM_PER_CM.wrong);
  const right = new Model(MM_PER_CM.right);
  let applied = 0;
  for (const read of reads.toSorted((a, b) => a.index - b.index)) {
    for (; applied < read.index; applied++) {
      for (const model of [wrong, right])
        if (!model.objection(log[applied])) model.apply(log[applied]);
    }
    const synced = read.since !== undefined;
    const mayBe = [right, wrong];
    if (synced && read.since > amend.at) mayBe.pop();
    if (synced && read.at < amend.since) mayBe.shift();
    const differences = explain(run, read, mayBe);
    if (differences.length > 0) {
      run.fail("P4/P6/P8/P10/P15", [describe(read), ...differences.slice(0, 4)].join("\n"));
    }
  }
}

/**
 * Returns how a read differs from the nearest of the states that it may show. A device shows its own edit
 * as written until it has the result, beside the parts that it leaves alone. The read does not say how many results it had,
 * nor which versions beyond those that it must know.
 */
function explain(run, read, models) {
  const own = run.logs.get(read.space).slice(read.index, read.reach);
  const counts = [
    read.index,
    ...own.filter((edit) => edit.merged).map((edit) => edit.index),
    read.reach,
  ];
  const least = mustKnow(run, read);
  const later = [...WHOLES.values()].map(({ since }) => since).filter((since) => since > least);
  const catalogs = [least, ...new Set(later.sort((a, b) => a - b))];
  let nearest;
  for (const overlay of overlaysOf(read)) {
    for (const [logged, model, known] of counts
      .flatMap((n) => models.flatMap((each) => catalogs.map((latest) => [n, each, latest])))
      .reverse()) {
      const differences = compare(read, model, overlay(), logged, known);
      if (differences.length === 0) return differences;
      if (!(nearest?.length <= differences.length)) nearest = differences;
      // How edits merge has no bearing on which of them a view has.
      if (differences.some((line) => /^ +\w+ marks /.test(line))) break;
    }
  }
  return nearest;
}

/** The latest version that a reader knows: its own, that of an edit in its copy, or one that was published before it synced. */
function mustKnow(run, read) {
  const copied = run.logs.get(read.space).slice(0, read.index);
  const published = [...WHOLES.values()]
    .map(({ since }) => since)
    .filter((version) => read.since > run.change(`publish ${version}`)?.at);
  return copied.reduce(
    (most, edit) => Math.max(most, edit.version),
    Math.max(read.version, ...published),
  );
}

/**
 * The edits that a device may be showing on top of the log, each choice as a function. A rejected
 * edit stops showing when the device passes its place in the log, which can be before the verdict
 * comes. That happens in order, and only once the device holds the grounds for it.
 */
function overlaysOf({ line, index, reach, queued }) {
  const passed = line.findLastIndex((edit) => edit.index <= index);
  const overlay = line.slice(passed + 1).filter((edit) => edit.index || queued.has(edit));
  const without = (last) => () => overlay.filter((edit, i) => edit.index || i > last);
  const cuts = [-1];
  for (const [i, edit] of overlay.entries()) {
    if (edit.index) continue;
    if (edit.earliest > reach || !(edit.verdicts[0] || edit.forsaken)) break;
    cuts.push(i);
  }
  return cuts.map(without);
}

function compare(read, base, overlay, logged, known) {
  const model = base.fork();
  for (const edit of overlay) {
    if (edit.index <= logged) model.apply(edit);
    else model.show(edit, known);
  }
  const parts = Object.keys(read.view);
  const got = lines(read.view, parts);
  const wanted = lines(model.view(read.version), parts);
  const differences = [
    ...[...got].filter((line) => !wanted.has(line)).map((line) => `    got ${line}`),
    ...[...wanted].filter((line) => !got.has(line)).map((line) => ` wanted ${line}`),
  ];
  const recordOf = (line) => /\bid:"[^"]*"/.exec(line)?.[0] ?? "";
  return differences.sort((a, b) => recordOf(a).localeCompare(recordOf(b)));
}

/** The last reads of a version agree in everything, the order of list items included. */
function checkConvergence(run, reads) {
  const first = new Map();
  const sortedKeys = (_, value) =>
    value?.constructor === Object ? Object.fromEntries(Object.entries(value).sort()) : value;
  for (const read of reads.filter(({ last }) => last)) {
    for (const [part, records] of Object.entries(read.view)) {
      const key = `${part} at v${read.version}`;
      const text = records
        .map((record) => JSON.stringify(record, sortedKeys))
        .sort()
        .join();
      if (!first.has(key)) first.set(key, text);
      if (first.get(key) !== text)
        run.fail("P7", `${describe(read)} differs from others in ${part}`);
    }
  }
}

function checkMonotonic(run) {
  const furthest = new Map();
  for (const read of run.reads.filter(({ isDevice }) => isDevice)) {
    const key = `${read.storage} ${read.space}`;
    if (read.index < furthest.get(key)) run.fail("P2", `${describe(read)} went back`);
    furthest.set(key, read.index);
  }
}

function checkStreams(run) {
  for (const { space, tags } of run.events("stream")) {
    const logged = run.logs.get(space).map((edit) => edit.tag);
    if (tags.join() !== logged.join()) run.fail("P2", `the changes of ${space} are not its log`);
  }
}

/** The edits that a refused device keeps are followed like any others, by checkVerdicts. */
function checkWindow(run) {
  const retired = run.change("retire 1").at;
  for (const read of run.reads) {
    const served = read.version === 1 && read.since > retired && read.client !== "export";
    if (served) run.fail("P9", `${describe(read)} was served after its version was retired`);
  }
  const refusals = run.events("shut out");
  if (!refusals.some(({ pending }) => pending > 0)) run.fail("P9", "no device was told to upgrade");
  for (const { client, version, at } of refusals) {
    const due = version === 1 && at > run.change("retire 1").since;
    if (!due) run.fail("P9", `${client} was told to upgrade from supported version ${version}`);
  }
}

function checkCatalogLog(run) {
  const made = run
    .events("catalog")
    .map(({ name }) => name)
    .join();
  const logged = run.events("migrations")[0].names.join();
  if (made !== logged) run.fail("P11", `the log's migrations are ${logged}, not ${made}`);
}

function count({ edits, reads, events, tally }) {
  const all = [...edits.values()];
  const having = (test) => all.filter(test).length;
  return {
    edits: all.length,
    "by devices": having((edit) => !edit.client.startsWith("office")),
    applied: having((edit) => edit.index),
    rejected: having((edit) => edit.verdicts[0]?.status === "rejected"),
    "gone with a replaced storage": having(
      (edit) => edit.forsaken && !edit.index && !edit.verdicts[0],
    ),
    "merges judged": tally.merges,
    "unseen overwrites": tally.overwrites,
    "device reads": reads.filter((read) => read.isDevice).length,
    "HTTP reads": reads.filter((read) => !read.isDevice).length,
    faults: events("fault").length,
    "device kills": events("kill").length,
  };
}
