import { transformSync } from "esbuild";
import { expect, test } from "vitest";
import { exportedConstants, inlineConstants } from "../build/constants.js";
import { declareAsConstants } from "../build/expressions.js";
import { renameMembers, shortMemberNames } from "../build/member-names.js";
import { shortenPrivateNames } from "../build/private-names.js";

const SOURCE = `
class Tank {
  e = "café ☕";
  private litres = 1;
  private compared = 2;
  private nested = 3;
  private unpacked = 4;
  constructor(private readonly inlet = 5) {}
  private get doubled() { return 2 * this.litres; }
  read(other: Tank) {
    const { inlet, litres: renamed } = this;
    const [{ unpacked }] = [this];
    const inner = { nested: 6, read() { return this.nested; } };
    return { litres: renamed, inlet, all: [this.e, this.doubled, other.compared, this.nested, unpacked, inner.read()] };
  }
}
class Heater extends Tank {
  private watts = 7;
}`;

test("shortening private names changes nothing that a class does", () => {
  const compiled = transformSync(SOURCE, { loader: "ts", charset: "utf8" }).code;
  const make = (code: string) => new Function(`${code}; return new Heater()`)();
  const [before, after] = [make(compiled), make(shortenPrivateNames(SOURCE, compiled))];
  expect(after.read(after)).toEqual(before.read(before));
  const long = Object.keys(after).filter((name) => name.length > 1);
  expect(long.sort()).toEqual(["compared", "nested", "unpacked", "watts"]);
  expect("doubled" in after).toBe(false);
});

test("a private member is renamed with the shared ones only if it has kept its name", () => {
  const source = "class Pump { private kept = 1; private gone = 2; same(b) { return b.kept } }";
  expect([...shortMemberNames([source], [], "this.e + b.kept").keys()]).toEqual(["kept", "same"]);
});

test("a member is renamed only if its name means nothing else", () => {
  const names = ["drain", "ofPlatform", "inInterface", "inObject", "inString", "field", "given"];
  const source = `
    class Pump { ${names.map((name) => `${name}() {}`).join(" ")} }
    interface Stored { inInterface: number }
    class Valve { field = { inObject: "inString" }; constructor(readonly given = 1) {} }
    class Leak extends Error { litres = 1 }`;
  const short = shortMemberNames([source], ["interface Window { ofPlatform(): void }"]);
  expect([...short.keys()]).toEqual(["drain", "field", "given"]);
  expect(renameMembers("class A { drain(drain, { given }) { a.drain(a[drain]) } }", short)).toBe(
    "class A { $    (drain, { Z:given }) { a.$    (a[drain]) } }",
  );
});

test("two members get the same letter only if no object has both", () => {
  const source = `
    class Pump { drain() {} }
    class Heater extends Pump { heat() {} }
    class Valve { shut() {} }
    class Tap { drip() {} private drain() {} private heat() {} }`;
  expect(Object.fromEntries(shortMemberNames([source], []))).toEqual({
    drain: "$",
    heat: "_",
    shut: "$",
    drip: "Z",
  });
});

test("a constant is written out, unless its name is used for more than reading it", () => {
  const others = "HIDDEN = 2, KEY = 3;";
  const rest = "(HIDDEN) => HIDDEN + 1, { KEY })";
  expect(inlineConstants(`const BYTES = 1 << 4, ${others} f(BYTES + 1, ${rest}`)).toBe(
    `const BYTES = 0     , ${others} f((1 << 4) + 1, ${rest}`,
  );
  expect(inlineConstants("export const [A, B] = [1, -2]; f(a[A] - B)")).toBe(
    "export const A = 1, B = -2; f(a[1] - (-2))",
  );
});

test("an imported constant is written out, unless two modules export its name", () => {
  const exported = exportedConstants([
    "export const A = 1;\nexport const B = 2;",
    "export const B = f();",
  ]);
  const imports = 'import { A, B } from "./a.js";';
  expect(inlineConstants(`${imports} f(A, B)`, exported)).toBe(`${imports} f(1, B)`);
});

test("a declaration becomes a constant, unless it needs to be hoisted or has a this", () => {
  const code = declareAsConstants(`
    const first = early();
    function early() { return indirect() }
    function indirect() { return 1 }
    function own() { return this }
    async function late() { return first + own.call(2) + new Tank().litres() }
    class Tank { litres() { return 4 } }`);
  expect(code.match(/(?<=const )\w+/g)).toEqual(["first", "late", "Tank"]);
  return expect(new Function(`${code}; return late()`)()).resolves.toBe(7);
});
