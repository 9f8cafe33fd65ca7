// As much of the HTTP API's bodies as the console reads. internal/edge/api/openapi.yaml defines them.

declare namespace Api {
  type Fields = Record<string, unknown>;
  type Page = { next: string | null };
  type File = { name: string; source: string };

  type Version = {
    version: number;
    parent: number;
    description: string;
    fingerprint: string;
    amended: boolean;
    withdrawn: boolean;
    retired: boolean;
  };
  type Table = {
    slot: number;
    name: string;
    fields: { path: string; slot: number }[];
    link?: { table: number };
    list?: { path: string };
    shape?: number;
    source?: { collection: string; kind: string; parent?: string };
  };
  type Shape = {
    slots: { required?: boolean; type: { of?: { fields?: object } } }[];
    tables: Table[];
    lenses: { consumes: number[]; introduces: number[] }[];
  };
  type Entry = {
    revision: number;
    kind: "publish" | "amend" | "rollback" | "retire" | "rules";
    number: number;
    version?: Shape;
    time?: number;
    source?: string;
    by?: string;
  };
  type Catalog = { revision: number; head: number; versions: Version[]; entries?: Entry[] };
  type Evolved = { results: { version: number; note: string }[]; warnings?: string[] };
  type Rules = {
    version: number;
    source: string;
    rules: { name: string; collection: string; on: string[]; misfit?: string }[];
    held: Record<string, number>;
    complete: boolean;
  };
  type Stopped = {
    space: string;
    position: number;
    subject: string;
    version: number;
    reason: string;
  };
  type Trial = {
    edits: number;
    rules: { name: string; refused: number; held: number; unknown: number; examples: Stopped[] }[];
    complete: boolean;
  };

  type Cohort = {
    version: number;
    devices: number;
    refused: number;
    lastSeen: string;
    day: number;
    unsent: { edits: WorkTally; files: WorkTally };
  };
  type Census = { versions: Cohort[] };
  type WorkTally = { count: number; oldest?: string };
  type Device = {
    author: string;
    subject?: string;
    version: number;
    sdk?: string;
    lastSeen: string;
    refused?: string;
    state: "synced" | "syncing" | "offline" | "refused";
    unverified?: boolean;
    lastConnected?: string;
    lastSynced?: string;
    lastRefusal?: { time: string; reason: string; unverified?: boolean };
    work?: {
      reported: string;
      unverified?: boolean;
      pending: WorkTally;
      rejected: WorkTally;
      files: WorkTally;
      othersPending: WorkTally;
      othersFiles: WorkTally;
    };
  };
  type Impact = {
    versions: { version: number; edits: number; devices: number }[];
    only: { field: string; values: number }[];
    records: number;
    sampled: boolean;
    moreUnrepaired?: boolean;
    unrepaired?: { space: string; collection: string; id: string }[];
    complete: boolean;
  };

  type Outcome = "exact" | "fell_back" | "failed" | "inexact" | "changed";
  type Example = { outcome: Outcome; before: Fields; after: Fields; back?: Fields };
  type Tally = {
    values: number;
    fellBack: number;
    failed: number;
    inexact: number;
    changed: number;
    examples?: Example[];
  };
  type CheckedLens = {
    kind: string;
    collection: string;
    from: string[];
    to: string[];
    mistake?: string;
    warnings?: string[];
    generated: Tally;
    real: Tally;
  };
  type Preview = { space: string; collection: string; id: string; before: Fields; after: Fields };
  type CheckedVersion = {
    version: number;
    parent: number;
    amendment: boolean;
    lenses: CheckedLens[];
    unseen?: { version: number; fields: string[] }[];
    warnings?: string[];
    hidden?: { collection: string; why: string; records: number }[];
    previews?: Preview[];
  };
  type Checked = Page & {
    versions: CheckedVersion[];
    records: number;
    complete: boolean;
    progress: number;
  };

  type Space = { name: string; shard: number; head: number; records: number };
  type Op = { op: string; collection: string; id: string; set?: Fields };
  type Origin = { time: string; version: number; author: string; subject?: string };
  type Keep = { conflict: string; side: "lost" | "won" };
  type Event = Origin & {
    position: number;
    seq: number;
    written: Op;
    translated: Op | null;
    hidden?: Op;
    keep?: Keep;
    movedFrom?: string;
    movedTo?: string;
  };
  type Written = { position: number; version: number; author: string; written: Op };
  type History = Page & {
    history: Event[];
    complete: boolean;
    earlier?: Written[];
    trimmed?: boolean;
    formerSpaces?: string[];
    rejected?: Rejection[];
    conflicts?: Conflict[];
  };
  type Suspect = Origin & {
    space: string;
    ops: Op[];
    why: "wrote" | "saw" | "older";
    late: boolean;
  };
  type Rejection = Origin & {
    seq: number;
    count: number;
    code: string;
    reason: string;
    position?: number;
    ops?: unknown[];
    keep?: Keep;
    reapplied?: number;
  };
  type Write = {
    position: number;
    version: number;
    author?: string;
    subject?: string;
    deviceTime?: string;
    field: string;
    value: unknown;
    set?: Record<string, unknown>;
    omitted?: boolean;
  };
  type Conflict = {
    conflict: string;
    kind: "overwrite" | "delete";
    collection: string;
    id: string;
    record?: string;
    fields: string[];
    lost: Write;
    won: Write;
    work?: Op[];
    rejected?: boolean;
  };
  type Untranslated = {
    collection: string;
    id: string;
    fields: { field: string; written: Write[] }[];
  };

  type Pulse = {
    connections: number;
    catchingUp: number;
    editsPerSecond: number;
    rejectedPerSecond: number;
    ackP50Ms: number;
    ackP99Ms: number;
  };
  type Live = { total: Pulse; nodes: (Pulse & { address: string; answered: boolean })[] };

  type Replica = { address: string; voter: boolean; current: boolean; waiting?: string };
  type Shard = { shard: number; leader: string; replicas: Replica[] };
  type Member = {
    address: string;
    url: string;
    zone: string;
    live: boolean;
    leaving?: boolean;
    replicas: number;
    leaders: number;
    problem?: string;
  };
  type Cluster = {
    shards: number;
    replicas: number;
    settled: boolean;
    nodes: Member[];
    directory: Shard;
    placement: Shard[];
  };
}
