const whole = new Intl.NumberFormat("en", { maximumFractionDigits: 0 });
const short = new Intl.NumberFormat("en", { notation: "compact", maximumSignificantDigits: 3 });
const relative = new Intl.RelativeTimeFormat("en");

const SECONDS_IN = /** @type {const} */ ([
  ["day", 86_400],
  ["hour", 3600],
  ["minute", 60],
]);

/** @param {number} n */
export const count = (n) => whole.format(n);

/** @param {number} n */
export const compact = (n) => short.format(n);

/**
 * @param {number} n
 * @param {string} noun
 */
export const plural = (n, noun) => `${count(n)} ${noun}${n === 1 ? "" : "s"}`;

/** @param {Date} time */
export function ago(time) {
  const seconds = (Date.now() - time.getTime()) / 1000;
  const unit = SECONDS_IN.find(([, length]) => seconds >= length);
  return unit ? relative.format(-Math.floor(seconds / unit[1]), unit[0]) : "just now";
}

/**
 * Returns a record's values by path, so that { site: { city } } has "site.city".
 * @param {Api.Fields} record
 * @returns {[string, unknown][]}
 */
export function flatten(record, prefix = "") {
  return Object.entries(record).flatMap(([name, value]) =>
    isObject(value) && Object.keys(value).length > 0
      ? flatten(value, `${prefix}${name}.`)
      : [[prefix + name, value]],
  );
}

/**
 * @param {Api.Fields} record
 * @param {string} path
 */
export function valueAt(record, path) {
  /** @type {unknown} */
  let value = record;
  for (const name of path.split(".")) {
    value = isObject(value) && Object.hasOwn(value, name) ? value[name] : null;
  }
  return value;
}

/**
 * @param {unknown} value
 * @returns {value is Api.Fields}
 */
const isObject = (value) => typeof value === "object" && value !== null && !Array.isArray(value);
