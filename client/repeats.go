package client

import (
	"maps"
	"reflect"
	"slices"
	"strings"

	"github.com/shapeshift-sync/shapeshift/model/lens"
)

// An edit that asks only for what is on show writes nothing. But that may be on show because of a pending edit, and is then no more
// applied than that is.

// A repeat is an op of such an edit.
type repeat struct {
	lens.Name
	// shown has the values that it asked for, and under the edits to its record that had no verdict.
	shown map[string]any
	under []*Edit
}

func (s *Space) repeatsOf(ops []lens.Op, named []lens.NamedOp) (repeats []repeat) {
	if slices.ContainsFunc(ops, func(op lens.Op) bool { return op.Create || len(op.Writes) > 0 || op.Move != nil }) {
		return nil
	}
	for _, n := range named {
		doc, _, view := s.shown().Get(s.client.version.Number, n.Collection, n.ID)
		if view == nil {
			continue
		}
		r := repeat{Name: lens.Name{Collection: n.Collection, ID: n.ID}, shown: map[string]any{}}
		for path := range n.Set {
			name, _, _ := strings.Cut(path, ".")
			r.shown[name] = doc[name]
		}
		for e, op := range view.Undecided {
			if e.Version != s.client.version.Number || r.mayRestOn(s.client.translator.Describe(e.Version, op)) {
				r.under = append(r.under, s.client.edits[stamp{e.Space, e.Writer, e.Seq}])
			}
		}
		repeats = append(repeats, r)
	}
	return repeats
}

func (r *repeat) mayRestOn(n lens.NamedOp) bool {
	for _, path := range slices.Concat(slices.Collect(maps.Keys(n.Set)), slices.Collect(maps.Keys(n.Increment))) {
		name, _, _ := strings.Cut(path, ".")
		if _, isAsked := r.shown[name]; isAsked {
			return true
		}
	}
	return n.ID != r.ID || n.Collection != r.Collection || n.Op != lens.Update.String()
}

// verdictOnRepeats returns the first rejection that has taken away something that an applied edit asked for.
func (e *Edit) verdictOnRepeats() Verdict {
	c := e.client
	c.mu.Lock()
	defer c.mu.Unlock()
	for _, r := range e.repeats {
		i := slices.IndexFunc(r.under, (*Edit).isRejected)
		if i < 0 {
			continue
		}
		doc, _, _ := c.shown.Space(e.Space).Get(e.Version, r.Collection, r.ID)
		for name, v := range r.shown {
			if !reflect.DeepEqual(doc[name], v) {
				return *r.under[i].verdict()
			}
		}
	}
	return Verdict{}
}
