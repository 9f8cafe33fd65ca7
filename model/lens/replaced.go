package lens

import (
	"cmp"
	"iter"
	"slices"

	"github.com/shapeshift-sync/shapeshift/model/schema"
)

// At returns the translator of an earlier revision of the catalog, and keeps it.
func (t *Translator) At(revision uint64) *Translator {
	then, ok := t.earlier.Load(revision)
	if !ok {
		var compiled *Translator
		// A later release may refuse an entry that an amendment has since replaced.
		if catalog, err := schema.Replay(t.catalog.Entries()[:revision]); err == nil {
			compiled, _ = New(catalog)
		}
		then, _ = t.earlier.LoadOrStore(revision, cmp.Or(compiled, t))
	}
	return then.(*Translator)
}

// Replaced ranges over the translators that the amendments after a revision have replaced, the latest first.
func (t *Translator) Replaced(after uint64) iter.Seq[*Translator] {
	return func(yield func(*Translator) bool) {
		for _, e := range slices.Backward(t.catalog.Entries()) {
			if e.Revision <= after || e.Amends() && !yield(t.At(e.Revision-1)) {
				return
			}
		}
	}
}
