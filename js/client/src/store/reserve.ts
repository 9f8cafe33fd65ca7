// Room that is kept free, so that a full storage can still record verdicts, and delete things.
//
// It is held as a part among the files, and not as a row. A browser that is over its quota commits only
// transactions that write nothing, and to delete a row is also to write the revision.

import { randomBytes } from "../base/platform.js";
import { RESERVE_PART as PART, type FileParts, type Tabs } from "../storage/storage.js";

const MARK = "reserve is held";
const RESERVE_BYTES = 1 << 20;
const LEAST_RESERVE_BYTES = 128 << 10;
const RELEASED = "reserve released";

export class Reserve {
  /** As far as this tab has heard. */
  private held = false;
  private refused = false;
  /** It was there when the storage was opened, and has not been released since. */
  private wasFound = false;

  constructor(
    private readonly parts: FileParts | undefined,
    private readonly tabs: Tabs,
  ) {
    tabs.listen((message) => {
      if ((message as { type: string }).type === RELEASED) this.held = this.wasFound = false;
    });
  }

  /** A storage with no place for files has no reserve to miss. */
  get missing(): boolean {
    return !!this.parts && !this.held;
  }

  /** Reports whether the storage may be down to the last of its room. */
  get isSpent(): boolean {
    return this.missing && !this.wasFound;
  }

  async look(): Promise<void> {
    this.wasFound = !!(await this.parts?.get(MARK).catch(() => {}));
  }

  /**
   * Fails if there is no room for it. A browser may be slow to free what has been deleted. So a device that is
   * `idle`, with nothing waiting to be sent, makes do with less on the second try, until its next launch.
   */
  async hold(idle: boolean): Promise<void> {
    const { parts } = this;
    if (!parts || this.held) return;
    try {
      // The mark is there because the part itself is slow to read.
      if (!(await parts.get(MARK))) {
        await parts.put(PART, noise(RESERVE_BYTES));
        await parts.put(MARK, Uint8Array.of(1));
      }
    } catch (error) {
      const isSecondTry = this.refused;
      this.refused = true;
      if (!idle || !isSecondTry) throw error;
      await parts.put(PART, noise(LEAST_RESERVE_BYTES));
    }
    this.held = true;
    this.refused = false;
  }

  async release(): Promise<void> {
    if (!this.parts) return;
    this.held = this.wasFound = false;
    for (const key of [MARK, PART]) await this.parts.put(key, undefined);
    this.tabs.post({ type: RELEASED });
  }
}

/** A browser compresses what it stores. This is xorshift, since some engines give few random bytes at a time. */
function noise(bytes: number): Uint8Array {
  const words = new Int32Array(bytes / 4);
  for (let i = 0, x = new Int32Array(randomBytes(4).buffer)[0] | 1; i < words.length; i++) {
    x ^= x << 13;
    x ^= x >>> 17;
    words[i] = x ^= x << 5;
  }
  return new Uint8Array(words.buffer);
}
