import fs from "node:fs";
import { ROOT } from "../../harness/product.js";
import { playStories } from "../stories.ts";
import { buildApp } from "./build.js";

const EXAMPLE = `${ROOT}kotlin/example/src/main/kotlin`;

playStories({
  name: "kotlin",
  calls: {
    "large-answer":
      "an answer that does not fit the heap ends the database, which opens again",
  },
  program: fs
    .readFileSync(`${EXAMPLE}/Main.kt`, "utf8")
    .replaceAll("\n    ", "\n"),
  async build(server, dir, schemas) {
    const packages = Object.entries(schemas).map(([name, schema]) => ({
      ...schema,
      into: name === "example" ? "" : name,
    }));
    const classPath = await buildApp(
      server,
      dir,
      [EXAMPLE, `${ROOT}lab/native/kotlin/stories`],
      packages,
    );
    return (build) => [
      "java",
      ...(build === "types" ? ["-Xmx96m"] : []),
      ...classPath,
      build === "example" ? "MainKt" : "stories.StoriesKt",
    ];
  },
});
