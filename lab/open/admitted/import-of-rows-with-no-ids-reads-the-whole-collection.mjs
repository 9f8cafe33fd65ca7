// A collection has 20,000 imported records, and a file adds 1,001 rows with no ids. The import downloads all of the collection, which a proxy sees.
// With CONTROL=1 the file has 1,000 rows. Written by a model.
import net from "node:net";
import { A, CONTROL, admin, command, file, fine, finish, freePort, start } from "./lib/world.mjs";

const STORED = 20_000,
  n = await start(["{create: jobs, fields: {title: string}}"]),
  port = await freePort();
let bytes = 0;
net
  .createServer((near) => {
    const far = net.connect(n.port, "127.0.0.1").on("error", () => near.destroy());
    near
      .on("error", () => far.destroy())
      .pipe(far)
      .on("data", (data) => (bytes += data.length))
      .pipe(near);
  })
  .listen(port, "127.0.0.1");

/** Imports so many rows, and returns how many bytes the node sent meanwhile. */
async function add(name, count) {
  const rows = Array.from({ length: count }, () => crypto.randomUUID()),
    to = ["--space", A, "--collection", "jobs", "--version", 1];
  bytes = 0;
  fine(
    await command([
      "import",
      file(name, `title\n${rows.join("\n")}\n`),
      ...to,
      "--url",
      `http://127.0.0.1:${port}`,
      "--token",
      admin,
    ]),
  );
  return bytes;
}
await add("first.csv", STORED);
const [shorter, longer] = [
  await add("shorter.csv", 999),
  await add("longer.csv", CONTROL ? 1000 : 1001),
];
finish(longer < 2 * shorter + STORED, `about the ${shorter} bytes that 999 rows take`, `${longer}`);
