import { hashText } from "../base/hash.js";

/** Returns 64 bits that stand for a text. They are no protection against somebody who looks for two with the same. */
export function digestOf(text: string): string {
  let other = text.length;
  for (let i = 0; i < text.length; i++) {
    other = Math.imul(other ^ text.charCodeAt(i), 0x9e3779b1);
    other ^= other >>> 15;
  }
  return `${hashText(text)} ${other}`;
}
