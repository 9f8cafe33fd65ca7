import { expect, test } from "vitest";
import { lanesOf } from "../src/lib/catalog.js";

/** Returns the lane of each version, given the parent of each. Versions count from 1. */
function lanes(head: number, parents: number[]) {
  const versions = parents.map((parent, i) => ({ version: i + 1, parent }) as Api.Version);
  const found = lanesOf({ revision: 0, head, versions });
  return versions.map(({ version }) => found.get(version));
}

test("the head's line is straight, even when a withdrawn version is newer", () => {
  expect(lanes(2, [0, 1, 2])).toEqual([0, 0, 1]);
  expect(lanes(4, [0, 1, 2, 2])).toEqual([0, 0, 1, 0]);
});

test("branches share a lane only if they do not overlap", () => {
  expect(lanes(5, [0, 1, 1, 3, 3])).toEqual([0, 1, 0, 1, 0]);
  expect(lanes(5, [0, 1, 1, 2, 1])).toEqual([0, 1, 2, 1, 0]);
});
