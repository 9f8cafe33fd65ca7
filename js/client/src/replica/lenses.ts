// The versions that an app reads through: the server's catalog, the app's own bundle, and the
// bundles of other versions that have used the same store.

import { entry } from "../base/data.js";
import { hashText } from "../base/hash.js";
import { LEVEL } from "../expr/index.js";
import {
  Catalog,
  functionsOf,
  MAX_SLOTS,
  missingRecord,
  setsOf,
  Translator,
} from "../lens/index.js";
import type { Bundle, Shape, Slot, StoredRecord, Version } from "../lens/index.js";
import { bundleKey, BUNDLES, CATALOG, device, FORMER, type WrittenEdit } from "../store/layout.js";
import type { Rows, Transaction } from "../store/rows.js";
import { Reader } from "../wire/codec.js";
import { readRecord } from "../wire/record.js";

/** A new one is made whenever the catalog or the bundles change. */
export class Lenses {
  readonly version: number;
  readonly fingerprint: string;
  /** As much of the server's catalog as this SDK can run. */
  readonly catalog: Catalog;
  /** The catalog goes on, through a newer tab, in a language that this SDK does not know. */
  readonly tooNew: boolean;
  /** For views. */
  readonly reader: Translator;
  /** The collections and lists of the app's version. */
  readonly shapes: readonly Shape[];
  /** From this slot up, the server's cells belong to another version than the reader has under that number. */
  readonly firstForeignSlot: Slot;

  /** Changes whenever the same cells might give another view. To publish a version as it was bundled changes none. */
  readonly signature: string;

  /** Those of the catalog and of the bundles. */
  readonly versions: Map<number, Version>;
  /** By number, a hash of all that decides what the slots of a bundled version hold. */
  private readonly signatures = new Map<number, number>();
  private readonly writers = new Map<string, Translator>();
  private readonly formers = new Map<string, Lenses>();
  private readonly lacksBundle: boolean;
  private plain?: Translator;

  constructor(
    private readonly rows: Rows,
    readonly bundle: Bundle,
    /** The fingerprints of the versions that wrote the cells, if those are not the catalog's. */
    former?: Record<number, string>,
  ) {
    const entries = [...rows.all(CATALOG).values()];
    const beyond = entries.findIndex(({ version }) => version && version.level > LEVEL);
    this.tooNew = beyond >= 0;
    this.catalog = new Catalog(this.tooNew ? entries.slice(0, beyond) : entries);
    this.versions = new Map(this.catalog.withBundle(bundle).map((v) => [v.number, v]));
    for (const other of rows.all(BUNDLES).values()) this.fillIn(other);
    this.reader = new Translator(this.versions.values(), this.catalog.head);

    this.version = bundle.version;
    this.shapes = this.reader.shapes(this.version);
    this.fingerprint = this.versions.get(bundle.version)!.fingerprint;
    this.lacksBundle = !rows.get(BUNDLES, bundleKey(this.version, this.fingerprint));
    const foreign = [...this.versions.values()].filter(({ number, fingerprint }) => {
      const written = former ? former[number] : this.catalog.versions.get(number)?.fingerprint;
      return (written ?? fingerprint) !== fingerprint;
    });
    this.firstForeignSlot = Math.min(...foreign.map(({ number }) => number)) * MAX_SLOTS;
    const amendments = entries
      .filter(({ kind }) => kind === "amend" || kind === "rollback")
      .map(({ kind, number, version }) => [kind, number, version && functionsOf(version)]);
    const causes = [this.firstForeignSlot, this.tooNew, device(rows)?.restores, amendments];
    let hash = hashText(JSON.stringify(causes));
    for (const { number, fingerprint } of bundle.versions) {
      // A fingerprint leaves out the functions, which may be corrected between `gen` and `publish`.
      hash = hashText(JSON.stringify([hash, fingerprint, functionsOf(this.versions.get(number)!)]));
      this.signatures.set(number, hash);
    }
    this.signature = `${this.fingerprint}.${hash}`;
  }

  /** Changes whenever the same cells might give a slot another value, formulas aside. A later version of the app leaves it as it is. */
  signatureOf(slot: Slot): string {
    return `${slot}.${this.signatures.get(Math.floor(slot / MAX_SLOTS)) ?? this.signature}`;
  }

  /** Returns the lenses for one space, whose records may be from before a restore. */
  of(space: string): Lenses {
    const former = this.rows.get(FORMER, space);
    const differs = ([number, fingerprint]: [string, string]) =>
      !this.isPublished({ version: +number, fingerprint }) ||
      this.versions.get(+number)?.fingerprint !== fingerprint;
    if (!former || !Object.entries(former).some(differs)) return this;
    const key = JSON.stringify(former);
    return entry(this.formers, key, () => new Lenses(this.rows, this.bundle, former));
  }

  /** Stores the app's bundle, by which other versions can read its edits. */
  keepBundle(tx: Transaction): void {
    const { version, versions } = this.bundle;
    if (this.lacksBundle)
      tx.put(BUNDLES, bundleKey(version, this.fingerprint), { version, versions });
  }

  /** Returns a record of the server's, without the cells of a foreign version. With `slots`, it has only the cells of those. */
  decode(body: Uint8Array | undefined, slots?: ReadonlySet<Slot>): StoredRecord {
    const record = body?.length ? readRecord(new Reader(body), slots) : missingRecord();
    const limit = this.firstForeignSlot;
    if (limit < Infinity)
      record.cells = record.cells.filter((cell) => setsOf(cell).every(({ slot }) => slot < limit));
    return record;
  }

  /** The collections and lists of every version. */
  get shapesOfAll(): Shape[] {
    return [...this.versions.keys()].flatMap((version) => this.reader.shapes(version));
  }

  /** For pruning cells exactly as the server does. */
  get server(): Translator {
    return (this.plain ??= new Translator(this.catalog.versions.values()));
  }

  /** Reports whether the catalog has the app's version. */
  get published(): boolean {
    return this.isPublished(this);
  }

  /** Reports whether the catalog has a version, such as the one that wrote an edit. */
  isPublished({ version, fingerprint }: { version: number; fingerprint: string }): boolean {
    return this.catalog.versions.get(version)?.fingerprint === fingerprint;
  }

  /** Reports whether an edit's slots mean to the reader what they meant to its writer. */
  canRead({ version, fingerprint }: Pick<WrittenEdit, "version" | "fingerprint">): boolean {
    return this.versions.get(version)?.fingerprint === fingerprint;
  }

  /** Returns a translator that knows the names that an edit's writer used, unless damage has lost them. */
  writer(edit: Pick<WrittenEdit, "version" | "fingerprint">): Translator | undefined {
    if (this.canRead(edit)) return this.reader;
    const key = bundleKey(edit.version, edit.fingerprint);
    const versions = this.rows.get(BUNDLES, key)?.versions;
    if (!versions) return undefined;
    return entry(this.writers, key, () => {
      return new Translator(versions.map((v) => ({ ...v, lenses: [] })));
    });
  }

  /** Each bundled version may need all before it, so the first that cannot be used is the last. */
  private fillIn(bundle: Bundle): void {
    for (const v of bundle.versions) {
      const known = this.versions.get(v.number);
      if (known ? known.fingerprint !== v.fingerprint : v.level > LEVEL) return;
      if (!known) this.versions.set(v.number, v);
    }
  }
}
