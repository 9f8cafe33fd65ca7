// Gives a test its own copy of the fixture.
import { execFileSync } from "node:child_process";
import fs from "node:fs";
import { near, scratch, World } from "./drive.mjs";
import story from "./story.mjs";

export const [A, B] = story.spaces;
export const op = (kind, id, set, base) => ({
  op: kind,
  collection: "inspections",
  id,
  set,
  base,
});

export function unpack(t) {
  const dir = scratch();
  execFileSync("tar", ["-xf", near("fixture.tar.xz"), "-C", dir]);
  const w = new World(
    story,
    dir,
    JSON.parse(fs.readFileSync(`${dir}/notes.json`)),
  );
  t.after(() => w.stop());
  return w;
}

export async function upgraded(t) {
  const w = unpack(t);
  w.offline("upgrade", w.at("single"));
  await w.start(["single"]);
  return w;
}

export const read = (w, id, version = 7, space = A) =>
  w.must(`spaces/${space}/records/inspections/${id}?version=${version}`);
