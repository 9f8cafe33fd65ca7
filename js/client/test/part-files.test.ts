// The files of a token with a part, against a real node.

import { expect, test } from "vitest";
import { REPORTS, startDepot } from "./support/parts.js";

const refusal = { cause: { code: "not_arrived" } };

/** Ana is offline, and has a job with a drawing that she has never opened. */
async function start() {
  const { device } = await startDepot();
  const office = await device("office", "--write");
  const drawing = await office.db.files.add(new Blob(["The drawing"], { type: "text/plain" }));
  await office.jobs.create({ id: "first", title: "ana", photo: drawing });
  await office.db.files.uploaded();
  const ana = await device("ana", "--write-part");
  await ana.db.synced();
  ana.db.disconnect();
  const reassign = async () => {
    await office.jobs.update("first", { title: "cy" });
    await office.db.synced();
    ana.db.connect();
  };
  return { office, ana, drawing, reassign };
}

test("a reference that she copied to another space gets its file, though its job has left her since", async () => {
  const { office, ana, drawing, reassign } = await start();
  await ana.db.space(REPORTS).jobs.create({ title: "report", photo: drawing });
  await reassign();
  await ana.db.files.uploaded();
  await office.db.files.discard(drawing);
  expect(await (await office.db.files.get(drawing, { space: REPORTS })).text()).toBe("The drawing");
});

test("a reference that she has kept after its job left her gets no file", async () => {
  const { ana, drawing, reassign } = await start();
  await reassign();
  await ana.db.synced();
  await ana.jobs.create({ title: "ana", photo: drawing });
  await expect(ana.db.files.uploaded()).rejects.toMatchObject(refusal);
  await expect(ana.db.files.get(drawing, { timeoutMs: 0 })).rejects.toMatchObject(refusal);
});

test("a copied reference needs no upload if the space has the file, though she may no longer fetch it", async () => {
  const { ana, drawing, reassign } = await start();
  await ana.jobs.create({ title: "bo", photo: drawing });
  await reassign();
  await ana.db.files.uploaded();
  await expect(ana.db.files.get(drawing, { timeoutMs: 0 })).rejects.toMatchObject(refusal);

  await ana.jobs.create({ title: "bo", photo: `sha256:${"1".repeat(64)}:10:image/jpeg` });
  await expect(ana.db.files.uploaded()).rejects.toMatchObject(refusal);
});
