// Three real nodes with auth on, holding a little of Fernhollow, and a browser to look at them.

import { mkdtempSync, rmSync } from "node:fs";
import { tmpdir } from "node:os";
import { join } from "node:path";
import { launchBrowser, type Page } from "@shapeshift-sync/browser";
import { open } from "../../client/src/index.js";
import { memory } from "../../client/src/storage/memory.js";
import { shapeshift, startCluster } from "../../client/test/support/cluster.js";
import { fernhollow, MIGRATIONS } from "../../client/test/support/schemas.js";

export const SPACE = "north:crew-12";
export const RECORD = "foss-bank-7";

/** How long the browser waits for something to appear, on a busy two-core machine. */
const PATIENCE_MS = 60_000;

const WINDOW = { width: 1440, height: 900 };

export type Stage = Awaited<ReturnType<typeof setStage>>;

export async function setStage() {
  const dir = mkdtempSync(join(tmpdir(), "shapeshift-console-"));
  const key = join(dir, "key");
  await shapeshift("token", "keygen", key);
  const sign = (subject: string, ...grant: string[]) =>
    shapeshift("token", "--key", key, "--subject", subject, ...grant);
  const [cluster, browser, admin] = await Promise.all([
    startCluster("--nodes", "3", "--auth-key", key, "--migrations", MIGRATIONS),
    launchBrowser(),
    sign("ops", "--admin"),
  ]);
  const page = await browser.newPage({
    viewport: WINDOW,
    deviceScaleFactor: process.env.SCREENSHOTS ? 1.5 : 1,
  });
  page.setDefaultTimeout(PATIENCE_MS);
  const devices: { close(): Promise<void> }[] = [];
  const sent = new Map<string, number>();

  async function api(path: string, body?: object, token = admin) {
    const response = await fetch(`${cluster.url}/v1/${path}`, {
      headers: { Authorization: `Bearer ${token}` },
      ...(body && { method: "POST", body: JSON.stringify(body) }),
    });
    if (!response.ok) throw new Error(await response.text());
    return response.json();
  }

  return {
    cluster,
    page,
    admin,
    api,
    sign,
    complaints: complaintsOf(page),
    /** Sends one op as a writer who has seen the log up to `seen`, or else all of it. */
    async write(writer: string, version: number, op: object, seen?: number) {
      const seq = (sent.get(writer) ?? 0) + 1;
      sent.set(writer, seq);
      seen ??= (await api(`spaces/${SPACE}/log`)).head;
      const edit = { seq, seen: String(seen), ops: [{ collection: "inspections", ...op }] };
      await api(
        `spaces/${SPACE}/edits`,
        { version, writer, edits: [edit] },
        await sign(writer, "--write", SPACE),
      );
    },
    /** Connects a real device, which makes one edit. */
    async device(subject: string, version: number, title: string) {
      const token = await sign(subject, "--write", SPACE);
      const db = await open({
        url: cluster.url,
        token: () => token,
        schema: fernhollow(version),
        storage: memory(),
        spaces: [SPACE],
      });
      devices.push(db);
      const create = async () => (await db.space(SPACE).inspections.create({ title })).verdict;
      await create();
      return { create, db };
    },
    picture: (name: string, height?: number) => picture(page, name, height),
    async strike() {
      await Promise.all([browser.close(), ...devices.map((device) => device.close())]);
      await cluster.stop();
      rmSync(dir, { recursive: true });
    },
  };
}

/** With SCREENSHOTS set to a folder, saves a picture of the page there. */
export async function picture(page: Page, name: string, height = WINDOW.height) {
  if (!process.env.SCREENSHOTS) return;
  await page.setViewportSize({ ...WINDOW, height });
  await page.locator(".spinner").first().waitFor({ state: "hidden" });
  await page.evaluate(() => document.querySelectorAll(".toast").forEach((toast) => toast.remove()));
  await page.screenshot({ path: join(process.env.SCREENSHOTS, `console-${name}.png`) });
}

/** Collects the page's uncaught errors, and all that its security policy had to stop. */
export function complaintsOf(page: Page): string[] {
  const complaints: string[] = [];
  page.on("pageerror", (error) => complaints.push(error.message));
  page.on("console", (message) => {
    const refusedRequest = message.text().startsWith("Failed to load resource");
    if (message.type() === "error" && !refusedRequest) complaints.push(message.text());
  });
  return complaints;
}

/** A crew's work before version 6, with one conflict, one rejection and one bad location. */
export async function workADay({ write, device }: Stage) {
  const update = (set: object) => ({ op: "update", id: RECORD, set });
  await write("ana", 1, {
    op: "create",
    id: RECORD,
    set: {
      title: "Foss Bank pump 7",
      address: "4 Mill Lane, York, YO1 7HH",
      status: "wip",
      inspector: "Ana",
      pressure_psi: 60,
      depth_cm: 120,
      location: "53.96,-1.08",
      fax: "01904 496 012",
    },
  });
  await write("cleo", 5, update({ inspectors: ["Ana", "Cleo"], status: "escalated" }));
  await write("ben", 3, update({ notes: "Weep at the flange", priority: 1 }));
  await write("ana", 1, update({ address: "9 Foss Bank, York, YO31 7PL", notes: "Resealed" }), 1);
  await write("ana", 1, {
    op: "create",
    id: "kirkgate-9",
    set: { title: "Kirkgate valve 9", depth_cm: 85, location: "by the old oak" },
  });
  await write("ben", 3, {
    op: "create",
    id: "standedge-2",
    set: { title: "Standedge main", depth_cm: 240, location: "53.59,-1.96" },
  });
  await write("ben", 3, update({ priority: "urgent" }));
  await Promise.all([
    device("dev", 1, "Hydrant 12"),
    device("eli", 1, "Hydrant 31"),
    device("fay", 3, "Meter 4"),
  ]);
}
