// Package lens computes what each version of an app sees of edits written by any other.
//
// Nothing here rewrites data. A [Record] is the cells that edits wrote, as they wrote them, and a
// view is a fold over those cells:
//
//   - Every slot has a route: the lenses that carry a write to it away from the writer, down
//     through the lenses that made the slot and then up through all the others (route.go).
//   - To read, take the cells in log order, set each one's slot, and run its route (fold.go).
//   - To prune, follow the same routes backwards over sets of slots, and drop each cell that no
//     slot depends on (prune.go). No lens function is called, so amending one cannot make an
//     earlier pruning wrong.
//   - A formula gives a slot its value until it is first written (formula.go). The conditions by
//     which a collection shows only some of a table's records are formulas too (visible.go).
//
// A write that meets others which its author had not seen is merged with them where that loses
// nothing (merge.go, contest.go, rules.go), and is otherwise a conflict (conflict.go, deletion.go).
// Any number of writes can merge in a row (chain.go, losers.go).
//
// The write path is [Translator.Validate], [Decide] and [Translator.Apply]. It runs no lens,
// so a backlog costs the same however old its version is. The read path is
// [Translator.View] for one record and [Translator.Document] for a record with its lists. A lens
// that fails makes a field untranslated; it never rejects an edit or hides a record.
//
// The package does no I/O and reads no clock. It leaves out the order of edits, repeats and access,
// which belong to the log.
package lens
