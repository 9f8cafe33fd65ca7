// The browser tests never skip, and need nothing installed by hand. They use the Chromium that
// CHROMIUM names, or else one that is installed, or else the one inside an npm package.

import { execFile } from "node:child_process";
import {
  existsSync,
  mkdtempSync,
  readdirSync,
  readFileSync,
  renameSync,
  rmSync,
  writeFileSync,
} from "node:fs";
import { tmpdir } from "node:os";
import { delimiter, dirname, join } from "node:path";
import { fileURLToPath } from "node:url";
import { promisify } from "node:util";
import { chromium, type Browser, type BrowserContext } from "playwright-core";

export type { Browser, BrowserContext, Locator, Page } from "playwright-core";

const NAMES = ["chromium", "chromium-browser", "google-chrome", "google-chrome-stable"];
const MAC_CHROME = "/Applications/Google Chrome.app/Contents/MacOS/Google Chrome";

/** Starts a headless Chromium. CHROMIUM is the path of one, or "npm" for the packaged one. */
export async function launchBrowser(): Promise<Browser> {
  return chromium.launch(await launchOptions());
}

/** Starts one that keeps its storage in a directory, as a user's does, rather than in memory. */
export async function launchProfile(dir: string): Promise<BrowserContext> {
  return chromium.launchPersistentContext(dir, await launchOptions());
}

async function launchOptions() {
  const choice = process.env.CHROMIUM || installed() || "npm";
  const executablePath = choice === "npm" ? await unpack() : choice;
  return { executablePath, args: ["--disable-gpu", "--disable-quic"] };
}

function installed(): string | undefined {
  const dirs = (process.env.PATH ?? "").split(delimiter);
  const paths = NAMES.flatMap((name) => dirs.map((dir) => join(dir, name)));
  return [...paths, MAC_CHROME].find((path) => existsSync(path));
}

/** Returns the path of the packaged Chromium, which is unpacked into the temporary directory once. */
export async function unpack(): Promise<string> {
  if (process.platform !== "linux" || process.arch !== "x64") {
    throw new Error("no Chromium was found: install one, or set CHROMIUM to its path");
  }
  // The package was made for AWS Lambda. Told that it is there, it also unpacks the libraries and
  // fonts that any bare server lacks, and points the environment at them.
  process.env.AWS_EXECUTION_ENV = "AWS_Lambda_nodejs22.x";
  if (!existsSync(join(tmpdir(), "chromium"))) await unpackAside();
  const { default: packaged } = await import("@sparticuz/chromium");
  return packaged.executablePath();
}

// The package writes its files in place, and takes one that exists to be complete. Suites run side by
// side, so each unpacks into a directory of its own, and then renames the files, the browser last.
async function unpackAside(): Promise<void> {
  const aside = mkdtempSync(join(tmpdir(), "unpacking-"));
  try {
    const program = 'import("@sparticuz/chromium").then((m) => m.default.executablePath())';
    await promisify(execFile)(process.execPath, ["-e", program], {
      cwd: dirname(fileURLToPath(import.meta.url)),
      env: { ...process.env, TMPDIR: aside },
    });
    // Its settings look for the fonts in /tmp, wherever they were unpacked, and with none the browser crashes at the first text.
    const settings = join(aside, "fonts", "fonts.conf");
    writeFileSync(settings, readFileSync(settings, "utf8").replaceAll(">/tmp/", `>${tmpdir()}/`));
    for (const name of [...readdirSync(aside).filter((n) => n !== "chromium"), "chromium"]) {
      try {
        renameSync(join(aside, name), join(tmpdir(), name));
      } catch (error) {
        if (!existsSync(join(tmpdir(), name))) throw error; // or else another suite was first
      }
    }
  } finally {
    rmSync(aside, { recursive: true, force: true });
  }
}
