import { mkdtempSync, readFileSync, rmSync, statSync, watch } from "node:fs";
import { tmpdir } from "node:os";
import { join } from "node:path";
import { unpack } from "@shapeshift-sync/browser";
import { expect, onTestFinished, test, vi } from "vitest";

test.runIf(process.platform === "linux" && process.arch === "x64")(
  "the packaged Chromium is complete from the moment that another suite can find it",
  async () => {
    const dir = mkdtempSync(join(tmpdir(), "shapeshift-"));
    onTestFinished(() => rmSync(dir, { recursive: true, force: true }));
    vi.stubEnv("TMPDIR", dir);
    onTestFinished(() => void vi.unstubAllEnvs());

    const sizeAtFirst = new Promise((resolve) => {
      const watcher = watch(dir, (_, name) => {
        if (name !== "chromium") return;
        watcher.close();
        resolve(statSync(join(dir, name)).size);
      });
    });
    const path = await unpack();
    expect(await sizeAtFirst).toBe(statSync(path).size);
    expect(readFileSync(join(dir, "fonts/fonts.conf"), "utf8")).toContain(`>${dir}/fonts<`);
  },
);
