/**
 * The evaluator for the expressions of a convert step, with the patterns and timestamps that the
 * other lenses share.
 *
 * The server checks CEL at publish and puts a small tree in the catalog, with every name and
 * overload resolved and every pattern compiled. This module runs that tree. It is the twin of the
 * Go package `expr`, file for file, and spec/expressions.md binds both: the same value, or the
 * same failure, after the same number of steps.
 *
 * It uses no locale, time zone database or Unicode table, and generates no code, so it gives the
 * same answers in browsers, Node and React Native.
 */
export { validBytes } from "./bytes.js";
export { align, GUESSED, identify } from "./items.js";
export { toJson } from "./json.js";
export { validDecimal } from "./numbers.js";
export { Pattern, type PatternCode } from "./pattern.js";
export { compile, LEVEL, measure, metered, type Node } from "./program.js";
export { BUDGET, Failure, type Value } from "./run.js";
export { validTimestamp } from "./timestamp.js";
export { compareText } from "./values.js";
