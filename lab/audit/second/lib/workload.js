// What writers do, and how each version spells it.
//
// Every edit changes one ticket, and sets its writer's stamp there to the edit's number. So the
// stamps in any read say exactly which edits it must show, and the checker needs no lens of its own.

import { range } from "./util.js";

export const WRITERS = 12;
export const DEVICES = 10;
export const SPACES = range(6).map((i) => `g${i}:crew`);
export const TICKETS = range(48).map((i) => `t${i}`);

const indexOf = (id) => Number(id.slice(1));

/** A rough ticket is deleted and restored, and gets edits that break a rule. The rest get neither. */
export const isRough = (id) => indexOf(id) % 8 >= 6;

/** Tickets whose ids begin with "x" come and go. Each is erased, with every value that has this word. */
export const SECRET = "DOOMED";
export const isDoomed = (id) => id.startsWith("x");

/** The spaces that a device follows, which are all that its token may write. */
export const spacesOf = (writer) => range(3).map((i) => SPACES[(writer + i) % SPACES.length]);

export const firstSpace = (id) => SPACES[indexOf(id) % SPACES.length];

export const FIRST_VALUES = {
  title: "ticket",
  place: "s|b|h",
  notes: "start",
  used_cm: 0,
  crew: [],
  reading: "first",
  gauge: 0,
};

const PARTS = ["site", "bay", "shelf"];
const notesField = (version) => ({ 1: "notes", 5: "story" })[version] ?? "remarks";

/** A record of any version in one form. From version 3 on, its steps are records of their own. */
export function plain(version, record, steps = record.steps) {
  return {
    stamps: range(WRITERS).map((w) => record.stamps[`w${w}`] ?? 0),
    title: record.title,
    place: version === 1 ? record.place.split("|") : PARTS.map((part) => record[part]),
    notes: record[notesField(version)].split(" ").filter(Boolean),
    used: version < 3 ? record.used_cm : record.used_mm / 10,
    crew: (version < 3 ? record.crew : record.team.members) ?? [],
    reading: record.reading,
    secret: record.secret,
    gauge: record.gauge,
    tenths: record.tenths,
    photo: version < 4 ? record.photo : (record.photos?.[0] ?? null),
    parts: (record.parts ?? []).map((part) => part.sku),
    steps: steps?.map((step) => `${step.label} ${step.scan}`),
  };
}

/** Chooses an edit to a ticket that reads as `shown`. `can` says what this writer is able to do. */
export function choose(random, { w, n, version, id }, shown, can) {
  const tag = `w${w}n${n}`;
  const mine = (words) => random.pick(words.filter((word) => word.startsWith(`w${w}n`)));
  // Each of these fields has one writer, so any other change to it is a fault (P4, P15).
  const owns = (offset) => (indexOf(id) + offset) % WRITERS === w;
  const edit = {};
  if (random.chance(0.4)) Object.assign(edit, { word: tag, where: random.below(1000) });
  else if (random.chance(0.3)) edit.dropWord = mine(shown.notes);
  if (edit.dropWord) edit.sawNotes = shown.notes;
  if (random.chance(0.5)) edit.delta = random.pick([-3, 1, 2, 7, 20]);
  if (edit.delta) edit.total = { figure: shown.used + edit.delta, stamps: shown.stamps };
  if (random.chance(0.25)) edit.member = tag;
  else if (random.chance(0.2)) edit.dropMember = mine(shown.crew);
  if (random.chance(0.2)) Object.assign(edit, { reading: tag, saw: shown.reading });
  if (random.chance(0.1)) edit.label = tag;
  if (can.mergeParts && random.chance(0.1)) edit.sku = tag;
  const part = range(3).find(owns);
  if (part !== undefined) edit.part = [part, tag];
  if (version > 1 && owns(3)) edit.secret = tag;
  if (version < 4 && owns(4)) edit.gauge = n;
  if (isRough(id) && shown.title !== "breach" && random.chance(0.1)) edit.breach = true;
  return { edit, wantsPhoto: owns(5), wantsScan: edit.label && random.chance(0.5) };
}

/** The values that a writer of `version` saves, to make `edit` to `record`. Steps are not among them. */
export function valuesFor(version, record, edit) {
  const shown = plain(version, record);
  const values = { stamps: { [`w${edit.w}`]: edit.n } };
  if (edit.word || edit.dropWord) {
    const words = shown.notes.filter((word) => word !== edit.dropWord);
    if (edit.word) words.splice(edit.where % (words.length + 1), 0, edit.word);
    values[notesField(version)] = words.join(" ");
  }
  if (edit.delta && version < 3) values.used_cm = record.used_cm + edit.delta;
  if (edit.delta && version >= 3) values.used_mm = record.used_mm + edit.delta * 10;
  if (edit.member || edit.dropMember) {
    const crew = shown.crew.filter((member) => member !== edit.dropMember);
    if (edit.member) crew.push(edit.member);
    Object.assign(values, version < 3 ? { crew } : { team: { members: crew } });
  }
  if (edit.part && version === 1) values.place = shown.place.with(...edit.part).join("|");
  if (edit.part && version > 1) values[PARTS[edit.part[0]]] = edit.part[1];
  if (edit.sku) values.parts = [...(record.parts ?? []), { sku: edit.sku }];
  if (edit.photo && version < 4) values.photo = edit.photo;
  if (edit.photo && version >= 4) values.photos = [edit.photo];
  if (edit.breach) values.title = "breach";
  for (const field of ["reading", "secret", "gauge"]) if (edit[field]) values[field] = edit[field];
  return values;
}

/** The writer and the number of the edit that has these ops, as the server or the SDK lists them. */
export function stampIn(ops) {
  for (const { set = {} } of ops ?? []) {
    const found = /"(?:stamps":\{"|stamps\.)w(\d+)":(\d+)/.exec(JSON.stringify(set));
    if (found) return `${found[1]}/${found[2]}`;
  }
}
