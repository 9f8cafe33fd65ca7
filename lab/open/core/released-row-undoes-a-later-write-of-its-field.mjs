// Written by a model. A user's facility has become child rows, as in the cookbook. Ana, on the new version, adds the current posting "leeds", and a broken rule holds that. Bo, on the old version,
// then sets the facility to "york", and is applied. The rule is mended. rules.md says that a released edit "undoes nothing that anybody has written since it was held: the later value stays".
// But the old version now reads "leeds". CONTROL=1 has no hold, and ends with "york".
import * as w from "./lib/world.mjs";
const c = await w.cluster({ size: 1 }),
  S = "g:s";
await c.publish(1, ["{create: users, fields: {name: string, facility: string}}"]);
await c.publish(2, [
  `{convert: users.facility, to: {postings: {type: array, of: {facility: string, current: bool}}}, down: 'postings.filter(p, p.?current.orValue(false)).map(p, p.facility).first()', up: 'cel.bind(all, was.postings == null ? [] : was.postings, all.map(p, p.with({"current": p.facility == facility})) + (all.exists(p, p.facility == facility) ? [] : [{"facility": facility, "current": true}]))'}`,
  "{extract: users.postings, parent: user, key: facility}",
]);
await c.post(S, 1, w.create("users", "u", { name: "n", facility: "hull" }));
const rule = async (allow) => {
  const x = await c.cli(
    "rules",
    "publish",
    w.file(
      "rules.yaml",
      w.show({ version: 1, rules: [{ name: "r", collection: "users", on: "update", allow }] }),
    ),
  );
  w.must(!x.code, x.said);
};
const ana = await c.device("ana", 2, [S]),
  bo = await c.device("bo", 1, [S]);
if (!w.CONTROL) await rule('auth.sub != "ana" || int(after.name) > 0');
await ana.db.space(S).postings.create({ user: "u", facility: "leeds", current: true });
await bo.db.space(S).users.update("u", { facility: "york" });
await ana.sync();
await bo.sync();
w.must(w.CONTROL || ana.db.rejected.length === 1, "no hold");
await rule('auth.sub != "nobody"');
w.must(await w.until(30000, async () => (await ana.sync(), !ana.db.rejected.length)), "no release");
await bo.sync();
const { facility } = await c.get(S, 1, "users", "u");
w.finish(
  facility === "york",
  "york",
  w.show({
    facility,
    rows: ana.db
      .space(S)
      .postings.list()
      .map((p) => [p.facility, p.current]),
    conflicts: [ana, bo].map((d) => d.db.conflicts.map((k) => [k.lost.subject, k.won.subject])),
  }),
);
