package decide

import (
	"slices"
	"strings"

	"github.com/shapeshift-sync/shapeshift/model/lens"
	"github.com/shapeshift-sync/shapeshift/model/resolve"
	"github.com/shapeshift-sync/shapeshift/model/schema"
	"github.com/shapeshift-sync/shapeshift/model/wire"
)

// A brood is the children of one parent in one table.
type brood struct {
	table, link schema.Slot
	parent      string
}

// childrenToJudge returns a brood for the rules, and notes that for [work.noteLostChild].
func (w *work) childrenToJudge(table, link schema.Slot, parent string) []string {
	if w.wasRefusedWhilePending() {
		w.judgedBy.broods = append(w.judgedBy.broods, brood{table, link, parent})
	}
	return w.marks.ChildIDs(table, link, parent)
}

// noteLostChild notes whether a child whose rule may have refused a held edit has since been erased, has left the space, or has had
// new work that gave it away. The rules no longer read it, so only the log can tell. That is read only once the edit would pass.
func (w *work) noteLostChild(e *edit) {
	if len(w.judgedBy.broods) == 0 {
		return
	}
	hasLost := false
	var entry wire.Entry
	for change := range w.tx.Log(max(e.first, w.tx.Floor())) {
		w.tx.Unreadable(change.Each(nil, &entry, func(logged *wire.Entry) error {
			for step := range logged.Steps() {
				hasLost = hasLost || slices.ContainsFunc(w.judgedBy.broods, func(b brood) bool { return w.takesChild(e, step, b) })
			}
			return nil
		}))
		if hasLost {
			break
		}
	}
	w.judgedBy.haveLostChild = hasLost
}

// takesChild reports whether a step has taken one of a brood away. An erased child does not say whose it was, so any of its table counts.
func (w *work) takesChild(e *edit, step *lens.Step, b brood) bool {
	key := lens.Key{Table: step.Key.Table, ID: strings.Clone(step.Key.ID)}
	switch {
	case key.Table != b.table || key.ID == "":
		return false
	case step.Op != nil && !step.Op.Create && step.Op.Find(b.link) != nil:
		return wasBelow(w.marks.Record(key.Table, key.ID), b) && w.hasHadNewWork(e, key)
	case step.Effect != nil && step.Effect.Kind == lens.Drop && !w.marks.Exists(key):
		child, _ := departed(w.tx.View, key)
		return wasBelow(child, b)
	}
	return step.Effect != nil && step.Effect.Kind == lens.Erase
}

func wasBelow(child *resolve.Record, b brood) bool {
	if child == nil {
		return false
	}
	past := child.Logged()
	links := func(c lens.Cell) bool { return c.Slot == b.link && c.Value.Text() == b.parent }
	return slices.ContainsFunc(past.Start, links) || slices.ContainsFunc(past.Steps, func(step resolve.PastStep) bool { return slices.ContainsFunc(step.Cells, links) })
}
