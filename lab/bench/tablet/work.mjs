// The records and the edits. A record has about 500 bytes and a random id. The device and its crew change different
// fields, so there is one right answer.

import { options, times } from "./settings.mjs";

let state = 7;

export const seed = (value) => void (state = value);

export const random = (n) => {
  let x = (state = (state + 0x9e3779b9) | 0);
  x = Math.imul(x ^ (x >>> 16), 0x21f0aaad);
  x = Math.imul(x ^ (x >>> 15), 0x735a2d97);
  return ((x ^ (x >>> 15)) >>> 0) % n;
};
const WORDS = times(6000, () =>
  times(
    3 + random(7),
    () => "eeetttaaooiinnsshrdlcumwfgypbvk"[random(31)],
  ).join(""),
);

export const words = (n) =>
  times(n, () => WORDS[random(1 + random(6000))]).join(" ");
const name = () =>
  times(2, () =>
    random(36 ** 6)
      .toString(36)
      .padStart(6, "0"),
  ).join("");

const heading = () => ({
  title: `Valve ${name()}`,
  status: ["open", "done"][random(2)],
});
/** With this option the device changes titles too, by which its page is sorted, and the crew only the status. */
const setsTitles = options.edits === "queried";

export const crewEdit = () =>
  setsTitles ? { status: heading().status } : heading();

export const inspection = (i) => ({
  id: name() + i.toString(36),
  ...heading(),
  street: `${random(999)} ${words(1)} Road`,
  city: "Leeds",
  postcode: `LS${random(30)}`,
  notes: words(10 + random(55)),
  inspector: `tech-${random(14)}`,
  pressure_psi: 30 + random(100) / 4,
  depth_cm: random(200),
  location: `53.${random(1e6)},-1.${random(1e6)}`,
});

export const ownEdit = (n) =>
  [
    { notes: words(20) },
    setsTitles ? { title: heading().title } : { pressure_psi: 60 + n / 4 },
    { street: `${n} ${words(1)} Lane` },
  ][n % 3];

export const firstPage = (model) =>
  [...model.values()]
    .filter((r) => r.status === "open")
    .sort((a, b) => (a.title < b.title ? -1 : 1))
    .slice(0, 50);
