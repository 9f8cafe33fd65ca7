package space

import (
	"slices"
	"strings"

	"github.com/shapeshift-sync/shapeshift/model/lens"
	"github.com/shapeshift-sync/shapeshift/model/resolve"
	"github.com/shapeshift-sync/shapeshift/model/wire"
)

var sweptRow = NewKind('k', "the last amendment that a space was swept for")

// SweptFor returns the revision of the last amendment for which all of the space's records have been looked at, or 0.
func (v *View) SweptFor() (amendment uint64) {
	v.Decode(sweptRow, "", func(r *wire.Reader) { amendment = r.Uint() })
	return amendment
}

// NoteSweep sets [View.SweptFor].
func (tx *Tx) NoteSweep(amendment uint64) {
	tx.Put(sweptRow, "", wire.Freeze(wire.AppendUint(nil, amendment)))
}

// MayNeedRepair returns, in order, some keys among which are those of all records that need a repair after an amendment. It decodes no record
// and reads no conflict. It calls rest between pages.
func (v *View) MayNeedRepair(resolver *resolve.Resolver, rest func()) (keys []lens.Key) {
	add := func(k lens.Key) { keys = append(keys, lens.Key{Table: k.Table, ID: strings.Clone(k.ID)}) }
	v.eachTail(func(t *tail, _ uint64) {
		var step lens.Step
		for k, i := range t.last {
			for ; i >= 0 && resolver.Amends(k.Table); i = t.touches[i].previous {
				if note := t.touches[i].step(k, &v.edit, &step); resolver.StepMayNeedRepair(&step, t.touches[i].change.Revision, note) {
					add(k)
					break
				}
			}
		}
	})
	for p := range v.Pages(lens.Key{}) {
		rest()
		p.Each(func(stored wire.KeyedRecord, ledger string) {
			if resolver.LedgerNeedsRepair(stored.Table, ledger) {
				add(stored.Key)
			}
		})
	}
	slices.SortFunc(keys, lens.Key.Compare)
	return slices.Compact(keys)
}
