// Package expr evaluates the expressions of a convert step, and holds the two other things that
// the server and every device must compute identically: patterns and RFC 3339 timestamps.
//
// An author writes CEL. At publish, package model/expr/cel checks it and lowers it to a Node: a small
// tree in which every name and overload is already resolved and every pattern already compiled.
// The catalog carries that tree. Compile turns it into closures once, and Program.Eval runs them.
// The TypeScript client does the same with the same tree; expressions.md binds both.
//
// Three things hold for every tree and every input:
//
//   - The result depends on nothing else: no clock, locale, time zone database, Unicode table or
//     map order.
//   - Work is counted in steps, the same steps in every implementation, and stops at Budget.
//   - The result is a JSON value with finite numbers, or a failure.
//
// Values are JSON values (nil, bool, float64, string, []any, map[string]any) and, only while an
// expression runs, time.Time and time.Duration. Nothing tells an int from a double at run time:
// the checker has already chosen between integer and floating-point arithmetic.
//
// The package leaves out parsing and type checking, and does not check a result against the type
// of the field it is meant for. It imports only the standard library.
package expr
