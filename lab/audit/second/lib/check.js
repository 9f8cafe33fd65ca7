// The checker. It reads only what the clients recorded. README.md says how each promise is checked.

import fs from "node:fs";
import { isDeepStrictEqual as equal } from "node:util";
import { difference, isAsTyped, nearest, outcome, show, sorted } from "./outcome.js";
import { range, readEvents } from "./util.js";
import { DEVICES, isRough, SPACES, TICKETS, WRITERS } from "./workload.js";

const stampOf = ({ w, n }) => `${w}/${n}`;

function groupBy(items, key) {
  const groups = new Map();
  for (const item of items) {
    if (!groups.has(key(item))) groups.set(key(item), []);
    groups.get(key(item)).push(item);
  }
  return { get: (name) => groups.get(name) ?? [], entries: () => groups.entries() };
}

const UNMERGED = ["secret", "gauge", "photo", "steps"];
const MERGED = ["notes", "used", "crew", "place", "parts"];

/** How long an edit may wait for its verdict while one node is out. */
const STALL_SECONDS = 30;

/**
 * Gives each entry of some logs the earliest time at which it can have been logged. Its own `time` is when
 * a node received it, and that node may then have been cut off while later entries were logged.
 */
export function withLandings(entries) {
  const latest = new Map();
  return entries.map((entry) => {
    latest.set(entry.space, Math.max(latest.get(entry.space) ?? 0, Date.parse(entry.time) || 0));
    return { ...entry, landed: latest.get(entry.space) };
  });
}

/**
 * Whether a device's storage may lack an edit of its own at some time. A device that was put back to a copy from before
 * the edit lacks it until it has synced, and so does any copy that is taken meanwhile.
 */
export function lacksForgotten(edit, time, restores, syncedReads) {
  if (!edit.forgotten) return false;
  const restore = restores.findLast(({ w, at }) => w === edit.w && at < time);
  if (!restore || syncedReads.some(({ began, at }) => began > restore.at && at <= time))
    return false;
  return (
    restore === edit.forgotten || lacksForgotten(edit, restore.copiedAt, restores, syncedReads)
  );
}

class Check {
  violations = [];
  fallen = new Set();

  constructor(events) {
    this.events = events.toSorted((a, b) => a.at - b.at);
    this.of = groupBy(this.events, (event) => event.type).get;
    this.options = this.of("options")[0];
    this.edits = new Map(this.of("edit").map((edit) => [stampOf(edit), { ...edit }]));
    this.editsTo = groupBy(this.edits.values(), (edit) => edit.id).get;
    const listed = (key) =>
      this.of("space").flatMap((s) => s[key].map((item) => ({ ...item, space: s.space })));
    this.logged = groupBy(withLandings(listed("log")), (entry) => entry.stamp).get;
    this.kept = groupBy(listed("rejections"), (entry) => entry.stamp).get;
    this.conflictsOf = groupBy(listed("conflicts"), (conflict) => conflict.id).get;
    this.states = this.of("state");
    this.final = new Map(this.states.filter((s) => s.version === 2).map((s) => [s.id, s]));
  }

  expect(holds, promise, what) {
    if (!holds) this.violations.push({ promise, what: typeof what === "string" ? what : what() });
  }

  run() {
    for (const { error } of this.of("error")) this.expect(false, "the run", error);
    for (const crash of this.of("crash")) this.expect(false, "a node stopped", show(crash));
    this.expect(this.of("complete").length === 1, "the run", "it did not finish");
    if (this.of("complete").length === 0) return this;
    this.verdicts();
    this.orphans();
    this.order();
    this.finalState();
    this.reads();
    this.absences();
    this.devicesNeverGoBack();
    this.convergence();
    this.overwrites();
    this.files();
    this.feeds();
    this.window();
    this.erasure();
    for (const [fault, seconds] of Object.entries(this.waits())) {
      this.expect(seconds < STALL_SECONDS, "P14", `an edit waited ${seconds} s for a ${fault}`);
    }
    return this;
  }

  /** Gives each edit its fate, and checks that the device's word and the server's agree. */
  verdicts() {
    for (const type of ["saved", "refused"]) {
      for (const event of this.of(type)) this.edits.get(stampOf(event))[type] = event;
    }
    const verdictsOf = groupBy(this.of("verdict"), stampOf).get;
    const restores = this.of("restored");
    for (const [stamp, edit] of this.edits) {
      const verdicts = verdictsOf(stamp);
      const [verdict] = verdicts;
      // A device may be killed after it has saved an edit, and before it has recorded that.
      edit.saved ??= verdict;
      const [logged, kept] = [this.logged(stamp), this.kept(stamp)];
      const says = (what) => () => `${stamp} on ${edit.id} via ${edit.space}: ${what}`;
      const fates = new Set(verdicts.map(({ status, code }) => `${status} ${code}`));
      this.expect(fates.size <= 1, "P3", says(`its verdicts are ${[...fates]}`));
      this.expect(logged.length + kept.length <= 1, "P3", says(`decided twice, ${show(logged)}`));
      // Its device was put back to a copy from before it.
      edit.forgotten = restores.find(
        ({ w, copiedAt, at }) => w === edit.w && copiedAt < edit.at && edit.at < at,
      );
      const mayBeLost = edit.forgotten && !verdict;
      const mustArrive = edit.saved && !mayBeLost;
      edit.rejected = kept.length > 0 || verdict?.status === "rejected";
      edit.applied = this.options.trim ? edit.saved && !edit.rejected : logged.length > 0;
      edit.unsure = this.options.trim && !edit.saved && !edit.refused && !edit.rejected;
      // The older copy that replaced its device knew nothing of it, so it may land after that copy's edits.
      edit.orphaned = mayBeLost && logged.some(({ landed }) => landed >= edit.forgotten.date);
      edit.unsure ||= edit.orphaned;
      edit.decidedAt = verdict?.at;
      edit.ackedAt = verdict?.status === "applied" ? verdict.at : Infinity;
      this.expect(!mustArrive || edit.applied || edit.rejected, "P3", says("silently dropped"));
      this.expect(verdict?.status !== "applied" || edit.applied, "P1", says("acknowledged, lost"));
      this.expect(!(edit.rejected && edit.applied), "P3", says("rejected, yet applied"));
      this.expect(!edit.refused || !edit.applied, "P3", says("its call failed, yet it applied"));
      this.expect(!edit.breach || !edit.applied, "rules", says("applied against a rule"));
      this.expect(!edit.rejected || kept.length > 0, "P16", says("rejected, and not kept"));
      for (const { code, reason } of kept) {
        // A device's edit to a deleted ticket is applied, out of sight.
        const mayBeDeleted = isRough(edit.id) && edit.w >= DEVICES;
        const grounds = [mayBeDeleted && "record_deleted", edit.breach && "rule_refused"];
        this.expect(grounds.includes(code) && reason, "P3", says(`no ground: ${code} ${reason}`));
      }
      for (const { version, subject } of [...logged, ...kept]) {
        const isOwn = version === edit.version && subject === `user${edit.w}`;
        this.expect(isOwn, "P11", says(`logged as version ${version} by ${subject}`));
      }
    }
    for (const { w, rejected } of this.of("drained")) {
      const held = new Set(rejected.map(([stamp]) => stamp));
      for (const [stamp, edit] of this.edits) {
        if (edit.w !== w || (edit.forgotten && !held.has(stamp))) continue;
        this.expect(held.has(stamp) === edit.rejected, "P3", `db.rejected is wrong on ${stamp}`);
      }
    }
  }

  /**
   * A device that is put back to an old copy is a clone of its dead self. If an edit of the dead one
   * lands on a ticket after the clone's, the stamp falls. That must be a conflict (P12), and a
   * read that shows the dead one's stamp then says nothing about which later edits it has.
   */
  orphans() {
    const isBefore = (...edits) => {
      const [a, b] = edits.map((edit) => this.logged(stampOf(edit))[0]);
      return a?.space === b?.space ? a?.position < b?.position : a?.landed < b?.landed;
    };
    for (const orphan of [...this.edits.values()].filter((edit) => edit.orphaned)) {
      const { id, w, n } = orphan;
      const overtook = (edit) => edit.w === w && edit.n > n && isBefore(edit, orphan);
      const earlier = this.editsTo(id).filter(overtook);
      if (earlier.length === 0) continue;
      for (const edit of earlier) this.fallen.add(`${id}/${w}/${n}/${edit.n}`);
      // Only the first of several such edits need be in a conflict, since the rest replace its own value.
      const isOrphan = (value) => value <= n && this.edits.get(`${w}/${value}`)?.orphaned;
      const told = this.conflictsOf(id).some(
        ({ fields, won, lost }) =>
          fields.includes(`stamps.w${w}`) &&
          isOrphan(won.set?.stamps?.[`w${w}`]) &&
          earlier.some((edit) => edit.n === lost.set?.stamps?.[`w${w}`]),
      );
      this.expect(told, "P12", `${id}: ${stampOf(orphan)} quietly overwrote its clone's edit`);
    }
  }

  /** Whether a view's stamp of writer `w` is below `n`, and that shows an edit to be missing. */
  lacks({ id, view }, { w, n }) {
    return view.stamps[w] < n && !this.fallen.has(`${id}/${w}/${view.stamps[w]}/${n}`);
  }

  order() {
    for (const { space, log } of this.of("space")) {
      const last = new Map();
      for (const { stamp } of log) {
        const { forgotten, orphaned } = this.edits.get(stamp) ?? {};
        const [w, n] = stamp.split("/").map(Number);
        // The edits that a restore made a device forget keep their own order, however late they land.
        for (const writer of orphaned ? [forgotten] : forgotten ? [w, forgotten] : [w]) {
          const before = last.get(writer) ?? 0;
          this.expect(n > before, "P5", `${space} has ${stamp} after ${before}`);
          last.set(writer, n);
        }
      }
    }
  }

  /**
   * Compares a view with what its stamps call for. The stamps do not say whether a
   * view has an edit of a killed launch, or its reader's own that came to nothing, or that `mayLack` names.
   * It may, but must have all the others.
   */
  compare(read, promise, where, device, mayLack = () => false, isWaiting = () => false) {
    const { id, view, version } = read;
    const isCovered = ({ w, n }) => n <= view.stamps[w];
    const mayShow = (edit) =>
      isCovered(edit)
        ? edit.unsure || mayLack(edit) || (edit.w === device && !edit.applied && !edit.refused)
        : !this.lacks({ id, view }, edit);
    const open = this.editsTo(id).filter(mayShow);
    view.stamps.forEach((n, w) => {
      const edit = this.edits.get(`${w}/${n}`);
      const isReal = n === 0 || open.includes(edit) || (edit?.applied && edit.id === id);
      this.expect(isReal, "P3", () => `${where()} shows ${w}/${n}, which was not applied`);
    });
    const wanted = outcome(
      this.editsTo(id).filter((edit) => isCovered(edit) && edit.applied && !mayShow(edit)),
    );
    for (const field of [...UNMERGED, ...MERGED]) {
      const wrong = difference(field, view, nearest(field, view, wanted, open));
      this.expect(
        !wrong || isWaiting(field),
        `${promise} ${field}`,
        () => `${where()} at v${version}: ${wrong}`,
      );
    }
    return open.length === 0 ? wanted : undefined;
  }

  /**
   * A device's edits to a ticket, newest first, each with whether the device surely had its result by a read.
   * It had if it shows a colleague's later edit, or has synced `since` the verdict.
   */
  ownEdits({ id, view, w, at }, since) {
    const positionOf = (stamp) => this.logged(stamp)[0]?.position ?? 0;
    const reached = Math.max(...view.stamps.map((n, i) => (i === w ? 0 : positionOf(`${i}/${n}`))));
    const isPutBack = this.of("restored").some((r) => r.w === w && since < r.at && r.at < at);
    const own = this.editsTo(id).filter(
      (e) => e.w === w && e.at < at && !e.refused && !(e.forgotten?.at < at),
    );
    return own.toReversed().map((edit) => {
      const position = positionOf(stampOf(edit));
      return {
        edit,
        hasResult: (position > 0 && position < reached) || (edit.decidedAt < since && !isPutBack),
      };
    });
  }

  finalState() {
    for (const id of TICKETS) {
      const places = this.states.filter((state) => state.id === id && state.version === 2);
      this.expect(places.length === 1, "moves", `${id} is in ${places.length} spaces`);
    }
    for (const state of this.states) {
      const { id, view, space } = state;
      const wanted = this.compare(state, "P1", () => `the final ${id} in ${space}`);
      for (const edit of this.editsTo(id)) {
        const shows = !edit.applied || !this.lacks(state, edit);
        this.expect(shows, "P1", () => `the final ${id} lacks ${stampOf(edit)}`);
      }
      const amended = !wanted || view.tenths === undefined || view.tenths === wanted.gauge * 10;
      this.expect(amended, "P10", `${id} has ${view.tenths} tenths`);
      for (const field of [...UNMERGED, ...MERGED, "reading", "stamps"]) {
        const other = this.final.get(id).view;
        const wrong = other[field] !== undefined && difference(field, view, other);
        this.expect(!wrong, "P8", `${id} at v${state.version} against v2: ${wrong}`);
      }
    }
    for (const { space, pings } of this.of("space")) {
      const batches = this.of("bulk").filter((batch) => batch.space === space);
      const sent = batches.reduce((sum, batch) => sum + batch.sent, 0);
      this.expect(pings === sent, "P1", `${space} has ${pings} of ${sent} pings`);
    }
  }

  reads() {
    const amendedAt = this.of("shipped").find(({ command }) => command === "amend")?.at;
    const syncedAt = new Map();
    const syncedReads = groupBy(this.of("read"), ({ w, began }) => began && w).get;
    const httpReads = new Map(TICKETS.map((id) => [id, []]));
    const appliedBy = groupBy(
      this.edits.values(),
      (edit) => edit.applied && !edit.orphaned && edit.w,
    ).get;
    for (const read of this.of("read")) {
      const { id, view, began, w, space } = read;
      const by = w === undefined ? "HTTP" : `device ${w}, launch ${read.launch}`;
      const where = () => `${id} in ${space}, read by ${by} at ${read.at},`;
      if (began) syncedAt.set(w, began);
      const since = syncedAt.get(w) ?? 0;
      const mayLack = (edit) =>
        edit.w === w && lacksForgotten(edit, read.at, this.of("restored"), syncedReads(w));
      const promise = w === undefined ? "P2" : "P2 device";
      const wanted = this.compare(
        read,
        promise,
        where,
        w,
        mayLack,
        (field) =>
          field === "notes" && w !== undefined && isAsTyped(view.notes, this.ownEdits(read, since)),
      );
      if (began === undefined) continue;
      const pending = (writer) => writer === w;
      for (const edit of this.editsTo(id)) {
        const shows = edit.ackedAt > began || !this.lacks(read, edit) || pending(edit.w);
        const name = edit.space === space ? "P2" : "P2 across a move";
        this.expect(shows, name, () => `${where()} lacks the acknowledged ${stampOf(edit)}`);
        const isDue = edit.dueAt < began && this.lacks(read, edit) && !pending(edit.w);
        this.expect(
          !isDue,
          "P5",
          () => `${where()} lacks ${stampOf(edit)}, after a later edit showed`,
        );
      }
      if (wanted && began > amendedAt && view.tenths !== undefined) {
        this.expect(view.tenths === wanted.gauge * 10, "P10", () => `${where()} is not amended`);
      }
      // Linearizability, and the order of one writer's edits across spaces: whatever an HTTP read
      // showed, or a writer made before that, must show from the end of that read.
      for (const earlier of httpReads.get(id).filter(({ at }) => at < began)) {
        const isOlder = earlier.view.stamps.some(
          (n, i) => this.lacks(read, { w: i, n }) && !pending(i),
        );
        this.expect(!isOlder, "P2", () => `${where()} is older than the read at ${earlier.at}`);
      }
      if (w !== undefined) continue;
      httpReads.set(id, [...httpReads.get(id).slice(-8), read]);
      for (const writer of range(WRITERS)) {
        const queue = appliedBy(writer);
        while (queue[0]?.n <= view.stamps[writer]) {
          queue.shift().dueAt = read.at;
        }
      }
    }
  }

  /** A ticket may be absent only after a delete, unless a read has found it since that delete's verdict. */
  absences() {
    const deletesOf = groupBy(this.of("deleting"), (event) => event.id).get;
    const decided = new Map(this.of("delete-decided").map(({ key, at }) => [key, at]));
    const readsOf = groupBy(this.of("read"), ({ w, id }) => w === undefined && id).get;
    for (const { id, space, json, began, at } of this.of("absent")) {
      const foundAt = readsOf(id).findLast((read) => read.at < began)?.began ?? 0;
      const deleted = deletesOf(id).some((d) => d.at < at && !(decided.get(d.key) < foundAt));
      this.expect(deleted, "P2 absent", `${id} was not found in ${space} at ${at}: ${show(json)}`);
    }
  }

  devicesNeverGoBack() {
    for (const w of range(DEVICES)) {
      const shown = new Map();
      const made = new Map();
      for (const event of this.events.filter((each) => each.w === w)) {
        if (event.type === "restored") [shown, made].forEach((map) => map.clear());
        if (event.type === "saved") {
          const edit = this.edits.get(stampOf(event));
          if (edit.applied) made.set(edit.id, edit.n);
        }
        if (event.type !== "read") continue;
        const key = `${event.id} in ${event.space}`;
        const { stamps } = event.view;
        const where = `device ${w}, launch ${event.launch}, at ${event.at}: ${key}`;
        const wentBack = shown
          .get(event.id)
          ?.some((n, i) => i !== w && this.lacks(event, { w: i, n }));
        this.expect(!wentBack, "P2 back", `${where} went from ${shown.get(event.id)} to ${stamps}`);
        const own = made.get(event.id) ?? 0;
        this.expect(
          !this.lacks(event, { w, n: own }),
          "P6",
          `${where} shows its edit ${stamps[w]}, not ${own}`,
        );
        shown.set(event.id, stamps);
      }
    }
  }

  convergence() {
    const finals = this.of("final");
    this.expect(finals.length === DEVICES + 1, "P13", `${finals.length} devices finished`);
    const unordered = (view) => ({ ...view, steps: sorted(view.steps) });
    for (const copy of [...finals, ...this.of("sink")]) {
      const { version, spaces, views, pings, pending, setAside, restores } = copy;
      const [promise, who] =
        copy.type === "sink" ? ["sink", "the sink"] : ["P7", `device ${copy.w}`];
      const theirs = this.states.filter((s) => s.version === version && spaces.includes(s.space));
      this.expect(views.length === theirs.length, promise, `${who} has ${views.length} tickets`);
      for (const { space, id, view } of theirs) {
        const own = views.find((each) => each.id === id && each.space === space)?.view;
        const same = own && equal(unordered(own), unordered(view));
        this.expect(same, promise, () => {
          const fields = Object.keys(view).filter((f) => !equal(own?.[f], view[f]));
          return `${who} at v${version} differs on ${id} in ${space}: ${fields}`;
        });
      }
      const counts = spaces.map((name) => this.of("space").find((s) => s.space === name).pings);
      this.expect(equal(pings, counts), promise, `${who} has ${pings} pings, not ${counts}`);
      this.expect(!pending && !setAside && !restores, "P1", `${who} has edits left over`);
    }
  }

  overwrites() {
    for (const [id, { view }] of this.final) {
      const conflicts = this.conflictsOf(id).filter(({ kind }) => kind === "overwrite");
      const writes = this.editsTo(id).filter((edit) => edit.reading && !edit.refused);
      const applied = writes.filter((edit) => edit.applied || edit.unsure);
      // A write on top of one that came to nothing replaces what that one's author saw.
      const replaced = ({ saw }) => {
        const beneath = writes.find((e) => e.reading === saw && !e.applied);
        return beneath ? [saw, ...replaced(beneath)] : [saw];
      };
      for (const edit of applied.filter((each) => each.applied)) {
        const lost = conflicts.filter(
          (c) => c.lost.value === edit.reading && c.lost.field === "reading",
        );
        const known = applied.some(
          (e) => replaced(e).includes(edit.reading) || (e.w === edit.w && e.n > edit.n),
        );
        const told = view.reading === edit.reading || lost.length > 0 || known;
        this.expect(told, "P12", `${id}: the reading ${edit.reading} was quietly overwritten`);
        for (const conflict of lost) {
          const named = conflict.lost.subject === `user${edit.w}`;
          this.expect(named, "P12", `${id}: ${edit.reading} is put down to another subject`);
        }
      }
      for (const conflict of conflicts) {
        const { fields, lost, won } = conflict;
        // A device that was put back to an old copy overwrites its own later writes.
        if (fields.includes("reading") || this.isBetweenClones(conflict)) continue;
        // An undelete that had not seen a delete conflicts with that, in no field.
        const isOverADelete = isRough(id) && fields.length === 0 && !won.field && !lost.field;
        const isDue =
          isOverADelete ||
          this.doubtsACorrection(id, conflict) ||
          this.overdraws(id, conflict) ||
          this.racesAFigure(id, conflict) ||
          this.removedAMovedWord(id, conflict);
        this.expect(
          isDue,
          "P12 needless conflict",
          () => `${id}: ${fields}: ${show(won)} over ${show(lost)}`,
        );
      }
    }
  }

  /**
   * Whether the winner of a conflict over the notes removed a word, and had seen that word on the other side of some word
   * than the loser has it. The word may then have been written anew, and the promises allow a conflict for that doubt.
   */
  removedAMovedWord(id, { space, fields, lost, won }) {
    if (!["notes", "remarks", "story"].includes(won.field) || fields.length > 1) return false;
    const [theirs, ours] = [lost, won].map(({ value }) => value.split(" ").filter(Boolean));
    // The log names the winner, unless it has been trimmed or the conflict has come from another space.
    const isAtIts = (entry) => entry.space === space && entry.position === won.position;
    const applied = this.editsTo(id).filter((edit) => edit.applied || edit.unsure);
    const winner = applied.find((edit) => this.logged(stampOf(edit)).some(isAtIts));
    return (winner ? [winner] : applied).some(({ w, dropWord, sawNotes }) => {
      if (won.subject !== `user${w}` || !theirs.includes(dropWord)) return false;
      const isBefore = (words, word) => words.indexOf(word) < words.indexOf(dropWord);
      const swapped = (word) =>
        theirs.includes(word) && isBefore(theirs, word) !== isBefore(sawNotes, word);
      return sawNotes.some(swapped) && (!ours.includes(dropWord) || equal(ours, theirs));
    });
  }

  /** Whether a conflict offers a figure that its device may have typed over an addition which was then rejected. */
  doubtsACorrection(id, { fields, lost, won }) {
    if (!equal(fields, ["used_cm"]) || lost.position !== won.position) return false;
    const own = this.editsTo(id).filter(({ w, delta }) => won.subject === `user${w}` && delta);
    return own.some((edit, i) => edit.rejected && i < own.length - 1);
  }

  /** Whether a conflict offers a figure whose own withdrawal took the sum below zero, where neither side had it. */
  overdraws(id, { fields, lost, won }) {
    if (!equal(fields, ["used_cm"]) || lost.position !== won.position) return false;
    const [typed, total] = [lost.set.used_cm, won.set.used_cm];
    const tookIt = ({ w, delta }) => won.subject === `user${w}` && total - delta >= 0;
    return typed >= 0 && total < 0 && this.editsTo(id).some(tookIt);
  }

  /** Whether a conflict offers a figure that was typed while a colleague's was not on show. */
  racesAFigure(id, { fields, lost, won }) {
    if (!equal(fields, ["used_cm"]) || lost.position !== won.position) return false;
    const figures = this.editsTo(id).filter(({ delta, rejected }) => delta && !rejected);
    return this.editsTo(id).some(
      ({ w, total }) =>
        won.subject === `user${w}` &&
        total?.figure === lost.set.used_cm &&
        figures.some((other) => other.w !== w && other.n > total.stamps[other.w]),
    );
  }

  /** Whether one device made both sides of a conflict, and was put back to an old copy in between. */
  isBetweenClones({ lost, won }) {
    const times = [lost, won].map(({ deviceTime }) => Date.parse(deviceTime));
    const parts = ({ w, date }) =>
      won.subject === `user${w}` && Math.min(...times) <= date && date <= Math.max(...times);
    return lost.subject === won.subject && this.of("restored").some(parts);
  }

  files() {
    // Its device was told that the server had it, or another device got it from there.
    const wasConfirmed = (ref, owner) =>
      [...this.of("confirmed"), ...this.of("fetched").filter(({ w }) => w !== owner.w)].some(
        (each) => each.ref.includes(ref),
      );
    for (const { space, ref, status, hash } of this.of("file")) {
      const owner = [...this.edits.values()].find((e) => `${e.photo}${e.scan}`.includes(ref));
      // A device that is put back to an older copy loses the files that it had added since, and not sent.
      if (status === 404 && owner.forgotten && !wasConfirmed(ref, owner)) continue;
      const what = () => `${ref} of ${stampOf(owner)} (${owner.id} via ${owner.space}) in ${space}`;
      this.expect(status === 200 && ref.endsWith(hash), "P16 files", () => `${what()}: ${status}`);
    }
    for (const { ref, hash } of this.of("fetched")) {
      this.expect(ref.includes(hash), "P16 files", `a device got other bytes for ${ref}`);
    }
  }

  feeds() {
    // The line of an edit to a deleted ticket has none of its values.
    const isOutOfSight = ({ deleted, subject }, edit) =>
      deleted?.includes(edit?.id) && subject === `user${edit.w}`;
    const ended = this.of("feed-ended");
    for (const end of ended) {
      this.expect(this.options.trim && end.status === 410, "feed", show(end));
    }
    for (const space of SPACES) {
      const { log } = this.of("space").find((each) => each.space === space);
      const stampAt = new Map(log.map(({ position, stamp }) => [position, stamp]));
      const changes = this.of("change")
        .filter((each) => each.space === space)
        .map((each) =>
          isOutOfSight(each, this.edits.get(stampAt.get(each.position)))
            ? { ...each, stamp: stampAt.get(each.position) }
            : each,
        )
        .filter((each) => each.stamp);
      // A trimmed log lacks the first of the changes, and a feed that it overtook lacks the last.
      const first = this.options.trim ? (log[0]?.position ?? Infinity) : 0;
      const last = ended.some((end) => end.space === space)
        ? (changes.at(-1)?.position ?? 0)
        : Infinity;
      const [fed, logged] = [changes, log].map((list) =>
        list
          .filter(({ position }) => position >= first && position <= last)
          .map((e) => `${e.position} ${e.stamp}`),
      );
      const wrong = difference("changes", { changes: fed }, { changes: logged });
      this.expect(!wrong, "feed", `${space}: ${wrong}`);
    }
    if (!this.options.trim) return;
    const blanks = new Set(
      this.of("change").filter(({ deleted, subject }) => deleted && subject?.startsWith("user")),
    );
    const fed = groupBy(this.of("change"), (change) => change.stamp).get;
    for (const [stamp, edit] of this.edits) {
      if (edit.unsure) continue;
      const isUnseen = edit.applied && fed(stamp).length === 0;
      const blank = isUnseen && [...blanks].find((line) => isOutOfSight(line, edit));
      const [times, due] = [fed(stamp).length + Number(blanks.delete(blank)), edit.applied ? 1 : 0];
      const isRight = ended.length > 0 ? times <= due : times === due;
      this.expect(isRight, "feed", `${stamp} came ${times} times`);
    }
  }

  erasure() {
    for (const { id, space, read, file } of this.of("erased")) {
      this.expect(
        read === 404 && file !== 200,
        "erasure, when the call returns",
        `${id} in ${space}: read ${read}, file ${file}`,
      );
    }
    for (const { id, space, file } of this.of("long-erased")) {
      this.expect(file !== 200, "P18", `the photo of ${id} is still in ${space}`);
    }
    for (const { type, space, w, holdsSecret } of ["space", "final", "storage"].flatMap(this.of)) {
      this.expect(
        !holdsSecret?.length,
        "P18",
        `${type} ${space ?? w} has an erased value in ${holdsSecret}`,
      );
    }
  }

  window() {
    const told = this.of("status").filter(({ status }) => status === "upgrade-required");
    const retire = this.of("shipped").find(({ command }) => command === "retire");
    for (const { w, version, at } of told) {
      this.expect(version === 1 && at > retire.began, "P9", `device ${w} was told to upgrade`);
    }
    for (const { w, n, version, at } of this.of("verdict")) {
      const madeLater = this.edits.get(`${w}/${n}`).at > retire.at + 5000;
      this.expect(version !== 1 || !madeLater, "P9", `device ${w} synced at ${at} though retired`);
    }
  }

  /** The longest that the bulk writers waited during each kind of fault, in seconds (P14). */
  waits() {
    const longest = {};
    for (const { name, began, at } of this.of("fault")) {
      if (!["kill", "pause", "cut-off", "terminate"].includes(name)) continue;
      const during = this.of("bulk").filter((batch) => batch.began > began && batch.began < at);
      const waits = during.map((batch) => Math.round((batch.at - batch.began) / 100) / 10);
      longest[name] = Math.max(longest[name] ?? 0, ...waits);
    }
    return longest;
  }
}

export const load = (dir) =>
  fs.readdirSync(`${dir}/events`).flatMap((name) => readEvents(`${dir}/events/${name}`));

export const check = (events) => new Check(events).run();

/** Checks a run's directory, prints what it finds, and says whether every promise held. */
export function report(dir) {
  const result = check(load(dir));
  const tally = (list, key) =>
    [...groupBy(list, key).entries()].map(([name, items]) => `${items.length} ${name}`).join(", ");
  const counted = ["edit", "read", "moved", "file", "fetched", "bulk", "erased"].flatMap(result.of);
  console.log(`recorded: ${tally(counted, (event) => event.type)}`);
  console.log(`verdicts: ${tally(result.of("verdict"), (event) => event.code ?? event.status)}`);
  console.log(`faults: ${tally(result.of("fault"), (event) => event.name)}`);
  console.log(`longest waits in seconds, with one node out: ${show(result.waits())}`);
  for (const [promise, found] of groupBy(result.violations, (v) => v.promise).entries()) {
    console.log(`BROKEN ${promise}: ${found.length} times`);
    for (const { what } of found.slice(0, 4)) console.log(`    ${what}`);
  }
  console.log(result.violations.length === 0 ? "every promise held" : `FAILED: see ${dir}`);
  return result.violations.length === 0;
}
