// Judges the record of a run of restores. It needs no cluster.
//
//     tsx lab/promises/restores/check.mjs KEPT/record [--all]
import fs from "node:fs";
import { isDeepStrictEqual } from "node:util";
import {
  DEVICES,
  editsOf,
  HTTP_WRITERS,
  judge,
  mortal,
  plain,
  recordOf,
  SECOND_INITIAL,
  SPACES,
  UNMERGED,
  VERSIONS,
} from "./model.mjs";

export function load(dir) {
  const lines = fs
    .readdirSync(dir)
    .flatMap((f) => fs.readFileSync(`${dir}/${f}`, "utf8").split("\n"));
  // A kill can cut a line short. What it would have announced has then not happened.
  const parse = (line) => {
    try {
      return [JSON.parse(line)];
    } catch {
      return [];
    }
  };
  return lines.flatMap(parse).toSorted((x, y) => x.t - y.t);
}

export function check(record) {
  const wrongs = [],
    wrong = (...x) => wrongs.push(x),
    of = (e) => record.filter((x) => x.e === e),
    edits = new Map(of("edit").map((x) => [x.key, x])),
    saved = of("saved"),
    savedAt = new Map(saved.map((x) => [x.key, x.t])),
    repeated = new Set(of("retry").flatMap((x) => x.keys)),
    firstLoss = of("wipe")[0]?.t ?? Infinity,
    mobile = (key) => edits.get(key).id.startsWith("mobile"),
    [{ views, conflicts }] = of("server");

  // An update is turned away with the create on which it was made, if that is rejected and its author had not yet heard so.
  const heard = new Map();
  for (const x of [...of("read"), ...of("final")])
    for (const [key, code] of x.rejected)
      if (["id_taken", "record_in_use"].includes(code) && !heard.has(key)) heard.set(key, x.t);
  const orphaned = (key) => {
    const e = edits.get(key);
    return [...heard].some(([create, t]) => {
      const x = edits.get(create);
      return x.a === e.a && x.space === e.space && x.id === e.id && x.t < e.t && e.t < t;
    });
  };
  // An HTTP writer keeps no acknowledged edit, so a restore may lose one for good. It must have been
  // made before the cluster was lost, and not be known as applied when the backup began.
  const sendsAgain = (key) => !HTTP_WRITERS.includes(edits.get(key).a),
    retries = (key) => DEVICES.includes(edits.get(key).a),
    appliedAt = new Map();
  for (const x of record) {
    for (const key of x.e === "saved" && x.applied ? [x.key] : (x.marks ?? []))
      if (!appliedAt.has(key) && !x.pending?.includes(key)) appliedAt.set(key, x.t);
  }
  const losses = of("wipe").map((x, i) => ({
    backup: of("backup").find((y) => y.name === x.name).t,
    wipe: x.t,
    emptied: of("emptied")[i].t,
    founded: of("founded")[i].t,
    restored: of("restored")[i].t,
  }));
  const lostIn = (key) => (x) => edits.get(key).t < x.emptied && !(appliedAt.get(key) < x.backup),
    mayBeLost = (key, t = Infinity) =>
      !sendsAgain(key) && losses.some((x) => x.wipe < t && lostIn(key)(x));

  const deletes = (key) => {
    const { space, id } = edits.get(key);
    return of("edit").filter((e) => e.op === "delete" && e.space === space && e.id === id);
  };
  // An id is taken for ever once its job has moved, unless a restore undoes the move.
  const isNamesake = (key) =>
    edits.get(key).op === "create" && edits.get(key).initial >= SECOND_INITIAL;
  for (const x of of("verdict"))
    if (isNamesake(x.key) && x.code !== "id_taken" && x.t < firstLoss)
      wrong("D92", "the id of a job that had moved was used again", x.key);
  // A customer cannot be deleted for an order that its deleter had not seen.
  // A retry has seen all that was on show, unless that was in a history which is lost by the time of the verdict.
  const isInUse = ({ key, code, t }) => {
    const { a, op, c, space, id } = edits.get(key),
      retry = of("retry").findLast((x) => x.saw && x.keys.includes(key) && x.t < t),
      since = retry && of("synced").findLast((x) => x.a === a && x.t < retry.t)?.since,
      saw = since && !losses.some((x) => x.emptied > since && x.wipe < t) ? retry.saw : [],
      refers = (e) =>
        e.space === space && e.set?.customer === id && e.t < t && !saw.includes(e.key);
    return (
      code === "record_in_use" && op === "delete" && c === "customers" && of("edit").some(refers)
    );
  };
  // The verdict of a retry is recorded only by the next one.
  for (const {
    keys: [key],
    t,
  } of of("retry").filter((x) => x.saw))
    if (!isInUse({ key, code: "record_in_use", t }))
      wrong("P3", "a rejection as record_in_use has no ground", key);
  for (const x of of("gap"))
    if (x.next > x.sent || x.t < firstLoss) wrong("D3", "a gap has no ground", JSON.stringify(x));
  for (const x of of("crash")) wrong("D20", "a process failed", `${x.a}: ${x.error}`);
  for (const x of of("wrong")) wrong(...x.wrong);
  for (const x of of("failed"))
    if (x.code !== "id_taken") wrong("D27", `a write failed as ${x.code}`, `${x.key}: ${x.error}`);
  for (const x of of("verdict").filter((y) => y.status !== "applied")) {
    const fair =
      x.code === "id_taken"
        ? edits.get(x.key).op === "create" &&
          (/^[pqd]\d/.test(edits.get(x.key).id) || isNamesake(x.key))
        : x.code === "record_deleted"
          ? !sendsAgain(x.key) && deletes(x.key).some((e) => e.t < x.t)
          : x.code === "record_missing" && (x.t > firstLoss || orphaned(x.key));
    if (!fair && !isInUse(x))
      wrong("P3", `a rejection as ${x.code} has no ground`, `${x.key}: ${x.reason}`);
  }

  // A device shows what it can of a pending edit that is bound to be rejected, so that edit's record is not judged meanwhile.
  // A create in a partition or a filter may be bound for that in one history, and be applied in the next,
  // if somebody has created its id on the other side.
  const sideOf = (e) => e.side ?? e.values.active,
    sided = of("edit").filter((e) => e.op === "create" && sideOf(e) !== undefined),
    opposes = (e) => (x) => x.space === e.space && x.id === e.id && sideOf(x) !== sideOf(e),
    contested = new Set(sided.filter((e) => (e.side || e.v > 1) && sided.some(opposes(e))));
  const doomed = new Set([
    ...[...of("read"), ...of("final")].flatMap((x) => x.rejected.map(([key]) => key)),
    ...of("retry").flatMap((x) => x.keys),
  ]);
  // A text or an old app's address shows as its device wrote it, until that has synced. A restore has the device send it again.
  const wholes = of("edit").filter((e) => e.c === "jobs" && (e.values.notes || e.values.address)),
    syncs = of("synced");
  // Returns when a device's last sync before a read began, or 0 if it has finished none since the cluster was lost.
  // The lost cluster's last answer can be heard a moment after its end, and the new one gives none until it is founded.
  function lastSync(read) {
    const lostAt = losses.findLast((x) => x.wipe < read.t)?.founded ?? 0;
    return syncs.findLast((x) => x.a === read.a && x.t < read.t && x.t > lostAt)?.since ?? 0;
  }
  function asWritten(read, name, { notes, street, city }) {
    const since = lastSync(read);
    return wholes.some((e) => {
      if (e.a !== read.a || `jobs/${e.id}` !== name || e.t > read.t) return false;
      const parts = e.values.address?.split(", ") ?? [];
      return (
        sendsAgain(e.key) &&
        (!(savedAt.get(e.key) < since) || repeated.has(e.key)) &&
        [
          [notes, e.values.notes],
          [street, parts[0]],
          [city, parts[1]],
        ].some(([shown, written]) => shown && shown === written)
      );
    });
  }
  // One restore makes two creates one job. Only another can part them, and only before the edit's author has synced after it.
  function isParted(kind, detail, t) {
    if (kind !== UNMERGED) return false;
    const e = edits.get(detail.split(": ")[1]),
      knew = (loss) => syncs.some((x) => x.a === e.a && x.since > loss.restored && x.t < e.t);
    return losses.slice(1).some((loss) => loss.wipe < t && !knew(loss));
  }
  // At every moment, and after every kill, a device shows each edit that it has saved, or holds it in a queue.
  for (const x of of("read")) {
    const where = `${x.a} v${x.v} at ${x.t}`,
      queued = [...x.pending, ...x.setAside, ...x.rejected.map(([key]) => key)],
      isRecovering = x.t > firstLoss && !HTTP_WRITERS.includes(x.a) && !lastSync(x),
      held = new Set([...queued, ...x.marks]);
    // An edit shows at once, and is listed as pending only once it is saved.
    const unsaved = x.marks.filter((key) => savedAt.get(key) > x.t);
    // After a restore, verdicts come before the downloads, so an edit that no sync has taken in still shows as it did while pending.
    const taken = syncs.findLast((y) => y.a === x.a && y.t < x.t)?.since ?? 0,
      awaited = isRecovering
        ? x.marks.filter((key) => edits.get(key).t > taken || savedAt.get(key) > taken)
        : [],
      laid = [...x.pending, ...unsaved, ...awaited];
    const unsure = laid
      .filter((key) => doomed.has(key) || contested.has(edits.get(key)))
      .map((key) => edits.get(key));
    // A device's own update can also be ahead of its record, which a colleague has sent again and the device has yet to receive.
    const ahead = (key) => laid.includes(key) || (edits.get(key)?.a === x.a && repeated.has(key));
    const early = (promise, detail) =>
      promise === "D1" && detail.split(": ")[1].split(",").every(ahead);
    for (const [promise, kind, detail, fields, space] of x.wrongs)
      if (
        !asWritten(x, detail.split(":")[0], fields) &&
        !early(promise, detail) &&
        !isParted(kind, detail, x.t) &&
        !unsure.some(
          (e) =>
            (e.space === space || mobile(e.key)) && detail.startsWith(`${recordOf(e.c, e.id)}:`),
        )
      )
        wrong(
          promise,
          `on a device${isRecovering ? " that has not synced since a restore" : ""}, ${kind}`,
          `${where}: ${space} ${detail}`,
        );
    if (x.setAside.length) wrong("D78", "a lost edit waits to be sent again", where);
    if (queued.includes(null))
      wrong(
        "P3",
        "a device holds an edit that nobody made",
        `${where}: ${JSON.stringify(x.unmarked)}`,
      );
    if (new Set(queued).size < queued.length) wrong("P3", "a device holds an edit twice", where);
    for (const { key } of saved.filter((y) => y.a === x.a && y.t < x.t && !held.has(y.key)))
      if (!mobile(key) && !mayBeLost(key, x.t))
        wrong("P6", "a device neither shows nor holds its edit", `${where}: ${key}`);
  }

  for (const v of VERSIONS)
    for (const space of SPACES)
      for (const [promise, kind, detail] of judge(v, views[v][space]))
        if (!isParted(kind, detail, Infinity)) wrong(promise, kind, `v${v} ${space} ${detail}`);
  const marks = SPACES.flatMap((space) => views[1][space].marks.map((m) => m.id)),
    applied = new Set(marks),
    rejected = new Map(of("final").flatMap((x) => x.rejected));
  if (applied.size < marks.length) wrong("D76", "an edit is in two spaces", "");
  for (const { key } of saved)
    if (!applied.has(key) && !rejected.has(key) && !mayBeLost(key))
      wrong("D78", "a saved edit is lost", key);
  // No retry can succeed if its record's create is lost for good.
  const lost = [...edits.values()].filter((e) => !applied.has(e.key) && mayBeLost(e.key)),
    bereft = (key) => {
      const { space, c, id } = edits.get(key),
        name = recordOf(c, id);
      if (c === "customers")
        return (
          lost.some((e) => e.space === space && (e.id === id || e.set?.customer === id)) &&
          !views[2][space].customers.some((rec) => rec.id === id)
        );
      return (
        lost.some((e) => e.op === "create" && e.space === space && recordOf(e.c, e.id) === name) &&
        !views[1][space][name.split("/")[0]].some((rec) => rec.id === id)
      );
    };
  for (const [key, code] of rejected)
    if (applied.has(key)) wrong("P3", "a rejected edit has an effect", `${key} ${code}`);
    else if (code !== "id_taken" && retries(key) && !mobile(key) && !orphaned(key) && !bereft(key))
      wrong("D24", "a retry is still rejected", `${key} ${code}`);
  for (const { key } of of("failed"))
    if (applied.has(key)) wrong("D20", "a call that failed has an effect", key);

  // A customer stays for an order that no deleter had seen. A delete that is made again, or over HTTP, is for the customer as it is.
  for (const space of SPACES) {
    const { orders, customers } = views[2][space],
      byRecord = editsOf(views[2][space]),
      spares = (id) => (e) =>
        e.op !== "delete" ||
        !(
          e.orders.includes(id) ||
          repeated.has(e.key) ||
          HTTP_WRITERS.includes(edits.get(e.key).a)
        );
    for (const { id, customer_id } of orders.filter((x) => mortal(x.customer_id)))
      if (
        !customers.some((x) => x.id === customer_id) &&
        !conflicts.some((x) => x.kind === "delete" && x.id === customer_id) &&
        byRecord.get(`customers/${customer_id}`)?.every(spares(id))
      )
        wrong("P12", "an unseen order has lost its customer", `${space} ${id}: ${customer_id}`);
  }

  const byId = (list) => new Map(list.map((rec) => [rec.id, rec]));
  for (const x of of("final")) {
    if (x.pending.length + x.setAside.length) wrong("P13", "edits still wait", x.a);
    for (const space of x.views ? SPACES : [])
      for (const [c, list] of Object.entries(x.views[space])) {
        const [mine, theirs] = [byId(list), byId(views[x.v][space][c])];
        for (const id of new Set([...mine.keys(), ...theirs.keys()]))
          if (!isDeepStrictEqual(mine.get(id), theirs.get(id)))
            wrong(
              "P7",
              `a device differs from the server in ${c}`,
              `${x.a} v${x.v} ${space}: ${JSON.stringify([mine.get(id), theirs.get(id)])}`,
            );
      }
  }

  // A write that does not stand was seen by another writer, or followed by its own author, or is the loser of a conflict.
  const losers = new Set(
      conflicts.flatMap((x) => JSON.stringify(x.lost).match(/[a-z]+-\d+/g) ?? []),
    ),
    author = (e) => e.key.split("-")[0],
    number = (e) => Number(e.key.split("-")[1]);
  for (const space of SPACES)
    for (const [name, list] of editsOf(views[2][space])) {
      const [c, id] = name.split("/"),
        v = c === "jobs" || c === "customers" ? 2 : 1,
        stored = views[v][space][c].find((rec) => rec.id === id),
        rec = stored && plain(v, c, stored);
      if (!rec) continue; // `judge` has reported it, unless it was deleted.
      const where = `${space} ${name}`;
      for (const { remove, key } of list.filter((e) => e.remove)) {
        // A restore can put an addition after its removal. Unless one device made both, that must be a conflict.
        const added = list.find((e) => e.tag === remove || e.word === remove),
          has = (value) => [value ?? []].flat().join(" ").split(" ").includes(remove),
          isOwn = repeated.has(added?.key) && author(added) === author({ key }),
          isTold = (x) =>
            x.id === id &&
            // The loser is the removal or a later write, and not one that the addition had met before.
            (repeated.has(added?.key) ||
              Date.parse(x.lost.deviceTime) >= Date.parse(x.won.deviceTime)) &&
            Object.values(x.won.set ?? {}).some(has) &&
            !Object.values(x.lost.set ?? {}).some(has);
        if (has([...rec.tags, rec.notes]) && !isOwn && !conflicts.some(isTold))
          wrong("D43", "a removal is lost", `${where}: ${remove}, by ${key}`);
      }
      for (const e of list.filter((x) => x.item)) {
        const item = rec[e.list].find((x) => x.name === e.item);
        if (!item && !losers.has(e.key))
          wrong("D44", "a change to a missing item is no conflict", `${where}: ${e.key}`);
        // An older edit that is sent again writes its state anew, and also any that it had passed back.
        const rewrote = (x) =>
          repeated.has(x.key) &&
          (x.key === item.state || x.passed?.includes(`${item.name} ${item.state}`));
        if (item && number({ key: item.state }) < number(e) && !list.some(rewrote))
          wrong(
            "D44",
            `a change to an item of ${e.list} is lost`,
            `${where}: ${e.key}, under ${item.state}`,
          );
      }
      for (const e of list)
        for (const [field, value] of Object.entries(e.set ?? {})) {
          if (value !== e.key || rec[field] === value) continue;
          const rivals = list.filter((x) => x !== e && x.set?.[field]),
            knew = (x) =>
              x.saw?.[field] === value ||
              // A conflict of a lost history does not come back once somebody has replaced its winner.
              (edits.has(x.saw?.[field]) &&
                edits.get(x.key).t > edits.get(e.key).t &&
                losses.some(lostIn(x.saw[field]))) ||
              (author(x) === author(e) && (number(x) > number(e) || repeated.has(x.key)));
          if (!rivals.some(knew) && !losers.has(value))
            wrong("P12", `${c}.${field} was overwritten in silence`, `${space} ${name}: ${value}`);
        }
    }

  const counts = {
    edits: saved.length,
    reads: of("read").length,
    faults: of("fault").length,
    restores: of("wipe").length,
    launches: of("read").filter((x) => x.launch).length,
    "kills in a transaction": of("dies").filter((x) => x.inTransaction).length,
    "edits over HTTP": saved.filter((x) => !sendsAgain(x.key)).length,
    "of those lost by a restore": lost.length,
    "namesakes made on devices": saved.filter((x) => isNamesake(x.key)).length,
    repeated: repeated.size,
    rejected: rejected.size,
    conflicts: conflicts.length,
  };
  return { wrongs, counts };
}

export function report({ wrongs, counts }, all) {
  const kinds = new Map();
  for (const [promise, kind, detail] of wrongs) {
    const title = `${promise}: ${kind}`;
    if (!kinds.has(title)) kinds.set(title, []);
    kinds.get(title).push(detail);
  }
  for (const [title, details] of kinds) {
    console.log(`BROKEN  ${title} (${details.length})`);
    for (const d of all ? details : details.slice(0, 3)) console.log(`    ${d.slice(0, 600)}`);
  }
  const summary = Object.entries(counts).map(([what, n]) => `${n} ${what}`);
  console.log(`${wrongs.length ? "FAIL" : "PASS"}: ${summary.join(", ")}`);
  return wrongs.length ? 1 : 0;
}

if (process.argv[1] === import.meta.filename)
  process.exitCode = report(check(load(process.argv[2])), process.argv.includes("--all"));
