// An erasure must take its record's files, and no others, even if the edits are a moment old.

import assert from "node:assert/strict";
import { randomBytes } from "node:crypto";
import fs from "node:fs";
import { create, hasFile, publishRules, remove, story, update } from "../lib/story.js";
import { sha256, sleep } from "../lib/util.js";

const flags = ["--erase-within", "20s"];
const refOf = (bytes) => `sha256:${sha256(bytes)}:${bytes.length}:application/octet-stream`;
const stored = ({ dir }, bytes) =>
  fs.readdirSync(`${dir}/files`, { recursive: true }).filter((name) => {
    try {
      return fs.readFileSync(`${dir}/files/${name}`).includes(bytes.subarray(0, 100));
    } catch {
      return false; // A directory, or a file that the node has just deleted.
    }
  });

/** Each case has two spaces and a file of its own. It returns the space that must keep the file, if any. */
const CASES = {
  async "another record has just named it"({ edit, put, erase, A, ref }) {
    await put(A);
    await edit(A, create("x", { photo: ref }), create("y"));
    await edit(A, update("y", { photo: ref }));
    await erase(A, "x");
    return A;
  },
  async "a deleted record names it"({ edit, put, erase, A, ref }) {
    await put(A);
    await edit(
      A,
      create("x", { photo: ref }),
      create("y", { steps: [{ scan: ref }] }),
      remove("y"),
    );
    await erase(A, "x");
    return A;
  },
  async "both records that name it are erased"({ edit, put, erase, A, ref }) {
    await put(A);
    await edit(A, create("x", { photo: ref }), create("y", { photo: ref }));
    await Promise.all([erase(A, "x"), erase(A, "y")]);
  },
  async "a late edit to an erased record names another record's file"({
    edit,
    put,
    erase,
    A,
    ref,
  }) {
    await put(A);
    await edit(A, create("x"), create("y", { photo: ref }));
    await erase(A, "x");
    await edit(A, update("x", { photo: ref }));
    return A;
  },
  async "the same, before the file is uploaded"({ edit, put, erase, A, ref }) {
    await edit(A, create("x"), create("y", { photo: ref }));
    await erase(A, "x");
    await edit(A, update("x", { photo: ref }));
    await put(A);
    return A;
  },
  async "the same, before the other record names it"({ edit, put, erase, A, ref }) {
    await edit(A, create("x"), create("y"));
    await erase(A, "x");
    await edit(A, update("x", { photo: ref }));
    await edit(A, update("y", { photo: ref }));
    await put(A);
    return A;
  },
  async "it is uploaded after the erasure"({ edit, put, erase, A, ref }) {
    await edit(A, create("x", { photo: ref }));
    await erase(A, "x");
    await put(A);
  },
  async "it is uploaded before a late edit names it"({ edit, put, erase, A, ref }) {
    await edit(A, create("x"));
    await erase(A, "x");
    await put(A);
    await edit(A, update("x", { photo: ref }));
  },
  async "it is uploaded after a late edit names it"({ edit, put, erase, A, ref }) {
    await edit(A, create("x"));
    await erase(A, "x");
    await edit(A, update("x", { photo: ref }));
    await put(A);
  },
  async "half of it is uploaded"({ edit, clerk, erase, A, ref, bytes }) {
    await edit(A, create("x", { photo: ref }));
    await clerk.ok(
      `/v1/spaces/${A}/files/${sha256(bytes)}/upload?size=${bytes.length}&offset=0`,
      bytes.subarray(0, 5000),
    );
    await erase(A, "x");
  },
  async "it is uploaded to the old space after a move and the erasure"({
    edit,
    put,
    move,
    erase,
    A,
    B,
    ref,
  }) {
    await edit(A, create("x", { photo: ref }));
    await move(A, "x", B);
    await erase(B, "x");
    await put(A);
  },
  async "a late edit to the old space names it"({ edit, put, move, erase, A, B, ref }) {
    await edit(A, create("x"));
    await move(A, "x", B);
    await edit(A, update("x", { photo: ref }));
    await put(A);
    await edit(B, update("x", { photo: null }));
    await erase(B, "x");
  },
  async "a record that shares it has moved away, before the upload"({
    edit,
    put,
    move,
    erase,
    A,
    B,
    ref,
  }) {
    await edit(A, create("x", { photo: ref }), create("y", { photo: ref }));
    await move(A, "y", B);
    await erase(A, "x");
    await put(A);
    return B;
  },
  async "a record that shares it has just moved away"({ edit, put, move, erase, A, B, ref }) {
    await put(A);
    await edit(A, create("x", { photo: ref }), create("y", { photo: ref }));
    await move(A, "y", B);
    await erase(A, "x");
    return B;
  },
  async "a record that has it moves in after the erasure"({ edit, put, move, erase, A, B, ref }) {
    await Promise.all([put(A), put(B)]);
    await edit(A, create("x", { photo: ref }));
    await edit(B, create("y", { photo: ref }));
    await erase(A, "x");
    await move(B, "y", A);
    return A;
  },
  async "a refused edit to another record names it"({ edit, put, erase, A, ref }) {
    await put(A);
    await edit(A, create("x", { photo: ref }), create("y"));
    await edit(A, update("y", { title: "breach", photo: ref }));
    await erase(A, "x");
    return A;
  },
  async "an invalid edit gave it to the record"({ edit, put, erase, A, ref }) {
    await put(A);
    await edit(A, create("x"));
    await edit(A, update("x", { gauge: "invalid", photo: ref }));
    await erase(A, "x");
  },
  async "a rejected step gave it to the record"({ clerk, edit, put, erase, A, ref }) {
    await put(A);
    await edit(A, create("x"), remove("x"));
    await clerk.edit(A, 3, {
      op: "create",
      collection: "steps",
      id: "s",
      set: { ticket_id: "x", scan: ref },
    });
    await erase(A, "x");
  },
  async "a refused create gave it to the record"({ edit, put, erase, A, ref }) {
    await put(A);
    await edit(A, create("x", { title: "breach", photo: ref }));
    await edit(A, create("x"));
    await erase(A, "x");
  },
  async "a step that has it was given to the record"({ clerk, edit, put, erase, A, ref }) {
    await put(A);
    await edit(A, create("x"), create("y", { steps: [{ id: "s", scan: ref }] }));
    await clerk.edit(A, 3, {
      op: "update",
      collection: "steps",
      id: "s",
      set: { ticket_id: "x", scan: null },
    });
    await erase(A, "x");
  },
};

story(
  "P16, P18: which files an erasure takes, though every node is killed just after",
  { size: 3, flags },
  async (s) => {
    await publishRules(s.cluster, { valid: 'title != "breach"' });
    const results = await Promise.all(
      Object.entries(CASES).map(async ([name, run], i) => {
        const [A, B, bytes] = [`a${i}:crew`, `b${i}:crew`, randomBytes(10_000)];
        const [clerk, ref] = [s.cluster.caller(`clerk${i}`, [A, B]), refOf(bytes)];
        const edit = (space, ...ops) => clerk.edit(space, 1, ...ops);
        const put = (space) =>
          clerk.call(`/v1/spaces/${space}/files/${sha256(bytes)}/upload`, bytes);
        const erase = (space, id) => s.admin.ok(`${s.path(space, id)}/erase?version=2`, {});
        const keeper = await run({ clerk, edit, put, erase, move: s.move, A, B, ref, bytes });
        return { name, keeper, ref, bytes };
      }),
    );
    await Promise.all(s.cluster.nodes.map((node) => node.stop()));
    s.cluster.nodes.forEach((node) => s.cluster.start(node));
    await s.cluster.ready();
    await sleep(45_000);
    const wrong = [];
    for (const { name, keeper, ref, bytes } of results) {
      if (keeper && !(await hasFile(s.admin, keeper, ref, 2))) wrong.push(`lost, when ${name}`);
      if (!keeper && stored(s.cluster, bytes).length > 0) wrong.push(`left, when ${name}`);
    }
    assert.deepEqual(wrong, []);
  },
);
