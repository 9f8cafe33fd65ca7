// Package resolve decides what an edit does to the records that it names. It is the only code that merges writes or finds a conflict.
// It runs on a shard's leader, does no I/O and reads no clock. spec/server.md states its rules.
//
// A [Record] is a [lens.Record] with a ledger, which devices never get. The ledger has two parts:
//
//   - The history has each op of the retention, with the cells that were logged for it (history.go). [Install] only appends to it.
//   - The claims say whose work still stands. They are derived from the history when an edit first needs them (claims.go),
//     and are stored now and then as a checkpoint. Values and conflicts always come from the log, so a later release that
//     derives other claims cannot change what was decided.
//
// [Resolver.Decide] checks each op (decide.go), resolves its writes one field at a time (step.go, and packages field and array), and reports
// the work that a delete hides (hidden.go). [Resolver.Repair] decides a history again after a lens has been amended.
package resolve
