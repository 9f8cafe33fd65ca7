import { memory } from "../../src/storage/memory.js";
import { launch } from "./device.js";
import { page, scripted } from "./script.js";

/** A device that is level with a space of one inspection, "a", and has an edit in flight. */
export async function editing(version = 1) {
  const [server, storage] = [scripted(), memory()];
  const device = await launch(version, { storage, ...server.options });
  const line = await server.accept();
  await line.welcome();
  await line.say(page({ a: "Old" }, { cursor: 1 }));
  await line.level(1);
  const titles: unknown[] = [];
  device.inspections.watchOne("a", (record) => titles.push(record?.title));
  const edit = await device.inspections.update("a", { title: "New" });
  return { ...device, server, storage, line, edit, titles, run: line.runs[0] };
}
