package decide

import (
	"slices"
	"strings"

	"github.com/shapeshift-sync/shapeshift/internal/budget"
	"github.com/shapeshift-sync/shapeshift/internal/shard/files"
	"github.com/shapeshift-sync/shapeshift/model/lens"
	"github.com/shapeshift-sync/shapeshift/model/rules"
	"github.com/shapeshift-sync/shapeshift/model/schema"
)

// noteFiles comes just before an edit is applied. It doubts the references that a token with a part brings into records: see [files.Doubt].
func (w *work) noteFiles(e *edit, effects []lens.Effect) {
	if w.book.Scopes == nil {
		return
	}
	guard := w.guarding.guard
	if guard != nil {
		for step := range lens.Steps(w.edit.Ops, effects, w.stamp) {
			for _, hash := range guard.FilesOf(step) {
				w.doubtFile(e, guard, step, hash)
			}
		}
	}
	for i := 0; i < len(w.edit.Ops) && (guard == nil || w.sentTo() == w.tx.Name()); i++ {
		for _, write := range w.edit.Ops[i].Writes {
			w.vouchForFiles(w.edit.Ops[i].Key, &write, guard == nil)
		}
	}
}

// doubtFile doubts one file of a step, unless that has only kept it or carried it from a record which is beyond doubt.
func (w *work) doubtFile(e *edit, guard *rules.Guard, step *lens.Step, hash string) {
	w.reply.Work += budget.Ops(1)
	row, isBrought := files.Read(w.tx.View, hash), w.isGuest() && strings.Contains(e.body, hash) // the space is about to expect such a file
	if row.Generation == 0 && !isBrought || row.WasSentBy(w.request.Subject) || files.IsProved(w.tx.View, hash, w.request.Subject) {
		return
	} else if w.config.MayDoubtFiles != nil && !w.config.MayDoubtFiles() || w.wasHeldBeforeProofs() {
		return
	}
	sources := append([]lens.Key{step.Key}, guard.Taken()...)
	isDoubted := files.ReadDoubts(w.tx.View, hash, sources...).Records()
	isKnown := func(key lens.Key) bool { return !isDoubted[key] && guard.HadFile(key, hash) }
	mayBeTyped := step.Op != nil && len(step.Op.Writes) > 0 || strings.Contains(e.body, hash)
	if (mayBeTyped || len(isDoubted) > 0) && !slices.ContainsFunc(sources, isKnown) {
		doubt := files.Doubt{Record: step.Key, Subject: w.request.Subject, Seen: w.edit.Ops[0].Seen.Cursor}
		if w.sentTo() != w.tx.Name() {
			doubt.Source = files.NewSource(w.sentTo(), guard.HasHadArrivals, guard.Hidden)
			doubt.Put(w.tx, hash, "")
			return
		}
		if doubt.Seen.Epoch == w.tx.Epoch() { // or her claims would count for a time that is yet to come
			doubt.Seen.Position = min(doubt.Seen.Position, w.stamp.Position-1)
		}
		doubt.Put(w.tx, hash, w.request.Claims)
	}
}

// wasHeldBeforeProofs reports whether the edit has been held since release 0.4. Its uploads have left no proof, and its author could then fetch any file.
func (w *work) wasHeldBeforeProofs() bool {
	if w.run.Redo == nil || w.isGuest() {
		return false
	}
	kept := KeptAt(w.tx.View, w.run.Redo.Position)
	return kept != nil && kept.Time < w.config.upgradedAt(w.tx)
}

// vouchForFiles ends a record's doubts about the references that a write adds to it, if its writer may fetch any file or has proved those.
// A program that saves back a whole record, as it has read that, adds none.
func (w *work) vouchForFiles(record lens.Key, write *lens.Write, mayFetchAll bool) {
	for _, hash := range schema.HashesOfRefs(string(write.Value)) {
		mayVouch := mayFetchAll || files.IsProved(w.tx.View, hash, w.request.Subject)
		if mayVouch && len(files.ReadDoubts(w.tx.View, hash, record)) > 0 && !w.onlyKeeps(record, write, hash) {
			files.EndDoubts(w.tx, hash, record)
		}
	}
}

// onlyKeeps reports whether a write's field had a hash already: as its author saw it, or else as it is.
func (w *work) onlyKeeps(key lens.Key, write *lens.Write, hash string) bool {
	if write.Base != "" {
		return strings.Contains(string(write.Base.Apply(write.Value)), hash)
	}
	record := w.marks.Cells(key)
	return record.Exists() && record.Last(write.Slot) != nil && strings.Contains(string(record.Last(write.Slot).Value), hash)
}
