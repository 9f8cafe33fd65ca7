import { execFile } from "node:child_process";
import fs from "node:fs";
import { promisify } from "node:util";
import { ROOT } from "../../harness/product.js";
import { playStories } from "../stories.ts";

const run = promisify(execFile);
const [HERE, EXAMPLE, LIBRARY] = [
  `${ROOT}lab/native/swift`,
  `${ROOT}swift/example/main.swift`,
  `${ROOT}bin/swift`,
];

const manifest = (names: string[]) => `// swift-tools-version:6.0
import PackageDescription

let package = Package(
    name: "Apps",
    platforms: [.macOS(.v13)],
    dependencies: [.package(path: "${ROOT}swift")],
    targets: ${JSON.stringify(names)}.map { .executableTarget(name: $0, dependencies: [.product(name: "Shapeshift", package: "swift")]) }
)
`;

playStories({
  name: "swift",
  program: fs.readFileSync(EXAMPLE, "utf8"),
  async build(server, dir, schemas) {
    for (const [name, { migrations, version }] of Object.entries(schemas)) {
      const code = `${dir}/Sources/${name}`;
      await run(server, [
        "gen",
        "--migrations",
        migrations,
        `--version=${version}`,
        "--out",
        `${code}/Schema.swift`,
      ]);
      fs.cpSync(
        name === "example" ? EXAMPLE : `${HERE}/${name}.swift`,
        `${code}/main.swift`,
      );
      if (name !== "example")
        fs.cpSync(`${HERE}/support.swift`, `${code}/support.swift`);
    }
    fs.writeFileSync(`${dir}/Package.swift`, manifest(Object.keys(schemas)));
    const linking = ["-L", LIBRARY, "-rpath", LIBRARY].flatMap((word) => [
      "-Xlinker",
      word,
    ]);
    await run("swift", ["build", ...linking], {
      cwd: dir,
      maxBuffer: 1 << 26,
    }).catch((error) => {
      throw new Error(`the apps do not build:\n${error.stdout}${error.stderr}`);
    });
    return (build) => [
      "swift",
      "run",
      "--package-path",
      dir,
      "--skip-build",
      build,
    ];
  },
});
