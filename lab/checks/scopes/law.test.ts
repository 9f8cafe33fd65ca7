// A short run of the law, the proportion of a return, and tests of the judge and the tap. main.ts plays many more worlds.

import assert from "node:assert/strict";
import { test } from "node:test";
import { deflateRawSync } from "node:zlib";
import { Writer } from "../../../js/client/src/wire/codec.js";
import { Random } from "../../harness/random.ts";
import { until } from "../../harness/wait.ts";
import { GoClient, SdkClient } from "./clients.ts";
import { difference, Judge, leakIn, LONG_AGO, stateOf, type Claims, type Owner } from "./judge.ts";
import { drawVersions } from "./schemas.ts";
import { Tablet } from "./tablet.ts";
import { Tap, valueOf, type Sighting } from "./tap.ts";
import { inWorld } from "./world.ts";

const ANA: Claims = { sub: "ana", role: "technician", crews: ["c1"], areas: [] };

for (const [seed, nodes] of [
  ["test-one", 1],
  ["test-three", 3],
] as const) {
  test(`scoped devices hold their parts and are sent nothing else, with ${nodes} node(s)`, () =>
    inWorld({ seed, nodes }, async (world) => {
      await world.play(3);
      for (const what of [
        "records compared",
        "values tapped",
        "new users",
        "ways in",
        "reassignments",
      ])
        assert.ok(world.activity[what] > 0, `there were no ${what}`);
    }));
}

test("ten times the edits outside a scope add no bytes to its return", () =>
  inWorld({ seed: "test-proportion", nodes: 1, isOrdinary: true }, async (world) => {
    const [first] = world.published;
    const bytesOfReturn = async (space: string, tablet: Tablet, foreign: number) => {
      let seq = 0;
      const post = (ops: object[]) => {
        const edits = ops.map((op) => ({ seq: ++seq, ops: [{ collection: "jobs", ...op }] }));
        return world.api.must(`/v1/spaces/${space}/edits`, { version: 1, writer: "office", edits });
      };
      await post(
        ["ana", "bo"].map((assignee) => ({ op: "create", id: assignee, set: { assignee } })),
      );
      await tablet.signIn(ANA, first);
      await tablet.client.sync();
      await tablet.signIn(ANA, first);
      const titles = Array.from({ length: foreign }, (_, i) => valueOf(i + 1));
      await post(titles.map((title) => ({ op: "update", id: "bo", set: { title } })));
      await post([{ op: "update", id: "ana", set: { title: valueOf(0) } }]);
      tablet.sightings.length = 0;
      await tablet.client.sync();
      await tablet.close();
      const sent = tablet.sightings.filter(({ position }) => position !== undefined);
      assert.deepEqual([...new Set(sent.flatMap(({ values }) => values))], [valueOf(0)]);
      return sent.reduce((sum, { bytes }) => sum + bytes, 0);
    };
    const clients = {
      sdk: () => new SdkClient(world.sdk),
      go: (name: string) => new GoClient(world.go, name),
    };
    for (const [kind, client] of Object.entries(clients)) {
      const sizes: number[] = [];
      for (const foreign of [90, 900]) {
        const space = `g:${kind}-${String(foreign).padStart(3, "0")}`;
        sizes.push(
          await bytesOfReturn(
            space,
            new Tablet(world, client(space), [space], new Random("")),
            foreign,
          ),
        );
      }
      // Positions take another byte each, and the marks and the times pack differently.
      assert.ok(sizes[1] <= sizes[0] + 24, `${kind}: ${sizes[0]} bytes became ${sizes[1]}`);
    }
  }));

for (const kind of ["sdk", "go"])
  test(`a connected ${kind} tablet with a part hears that its held edit has been applied`, () =>
    inWorld({ seed: "test-held", nodes: 1, isOrdinary: true }, async (world) => {
      const [space, job] = ["g:depot", { collection: "jobs", id: "j" }];
      const signIn = async (claims: Claims) => {
        const client =
          kind === "sdk" ? new SdkClient(world.sdk) : new GoClient(world.go, claims.sub);
        await new Tablet(world, client, [space], new Random("")).signIn(claims, world.published[0]);
        await client.sync();
        return client;
      };
      const [ana, office] = [
        await signIn(ANA),
        await signIn({ ...ANA, sub: "sue", isWhole: true }),
      ];
      const backup = await world.backUp();
      await office.save(space, { op: "create", ...job, set: { assignee: "ana" } });
      await office.sync();
      await ana.sync();
      await ana.save(space, { op: "update", ...job, set: { title: "Pump" } });
      await ana.sync();
      await Promise.all([ana.disconnect(), office.disconnect()]);

      await world.restore(backup);
      await ana.sync();
      assert.match((await ana.rejected())[0].reason, /^it is held/);
      await office.sync();
      await until("the released edit", async () => {
        return (await ana.read(space)).jobs[0]?.title === "Pump" || undefined;
      });
      await (ana instanceof GoClient ? ana.catchUp() : ana.sync());
      assert.deepEqual(await ana.rejected(), []);
    }));

test("after a restore of other scopes, the SDK delivers its edits and waits for the rules", () =>
  inWorld({ seed: "test-narrowed", nodes: 1, isOrdinary: true }, async (world) => {
    const [space, [first], ana] = ["g:depot", world.published, new SdkClient(world.sdk)];
    const create = (id: string) =>
      ana.save(space, { op: "create", collection: "jobs", id, set: { assignee: "ana" } });
    await new Tablet(world, ana, [space], new Random("")).signIn(ANA, first);
    await world.setRules({ byCrew: true });
    const backup = await world.backUp();
    await world.setRules({ byCrew: false });
    await create("applied");
    await ana.sync();
    await ana.disconnect();
    await create("pending");

    await world.restore(backup, async () => {
      await ana.sync();
      assert.match(ana.db.details.denied[space], /rules publish/);
      assert.equal((await world.records(space, first)).records.jobs.length, 2);
    });
    await until("her part", async () => {
      const isBack = !ana.db.details.denied[space] && (await ana.read(space)).jobs.length === 2;
      return isBack || undefined;
    });
  }));

test("a user who returns to a tablet is not shown the part of the user before her", () =>
  inWorld({ seed: "test-turns", nodes: 1, isOrdinary: true }, async (world) => {
    const [first] = world.published;
    const clients = { sdk: new SdkClient(world.sdk), go: new GoClient(world.go, "shared") };
    for (const [kind, client] of Object.entries(clients)) {
      const space = `g:${kind}`;
      const tablet = new Tablet(world, client, [space], new Random(""));
      const shown = async () => (await client.read(space)).jobs.map(({ id }: any) => id);
      for (const sub of ["ana", "bo"]) {
        await tablet.signIn({ ...ANA, sub }, first);
        await client.save(space, {
          op: "create",
          collection: "jobs",
          id: sub,
          set: { assignee: sub },
        });
        await client.sync();
        assert.deepEqual(await shown(), [sub]);
      }
      await tablet.signIn(ANA, first);
      assert.deepEqual(await shown(), [], kind);
    }
  }));

test("the judge sees a record too many or too few, and a price", () => {
  const [version] = drawVersions(new Random(""));
  const judge = new Judge({
    version,
    byCrew: true,
    byContractor: true,
    dropsClosed: true,
    hasHolders: false,
  });
  const jobs = [
    { id: "own", assignee: "ana", price: "1" },
    { id: "crew", crew: "c1", price: "2" },
    { id: "old", assignee: "ana", closed_at: LONG_AGO },
    { id: "other", assignee: "bo" },
  ];
  const whole = {
    jobs,
    notes: ["own", "other"].map((job) => ({ id: job, job })),
    secrets: [{ id: "s" }],
  };
  const state = stateOf([whole], version.names);
  const expected = judge.expected(state, whole, version.names, ANA);
  const part = {
    jobs: jobs.slice(0, 2).map((job) => ({ ...job, price: null })),
    notes: [whole.notes[0]],
    secrets: [],
  };
  assert.equal(difference(part, expected), undefined);
  for (const wrong of [
    { jobs: jobs.slice(0, 2) },
    { notes: [] },
    { notes: whole.notes },
    { secrets: whole.secrets },
  ])
    assert.ok(difference({ ...part, ...wrong }, expected), JSON.stringify(wrong));

  const owners = new Map<string, Owner>(jobs.map(({ id }) => [id, { kind: "jobs", id }]));
  owners.set("price", { kind: "jobs", id: "own", isPrice: true });
  const leak = (value: string, position?: number) =>
    leakIn({ frame: "change", position, values: [value], bytes: 0 }, ANA, owners, (owner) =>
      judge.mayRead(state, owner, ANA),
    );
  assert.deepEqual([leak("own", 1), leak("old", 1)], [undefined, undefined]);
  assert.ok(leak("other", 1) && leak("price", 1) && leak("own") && leak("unknown", 1));
});

test("the tap finds a packed value that comes in parts, over two connections", () => {
  const frame = (kind: number, fields: (w: Writer) => unknown) => {
    const w = new Writer();
    return w
      .number(kind)
      .sized(() => fields(w))
      .finish();
  };
  // The result has no effect, and the value is where no reader would look.
  const results = new Writer().number(0).text(valueOf(7).repeat(9)).number(0).finish();
  const change = frame(76, (w) =>
    w
      .number(0)
      .number(5)
      .number(1)
      .number(1)
      .number(1)
      .number(0)
      .number(0)
      .bytes(Uint8Array.of(0))
      .number(1)
      .number(results.length)
      .bytes(deflateRawSync(results)),
  );
  const [tap, seen] = [new Tap(), [] as Sighting[]];
  for (const [from, to] of [
    [0, 20],
    [12, change.length],
  ]) {
    const begin = frame(34, (w) => w.text("name").number(change.length).number(from));
    const message = Buffer.concat([begin, frame(35, (w) => w.raw(change.subarray(from, to)))]);
    const take = tap.connection((sighting) => seen.push(sighting));
    const stream = Buffer.concat([
      Buffer.from("HTTP/1.1 101 OK\r\n\r\n"),
      Buffer.of(0x82, message.length),
      message,
    ]);
    for (const byte of stream) take(Buffer.of(byte));
  }
  assert.deepEqual(
    seen.map(({ position, values }) => [position, values[0]]),
    [[5, valueOf(7)]],
  );
});
