import { createHash } from "node:crypto";

/** Seeded random choices. Generators with different names are independent. */
export class Random {
  private block = Buffer.alloc(0);
  private blocks = 0;

  constructor(private readonly name: string) {}

  /** Returns a number from 0 up to, but not including, 1. */
  fraction(): number {
    if (this.block.length === 0) {
      this.block = createHash("sha512").update(`${this.name}/${this.blocks++}`).digest();
    }
    const bits = this.block.readUInt32LE();
    this.block = this.block.subarray(4);
    return bits / 2 ** 32;
  }

  below(limit: number): number {
    return Math.floor(this.fraction() * limit);
  }

  chance(probability: number): boolean {
    return this.fraction() < probability;
  }

  pick<T>(choices: readonly T[]): T {
    return choices[this.below(choices.length)];
  }

  weighted<T>(choices: readonly T[], weight: (choice: T) => number): T {
    let left = this.fraction() * choices.reduce((sum, choice) => sum + weight(choice), 0);
    return choices.find((choice) => (left -= weight(choice)) < 0) ?? choices[0];
  }

  shuffle<T>(items: readonly T[]): T[] {
    const rest = [...items];
    return items.map(() => rest.splice(this.below(rest.length), 1)[0]);
  }
}
