// Plays and judges one season for main.ts, in a process of its own.

import fs from "node:fs";
import { judgeSeason } from "./report.ts";
import { playSeason, type Season } from "./season.ts";

const season: Season = JSON.parse(process.argv[2]);
// To exit in the ordinary way ends the nodes too.
for (const signal of ["SIGINT", "SIGTERM", "disconnect"]) process.on(signal, () => process.exit(2));
const histories = await playSeason(season);
fs.writeFileSync(`${season.dir}/histories.json`, JSON.stringify(histories));
process.send!(judgeSeason(histories, season.seed), () => process.exit(0));
