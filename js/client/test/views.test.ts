// The store's chunks, the index over them and the caches of a view, against a model that has none.

import fc from "fast-check";
import { expect, test, vi } from "vitest";
import type { Query } from "../src/api/types.js";
import { install, NOBODY, prune, RESOLVE, text } from "../src/lens/index.js";
import type { Fields, Op, Shape, Source, StoredRecord } from "../src/lens/index.js";
import { Aggregate } from "../src/queries/aggregate.js";
import { Lenses } from "../src/replica/lenses.js";
import { bodies, chunks, initialize } from "../src/store/layout.js";
import { admitReader } from "../src/store/readers.js";
import { Rows, Transaction } from "../src/store/rows.js";
import { readEdited } from "../src/view/scan.js";
import { Result } from "../src/view/result.js";
import { Views } from "../src/view/views.js";
import { decodeRecord, encodeRecord } from "../src/wire/record.js";
import { SPACE } from "./support/device.js";
import { fernhollow, jobs } from "./support/schemas.js";
import { CREATE, DELETE, opOn, RESTORE, UPDATE } from "./support/script.js";

/** A view and the rows under it, beside plain maps that hold the same. */
class World {
  readonly rows = new Rows();
  readonly lenses: Lenses;
  readonly views: Views;
  readonly view;
  readonly shapes: Shape[];
  readonly edits = [];
  private server = new Map<string, Uint8Array>();
  private position = 0;

  /** Has every row, where `rows` may have only the keys of the bulky ones. */
  readonly disk = new Rows();

  constructor(schema: ReturnType<typeof jobs>, where = "in memory") {
    if (where === "on disk")
      this.rows.readDisk = (bucket, key) => this.disk.get(bucket, key)?.slice();
    this.commit((tx) => initialize(tx, "tablet"));
    this.commit((tx) => admitReader(tx, SPACE, ""));
    this.views = new Views(this.rows, schema, "");
    [this.lenses, this.view] = [this.views.lenses, this.views.space(SPACE)];
    this.shapes = this.lenses.reader.shapes(this.lenses.version);
  }

  commit(step: (tx: Transaction) => void): void {
    const tx = new Transaction(this.rows);
    step(tx);
    const writes = tx.writes();
    this.rows.apply(writes);
    this.disk.apply(writes);
    this.views?.update(writes, "");
  }

  edit(change: Change): void {
    const { replica } = this.views;
    const edit = replica.begin({ space: SPACE, version: this.lenses.version, writer: 1, seq: 1 });
    replica.add(edit.layer, this.op(change));
    this.edits.push(edit);
  }

  dropEdit(): void {
    if (this.edits.length > 0) this.views.replica.discard(this.edits.shift());
  }

  op({ table, id, parent, value, kind }: Change): Op {
    const { slot, fields, link } = this.shapes[table % this.shapes.length];
    const sets = [{ slot: fields.find((field) => field.slot !== link?.slot)!.slot, value }];
    if (link) sets.push({ slot: link.slot, value: parent });
    return opOn(kind, slot, id, sets);
  }

  /** The server's records change. A download replaces them all. */
  arrive(changes: Change[], download = false): void {
    if (download) this.server = new Map();
    this.commit((tx) => {
      if (download) tx.records.begin(SPACE, false);
      for (const change of changes) {
        const op = this.op(change);
        const key = `${op.table} ${op.id}`;
        const record = decodeRecord(this.server.get(key));
        if (!record.born && !op.create) continue; // the leader rejects it
        this.apply(record, op, ++this.position);
        const body = change.purged && !download ? undefined : encodeRecord(record);
        if (body) this.server.set(key, body);
        else this.server.delete(key);
        if (download) tx.records.stage(SPACE, op.table, op.id, body!);
        else tx.records.put(SPACE, op.table, op.id, body);
      }
      if (download) tx.records.install(SPACE);
    });
  }

  /** Returns a collection's documents, by id, worked out from scratch. */
  expected(shape: Shape): Fields[] {
    const records = new Map([...this.server].map(([key, body]) => [key, decodeRecord(body)]));
    for (const { ops, position } of this.edits.map(({ layer }) => layer)) {
      const key = `${ops[0].table} ${ops[0].id}`;
      records.set(key, records.get(key) ?? decodeRecord(undefined));
      this.apply(records.get(key)!, ops[0], position);
    }
    const all = (table: number) =>
      [...records]
        .filter(([key]) => key.startsWith(`${table} `))
        .map(([key, record]) => ({ id: key.split(" ")[1], record }));
    const source: Source = {
      record: (table, id) => records.get(`${table} ${id}`),
      children: (table, link, parent) => all(table).filter((c) => text(c.record, link) === parent),
    };
    return all(shape.slot)
      .sort((a, b) => (a.id < b.id ? -1 : 1))
      .flatMap<Fields>(
        ({ id, record }) => this.lenses.reader.document(shape, id, record, source)?.fields ?? [],
      );
  }

  private apply(record: StoredRecord, op: Op, position: number): void {
    const stamp = { ...NOBODY, position, version: this.lenses.version };
    install(record, { record: op, op, index: 0, effect: { kind: RESOLVE, op: 0 }, stamp });
    prune(this.lenses.reader.nodes, record.cells);
  }
}

// "costarring" and "liquid" have the same hash.
const anyId = fc.constantFrom<string>("a", "b", "costarring", "liquid");
const anyChange = fc.record({
  table: fc.nat(3),
  id: anyId,
  parent: anyId,
  value: fc.constantFrom(..."xyz"),
  kind: fc.constantFrom(CREATE, CREATE, CREATE, UPDATE, DELETE, RESTORE),
  purged: fc.integer({ min: 0, max: 9 }).map((n) => n === 9),
});
type Change = typeof anyChange extends fc.Arbitrary<infer T> ? T : never;
const anyRound = fc.record({
  event: fc.constantFrom("feed", "feed", "feed", "feed", "edit", "edit", "verdict", "download"),
  changes: fc.array(anyChange, { minLength: 1, maxLength: 4 }),
  read: fc.constantFrom("nothing", "get", "list", "count", "watch"),
  table: fc.nat(3),
  id: anyId,
});

function firstField(shape: Shape): string {
  return shape.fields.find((field) => field.slot !== shape.link?.slot)!.path;
}

// Only some things are read, so the view has cached as little as it may.
test.each([
  ["lists within lists", () => jobs(1)],
  ["a collection with a parent", () => fernhollow(5)],
])("whatever changes, a view of %s reads as the model does", (_, schema) => {
  const property = fc.property(fc.array(anyRound, { maxLength: 60, size: "max" }), (rounds) => {
    const world = new World(schema());
    const { view } = world;
    const collections = world.shapes.filter((shape) => !shape.list);
    const [watched, grouped] = [new Map<Shape, Result>(), new Map<Shape, Aggregate>()];
    for (const { event, changes, read, table, id } of rounds) {
      if (event === "edit") world.edit(changes[0]);
      else if (event !== "verdict") world.arrive(changes, event === "download");
      else world.dropEdit();
      if (read === "nothing") continue;

      view.refresh();
      const shape = collections[table % collections.length];
      const field = firstField(shape);
      const query: Query<any> = { where: { [field]: { ne: "x" } } };
      const all = world.expected(shape);
      const matching = all.filter((record) => record[field] !== "x");
      const result = new Result(view, shape.name, query);
      if (read === "get")
        expect(view.document(shape, id)?.fields).toEqual(all.find((r) => r.id === id));
      if (read === "list") expect(result.read()).toEqual(matching);
      if (read === "count") expect(result.count()).toBe(matching.length);
      if (read !== "watch") continue;
      if (!watched.has(shape)) view.observe(shape, watched.set(shape, result).get(shape)!.expire);
      expect(watched.get(shape)!.read()).toEqual(matching);
      const groups = new Aggregate(view, shape.name, { where: query.where, by: "id" });
      if (!grouped.has(shape)) view.observe(shape, grouped.set(shape, groups).get(shape)!.expire);
      const expected = matching.map(({ id }) => ({ by: { id }, count: 1, sum: {} }));
      expect(grouped.get(shape)!.read()).toEqual(expected);
    }
  });
  fc.assert(property, { seed: 1, numRuns: 300 });
});

const inBothModes = test.each(["in memory", "on disk"]);

inBothModes("any page of records %s is that part of the whole result", (mode) => {
  const world = new World(fernhollow(1), mode);
  const [shape] = world.shapes;
  const random = fc.sample(fc.noBias(fc.nat(1499)), { seed: 1, numRuns: 10_000 });
  const change = (kind: Change["kind"], id = random.pop()): Change => {
    const value = `${random.pop() % 300}`.padEnd(60, ".");
    return { table: 0, id: `${id}`, parent: "", value, kind, purged: false };
  };
  for (let batch = 0; batch < 5; batch++)
    world.arrive(Array.from({ length: 500 }, (_, i) => change(CREATE, 500 * batch + i)));
  const anyQuery = fc.record({
    orderBy: fc.shuffledSubarray(["title", "-title", "-id", "notes"]),
    where: fc.constantFrom({}, { title: { gt: "2" } }, { title: { lt: "11" } }),
    offset: fc.nat(5),
    limit: fc.nat(30),
  });
  for (const { offset, limit, ...all } of fc.sample(anyQuery, { seed: 1, numRuns: 100 })) {
    world.arrive([change(UPDATE), change(DELETE)]);
    world.edit(change(UPDATE));
    world.view.refresh();
    const ids = (query) => new Result(world.view, shape.name, query).read().map(({ id }) => id);
    expect(ids({ ...all, offset, limit })).toEqual(ids(all).slice(offset, offset + limit));
  }
});

inBothModes(
  "a window of a large collection %s follows its changes, and the chunks stay compact",
  (mode) => {
    const world = new World(fernhollow(1), mode);
    const [shape] = world.shapes;
    const random = fc.sample(fc.noBias(fc.nat(2999)), { seed: 1, numRuns: 20_000 });
    const change = (id: string, kind: Change["kind"]): Change => {
      const value = `${random.pop()}`.padEnd(100, ".");
      return { table: 0, id, parent: "", value, kind, purged: false };
    };
    world.arrive(
      Array.from({ length: 3000 }, (_, i) => change(`${i}`, CREATE)),
      true,
    );
    const bytes = () =>
      [chunks, bodies]
        .flatMap((bucket) => [...world.disk.all(bucket(SPACE)).values()])
        .reduce((n, c) => n + c.length, 0);
    const downloaded = bytes();

    const page = new Result(world.view, shape.name, { orderBy: "-title", offset: 5, limit: 10 });
    world.view.observe(shape, page.expire);
    for (let round = 1; round <= 200; round++) {
      world.view.refresh();
      // To delete the first of the window again and again uses up the matches kept in reserve.
      const changes = [change(page.read()[0].id as string, DELETE)];
      const count = round % 20 === 0 ? 600 : 1;
      for (let i = 0; i < count; i++) changes.push(change(`${random.pop()}`, UPDATE));
      world.arrive(changes);
      if (round % 39 !== 0) continue;
      world.view.refresh();
      const sorted = world
        .expected(shape)
        .sort((a, b) => +(a.title! < b.title!) - +(a.title! > b.title!));
      expect(page.read()).toEqual(sorted.slice(5, 15));
    }
    expect(bytes()).toBeLessThan(2.5 * downloaded);
    expect(world.rows.all(chunks(SPACE)).size).toBeLessThan(40);
  },
);

inBothModes(
  "a long result %s makes few documents at first, and shows no later change",
  async (mode) => {
    const world = new World(fernhollow(1), mode);
    const [{ view, shapes }, made] = [world, vi.spyOn(world.lenses.reader, "document")];
    const random = fc.sample(fc.noBias(fc.nat(2499)), { seed: 1, numRuns: 30_000 });
    const change = (kind: Change["kind"], table = 0, id = `${random.pop()}`): Change => {
      return {
        table,
        id,
        parent: `${random.pop()}`,
        value: `${random.pop()}`,
        kind,
        purged: false,
      };
    };
    const expected = () =>
      world
        .expected(shapes[0])
        .sort((a, b) => +(a.title! < b.title!) - +(a.title! > b.title!))
        .slice(3);
    for (const interrupt of [
      () => world.rows.deferred.idle,
      () => world.arrive([change(DELETE), change(UPDATE), change(CREATE, 1)]),
      () => world.edit(change(CREATE, 1)),
      () => world.dropEdit(),
    ]) {
      world.arrive(
        Array.from({ length: 2500 }, (_, i) => change(CREATE, 0, `${i}`)),
        true,
      );
      view.refresh();
      const all = new Result(view, shapes[0].name, { orderBy: "-title", offset: 3 });
      const stop = view.observe(shapes[0], all.expire);
      const before = expected();
      all.count(); // indexes the download
      made.mockClear();
      const records = all.read();
      expect([records[1200], records.at(-1)]).toEqual([before[1200], before.at(-1)]);
      expect(made.mock.calls.length).toBeLessThan(10);

      await interrupt();
      view.refresh();
      expect(all.read()).toEqual(expected());
      expect(structuredClone(records)).toEqual(before);
      expect(Object.isFrozen(records)).toBe(true);
      stop();
    }
  },
);

inBothModes("a live query %s that is run in steps sees what changes between them", (mode) => {
  const world = new World(fernhollow(1), mode);
  const [shape] = world.shapes;
  const random = fc.sample(fc.noBias(fc.nat(2999)), { seed: 1, numRuns: 20_000 });
  const change = (kind: Change["kind"], id = `${random.pop()}`): Change => {
    return { table: 0, id, parent: "", value: `${random.pop()} ${id}`, kind, purged: false };
  };
  const where = ({ title }: Fields) => (title as string) > "2";
  const all = new Result(world.view, shape.name, { where, orderBy: "title" });
  world.view.observe(shape, all.expire);
  const expected = () =>
    world
      .expected(shape)
      .filter(where)
      .sort((a, b) => (a.title! < b.title! ? -1 : 1));
  const download = () => {
    const records = Array.from({ length: 2500 }, (_, i) => change(CREATE, `${i}`));
    world.arrive(records, true);
  };
  for (const interrupt of [() => {}, () => all.read(), download]) {
    download();
    expect(all.slow).toBe(true);
    const steps = all.prepare();
    for (let step = 1; !steps.next().done; step++) {
      if (step % 400 === 0) world.arrive([change(CREATE), change(DELETE)]);
      if (step === 1000) interrupt();
    }
    expect(all.slow).toBe(interrupt === download);
    expect(all.read()).toEqual(expected());
  }
});

test("a catalog that arrives while a launch is reading its edited records spoils none of them", () => {
  const world = new World(fernhollow(1));
  const { view, rows } = world;
  for (const id of "ab") {
    const change = { table: 0, id, parent: "", value: "x", kind: CREATE, purged: false } as const;
    world.edit(change);
  }
  const steps = readEdited(view);
  steps.next();
  view.setLenses(new Lenses(rows, fernhollow(1)));
  while (!steps.next().done);
  expect(new Result(view, "inspections", {}).read()).toEqual(world.expected(world.shapes[0]));
});
