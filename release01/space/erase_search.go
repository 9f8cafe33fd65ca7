package space

import (
	"slices"
	"strings"

	"github.com/shapeshift-sync/shapeshift/release01/schema"
	"github.com/shapeshift-sync/shapeshift/release01/wire"
)

// A rejected edit is kept (P16), but without what has been erased (P18), so Apply searches it. Nothing has bounded such an edit
// but its size. To search one with 250,000 ids would hold up the shard for a second (P17).
//
// So Apply refuses a run that has such a draft as [Unsearched]. The proposer has a read search it, at the writer's expense, and
// proposes what is left. If the space has announced an erasure in between, that is refused again. One that is announced
// later redacts the kept edit, as it does any other.

// A Search says that the large drafts of a run have been searched, and what was taken out of them.
type Search struct {
	Announced uint64 // the position of the space's last erasure then
	Slots     int    // how many fields had been erased
	Fields    bool   // it took out some of those
	Files     []string
}

func (s *Search) append(b []byte) []byte {
	return wire.AppendList(wire.AppendBool(wire.AppendUint(wire.AppendUint(b, s.Announced), s.Slots), s.Fields), s.Files, appendText)
}

func (s *Search) read(r *wire.Reader) {
	s.Announced, s.Slots, s.Fields, s.Files = r.Uint(), int(r.Uint32()), r.Bool(), wire.ReadList(r, readText)
	if slices.ContainsFunc(s.Files, func(hash string) bool { return !schema.IsHash(hash) }) {
		r.Fail()
	}
}

// isTooLargeToSearch reports whether Apply leaves the search of a draft to a read. Any member of an object in JSON
// may be an id, which is looked up twice in each table.
func (d *Draft) isTooLargeToSearch(tables int) bool {
	return d.isUnwieldy() || 2*strings.Count(d.JSON, ":")*tables > maxDraftLookups
}

// checkSearch refuses a run with large drafts that may hold erased values. Otherwise it acts on what the search has found.
func (d *decision) checkSearch(isFirst bool) (Refusal, error) {
	s, erased, search := d.space, d.catalog().Erased(), d.of.Search
	isLarge := func(draft Draft) bool { return draft.isTooLargeToSearch(d.links.Load().tables) }
	if (s.aging.erased || len(erased) > 0) && slices.ContainsFunc(d.run.Drafts, isLarge) {
		var summary erasures
		err := d.recall(s.erasureKey(erasureSummary), summary.read)
		if err != nil || !isFirst || search == nil || search.Announced != summary.announced || search.Slots != len(erased) {
			return Unsearched, err
		}
	}
	if !isFirst || search == nil {
		return NotRefused, nil
	}
	if search.Fields {
		s.extendErasure(&Erasure{Time: d.time, Slots: erased})
	}
	d.eraseHashes(search.Files)
	return NotRefused, nil
}
