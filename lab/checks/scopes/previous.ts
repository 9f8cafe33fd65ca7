// The SDK of release 0.3 would show one user's scope to the next, so it is sent none. `make test-upgrade-scopes` runs this.

import assert from "node:assert/strict";
import { test } from "node:test";
import { loadSdk } from "../../harness/devices/load-sdk.js";
import { findProduct } from "../../harness/product.js";
import { Random } from "../../harness/random.ts";
import { SdkClient } from "./clients.ts";
import type { Claims } from "./judge.ts";
import { Tablet } from "./tablet.ts";
import { valueOf } from "./tap.ts";
import { inWorld } from "./world.ts";

test("release 0.3's SDK is refused a scope, with a reason, and its queue is delivered", () =>
  inWorld({ seed: "previous", nodes: 1 }, async (world) => {
    const [space, [first]] = ["g:depot", world.published];
    await world.setRules({ version: first, hasHolders: false });
    const client = new SdkClient(
      await loadSdk(findProduct({ sdk: process.env.SHAPESHIFT_OLD_SDK! })),
    );
    const tablet = new Tablet(world, client, [space], new Random(""));
    const ana: Claims = { sub: "ana", role: "technician", crews: [], areas: [] };
    const job = (op: "create" | "update", id: string, set: Record<string, unknown>) =>
      client.save(space, { op, collection: "jobs", id, set });
    await tablet.signIn({ ...ana, isWhole: true }, first);
    await job("create", "own", { assignee: "ana", title: valueOf(1), price: valueOf(2) });
    await job("create", "other", { assignee: "bo" });
    await client.sync();

    await tablet.signIn(ana, first);
    tablet.sightings.length = 0;
    await job("update", "own", { title: valueOf(3) });
    await job("update", "other", { assignee: "cy", price: valueOf(4) });
    await client.sync();
    assert.match(client.db.details.denied[space], /holds only a part .* upgrade/);
    assert.deepEqual((await client.read(space)).jobs, []);
    assert.deepEqual(
      tablet.sightings.flatMap(({ values }) => values),
      [],
    );
    assert.deepEqual(
      (await client.rejected()).map(({ code }: { code: string }) => code),
      ["rule_refused"],
    );
    const { jobs } = (await world.records(space, first)).records;
    assert.deepEqual(
      jobs.map(({ assignee, title }) => [assignee, title]),
      [
        ["bo", null],
        ["ana", valueOf(3)],
      ],
    );
    await tablet.close();
  }));
