package program

import (
	"cmp"
	"reflect"

	"github.com/shapeshift-sync/shapeshift/model/lens"
	"github.com/shapeshift-sync/shapeshift/model/lower"
)

var errUnknownLenses = &lens.Error{Code: lens.Invalid, Reason: "a lens has been amended, and this edit's cursor does not say whether it was read before that, " +
	"so a value that it only sends back cannot be told from a change: read the record again and give that cursor, or give a base"}

// lowerAsRead makes a program's ops, comparing its values with those that the lenses of its read had shown.
// A bare position does not say which those were, and nor does a cursor of release 0.3. The edit is then refused if that matters.
func (l *lowering) lowerAsRead(author *lower.Author, named []lens.NamedOp) (ops []lens.Op, from []int, err error) {
	if author.Past == nil {
		return lower.Edit(l.t, author, named)
	}
	if l.draft.Catalog != 0 {
		for former := range l.t.Replaced(l.draft.Catalog) {
			author.Past.Lenses = former // the oldest comes last
		}
		return lower.Edit(l.t, author, named)
	}
	ops, from, err = lower.Edit(l.t, author, named)
	if err != nil || !l.isAmended() {
		return ops, from, err
	}
	for former := range l.t.Replaced(l.revisionAt(cmp.Or(l.withEpoch(l.draft.Likely), author.Cursor))) {
		if !lower.MayDependOnLenses(l.t, former, author, named) {
			continue
		}
		earlier := *author
		earlier.Past = &lower.Past{Space: author.Past.Space, IsExact: author.Past.IsExact, Lenses: former}
		if others, _, _ := lower.Edit(l.t, &earlier, named); !reflect.DeepEqual(others, ops) {
			return nil, nil, errUnknownLenses
		}
	}
	return ops, from, nil
}

// isAmended spares most edits a read of the log.
func (l *lowering) isAmended() bool { return l.View.Facts().Resolver.LastAmendment() != 0 }

// revisionAt returns the oldest revision through which a read with a cursor can have been made, or 0 if the log cannot tell.
func (l *lowering) revisionAt(cursor lens.Cursor) uint64 {
	if l.View.Name() != l.Origin {
		return 0
	}
	return l.View.RevisionAt(cursor, l.Stamp.Epoch)
}
