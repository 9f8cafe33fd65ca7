package array_test

import (
	"maps"
	"slices"
	"strings"

	"github.com/shapeshift-sync/shapeshift/model/items"
	"github.com/shapeshift-sync/shapeshift/model/lens"
)

// An itemFact is one fact of one item.
type itemFact struct{ item, fact string }

// unshownIn returns the facts of an item, and of its steps that are not removed, which the author's version cannot show.
func (e *edit) unshownIn(id string) (hidden []itemFact) {
	for _, other := range slices.Sorted(maps.Keys(e.truths)) {
		x := e.truths[other]
		if other != id && !(x.isLive && strings.HasPrefix(other, id+"/")) {
			continue
		}
		if e.version == 1 && x.facts["photo"] != nil {
			hidden = append(hidden, itemFact{other, "photo"})
		}
		if grade, _ := x.facts["grade"].(string); e.version > 1 && grade != "" && !strings.HasSuffix(grade, "0") {
			hidden = append(hidden, itemFact{other, "grade"})
		}
	}
	return hidden
}

// takeUnshown judges the removal of an item that may have hidden values. It is a conflict if there are any, and whoever wrote a photo
// must be its loser. It returns the ops that may lose.
func (e *edit) takeUnshown(id string) (losers []lens.OpKey) {
	hidden := e.unshownIn(id)
	if len(hidden) == 0 || !e.truths[topOf(id)].isLive { // a step of a removed item is out of sight already
		return nil
	}
	for _, f := range hidden {
		for _, o := range e.truths[f.item].owners[f.fact] {
			losers, e.may[[2]lens.OpKey{o.key, e.by.key}] = append(losers, o.key), true
			if f.fact == "photo" && !o.isShared && !e.awaitsReturn(id) {
				e.dues = append(e.dues, due{law: "a removal takes a hidden value in silence", lost: o.author, won: e.by.key, item: id})
			}
		}
	}
	e.count("removals of hidden values")
	isAbout := func(c conflict) bool {
		return c.Won.Op == e.by.key && (c.Item == "" || items.RowID(c.record.ID, c.Item) == topOf(id))
	}
	law(e.isWrong || e.awaitsReturn(id) || slices.ContainsFunc(e.opened(), isAbout), "a removal of hidden values is no conflict", id)
	return losers
}
