package array

import (
	"slices"

	"github.com/shapeshift-sync/shapeshift/model/lens"
)

// Redact takes erased fields out of a parcel that has just been decoded.
func (p *Parcel) Redact(x *lens.Redactor) {
	forms, before := slices.Clip(p.forms), x.Count
	for _, n := range p.nodes.all {
		var fields []string
		for _, s := range n.path {
			if s.field != "" {
				fields = append(fields, s.field)
			}
		}
		for _, c := range n.claims {
			x.Part(c.slot, len(n.path), fields, c.shown)
		}
		forms = append(forms, n.ghost...)
	}
	for _, form := range forms {
		x.Part(form.slot, 0, nil, form.value)
	}
	for _, n := range p.nodes.all {
		if x.Count > before { // a short value could be guessed from its hash
			n.past = nil
		}
	}
}
