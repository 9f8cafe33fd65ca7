/** The letters that Unicode does not take apart, and what people type for them. */
const SPECIAL = "ßæœþøđðłħıς";
const TYPED = "ss ae oe th o d d l h i σ".split(" ");

/** Returns text in lower case, with straight apostrophes and no accents. It does not depend on the device's language. */
export function plainLetters(text: string): string {
  if (!/[^ -~]/.test(text)) return text.toLowerCase();
  return text
    .normalize("NFKD")
    .toLowerCase()
    .replace(/[\u0300-\u036f]/g, "")
    .replace(/[\u02bc\u2018\u2019]/g, "'")
    .replace(/[^ -~]/g, (letter) => TYPED[SPECIAL.indexOf(letter)] ?? letter);
}
