// A user of either client, for the tests of forms. She is offline except while she syncs, and has one collection, jobs.
import { randomUUID } from "node:crypto";
import { fileURLToPath } from "node:url";
import { register } from "../../js/node_modules/tsx/dist/esm/api/index.mjs";
import { SPACE } from "./world.js";

const typeScript = register({ namespace: "forms" });
const { DeviceHost } = await typeScript.import("../harness/devices/host.ts", import.meta.url);
const GO_DEVICE = fileURLToPath(new URL("../../bin/lab-godevice", import.meta.url));

export const copyOf = (value) => JSON.parse(JSON.stringify(value));

/** Resolves with the code with which a client has refused a save, if it has. */
const refusalOf = (saving) =>
  saving.then(
    () => undefined,
    (error) => error.code ?? Promise.reject(error),
  );

async function sdkUser(world, version = 1) {
  const device = (await world.device(version)).off();
  return {
    read: (id) => device.s.jobs.get(id),
    save: (shown, values) => refusalOf(device.s.jobs.update(shown, values)),
    change: (id, how) => device.s.jobs.update(id, (job) => void how(job)),
    sync: () => device.sync().then(() => device.off()),
    relaunch: async (newer) => device.launch(newer && (await world.schema(newer))),
    rejected: () => device.db.rejected,
    conflicts: () => device.db.conflicts,
  };
}

async function goUser(world, version = 1) {
  if (!world.goHost) {
    world.goHost = new DeviceHost(GO_DEVICE);
    void world.ended.then(() => world.goHost.close());
  }
  const app = { user: randomUUID(), urls: [world.url], migrations: world.files, version };
  const call = (verb, more) => world.goHost.call({ do: verb, ...app, spaces: [SPACE], ...more });
  const save = (id, set, base) =>
    call("save", { space: SPACE, ops: [{ op: "update", collection: "jobs", id, set, base }] });
  const read = async (id) =>
    (await call("read", { collections: ["jobs"] }))[SPACE].jobs.find((job) => job.id === id);
  await call("open");
  await call("sync");
  return {
    read,
    save: (shown, values) => refusalOf(save(shown.id, values, shown)),
    async change(id, how) {
      const shown = await read(id);
      const job = copyOf(shown);
      how(job);
      const isChanged = ([name, value]) => JSON.stringify(value) !== JSON.stringify(shown[name]);
      await save(id, Object.fromEntries(Object.entries(job).filter(isChanged)));
    },
    sync: () => call("sync"),
    relaunch: (newer = app.version) => call("open", { version: (app.version = newer) }),
    rejected: async () =>
      (await call("rejected")).map(({ key, code }) => ({
        code,
        retry: () => call("retry", { key }),
        dismiss: () => call("dismiss", { key }),
      })),
    conflicts: async () =>
      (await call("conflicts")).map(() => ({
        dismiss: () => call("dismiss-conflict", { index: 0 }),
      })),
  };
}

/** By client, a function that starts a user. */
export const CLIENTS = { TypeScript: sdkUser, Go: goUser };

/** Returns the steps that create the jobs. The Go client saves a whole list only if its version shows that as an array. */
export function jobsWith(fields, client) {
  const all = Object.entries(fields);
  const lists = all.filter(([, type]) => client === "Go" && type.startsWith("{type: list"));
  return [
    `{create: jobs, fields: {${all.map(([name, type]) => `${name}: ${type}`).join(", ")}}}`,
    ...lists.map(([name]) => `{alter: jobs.${name}, type: array}`),
  ];
}

export async function settle(...users) {
  for (const user of [...users, ...users]) await user.sync();
}
