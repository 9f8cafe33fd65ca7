package client

import (
	"slices"

	"github.com/shapeshift-sync/shapeshift/model/lens"
	"github.com/shapeshift-sync/shapeshift/model/schema"
)

// A figure counts as a difference if its field is a sum when the edit is decided. After a restore the catalog may be an older one, or
// a newer. So an edit that returns says how it counted the first time.

// A catalogPast has the translators of a catalog's revisions, which it compiles as they are needed.
type catalogPast struct {
	entries     []schema.Entry
	translators map[int]*lens.Translator
}

// isSum reports whether a slot was a sum at a revision, for the writers of a version.
func (p catalogPast) isSum(revision int, slot schema.Slot, version uint32) bool {
	t, isKnown := p.translators[revision]
	if !isKnown {
		if catalog, err := schema.Replay(p.entries[:revision]); err == nil {
			t, _ = lens.New(catalog) // an amendment may have replaced an entry that this release refuses
		}
		p.translators[revision] = t
	}
	return t != nil && t.Slot(slot) != nil && t.MergeRule(t.Slot(slot), version) == schema.MergeSum
}

// pinSums makes each figure of an applied edit an increment, or a write with no base, if the catalog could otherwise change its meaning.
func (p catalogPast) pinSums(e *Edit) {
	earliest := 1 + slices.IndexFunc(p.entries, func(entry schema.Entry) bool { return entry.Number == e.Version })
	decided := min(int(e.revision), len(p.entries))
	if !e.isApplied() || earliest == 0 || decided < earliest {
		return
	}
	e.edit.Ops = slices.Clone(e.edit.Ops)
	for i := range e.edit.Ops {
		op := &e.edit.Ops[i]
		op.Writes = slices.Clone(op.Writes)
		for j := range op.Writes {
			w := &op.Writes[j]
			if _, isFigure := w.Value.Decode().(float64); !isFigure || w.Base == "" || w.Increment {
				continue
			} else if p.isSum(decided, w.Slot, e.Version) {
				w.Increment = !p.isSum(earliest, w.Slot, e.Version)
			} else if p.isSum(len(p.entries), w.Slot, e.Version) {
				w.Base = ""
			}
		}
	}
}
