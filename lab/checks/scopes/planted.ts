// Builds the product with one bug at a time, and plays the law until it finds that bug. `make scopes-planted` runs it.

import { execFileSync } from "node:child_process";
import fs from "node:fs";
import { tmpdir } from "node:os";
import { findProduct, ROOT, type Product } from "../../harness/product.js";
import { inWorld } from "./world.ts";

interface Bug {
  name: string;
  part: keyof Product;
  /** A file of the repository or of the built SDK, some text in it, and what replaces that. */
  change: [file: string, from: string, to: string];
  /** What the law must say. */
  finding: RegExp;
}

const [SEND, GUARD] = ["internal/shard/scope/send.go", "model/rules/scope_guard.go"];
const BUGS: Bug[] = [
  {
    name: "the mark is ignored",
    part: "server",
    change: ["internal/shard/scope/plan.go", "isKept && wire.MarkHas(", "isKept || wire.MarkHas("],
    finding: /does not hold its scope|is not sent its scope|another's scope/,
  },
  {
    name: "a record that leaves is not dropped",
    part: "server",
    change: [SEND, "e.add(lens.Effect{Kind: lens.Drop, Record: lens.Address{Key: it.Key}})", ""],
    finding: /does not hold its scope|is not sent its scope/,
  },
  {
    name: "a download has hidden fields",
    part: "server",
    change: [SEND, " && !s.Alters(it.Table)", ""],
    finding: /which is a price/,
  },
  {
    name: "a record that leaves is sent once more, just before its drop",
    part: "server",
    change: [
      SEND,
      "e.add(lens.Effect{Kind: lens.Drop,",
      "if last := s.shown(&item{Key: it.Key}); last.Exists() { e.add(lens.Effect{Kind: lens.Put, Record: lens.Address{Key: it.Key}, Whole: last}) }\ne.add(lens.Effect{Kind: lens.Drop,",
    ],
    finding: /a value was not withheld/,
  },
  {
    name: "anybody may relabel a record",
    part: "server",
    change: [GUARD, "case g.relabels(step) &&", "case false &&"],
    finding: /a way in/,
  },
  {
    name: "anybody may overwrite a hidden field",
    part: "server",
    change: [GUARD, "case g.writesHidden(step) &&", "case false &&"],
    finding: /a hidden field was overwritten/,
  },
  {
    name: "the Go client lets a scope have several readers",
    part: "goDevice",
    change: ["client/readers.go", "isScope || s.isScope {", "isScope && false {"],
    finding: /another's scope/,
  },
  {
    name: "the SDK lets a scope have several readers",
    part: "sdk",
    change: ["store/readers.js", "if (!isScope && !readers?.isScope)", "if (true)"],
    finding: /another's scope/,
  },
];
const MOST_WORLDS = 3;

function planted({ part, change: [file, from, to] }: Bug, dir: string): Product {
  const product = findProduct();
  const path = part === "sdk" ? `${product.sdk}/${file}` : ROOT + file;
  const source = fs.readFileSync(path, "utf8");
  if (!source.includes(from)) throw new Error(`${file} no longer has: ${from}`);
  if (part === "sdk") {
    fs.cpSync(product.sdk, `${dir}/sdk`, { recursive: true });
    fs.writeFileSync(`${dir}/sdk/${file}`, source.replace(from, to));
    fs.copyFileSync(`${product.sdk}/../package.json`, `${dir}/package.json`);
    fs.symlinkSync(`${ROOT}js/node_modules`, `${dir}/node_modules`);
    return { ...product, sdk: `${dir}/sdk` };
  }
  fs.writeFileSync(`${dir}/changed.go`, source.replace(from, to));
  fs.writeFileSync(
    `${dir}/overlay.json`,
    JSON.stringify({ Replace: { [path]: `${dir}/changed.go` } }),
  );
  const main = part === "server" ? "./cmd/shapeshift" : "./lab/harness/godevice";
  execFileSync("go", ["build", "-overlay", `${dir}/overlay.json`, "-o", `${dir}/built`, main], {
    cwd: ROOT,
  });
  return { ...product, [part]: `${dir}/built` };
}

const wanted = process.argv[2] ?? "";
for (const bug of BUGS.filter(({ name }) => name.match(wanted))) {
  const dir = fs.mkdtempSync(`${tmpdir()}/planted-`);
  const product = planted(bug, dir);
  let [found, worlds] = [undefined as string | undefined, 0];
  while (!found && worlds++ < MOST_WORLDS) {
    await inWorld({ product, seed: `planted-${worlds}`, nodes: 1 }, async (world) => {
      await world.play(4);
      found = world.findings.splice(0).find((finding) => bug.finding.test(finding));
    });
  }
  console.log(found ? `CAUGHT in world ${worlds}: ${bug.name}\n  ${found}` : `MISSED: ${bug.name}`);
  if (!found) process.exitCode = 1;
  fs.rmSync(dir, { recursive: true });
}
