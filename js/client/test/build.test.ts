import { transformSync } from "esbuild";
import { expect, test } from "vitest";
import { inlineConstants } from "../build/constants.js";
import { renameMethods, shortMethodNames } from "../build/method-names.js";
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

test("a method is renamed only if its name means nothing else", () => {
  const names = ["drain", "ofPlatform", "inInterface", "inObject", "inString", "field", "given"];
  const source = `
    class Pump { ${names.map((name) => `${name}() {}`).join(" ")} }
    interface Stored { inInterface: number }
    class Valve { field = { inObject: "inString" }; constructor(readonly given = 1) {} }`;
  const short = shortMethodNames([source], ["interface Window { ofPlatform(): void }"]);
  expect([...short.keys()]).toEqual(["drain"]);
  expect(renameMethods("class A { drain(drain) { a.drain(a[drain]) } }", short)).toBe(
    "class A { $0   (drain) { a.$0   (a[drain]) } }",
  );
});

test("a constant is written out, unless its name is used for more than reading it", () => {
  const constants = "const BYTES = 1 << 4, HIDDEN = 2, KEY = 3;";
  const rest = "(HIDDEN) => HIDDEN + 1, { KEY })";
  expect(inlineConstants(`${constants} f(BYTES + 1, ${rest}`)).toBe(
    `${constants} f((1 << 4) + 1, ${rest}`,
  );
});
