// What a device holds so as not to be sent it: the starts of frames that are coming in parts, and the
// runs that it has pushed. Both outlive a connection, but not the launch.

import { ProtocolError, Writer } from "../wire/codec.js";
import { fits } from "../wire/encode.js";
import { MAX_HOLDINGS, MAX_KEPT, MAX_SERVER_FRAME_BYTES } from "../wire/frames.js";
import type { Begin, Change, DeviceFrame, Echo, Run, Welcome } from "../wire/frames.js";

/** How many runs are listed on a brief connection, where the list could crowd out all else. */
const BRIEF_KEPT = 8;
/** The same for unfinished frames. The older ones will most likely never be sent again. */
const BRIEF_HOLDINGS = 2;

interface Unfinished {
  name: string;
  size: number;
  data: Writer;
  /** This connection has added to it. */
  wanted: boolean;
}

export class Inbox {
  /** By name, with the most recent last. */
  private readonly unfinished = new Map<string, Unfinished>();
  private current?: Unfinished;
  /** By digest. `through` is from the run's outcome. */
  private readonly kept = new Map<number, { run: Run; through?: number }>();

  /** How many bytes the frame that is coming in parts still lacks. */
  get lacking(): number {
    return this.current ? this.current.size - this.current.data.size : 0;
  }

  /** Forgets the last connection, and returns the frames that tell the next what the device has. */
  reconnect(brief = false): DeviceFrame[] {
    this.current = undefined;
    for (const frame of this.unfinished.values()) frame.wanted = false;
    const frames = [...this.unfinished.values()]
      .slice(brief ? -BRIEF_HOLDINGS : 0)
      .map(({ name, data }): DeviceFrame => ({ kind: "holding", name, bytes: data.size }));
    const digests = [...this.kept.keys()].slice(0, brief ? BRIEF_KEPT : MAX_KEPT);
    return digests.length > 0 ? [...frames, { kind: "kept", digests }] : frames;
  }

  /** Lets go of what earlier connections left unfinished, once the server owes the device nothing. */
  settled(): void {
    for (const [name, { wanted }] of this.unfinished) if (!wanted) this.unfinished.delete(name);
  }

  /** Starts or continues a frame in parts. Like `part`, it returns the frame if it is now whole. */
  begin({ name, size, offset }: Begin): Uint8Array | undefined {
    const known = offset > 0 ? this.unfinished.get(name) : undefined;
    const frame = known ?? { name, size, data: new Writer(), wanted: true };
    this.unfinished.delete(name);
    if (size > MAX_SERVER_FRAME_BYTES || size !== frame.size || offset !== frame.data.size) {
      throw new ProtocolError("a frame is not continued from what the device holds");
    }
    const [oldest] = this.unfinished.keys();
    if (this.unfinished.size === MAX_HOLDINGS) this.unfinished.delete(oldest);
    frame.wanted = true;
    this.unfinished.set(name, (this.current = frame));
    return this.part(new Uint8Array());
  }

  part(data: Uint8Array): Uint8Array | undefined {
    const frame = this.current;
    if (!frame || data.length > this.lacking) throw new ProtocolError("a part belongs to no frame");
    if (frame.data.raw(data).size < frame.size) return undefined;
    this.current = undefined;
    this.unfinished.delete(frame.name);
    const whole = frame.data.finish();
    if (fits(frame.name, whole)) return whole;
    throw new ProtocolError("the parts of a frame do not have its checksum");
  }

  /** Holds on to a run that is being pushed, until its echo comes or its feed has passed it. */
  keep(run: Run, digest: number): void {
    if (!this.kept.has(digest)) this.kept.set(digest, { run });
  }

  /** This goes too for any run with the same edits, which the device cut differently before. */
  decided({ space, writer, seq, edits }: Run, through: number): void {
    for (const kept of this.kept.values()) {
      const { run } = kept;
      const covered = run.seq + run.edits.length <= seq + edits.length;
      if (run.space === space && run.writer === writer && covered) kept.through ??= through;
    }
  }

  /** Lets go of the decided runs that no feed can bring, given how far each has got. */
  reached(cursorOf: (space: string) => number): void {
    for (const [digest, { run, through }] of this.kept) {
      if (through !== undefined && through <= cursorOf(run.space)) this.kept.delete(digest);
    }
  }

  /** Returns the change that an echo stands for, if the run is kept. */
  echoed(
    { digest, ...echo }: Echo,
    { subject, epoch }: Pick<Welcome, "subject" | "epoch">,
    author: string,
  ): Change | undefined {
    const run = this.kept.get(digest)?.run;
    if (run?.space !== echo.space) return undefined;
    this.kept.delete(digest);
    const { writer, seq, version, edits } = run;
    return {
      ...echo,
      kind: "change",
      skipped: 0,
      epoch,
      subject,
      author,
      writer,
      seq,
      version,
      edits,
      via: "",
    };
  }
}
