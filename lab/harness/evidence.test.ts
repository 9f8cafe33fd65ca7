import assert from "node:assert/strict";
import { spawnSync } from "node:child_process";
import fs from "node:fs";
import { tmpdir } from "node:os";
import { test } from "node:test";

for (const passes of [true, false])
  test(`a folder is ${passes ? "deleted if its test passes" : "kept if its test fails"}`, (t) => {
    const dir = fs.mkdtempSync(`${tmpdir()}/evidence-`);
    t.after(() => fs.rmSync(dir, { recursive: true, force: true }));
    const script = `
      import assert from "node:assert";
      import { test } from "node:test";
      import { discardUnlessFailed } from "${new URL("evidence.js", import.meta.url)}";
      test("a test", () => {
        discardUnlessFailed(${JSON.stringify(dir)});
        assert.ok(${passes});
      });`;
    spawnSync(process.execPath, ["--input-type=module", "--eval", script]);
    assert.equal(fs.existsSync(dir), !passes);
  });
