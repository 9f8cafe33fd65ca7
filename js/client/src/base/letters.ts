/** The letters that Unicode does not take apart, and what people type for them. */
const SPECIAL = "ßæœþøđðłħıς";
const TYPED = "ss ae oe th o d d l h i σ".split(" ");

/** Returns text in lower case and without accents. It does not depend on the device's language. */
export function plainLetters(text: string): string {
  if (!/[^ -~]/.test(text)) return text.toLowerCase();
  return text
    .normalize("NFKD")
    .toLowerCase()
    .replace(/[\u0300-\u036f]/g, "")
    .replace(/[^ -~]/g, (letter) => TYPED[SPECIAL.indexOf(letter)] ?? letter);
}
