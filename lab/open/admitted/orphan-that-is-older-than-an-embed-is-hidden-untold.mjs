// Written by a model. Ana files a reading with no patient. Readings are then embedded in their patients, so the new version has no place for hers,
// and no conflict says so. CONTROL=1 has her file it after that, which opens one.
import { CONTROL, finish, start } from "./lib/world.mjs";

const n = await start([
  [
    "{create: patients, fields: {name: string}}",
    "{create: readings, fields: {patient: {type: ref, to: patients}, pulse: int}}",
  ],
]);
const ana = await n.device("ana", 1);
await ana.s.readings.create({ id: "r", pulse: 60 });
if (!CONTROL) await ana.sync();
const embed = n.migration(2, "{embed: readings, into: patients, parent: patient}"),
  published = await n.cli("migrate", "publish", embed);
await n.settle();
finish(
  !published.ok || ana.told > 0,
  "a conflict, or that the version is refused",
  `${ana.told} conflicts, after ${published.said.trim()}`,
);
