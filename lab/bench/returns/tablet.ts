// A tablet that runs the built SDK on SQLite.

import { pathToFileURL } from "node:url";

/** A record's fields, in the words of some version. */
export type Fields = Record<string, any>;

export interface Verdict {
  code?: string;
}

/** What the SDK gives for an edit that it has stored. */
export type Saved = Promise<{ verdict: Promise<Verdict> }>;

// The SDK is chosen at run time, so these types repeat the little of it that the shapes use.

export interface Jobs {
  list(): Fields[];
  create(fields: Fields): Saved;
  update(id: string, change: Fields | ((draft: Fields) => void)): Saved;
  increment(id: string, field: string, by: number): Saved;
  delete(id: string): Saved;
  watch(query: object, show: (jobs: Fields[]) => unknown): unknown;
}

export interface Database {
  user: string;
  pending: unknown[];
  rejected: { reason: string }[];
  conflicts: unknown[];
  files: {
    add(bytes: Uint8Array, options: { type: string }): Promise<string>;
    uploaded(): Promise<void>;
  };
  space(name: string): { jobs: Jobs };
  transact(space: string, write: (collections: { jobs: Jobs }) => void): Saved;
  subscribe(listener: () => unknown): unknown;
  setToken(token: string): void;
  signOut(): Promise<void>;
  connect(): void;
  disconnect(): void;
  synced(): Promise<void>;
  close(): Promise<void>;
}

export interface TabletOptions {
  /** The folders of the built SDK, and of the generated schemas. */
  sdk: string;
  schemas: string;
  file: string;
  url: string;
}

const load = (path: string) => import(pathToFileURL(path).href);

export class Tablet {
  db!: Database;

  /** The version, the spaces and the token are those of its next launch. */
  constructor(
    private readonly options: TabletOptions,
    public version: number,
    public spaces: string[],
    public token: string,
  ) {}

  /** Starts the app, offline. */
  async launch(version = this.version): Promise<void> {
    const { sdk, schemas, file, url } = this.options;
    await this.db?.close();
    const [{ open }, { sqlite }, { schema }] = await Promise.all(
      [
        `${sdk}/index.js`,
        `${sdk}/storage/sqlite.js`,
        `${schemas}/schema-${version}.mjs`,
      ].map(load),
    );
    const { spaces, token } = this;
    this.version = version;
    this.db = await open({
      url,
      schema,
      storage: sqlite(file),
      spaces,
      token,
      connect: false,
    });
  }

  /** Returns the collection in which the tablet knows a job. */
  of(job: { space: string }): Jobs {
    return this.db.space(job.space).jobs;
  }

  async comeOnline(): Promise<void> {
    this.db.connect();
    await this.db.synced();
  }

  /** Syncs, and goes offline again. */
  async sync(): Promise<void> {
    await this.comeOnline();
    this.db.disconnect();
  }
}
