// Promised (docs/migrations.md): with `merge: sum`, every difference counts once.
//
// A customer exists only because an order names her. Ana adds 5 to her points, and Gus, offline with the Go client, adds 6.
// His update follows a create of the customer's record in the same edit, and so is sent with no base.
import assert from "node:assert";
import { execFileSync } from "node:child_process";
import { join } from "node:path";
import { knownBug, show, SPACE, World } from "./world.js";

knownBug(
  "the Go client's first addition to an entity's sum counts beside a colleague's",
  async () => {
    const w = await World.start([
      `{create: orders, fields: {customer: string}}`,
      [
        `{extract: orders, key: customer, into: customers, reference: customer_id}`,
        `{add: customers.points, type: int, default: 0, merge: sum}`,
      ],
    ]);
    const binary = join(w.dir, "godevice");
    execFileSync("go", ["build", "-o", binary, "../promises/godevice"], {
      cwd: import.meta.dirname,
    });
    const open = {
      do: "open",
      migrations: w.files,
      version: 2,
      file: join(w.dir, "gus.db"),
      urls: [w.url],
      spaces: [SPACE],
    };
    const gus = (command) => execFileSync(binary, { input: show(open) + show(command) });

    await w.post(1, { op: "create", collection: "orders", id: "o", set: { customer: "wile" } });
    gus({ do: "sync" });
    const update = { op: "update", collection: "customers", id: "wile", set: { points: 6 } };
    gus({ do: "edit", space: SPACE, ops: [update] });
    const ana = await w.device(2);
    await ana.s.customers.update("wile", { points: 5 });
    await ana.sync();
    gus({ do: "sync" });
    const [{ points }, conflicts] = [await w.get(2, "customers", "wile"), await w.conflicts(2)];
    assert.equal(points, 11, `the sum is ${points}, with ${conflicts.length} conflicts`);
  },
);
