// What the migrations in ../museum mean, written out by hand from docs/migrations.md and spec/.
// Nothing here reads those files. A record is a bag of facts; each version shows some of them, and
// writing one fact changes those that say the same thing in another way.

export const VERSIONS = [1, 2, 3, 4, 5, 6];

// Rows of: a fact, its path, and the versions that show it there.
const FIELDS = {
  work: [
    ["title", "title", "123456"],
    ["acquired", "acquired", "123456"],
    ["notes", "notes", "123456"],
    ["wing", "wing", "123456"],
    ["shelf", "case.shelf", "123456"],
    ["room", "case.room", "1"],
    ["room", "room", "23456"],
    ["telex", "telex", "1"],
    ["telex", "wire", "456"],
    ["weight", "weight", "123"],
    ["weight", "size.weight", "456"],
    ["maker", "maker", "1"],
    ["studio", "studio", "23456"],
    ["town", "town", "23456"],
    ["country", "country", "23456"],
    ["accession", "accession", "1"],
    ["fund", "fund", "23456"],
    ["serial", "serial", "23456"],
    ["remark", "condition", "12"],
    ["state", "condition", "3"],
    ["grade", "condition", "456"],
    ["given", "given", "12"],
    ["family", "family", "12"],
    ["donor", "donor", "3456"],
    ["curator", "curator", "12"],
    ["curators", "curators", "3456"],
    ["materials", "materials", "123"],
    ["material", "material", "456"],
    ["fragile", "fragile", "123"],
    ["handling", "handling", "456"],
    ["dated", "year", "123"],
    ["year", "year", "456"],
    ["mm", "height_mm", "1234"],
    ["cm", "height_cm", "5"],
    ["um", "height_um", "6"],
    ["valuation", "valuation", "56"],
  ],
  loan: [
    ["borrower", "borrower", "123456"],
    ["insured", "insured", "23456"],
    ["days", "days", "123"],
    ["hours", "hours", "456"],
  ],
  label: [["text", "text", "123456"]],
  draft: [["text", "text", "1456"]],
  keyword: [],
};

export const KINDS = Object.keys(FIELDS);
export const DEFAULTS = { wing: "east", insured: false };

const shown = new Map();

/** The facts that a version shows of a kind of record, by path. */
export function fieldsOf(version, kind) {
  const key = version + kind;
  if (!shown.has(key)) {
    const rows = FIELDS[kind].filter(([, , versions]) => versions.includes(version));
    shown.set(key, Object.fromEntries(rows.map(([fact, path]) => [path, fact])));
  }
  return shown.get(key);
}

export const worksAt = (version) => (version < 3 ? "exhibits" : "works");

/**
 * Where a version keeps a kind of record: in a `list` of a work, or in a `collection`, perhaps with
 * the work's id in a field `via`. A `linked` record is hidden with its work.
 */
export function homeOf(version, kind) {
  const list = (name) => ({ list: name, collection: `${worksAt(version)}.${name}`, linked: true });
  switch (kind) {
    case "work":
      return { collection: worksAt(version) };
    case "keyword":
      return list("keywords");
    case "loan":
      return version < 3 ? list("loans") : { collection: "loans", via: "work_id", linked: true };
    case "label":
      return version < 4 ? { collection: "labels", via: "exhibit_id" } : list("labels");
    default:
      return version === 2 || version === 3 ? undefined : { collection: "drafts" };
  }
}

/** The collections that can be read on their own. */
export const collectionsAt = (version) =>
  KINDS.map((kind) => homeOf(version, kind))
    .filter((home) => home && !home.list)
    .map((home) => home.collection);

/** Cuts text into `count` parts. Part `rest` takes the surplus. */
function cut(text, separator, count, rest) {
  const pieces = text === null ? [] : text.split(separator);
  const surplus = pieces.length - count;
  if (surplus > 0) pieces.splice(rest, 0, pieces.splice(rest, surplus + 1).join(separator));
  const part = (i) => (pieces[i] === "" && i < pieces.length - 1 ? null : (pieces[i] ?? null));
  return Array.from({ length: count }, (_, i) => part(i));
}

function join(parts, separator) {
  const kept = parts.slice(0, parts.findLastIndex((part) => part !== null) + 1);
  return kept.length === 0 ? null : kept.join(separator);
}

const cutAccession = (text) => /^([A-Z]+)-(\d+)$/.exec(text ?? "")?.slice(1) ?? [null, text];

function joinAccession(fund, serial) {
  if (fund === null && cutAccession(serial)[0] === null) return serial;
  return `${fund ?? ""}-${serial ?? ""}`;
}

const behead = (array) => [array[0], array.slice(1)];
const rehead = (head, tail) => [head === null ? tail : [head, ...(tail ?? [])]];

const STATE_OF_REMARK = {
  good: "good",
  fine: "good",
  "a bit worn": "worn",
  scuffed: "worn",
  broken: "broken",
  "?": "unknown",
};
const REMARK_OF_STATE = { good: "good", worn: "a bit worn", broken: "broken", unknown: "?" };
const GRADE_OF_STATE = { good: "good", worn: "damaged", broken: "damaged", unknown: "unknown" };
const STATE_OF_GRADE = { good: "good", mint: "good", damaged: "worn", unknown: "unknown" };

/** Version 5 is first published with the wrong number of millimetres in a centimetre. */
export const MM_PER_CM = { wrong: 100, right: 10 };

/** After a lens's outputs, says that they are untranslated. */
export const FAILED = Symbol("failed");

// Rows of: the version that added a lens, its older and its newer facts, and its two directions.
// A direction is not run if all of its inputs are null.
export const LENSES = [
  [
    2,
    "maker",
    "studio town country",
    (m) => cut(m, " / ", 3, 1),
    (s, t, c) => [join([s, t, c], " / ")],
  ],
  [2, "accession", "fund serial", cutAccession, (fund, serial) => [joinAccession(fund, serial)]],
  [3, "remark", "state", stateOfRemark, (state) => [REMARK_OF_STATE[state]]],
  [3, "given family", "donor", (g, f) => [join([g, f], " ")], (donor) => cut(donor, " ", 2, 0)],
  [3, "curator otherCurators", "curators", rehead, behead],
  [4, "materials", "material otherMaterials", behead, rehead],
  [4, "state", "grade", (state) => [GRADE_OF_STATE[state]], (grade) => [STATE_OF_GRADE[grade]]],
  [4, "fragile", "handling", (is) => [is ? "gloves" : "normal"], (how) => [how !== "normal"]],
  [
    4,
    "dated",
    "year",
    (text) => (/^-?\d+$/.test(text) ? [Number(text)] : [null, FAILED]),
    (n) => [`${n}`],
  ],
  [4, "days", "hours", (days) => [days * 24], (hours) => [Math.trunc(hours / 24)]],
  [5, "mm", "cm", (mm, mmPerCm) => [mm / mmPerCm], (cm, mmPerCm) => [Math.trunc(cm * mmPerCm)]],
  [6, "mm", "um", (mm) => [mm * 1000], (um) => [Math.trunc(um / 1000)]],
].map(([since, older, newer, up, down]) => {
  const between = { maker: " / ", accession: "-", "given family": " " }[older]; // the parts of a text
  return { since, older: older.split(" "), newer: newer.split(" "), up, down, between };
});

function stateOfRemark(text) {
  const state = STATE_OF_REMARK[text.trim().toLowerCase()];
  return state ? [state] : ["unknown", FAILED];
}

export const blankFacts = (kind) =>
  Object.fromEntries(FIELDS[kind].map(([fact]) => [fact, DEFAULTS[fact] ?? null]));

/** The latest version after each change to the catalog, from before the first. */
export function latestVersions(changes) {
  const latest = [1];
  for (const [action, version] of changes.map((name) => name.split(" ")))
    latest.push(action === "publish" ? Number(version) : latest.at(-1));
  return latest;
}
