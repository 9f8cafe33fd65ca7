// Judges the record of a run of clashes. It needs no cluster, and knows only what each person saw and meant.
//   tsx lab/promises/clashes/check.mjs KEPT/record.ndjson [EPISODE]    prints every violation, or all that happened in one episode
import fs from "node:fs";
import { fileURLToPath } from "node:url";
import { isDeepStrictEqual as same } from "node:util";
import { report } from "../check.mjs";
import { FIRST, VERSIONS, firstTools, viewOf } from "./model.mjs";

export const load = (file) =>
  fs
    .readFileSync(file, "utf8")
    .trim()
    .split("\n")
    .map((line) => JSON.parse(line));
const show = (x) => JSON.stringify(x)?.slice(0, 700);
const groups = (list, key) =>
  list.reduce((m, x) => (m.get(key(x))?.push(x) ?? m.set(key(x), [x]), m), new Map());
const episodeOf = (conflict) => /e\d+\./.exec(conflict.record ?? conflict.id)?.[0];
// Conflicts over marks and junk are no part of an episode.
const fought = (x) => x.kind === "overwrite" && !/^(mark_|junk)/.test(x.lost.field);
const names = (text, word) => new RegExp(`(?<!\\w)${word}(?!\\w)`).test(JSON.stringify(text));

// What a view shows of the field that an episode is about: its members, and the value of each cell.
const SHOWN = {
  count: (view) => ({ total: view.units }),
  length: (view) => ({ total: view.cm }),
  text: (view) => ({ members: view.words }),
  tags: (view) => ({ members: view.tags }),
  address: (view) => ({ cells: view.address }),
  parts: (view) => ({
    members: view.parts.map((p) => p.sku),
    cells: Object.fromEntries(
      view.parts.flatMap((p) => ["qty", "bin", "colour"].map((f) => [`${p.sku}.${f}`, p[f]])),
    ),
  }),
  tools: (view) => ({
    members: view.tools.map((t) => t.name),
    cells: Object.fromEntries(view.tools.map((t) => [`${t.name}.state`, t.state])),
    places: view.tools.map((t) => [t.name, t.job]),
  }),
};

// Judges one episode, given its events, its last view at each version, and the conflicts that the server and the devices list.
function judge({ id, kind, events, views, conflicts, told, kept }, fail) {
  const edits = events.filter((x) => x.e === "edit").map((x) => ({ ...x })),
    name = (x) => `${x.a}#${x.n}`,
    deletes = events.some((x) => x.deleted);
  for (const x of edits) {
    const code = events.find((y) => y.e === "rejected" && y.n === x.n)?.code,
      later = kept.filter((y) => y.n === x.n).at(-1)?.code;
    // A held edit is decided again, and can then be refused like any other.
    const repeated = events.some((y) => y.e === "repeated" && y.n === x.n);
    x.held = code === "rule_undecided" || x.fate === "HELD" || repeated;
    x.code = x.held && later ? later : code;
    x.applied = !x.code || x.code === "rule_undecided" || repeated;
    const gone = x.act.item || x.act.remove,
      grounds = [
        x.fate === "BAD" && "rule_refused",
        (x.fate === "HELD" || edits.some((y) => y.fate === "HELD" && y.act.add === gone)) &&
          "rule_undecided",
        x.a === "h" && (deletes || gone) && "record_deleted",
        x.a === "h" && gone && "record_missing",
      ];
    if (x.fate === "BAD" && !code)
      fail("D60", "an edit that breaks a rule was not rejected", name(x));
    if (x.code && !grounds.includes(x.code))
      fail("P3", "an edit was rejected with no ground", `${name(x)} ${x.code}`);
    if (code && !x.held && !later) fail("P16", "the server did not keep a rejected edit", name(x));
  }
  const applied = edits.filter((x) => x.applied),
    troubled = edits.some((x) => x.code || x.held),
    // Whether x's author had seen y, or had made it earlier.
    saw = (x, y) => x !== y && (x.a === y.a ? x.n > y.n : x.before.marks[y.a] >= y.n),
    raced = (x, y) => x !== y && !saw(x, y) && !saw(y, x),
    listed = (word) => conflicts.some((x) => names(x.lost, word)),
    end = SHOWN[kind](views[2]);

  // A device reads its own edit at once, and after a sync it reads every edit that had been acknowledged.
  for (const x of edits.filter((x) => x.after)) {
    const [was, is] = [x.before, x.after].map(SHOWN[kind]),
      { add, remove, cell, value } = x.act,
      total = (view, shown) => shown.total ?? view.boxes * 12;
    if (new Set(was.members).size < was.members?.length) continue;
    if (
      x.after.marks[x.a] !== x.n ||
      (cell && is.cells[cell] !== value) ||
      (remove && is.members.includes(remove)) ||
      (add &&
        (is.members
          ? !is.members.includes(add)
          : Math.abs(total(x.after, is) - total(x.before, was) - add) >
            (x.v >= 3 && kind === "count" ? 12 : 1e-6)))
    )
      fail(
        "P6",
        "a device does not show the edit that it has just made",
        `${name(x)} ${show(x.act)}: ${show(was)} became ${show(is)}`,
      );
  }
  const acknowledged = [];
  for (const x of events.filter((x) => x.e === "synced")) {
    acknowledged.push(...applied.filter((y) => !y.held && y.a === x.a && y.t < x.t));
    const missed = x.view && acknowledged.find((y) => x.view.marks[y.a] < y.n);
    if (missed && !edits.some((y) => y.held))
      fail("P2", "a read after a sync lacks an acknowledged edit", `${x.a} lacks ${name(missed)}`);
    if (!x.view && !deletes && x.a !== "h") fail("P2", "a read after a sync lacks the job", x.a);
  }
  for (const v of VERSIONS) {
    const plain = ({ units: _u, boxes: _b, unit: _n, marks, ...view }) => ({
      ...view,
      marks,
      cm: Math.round(view.cm * 1e6),
      parts: view.parts.map(({ sku, qty, bin }) => [sku, qty, bin]),
      tools: view.tools.map((t) => `${t.job} ${t.name} ${t.state}`).sort(),
    });
    if (
      !same(plain(views[v]), plain(views[2])) ||
      Math.abs((views[v].units ?? views[v].boxes * 12) - views[2].units) >= 12
    )
      fail(
        "P8",
        "two versions show different states",
        `version ${v} has ${show(views[v])}, and version 2 ${show(views[2])}`,
      );
  }

  if (kind === "count" || kind === "length") {
    const total = applied.reduce(
      (sum, x) => sum + x.act.add,
      kind === "count" ? FIRST.units : FIRST.cm,
    );
    if (Math.abs(end.total - total) > 1e-6)
      fail(
        "D43",
        `a sum is wrong${conflicts.length ? ", with a conflict" : ""}`,
        `${end.total}, and not ${total}`,
      );
    // A figure that was typed on top of a rejected or held edit may have been a correction, so a conflict offers it.
    // So it does if its author had missed a colleague's, since both may have been counts.
    const typed = ({ v, before, act }) =>
        kind === "length"
          ? (before.cm + act.add) * (v === 1 ? 1 : 10)
          : v < 3
            ? before.units + act.add
            : before.boxes + act.add / 12,
      offers = ({ lost, won }, x) =>
        lost.position === won.position &&
        lost.subject.startsWith(`${x.a}-`) &&
        lost.value === typed(x) &&
        (edits.some((y) => y.a === x.a && y.n <= x.before.marks[x.a] && (y.code || y.held)) ||
          applied.some((y) => y.a !== x.a && !saw(x, y))),
      needless = conflicts.find((conflict) => !applied.some((x) => offers(conflict, x)));
    if (needless) fail("P12", "a sum that lost nothing has a conflict", show(needless));
  }

  const first = {
    text: FIRST.text.split(" "),
    tags: FIRST.tags,
    parts: FIRST.parts.map((p) => p.sku),
    tools: firstTools(id).map((t) => t.name),
  }[kind];
  for (const member of first
    ? new Set([...first, ...edits.map((x) => x.act.add).filter(Boolean), ...end.members])
    : []) {
    const count = end.members.filter((m) => m === member).length,
      adds = applied.filter((x) => x.act.add === member),
      removals = applied.filter((x) => x.act.remove === member),
      promise = kind === "text" || kind === "tags" ? "D43" : "D44";
    if (count > 1)
      fail(
        promise,
        `a member of the ${kind} is there twice${conflicts.length ? ", with a conflict" : ""}`,
        member,
      );
    // Only a tag can be added twice. To put one back while another removes it may end either way.
    const unseen = (add) => !removals.some((x) => (kind === "tags" ? saw(x, add) : true)),
      fresh = (add) => !first.includes(member) && !adds.some((x) => saw(add, x)),
      standing =
        (first.includes(member) && !removals.length) ||
        adds.some((add) => unseen(add) && (fresh(add) || !removals.some((x) => raced(x, add)))),
      removed = (!first.includes(member) || removals.length) && !adds.some(unseen),
      // One who changes an item may bring it back, if its removal was unseen or its addition rejected.
      revived = applied.some(
        (x) => x.act.item === member && (removals.some((y) => !saw(x, y)) || !adds.length),
      );
    // If one adds a tag as another removes it, it cannot end with both. A conflict that shows the addition will do.
    if (standing && !count && !(kind === "tags" && removals.length && listed(member)))
      fail(
        promise,
        `a member of the ${kind} is lost${conflicts.length ? ", with a conflict" : ""}`,
        `${member} is not in ${show(end.members)}`,
      );
    if (removed && count && !revived)
      fail(
        removals.length ? promise : "P3",
        removals.length
          ? `a removal from the ${kind} is lost${conflicts.length ? ", with a conflict" : ""}`
          : `a rejected addition to the ${kind} took effect`,
        `${member} is in ${show(end.members)}`,
      );
  }
  if (kind === "text" && !troubled) {
    // Rivals have each put another word in the place of the same one.
    const replacing = applied.filter(({ act }) => act.add && act.remove),
      rivals = replacing.flatMap((x) =>
        replacing.filter((y) => x.a !== y.a && x.act.remove === y.act.remove).map((y) => [x, y]),
      ),
      isBy = (side, x) => side.subject.startsWith(`${x.a}-`),
      // The loser may also have cut the word in one edit, and typed hers in that place in another.
      isRetyped = ({ lost, won }, y) => {
        const hers = applied.filter((x) => isBy(lost, x)),
          words = won.value.split(" "),
          at = words.indexOf(y.act.add);
        return (
          isBy(won, y) &&
          at >= 0 &&
          hers.some(({ act }) => act.remove === y.act.remove) &&
          hers.some(({ act }) => act.add && [words[at - 1], words[at + 1]].includes(act.add))
        );
      },
      needless = conflicts.find(
        (c) =>
          !rivals.some(([x, y]) => isBy(c.lost, x) && isBy(c.won, y)) &&
          !replacing.some((y) => !isBy(c.lost, y) && isRetyped(c, y)),
      );
    if (needless) fail("P12", "a text in which no words are rivals has a conflict", show(needless));
    for (const pair of rivals)
      if (
        pair.every(({ act }) => end.members.includes(act.add)) &&
        !conflicts.some(({ lost }) => pair.some((x) => isBy(lost, x)))
      )
        fail("P12", "rival words are joined with no conflict", show(end.members));
    const order = end.members.filter((word) => first.includes(word));
    if (
      !same(
        order,
        first.filter((word) => order.includes(word)),
      )
    )
      fail("D43", "a merge reordered words", show(end.members));
  }

  // A cell ends with a write that nobody replaced knowingly. Each other such write is in a conflict, of which both devices are told.
  const writes = groups(
      edits.filter((x) => x.act.cell),
      (x) => x.act.cell,
    ),
    promise = kind === "address" ? "D42" : "D44",
    // A change does not follow its item to another job. It waits in a conflict, if the item was not where its author saw it.
    misled = (x, y) => y.act.to && y.act.item === x.act.item && (!saw(x, y) || !y.applied),
    // Both sides of a move that waits are the item.
    waits = (x, { rejected, lost, won }) =>
      rejected &&
      lost.subject.startsWith(`${x.a}-`) &&
      (x.act.to
        ? names(lost.value, x.act.item) && same(lost.value, won.value)
        : names(lost.value, x.act.value) && !names(won.value, x.act.value)),
    strayed = (x) =>
      edits.some((y) => y !== x && misled(x, y)) && conflicts.some((y) => waits(x, y));
  for (const [cell, all] of writes) {
    const made = all.filter((x) => x.applied && !strayed(x)),
      last = made.filter((x) => !made.some((y) => saw(y, x) && !(x.held && y.a !== x.a))),
      winner = all.find((x) => x.act.value === end.cells[cell]),
      { item } = all[0].act;
    const removals = applied.filter((x) => item && x.act.remove === item);
    if (item && (removals.length || end.members.filter((m) => m === item).length !== 1)) {
      for (const x of last)
        if (
          removals.length &&
          x !== winner &&
          !removals.some((y) => saw(y, x)) &&
          !troubled &&
          !listed(x.act.value)
        )
          fail("P12", "a change to an item that another removed is in no conflict", name(x));
      continue;
    }
    if (winner && !winner.applied)
      fail("P3", `a rejected change to the ${kind} took effect`, `${cell} is ${winner.act.value}`);
    else if (made.length && !last.includes(winner) && !made.some((x) => x.held))
      fail(
        promise,
        `a change to the ${kind} is lost${last.every((x) => listed(x.act.value)) ? ", with a conflict" : ""}`,
        `${cell} is ${end.cells[cell]}, and not one of ${last.map((x) => x.act.value)}`,
      );
    else
      for (const x of last)
        if (x !== winner && !listed(x.act.value) && !made.some((y) => x.held && saw(y, x)))
          fail(
            "P12",
            `a change to the ${kind} was overwritten with no conflict`,
            `${cell}: ${x.act.value} by ${end.cells[cell]}`,
          );
  }
  const clashed = (x, y) =>
    raced(x, y) && (x.act.cell ? x.act.cell === y.act.cell : x.act.remove || x.act.to);
  if (
    ["address", "parts", "tools"].includes(kind) &&
    conflicts.length &&
    !troubled &&
    !applied.some((x) => applied.some((y) => clashed(x, y)))
  )
    fail("P12", `changes to different parts of the ${kind} have a conflict`, show(conflicts[0]));
  for (const x of conflicts)
    for (const a of new Set([x.lost, x.won].map((side) => side.subject.split("-")[0])))
      if (
        told[a] &&
        !told[a].some(
          (y) =>
            y.lost.subject === x.lost.subject &&
            y.won.subject === x.won.subject &&
            same(y.lost.value, x.lost.value),
        )
      )
        fail("D25", "a device was not told of its conflict", `${a}: ${show(x)}`);

  for (const [tool, place] of end.places ?? []) {
    const moves = applied.filter((x) => x.act.item === tool && x.act.to),
      // A move on top of its author's rejected move starts from the wrong job, so it waits in a conflict.
      made = moves.filter(
        (x) => !(strayed(x) && edits.some((y) => !y.applied && saw(x, y) && misled(x, y))),
      ),
      last = moves.filter((x) => !made.some((y) => saw(y, x))).map((x) => x.act.to);
    if (!last.includes(place) && (made.length || place !== `${id}a`))
      fail("D44", "an item is not where it was put", `${tool} is in ${place}, and not in ${last}`);
  }
}

export function check(events) {
  const of = groups(events, (x) => x.e),
    all = (e) => of.get(e) ?? [],
    violations = all("wrong").map(({ promise, kind, detail }) => ({ promise, kind, detail })),
    fail = (promise, kind, detail) => violations.push({ promise, kind, detail });
  const server = all("final").filter((x) => !x.a),
    lists = (v, name) => server.filter((x) => x.v === v).flatMap((x) => x.lists[name] ?? []),
    byEpisode = (list) => groups(list, (x) => /^e\d+\./.exec(x.job ?? x.id)?.[0]),
    shown = Object.fromEntries(
      VERSIONS.map((v) => [
        v,
        { jobs: byEpisode(lists(v, "jobs")), tools: byEpisode(lists(v, "tools")) },
      ]),
    ),
    viewAt = (v, id, within = id) =>
      viewOf(v, { id }, { jobs: shown[v].jobs.get(within), tools: shown[v].tools.get(within) }),
    conflicts = groups(
      all("listed")
        .flatMap((x) => x.conflicts)
        .filter(fought),
      episodeOf,
    ),
    marks = all("listed")
      .flatMap((x) => x.rejections)
      .flatMap(({ code, ops = [] }) =>
        ops
          .flatMap((op) => Object.entries(op.set ?? {}))
          .filter(([f]) => f.startsWith("mark_"))
          .map(([, mark]) => ({ code, n: parseInt(mark), id: /e\d+\./.exec(mark)[0] })),
      ),
    kept = groups(marks, (x) => x.id),
    stories = groups(events, (x) => x.id);
  // The shortest episodes come first, since they are the easiest to understand.
  for (const { id, kind, lane } of all("episode").sort(
    (x, y) => stories.get(x.id).length - stories.get(y.id).length,
  )) {
    const views = Object.fromEntries(VERSIONS.map((v) => [v, viewAt(v, id)])),
      told = Object.fromEntries(
        all("told")
          .filter((x) => x.lane === lane)
          .map((x) => [x.a, x.conflicts.filter((y) => episodeOf(y) === id)]),
      ),
      size = stories.get(id).filter((x) => x.e === "edit").length;
    if (Object.values(views).includes(undefined)) fail("P1", "a job is lost", id);
    else
      judge(
        {
          id,
          kind,
          events: stories.get(id),
          views,
          told,
          conflicts: conflicts.get(id) ?? [],
          kept: kept.get(id) ?? [],
        },
        (promise, what, detail) =>
          fail(promise, what, `episode ${id.slice(1, -1)} (${kind}, ${size} edits): ${detail}`),
      );
  }
  for (const { id, unit } of all("created")) {
    const now = viewAt(4, id, id.replace("new.", ""))?.unit;
    if (now !== unit)
      fail(
        "P10",
        "an amendment changed what a new app had created",
        `${id} showed ${unit}, and now ${now}`,
      );
  }
  for (const { acked, units } of all("probe"))
    if (acked !== units)
      fail("P1", "acknowledged additions do not add up", `${units}, and not ${acked}`);

  // Devices and sinks must hold just what the server shows, the hostile colleague's jobs included.
  function compare(promise, who, held, records) {
    const have = new Map(held.map((x) => [x.id, x])),
      differs = records.find((x) => !same(have.get(x.id), x)),
      fields = (x, y) =>
        Object.fromEntries(Object.entries(x ?? {}).filter(([f]) => !same(x[f], y?.[f])));
    if (differs || held.length !== records.length)
      fail(
        /^e\d/.test(differs?.job ?? differs?.id) || promise === "D79" ? promise : "D85",
        `${promise === "D79" ? "a sink" : "a device"} differs from the server`,
        differs
          ? `${who}, ${differs.id}: ${show(fields(have.get(differs.id), differs))}, and not ${show(fields(differs, have.get(differs.id)))}`
          : `${who} has ${held.length} records, and not ${records.length}`,
      );
  }
  for (const { space, v, lists } of server)
    for (const [name, records] of Object.entries(lists)) {
      for (const x of all("final"))
        if (x.a && x.space === space && x.v === v)
          compare("P7", `${x.a} at version ${v}, ${space} ${name}`, x.lists[name] ?? [], records);
      for (const x of all("table"))
        if (x.v === v && x.name === name)
          compare(
            "D79",
            `version ${v}, ${space} ${name}`,
            x.rows.filter((row) => row.space === space).map(({ space: _space, ...row }) => row),
            records,
          );
    }
  const stats = {
    faults: all("fault").length,
    episodes: all("episode").length,
    edits: all("edit").length,
    rejected: all("rejected").length,
    repeated: all("repeated").length,
    conflicts: [...conflicts].reduce((sum, [id, list]) => sum + (id ? list.length : 0), 0),
    "hostile edits": all("hostile").length,
    "of them applied": all("hostile").filter((x) => x.verdict.status === "applied").length,
  };
  return {
    run: all("run")[0],
    violations,
    stats,
    notes: of.has("table") ? [] : ["no sink was run"],
  };
}

// Spoils the record in several ways, and returns how many of them the checker missed.
export function tamper(events, { violations }) {
  const known = new Set(violations.map((v) => v.kind + v.detail)),
    find = (all, e, f = () => true) => all.filter((x) => x.e === e && f(x)),
    // Changes the jobs of one kind of episode alike in every final read.
    jobs = (kind, change) => (all) => {
      const ids = new Set(find(all, "episode", (x) => x.kind === kind).map((x) => `${x.id}a`));
      for (const x of find(all, "final"))
        for (const job of x.lists.jobs ?? []) if (ids.has(job.id)) change(job, x.v);
    },
    notes = (v) => (v < 3 ? "text" : "notes"),
    edits = (all, f) => find(all, "edit", f);
  const ways = [
    [
      "an addition to a sum is lost",
      /a sum is wrong/,
      jobs("length", (job, v) => (v === 1 ? (job.cm -= 1) : (job.mm -= 10))),
    ],
    [
      "a word is lost",
      /of the text is lost/,
      jobs("text", (job, v) => (job[notes(v)] = job[notes(v)].replace(/\w+w\d+/, ""))),
    ],
    [
      "a removed word comes back",
      /removal from the text/,
      jobs("text", (job, v) => /seal/.test(job[notes(v)]) || (job[notes(v)] += " seal")),
    ],
    ["a tag is lost", /of the tags is lost/, jobs("tags", (job) => job.tags.pop())],
    [
      "a removed tag comes back",
      /removal from the tags/,
      jobs("tags", (job) => job.tags.includes("old") || job.tags.push("old")),
    ],
    ["an item is lost", /member of the parts is lost/, jobs("parts", (job) => job.parts.pop())],
    [
      "an item is doubled",
      /parts is there twice/,
      jobs("parts", (job) => job.parts.push(...job.parts.slice(-1))),
    ],
    [
      "a change to an item is lost",
      /change to the parts is lost/,
      jobs("parts", (job) => job.parts.forEach((p) => (p.qty = "1"))),
    ],
    [
      "a part of an address is lost",
      /change to the address is lost/,
      jobs("address", (job, v) =>
        v === 1 ? (job.address = job.address.replace(/\w+$/, "Z")) : (job.zip = "Z"),
      ),
    ],
    [
      "two versions disagree",
      /two versions/,
      jobs("address", (job, v) => v === 3 && (job.zip = "?")),
    ],
    [
      "an item is in the wrong job",
      /not where it was put/,
      (all) => edits(all, (x) => x.act.to).forEach((x) => (x.act.to = "nowhere")),
    ],
    [
      "a conflict is not listed",
      /with no conflict/,
      (all) => find(all, "listed").forEach((x) => (x.conflicts = [])),
    ],
    [
      "a Go device is not told of a conflict",
      /not told/,
      (all) => find(all, "told", (x) => x.a[0] === "g").forEach((x) => (x.conflicts = [])),
    ],
    [
      "a rejected edit is not kept",
      /did not keep/,
      (all) => find(all, "listed").forEach((x) => (x.rejections = [])),
    ],
    [
      "an edit is rejected with no ground",
      /no ground/,
      (all) => find(all, "rejected").forEach((x) => (x.code = "invalid")),
    ],
    [
      "a rejected edit has an effect",
      /rejected (addition|change)/,
      (all) =>
        edits(all, (x) => x.fate === "" && x.act.cell).forEach(({ id, a, n }) =>
          all.push({ e: "rejected", id, a, n, code: "rule_refused" }),
        ),
    ],
    [
      "a device does not show its own edit",
      /just made/,
      (all) => edits(all, (x) => x.after).forEach((x) => (x.after = x.before)),
    ],
    [
      "a read after a sync is stale",
      /after a sync/,
      (all) => find(all, "synced", (x) => x.view).forEach((x) => (x.view.marks.t0 = 0)),
    ],
    [
      "a Go device differs on a hostile job",
      /device differs/,
      (all) =>
        find(all, "final", (x) => x.a === "g0").forEach((x) => x.lists.jobs?.push({ id: "evil9" })),
    ],
    [
      "an amendment changes a new app's job",
      /amendment/,
      (all) => (find(all, "created")[0].unit = "?"),
    ],
    [
      "an acknowledged edit is lost with the power",
      /add up/,
      (all) => find(all, "probe")[0].acked++,
    ],
  ];
  if (events.some((x) => x.e === "table"))
    ways.push([
      "a sink misses a change",
      /sink differs/,
      (all) => (find(all, "table")[0].rows[0].units = -7),
    ]);
  let missed = 0;
  for (const [name, expected, spoil] of ways) {
    const copy = structuredClone(events);
    spoil(copy);
    const caught = check(copy).violations.find(
      (v) => expected.test(v.kind) && !known.has(v.kind + v.detail),
    );
    console.log(
      `tampering: ${name}: ${caught ? `caught as ${caught.promise}, ${caught.kind}` : "MISSED"}`,
    );
    if (!caught) missed++;
  }
  return missed;
}

// Prints all that happened in one episode.
function tell(events, number) {
  const id = `e${number}.`,
    { kind } = events.find((x) => x.id === id),
    brief = (view) =>
      view &&
      show(
        kind === "count"
          ? (view.units ?? `${view.boxes} boxes`)
          : ({
              length: view.cm,
              text: view.words.join(" "),
              parts: view.parts.map((p) => [p.sku, p.qty, p.bin, p.colour].join("/")),
              tools: view.tools.map((t) => `${t.name}@${t.job}=${t.state}`.replaceAll(id, "")),
            }[kind] ?? view[kind]),
      );
  console.log(`Episode ${number}`);
  for (const x of events) {
    if (x.id === id && x.e === "edit")
      console.log(
        `${x.a}#${x.n} v${x.v} ${x.fate} ${x.form ? "from a form " : ""}${show(x.act)} on ${brief(x.before)}`,
      );
    if (x.id === id && x.e === "synced") console.log(`${x.a} syncs, and shows ${brief(x.view)}`);
    if (x.id === id && x.e === "repeated") console.log(`${x.a}#${x.n} is applied again`);
    if (x.id === id && x.e === "step") console.log(x.what);
    if (x.id === id && x.e === "rejected") console.log(`${x.a}#${x.n} was rejected: ${x.code}`);
    if (x.e === "final" && !x.a && x.v === 2 && viewOf(2, { id }, x.lists))
      console.log(
        `the end: ${brief(viewOf(2, { id }, { jobs: x.lists.jobs.filter((j) => j.id.startsWith(id)) }))}`,
      );
    for (const y of x.e === "listed"
      ? x.conflicts.filter((y) => episodeOf(y) === id && fought(y))
      : [])
      console.log(
        `conflict: ${y.lost.subject} ${show(y.lost.value)} lost to ${y.won.subject} ${show(y.won.value)}`,
      );
  }
}

if (process.argv[1] === fileURLToPath(import.meta.url)) {
  const [file, episode] = process.argv.slice(2);
  if (episode) for (const number of episode.split(",")) tell(load(file), number);
  else report(check(load(file)), Infinity);
}
