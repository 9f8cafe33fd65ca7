import { defineConfig } from "vitest/config";

// The limits are for a busy two-core machine. No test waits for one to pass.
export default defineConfig({ test: { testTimeout: 120_000, hookTimeout: 120_000 } });
