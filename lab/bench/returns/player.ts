// Plays one shape in a process of its own, so that the SDK's code is cold, as it is in an app.

import { once } from "node:events";
import fs from "node:fs";
import { Session } from "node:inspector/promises";
import { setTimeout as sleep } from "node:timers/promises";
import { SHAPES } from "./shapes.ts";
import { Story, type Play } from "./story.ts";

export interface Timing {
  ms: number;
  deviceMs: number;
  /** The longest stall of the app's thread. */
  blockMs: number;
  writingMs: number;
}

/** What this process tells its parent, in this order. It waits for an answer to each. */
export type Progress =
  | { stage: "began" }
  | { stage: "ended"; timing: Timing }
  | { stage: "checked"; wrong: string[] };

const play: Play = JSON.parse(process.argv[2]);

async function tell(progress: Progress): Promise<void> {
  process.send!(progress);
  await once(process, "message");
}

/** Profiles the nodes for a while, and this process until the result is called. */
async function profile({ dir, nodeSeconds }: NonNullable<Play["profiles"]>) {
  const headers = { authorization: `Bearer ${play.access.admin}` };
  const nodes = (nodeSeconds ? play.access.urls : []).map(async (url, i) => {
    const answer = await fetch(
      `${url}/debug/pprof/profile?seconds=${nodeSeconds}`,
      { headers },
    );
    fs.writeFileSync(
      `${dir}/${play.shape}.${i}.pprof`,
      Buffer.from(await answer.arrayBuffer()),
    );
  });
  const session = new Session();
  session.connect();
  await session.post("Profiler.enable");
  await session.post("Profiler.start");
  return async () => {
    const { profile } = await session.post("Profiler.stop");
    fs.writeFileSync(
      `${dir}/${play.shape}.cpuprofile`,
      JSON.stringify(profile),
    );
    await Promise.all(nodes);
  };
}

async function time(work: () => Promise<unknown>): Promise<void> {
  await sleep(300);
  const endProfiles = play.profiles && (await profile(play.profiles));
  await tell({ stage: "began" });
  const [cpu, began] = [process.cpuUsage(), performance.now()];
  let [lastTick, blockMs] = [began, 0];
  const tick = () => {
    const now = performance.now();
    [lastTick, blockMs] = [now, Math.max(blockMs, now - lastTick)];
  };
  const ticker = setInterval(tick, 5);
  await work();
  tick();
  clearInterval(ticker);
  const { user, system } = process.cpuUsage(cpu);
  const [ms, deviceMs] = [lastTick - began, (user + system) / 1000];
  await tell({
    stage: "ended",
    timing: { ms, deviceMs, blockMs, writingMs: story.writingMs },
  });
  await endProfiles?.();
}

process.on("disconnect", () => process.exit(2));
const story = new Story(play, time);
await SHAPES.find((shape) => shape.name === play.shape)!.play(story);
await tell({ stage: "checked", wrong: story.wrong.slice(0, 3) });
process.exit(0);
