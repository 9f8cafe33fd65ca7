// Searches, queries and ids where the stored form is not the one that the app sees.

import { expect, test } from "vitest";
import { search } from "../src/search/index.js";
import { crew } from "./support/crew.js";
import { SPACE } from "./support/device.js";

async function appAfter(steps: string) {
  const { db } = await (await crew({ status: "open" }, steps)).newApp();
  await db.synced();
  return db.space(SPACE);
}

const ids = (records: readonly { id: string }[]) => records.map(({ id }) => id);

test("a search finds the words in a list of texts that it names", async () => {
  const { jobs } = await appAfter("{add: jobs.hazards, type: list, of: string}");
  await jobs.update("j", { hazards: ["asbestos", "gas"] });
  expect(ids(await search(jobs, "asbestos", { fields: ["hazards"] }))).toEqual(["j"]);
  expect(await search(jobs, "asbestos")).toEqual([]);
});

test("an unwrapped list is searched, matched and sorted as a field is", async () => {
  const { jobs } = await appAfter(`
    {add: jobs.engineers, type: list, of: string}, {unwrap: jobs.engineers, into: engineer},
    {add: jobs.prices, type: list, of: decimal}, {unwrap: jobs.prices, into: price}`);
  await jobs.create({ id: "k", engineer: "Okafor", price: "10.00" });
  await jobs.create({ id: "l", price: "9.00" });
  expect(ids(await search(jobs, "okafor"))).toEqual(["k"]);
  expect(ids(await search(jobs, "okafor", { fields: ["engineer"] }))).toEqual(["k"]);
  expect(ids(jobs.list({ where: { engineer: { contains: "kaf" } } }))).toEqual(["k"]);
  expect(ids(jobs.list({ orderBy: "price" }))).toEqual(["j", "l", "k"]);
});

test("an entity that nobody has written to follows the records that its formula reads", async () => {
  const { statuses, complaints } = await appAfter(`
    {extract: jobs, key: status, into: statuses, reference: status_id},
    {create: complaints, fields: {about: string}},
    {add: statuses.count, type: int, join: {same: complaints.about == status}, from: size(same.id)}`);
  expect(statuses.get("open").count).toBe(0);
  const { id } = await complaints.create({ about: "open" });
  expect(statuses.get("open").count).toBe(1);
  await complaints.delete(id);
  expect(statuses.get("open").count).toBe(0);
});

test("a create in a union returns the id under which its record shows", async () => {
  const { contacts } = await appAfter(`
    {create: calls, fields: {who: string}}, {create: mails, fields: {who: string}},
    {union: [calls, mails], into: contacts, by: kind}`);
  const call = await contacts.create({ id: "7", kind: "calls", who: "Ada" });
  const mail = await contacts.create({ id: "7", kind: "mails", who: "Bo" });
  expect([call, mail].map(({ id }) => contacts.get(id).who)).toEqual(["Ada", "Bo"]);
});

test("a search may name a list that has no text", async () => {
  const { jobs } = await appAfter("{add: jobs.days, type: list, of: date}");
  await jobs.update("j", { days: ["2020-01-01"] });
  expect(ids(await search(jobs, "open", { fields: ["status", "days"] }))).toEqual(["j"]);
});

test("an unwrapped reference is searched only if it is named", async () => {
  const { jobs, people } = await appAfter(`
    {create: people, fields: {name: string}},
    {add: jobs.team, type: list, of: {who: {type: ref, to: people}}}, {unwrap: jobs.team, field: who, into: boss}`);
  await people.create({ id: "okafor" });
  await jobs.update("j", { boss: "okafor" });
  expect(await search(jobs, "okafor")).toEqual([]);
  expect(ids(await search(jobs, "okafor", { fields: ["boss"] }))).toEqual(["j"]);
});
