// The frames that a device sends, as bytes.

import { writeEdits } from "./batch.js";
import { Writer } from "./codec.js";
import { TALLIES, type DeviceFrame, type Run } from "./frames.js";
import { writeAddress } from "./names.js";
import { checksum } from "./pages.js";

export const DEVICE_KINDS = {
  hello: 1,
  follow: 2,
  leave: 3,
  push: 4,
  token: 5,
  sync: 6,
  rewind: 7,
  drop: 8,
  kept: 9,
  cursor: 10,
  brief: 11,
  report: 12,
  questions: 13,
  ping: 32,
  pong: 33,
  begin: 34,
  part: 35,
  holding: 36,
  erased: 37,
};

/**
 * Names a frame for its upload, with one character for each byte: the checksums of its thirds, and then its own.
 * The name is only compared with those of this device's other uploads, so it need not stand up to an attacker.
 */
export function nameOf(frame: Uint8Array): string {
  const third = Math.ceil(frame.length / 3);
  const thirds = [0, 1, 2].map((i) => frame.subarray(i * third, (i + 1) * third));
  return [...thirds, frame].map(checksumText).join("");
}

/** Reports whether a frame has the checksum that a name ends with. */
export const fits = (name: string, frame: Uint8Array) => name.endsWith(checksumText(frame));

function checksumText(bytes: Uint8Array): string {
  const sum = checksum(bytes);
  return String.fromCharCode(...[0, 8, 16, 24].map((shift) => (sum >>> shift) & 255));
}

/** Returns a Push, and the digest by which an echo would name each of its runs. */
export function encodePush(runs: readonly Run[]) {
  const fields = new Writer().number(runs.length);
  const digests = runs.map((run) => writeRun(fields, run));
  return { frame: new Writer().number(DEVICE_KINDS.push).bytes(fields.finish()).finish(), digests };
}

/** Returns one WebSocket message. */
export function encodeFrames(frames: readonly DeviceFrame[]): Uint8Array {
  const message = new Writer();
  for (const frame of frames) {
    message.number(DEVICE_KINDS[frame.kind]).bytes(writeFields(new Writer(), frame).finish());
  }
  return message.finish();
}

function writeFields(w: Writer, f: DeviceFrame): Writer {
  switch (f.kind) {
    case "hello":
      w.number(f.protocol).text(f.token).text(f.author).number(f.version).text(f.fingerprint);
      w.number(f.level).number(f.cluster).number(f.epoch).number(f.revision).text(f.home);
      w.number(f.digest ?? 0)
        .flag(f.subject !== undefined)
        .text(f.subject ?? "");
      return w.text(f.sdk).number(f.can ?? 0);
    case "follow":
      w.text(f.space).number(f.cursor).opaque(f.resume).flag(f.tail);
      w.number(f.time ?? 0);
      return f.replaces ? w.flag(true) : w;
    case "cursor":
      return w.text(f.space).number(f.position).number(f.time);
    case "leave":
      return w.text(f.space);
    case "push":
      return w.list(f.runs, writeRun);
    case "token":
      return w.text(f.token);
    case "sync":
      return w.number(f.id).list(f.spaces ?? [], (_, space) => w.text(space));
    case "brief":
      return w.flag(f.ticket);
    case "report":
      w.flag(f.synced).number(f.took);
      for (const name of TALLIES) w.number(f[name].count).number(f[name].age);
      return w;
    case "drop":
      return w.opaque(f.name);
    case "kept":
      return w.list(f.digests, (_, digest) => w.number(digest));
    case "rewind":
    case "ping":
      return w;
    case "pong":
      return w.number(f.at);
    case "begin":
      return w
        .opaque(f.name)
        .number(f.size)
        .number(f.offset)
        .number(f.holder ?? 0);
    case "part":
      return w.raw(f.data);
    case "holding":
      return w.opaque(f.name).number(f.bytes);
    case "questions":
      return w.list(f.questions, writeFields);
    case "erased":
      return w
        .number(f.id)
        .text(f.space)
        .list(f.records, writeAddress)
        .number(f.last ?? 0);
  }
}

/** Returns the run's digest: the checksum of all but its fingerprint, and the end of writer + seq. */
export function writeRun(w: Writer, run: Run): number {
  const head = new Writer().text(run.space).number(run.writer).number(run.seq).number(run.version);
  const edits = writeEdits(new Writer(), run.edits).finish();
  w.raw(head.finish()).text(run.fingerprint).raw(edits);
  const numbers = ((run.writer & 0xffff) + (run.seq & 0xffff)) & 0xffff;
  return checksum(head.raw(edits).finish()) * 2 ** 16 + numbers;
}
