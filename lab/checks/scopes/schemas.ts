// Draws a line of versions and the rules for one of them. It also says, by its own tables, what each version calls things.

import type { Random } from "../../harness/random.ts";

/** What one version calls the fields that matter to scopes. */
export interface Names {
  assignee: string;
  /** The assignee is the first of a list. */
  hasSeveral: boolean;
  crew: string;
  /** Crews are spelled in upper case. */
  isLoud: boolean;
  price: string;
  /** The fields that are computed from the price. */
  derived: string[];
  notes: string;
  /** Photos are a collection, and not a list in each job. */
  hasPhotos: boolean;
}

export interface Version {
  version: number;
  steps: object[];
  /** Steps with a wrong lens, which are published first and later amended. */
  wrong?: object[];
  names: Names;
}

const FIRST = [
  {
    create: "jobs",
    fields: {
      title: "string",
      assignee: "string",
      crew: "string",
      contractor: "string",
      closed_at: "timestamp",
      price: "string",
      hours: { type: "int", merge: "sum", default: 0 },
      photos: { type: "list", of: { url: "string" } },
    },
  },
  {
    create: "notes",
    fields: { job: { type: "ref", to: "jobs", on_delete: "cascade" }, text: "string" },
  },
  { create: "assets", fields: { area: "string", text: "string" } },
  { create: "secrets", fields: { text: "string" } },
];

type Change = (names: Names) => Pick<Version, "steps" | "wrong"> & { names: Partial<Names> };

const CHANGES: Change[] = [
  ({ assignee }) => ({
    steps: [{ rename: `jobs.${assignee}`, to: "owner" }],
    names: { assignee: "owner" },
  }),
  ({ assignee }) => ({
    steps: [{ wrap: `jobs.${assignee}`, into: "team" }],
    names: { assignee: "team", hasSeveral: true },
  }),
  () => {
    const convert = (up: string) => [
      { convert: "jobs.crew", to: { gang: "string" }, up, down: "gang.lowerAscii()" },
    ];
    const wrong = convert('crew == "c0" ? "C1" : crew.upperAscii()');
    return { steps: convert("crew.upperAscii()"), wrong, names: { crew: "gang", isLoud: true } };
  },
  ({ price }) => ({
    steps: [{ rename: `jobs.${price}`, to: "fee" }],
    names: { price: "fee" },
  }),
  ({ price }) => ({
    steps: [
      {
        convert: `jobs.${price}`,
        to: { quote: "string" },
        up: `"£" + ${price}`,
        down: 'quote.replace("£", "")',
      },
    ],
    names: { price: "quote" },
  }),
  ({ price }) => ({
    steps: [{ add: "jobs.bill", type: "string", from: `${price} == null ? null : ${price} + "!"` }],
    names: { derived: ["bill"] },
  }),
  () => ({ steps: [{ rename: "notes", to: "remarks" }], names: { notes: "remarks" } }),
  () => ({
    steps: [{ extract: "jobs.photos", into: "photos", parent: "job" }],
    names: { hasPhotos: true },
  }),
];

export function drawVersions(random: Random): Version[] {
  const names: Names = {
    assignee: "assignee",
    hasSeveral: false,
    crew: "crew",
    isLoud: false,
    price: "price",
    derived: [],
    notes: "notes",
    hasPhotos: false,
  };
  const versions: Version[] = [{ version: 1, steps: FIRST, names }];
  for (const change of random.shuffle(CHANGES).slice(0, 3 + random.below(3))) {
    const before = versions.at(-1)!.names;
    const made = change(before);
    versions.push({ ...made, version: versions.length + 1, names: { ...before, ...made.names } });
  }
  return versions;
}

/** The choices that make one rules file. */
export interface Policy {
  version: Version;
  byCrew: boolean;
  byContractor: boolean;
  dropsClosed: boolean;
  /** A rule lets only a job's present and former holders change it. */
  hasHolders: boolean;
}

export function drawPolicy(random: Random, version: Version): Policy {
  const [byCrew, byContractor, dropsClosed] = [0.8, 0.7, 0.7].map((p) => random.chance(p));
  return { version, byCrew, byContractor, dropsClosed, hasHolders: random.chance(0.3) };
}

export function rulesOf({ version: { version, names }, ...policy }: Policy): object {
  const { assignee, hasSeveral, crew, isLoud, price } = names;
  const match = [
    { record: assignee, token: "auth.sub" },
    ...(policy.byCrew ? [{ record: crew, token: isLoud ? "auth.gangs" : "auth.crews" }] : []),
    ...(policy.byContractor ? [{ record: "contractor", token: "auth.company" }] : []),
  ];
  const until = 'closed_at == null ? null : closed_at + duration("720h")';
  const holds = hasSeveral
    ? `before.${assignee} != null && auth.sub in before.${assignee}`
    : `before.${assignee} == auth.sub`;
  const own = {
    name: "own",
    collection: "jobs",
    on: "update",
    allow: `auth.role != "technician" || ${holds}`,
    former_holders: { by: assignee, for: "24h" },
  };
  const photos = { name: "photos", collection: "photos", allow: true };
  return {
    version,
    scopes: [
      { collection: "jobs", match, ...(policy.dropsClosed && { until }) },
      { collection: "assets", match: [{ record: "area", token: "auth.areas" }], lookup: true },
    ],
    hide: [{ collection: "jobs", fields: [price], unless: 'auth.role == "supervisor"' }],
    rules: policy.hasHolders ? [own, ...(names.hasPhotos ? [photos] : [])] : [],
  };
}
