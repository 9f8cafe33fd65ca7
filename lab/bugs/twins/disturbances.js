// The ways in which a story's edits may come late, or come again.
import fs from "node:fs";
import { join } from "node:path";
import { IncrementingUser, OldUser } from "./users.js";

/** A built checkout of release 0.1, without which the upgrade is not played. */
const OLD = process.env.SHAPESHIFT_OLD;
const BROKEN_RULE = {
  name: "gate",
  collection: "jobs",
  on: "update",
  fields: ["gate"],
  allow: "1 / (after.gate - after.gate) > 0",
};

export const each = (all, work) => Promise.all(all.map(work));
const begin = (all) => each(all, (play) => play.start().then(() => play.take(play.story.before)));

async function stopNode(w) {
  w.node.kill();
  await w.ended;
  return join(w.dir, "cluster");
}

/**
 * Release 0.1 merged by other rules, so no edits race there. One user delivers half of her edits before the upgrade and makes the rest
 * after it. The others then deliver the queues that they had made before it.
 */
async function upgrade(w, all, isOn) {
  if (isOn) {
    fs.rmSync(await stopNode(w), { recursive: true });
    await w.serve(join((w.release = OLD), "bin/shapeshift"), "--migrations", w.files);
  }
  const halfOf = (play, half) => play.editsOf(play.story.order[0]).filter((_, i) => i % 2 === half);
  await each(all, async (play) => {
    const [first, ...others] = play.story.order;
    await play.start(isOn ? OldUser : IncrementingUser);
    for (const step of play.story.before)
      await play.take([step]).then(() => play.sync([play.users[step.user], ...play.users]));
    await play.take([...halfOf(play, 0), ...others.flatMap((user) => play.editsOf(user))]);
    await play.users[first].sync();
  });
  if (isOn) {
    const cluster = await stopNode(w);
    w.run(
      "upgrade",
      join(
        cluster,
        fs.readdirSync(cluster).find((name) => name.startsWith("node")),
      ),
    );
    await w.serve();
  }
  await each(all, async (play) => {
    play.users = await each(play.users, (user) => user.upgraded());
    await play.users[play.story.order[0]].sync();
    await play.take(halfOf(play, 1));
    await play.sync(play.story.order.map((i) => play.users[i]));
    await play.settle();
  });
}

/** Each plays the beginning and the middle of some stories, with its disturbance or without. */
export const DISTURBANCES = {
  async moves(w, all, isOn) {
    await begin(all);
    await each(all, async (play) => {
      for (const step of play.story.during) {
        await play.take([step]);
        if (isOn && step.n % 3 === 0) await play.move();
      }
    });
  },

  async "a restore"(w, all, isOn) {
    await begin(all);
    if (isOn) w.backup();
    await each(all, (play) => play.take(play.story.during).then(() => play.settle()));
    const note = async (play) => play.around.push(await play.state());
    await each(all, note);
    if (isOn) await w.restore();
    await each(all, async (play) => {
      await each(play.users, (user) => user.relaunch());
      await play.sync(play.story.order.map((i) => play.users[i]));
      await play.released();
      await play.settle();
      await note(play);
    });
  },

  async "a hold"(w, all, isOn) {
    await begin(all);
    await each(all, (play) => play.settle());
    if (isOn) w.publishRules(1, BROKEN_RULE);
    await each(all, (play) => play.takeUnheard());
    if (isOn) w.publishRules(1);
    await each(all, (play) => play.released().then(() => play.settle()));
  },

  async "a spell without access"(w, all, isOn) {
    await begin(all);
    await each(all, (play) =>
      play.takeUnheard(async (user, i) => {
        for (const token of isOn ? [w.readers[i], w.writers[i]] : []) {
          await user.setToken(token);
          await user.sync();
        }
      }),
    );
  },

  async "lost answers"(w, all, isOn) {
    await begin(all);
    await each(all, async (play) => {
      await play.settle();
      const hangUps = isOn ? await each(play.users, (user) => user.deafen()) : [];
      await play.takeUnheard((_, i) => play.read("rejections").then(hangUps[i]));
    });
  },

  "the upgrade from release 0.1": OLD && upgrade,
};
