import { defineConfig } from "vitest/config";

export default defineConfig({ test: { setupFiles: ["../client/test/support/evidence.ts"] } });
