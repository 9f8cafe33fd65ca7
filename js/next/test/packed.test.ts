import fc from "fast-check";
import { expect, test } from "vitest";
import { Reader, Writer } from "../src/wire/codec.js";
import { pack, readPacked, unpack, writePacked } from "../src/wire/packed.js";

test("packed bytes come back", () => {
  const property = fc.property(fc.uint8Array(), fc.nat(300), (unit, times) => {
    const data = Uint8Array.from({ length: unit.length * times }, (_, i) => unit[i % unit.length]);
    const sent = writePacked(new Writer(), pack(data)).finish();
    expect(unpack(readPacked(new Reader(sent)), data.length)).toEqual(data);
  });
  fc.assert(property, { seed: 1 });
});

test("packed bytes must be what they claim", () => {
  const honest = pack(new Uint8Array(10_000));
  expect(honest.data.length).toBeLessThan(100);
  expect(() => unpack(honest, 9999)).toThrow("over the limit");
  expect(() => unpack({ ...honest, size: 100 }, 20_000)).toThrow("stated size");
  expect(() => unpack({ ...honest, size: 10_001 }, 20_000)).toThrow("stated size");
  expect(() => unpack({ ...honest, codec: 99 }, 20_000)).toThrow("no codec");
});
