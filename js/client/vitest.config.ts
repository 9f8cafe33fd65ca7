import { defineConfig } from "vitest/config";

export default defineConfig({
  test: {
    // The limits are for a busy two-core machine. No test waits for one to pass.
    testTimeout: 120_000,
    hookTimeout: 120_000,
    setupFiles: ["test/support/evidence.ts"],
    // Files share a process, so the SDK is loaded and warmed up once. Each test's mocks are undone.
    isolate: false,
    restoreMocks: true,
    unstubEnvs: true,
    unstubGlobals: true,
  },
});
