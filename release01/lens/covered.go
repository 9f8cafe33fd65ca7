package lens

import (
	"github.com/shapeshift-sync/shapeshift/release01/schema"
)

// IsList reports whether a slot holds an array whose items have ids.
func (t *Translator) IsList(slot schema.Slot) bool {
	s := t.slot(slot)
	return s != nil && s.def.Type.Keyed
}
