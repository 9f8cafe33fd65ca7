// Sums without rounding. They do not depend on the order of their terms, so every device gets the same figure, and a term
// that is taken out again leaves no trace.

import { digitsOfKey, withPoint } from "../view/decimals.js";

export interface Sum {
  /** Takes a value as the index has it. With a sign of -1 it takes that out again. */
  add(value: never, sign: 1 | -1): void;
  total(): number | string;
}

/** A fraction is multiplied by 2 to this power until it is whole. */
const STEP_BITS = 32;
const STEP = 2 ** STEP_BITS;
/** A double holds every integer of so many digits. */
const SAFE_DIGITS = 15;

/** Its total is the double that is nearest to the true sum. */
export class NumberSum implements Sum {
  /** Of the whole terms, for as long as a double holds it exactly. */
  private whole = 0;
  /** Of the others, by how many steps made each whole. */
  private scaled?: bigint[];

  add(value: number, sign: 1 | -1): void {
    let term = value * sign;
    if (Number.isSafeInteger(term) && Number.isSafeInteger(this.whole + term)) {
      this.whole += term;
      return;
    }
    let steps = 0;
    for (; !Number.isInteger(term); steps++) term *= STEP;
    const scaled = (this.scaled ??= []);
    scaled[steps] = (scaled[steps] ?? 0n) + BigInt(term);
  }

  total(): number {
    const { whole, scaled } = this;
    if (!scaled) return whole;
    return nearest(combine(BigInt(whole), scaled, BigInt(STEP)), -STEP_BITS * (scaled.length - 1));
  }
}

/** Its total is a decimal with no needless zeros. */
export class DecimalSum implements Sum {
  /** Of the terms' digits, by how many of those follow the point. */
  private readonly scaled = [0n];

  add(key: string, sign: 1 | -1): void {
    const [digits, places] = digitsOfKey(key);
    // A short text is far quicker to parse as a number.
    const term = BigInt(digits.length <= SAFE_DIGITS ? +digits : digits);
    const before = this.scaled[places] ?? 0n;
    this.scaled[places] = sign > 0 ? before + term : before - term;
  }

  total(): string {
    let [sum, places] = [combine(0n, this.scaled, 10n), this.scaled.length - 1];
    for (; places > 0 && sum % 10n === 0n; places--) sum /= 10n;
    return withPoint(`${sum}`, places);
  }
}

/** Returns the sum in the units of the last of its parts. Each part's unit is `radix` times that of the next. */
function combine(whole: bigint, parts: bigint[], radix: bigint): bigint {
  let sum = whole + (parts[0] ?? 0n);
  for (let i = 1; i < parts.length; i++) sum = sum * radix + (parts[i] ?? 0n);
  return sum;
}

/** Returns the double that is nearest to `n` times 2 to the power of `exponent`. */
function nearest(n: bigint, exponent: number): number {
  if (n < 0n) return -nearest(-n, exponent);
  // Beyond 64 bits, all that matters to the rounding is whether any is set.
  const excess = Math.max(n.toString(2).length - 64, 0);
  const top = n >> BigInt(excess);
  const rounded = Number(top << BigInt(excess) === n ? top : top | 1n);
  // The whole power may be out of range although the result is not.
  const half = Math.trunc((exponent + excess) / 2);
  return rounded * 2 ** half * 2 ** (exponent + excess - half);
}
