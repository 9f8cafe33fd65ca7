// A move gives the new space a copy of each entity to which its records refer, with the entries of its lists.
import assert from "node:assert/strict";
import { SPACE, story, World } from "./world.js";

const OTHER = "h:other";
const contacts = [
  { id: "z", name: "Mo", phones: [{ id: "home", number: "1" }] },
  { id: "a", name: "Al", phones: [] },
];
const create = (collection, id, set) => ({ op: "create", collection, id, set });
const move = (w, id) => w.http(`records/orders/${id}/move?version=2`, { to: OTHER });
const contactsIn = async (w, space) =>
  (await w.http("records/customers/Wile?version=2", undefined, { space })).contacts;

async function start() {
  const w = await World.start([
    "{create: orders, fields: {customer: string}}",
    [
      "{extract: orders, key: customer, into: customers, reference: customer_id}",
      "{add: customers.contacts, type: list, of: {name: string, phones: {type: list, of: {number: string}}}}",
    ],
  ]);
  await w.post(
    1,
    ["o", "p"].map((id) => create("orders", id, { customer: "Wile" })),
  );
  const ana = await w.device(2, [SPACE, OTHER]);
  await ana.s.customers.update("Wile", { contacts });
  await ana.sync();
  return { w, ana };
}

story("a moved order finds its customer's lists", async () => {
  const { w, ana } = await start();
  await move(w, "o");
  assert.deepEqual(await contactsIn(w, OTHER), contacts);
  await ana.sync();
  await ana.db.space(OTHER).customers.update("Wile", (draft) => void draft.contacts.pop());
  await ana.s.customers.update("Wile", (draft) => void draft.contacts.push({ name: "Di" }));
  await ana.sync();
  await move(w, "p");
  await ana.sync();
  for (const [space, names] of [
    [OTHER, ["Mo"]],
    [SPACE, ["Mo", "Al", "Di"]],
  ])
    for (const list of [
      await contactsIn(w, space),
      ana.db.space(space).customers.get("Wile").contacts,
    ])
      assert.deepEqual(
        list.map(({ name }) => name),
        names,
      );
});

story("an entry is copied under a new id if its own is taken", async () => {
  const { w, ana } = await start();
  await ana.db.space(OTHER).customers.create({ id: "Acme", contacts: [{ id: "z", name: "Cy" }] });
  await ana.sync();
  await move(w, "o");
  await ana.sync();
  const shown = ana.db
    .space(OTHER)
    .customers.list()
    .map((each) => each.contacts.map(({ name, phones }) => name + phones.length));
  assert.deepEqual(shown, [["Cy0"], ["Mo1", "Al0"]]);
});

story("an entity is copied if its key comes through a lens", async () => {
  const w = await World.start([
    "{create: orders, fields: {address: string}}",
    [
      "{split: orders.address, into: [street, town], separator: ', '}",
      "{extract: orders, key: [town], into: towns, reference: town_id}",
      "{add: towns.manager, type: string}",
    ],
  ]);
  await w.post(1, create("orders", "o", { address: "Elm St, Leeds" }));
  await w.post(2, { op: "update", collection: "towns", id: "Leeds", set: { manager: "Bo" } });
  await move(w, "o");
  const town = await w.http("records/towns/Leeds?version=2", undefined, { space: OTHER });
  assert.equal(town.manager, "Bo");
});
