import { join } from "node:path";
import { defineConfig } from "vitest/config";

export default defineConfig({
  // The tests open their databases from the SDK's source, so the hook must search with that too.
  test: { setupFiles: ["../client/test/support/evidence.ts"] },
  resolve: {
    alias: {
      "@shapeshift-sync/client/search": join(import.meta.dirname, "../client/src/search/index.ts"),
    },
  },
});
