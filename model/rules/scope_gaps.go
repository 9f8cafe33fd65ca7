package rules

import (
	"maps"
	"slices"

	"github.com/shapeshift-sync/shapeshift/model/schema"
)

// A lease outlasts the token that gave it, and keeps its first start. So it also notes when its subject last went without its label.

// A Gap reaches from a subject's first download without a label to her next with it, by the heads of the log at those.
// It includes both ends, since an edit with such a cursor may have been made on either side. From is 0 if she had never had the label.
type Gap struct{ From, Through uint64 }

// openEnd ends a gap that has yet to end. It is the largest number that a row can hold.
const openEnd = 1<<53 - 1

func (g Gap) has(position uint64) bool { return g.From <= position && position <= g.Through }

// IsOpen reports whether her last download was without the label.
func (g Gap) IsOpen() bool { return g.Through == openEnd }

// isLabel reports whether the key of a lease is that of a label. Only those are odd.
func isLabel(key uint64) bool { return key&1 == 1 }

// hidingKey is that of a lease which says when its subject's downloads have lacked a slot.
func hidingKey(slot schema.Slot) uint64 { return uint64(slot)<<3 | 6 }

func isHiding(key uint64) bool { return key&7 == 6 }

// MayHaveLacked reports whether the rules may have hidden a slot from a device that had read as far as a cursor, which has a time.
// At either end of a gap it may have, since that is the answer which loses nothing.
func (all Leases) MayHaveLacked(slot schema.Slot, cursor uint64, time func() uint64) bool {
	lease, isGiven := all[hidingKey(slot)]
	return isGiven && lease.Position <= cursor && (cursor <= lease.Away.From || lease.Away.Through <= cursor) && time() < lease.Until
}

// HaveLabels reports whether their subject has ever downloaded a part.
func (all Leases) HaveLabels() bool {
	return slices.ContainsFunc(slices.Collect(maps.Keys(all)), isLabel)
}

// Dropped returns the keys of the leases whose gaps begin with a download under some others. A download of the whole space drops no label.
// Nor is one dropped that has come back, and that ends after a time: two devices with different tokens would take turns at every change.
func (all Leases) Dropped(keys []uint64, recent uint64) (dropped []uint64) {
	isWhole := slices.Contains(keys, WholeSpace)
	for key, lease := range all {
		isJustBack := lease.Away.From != 0 && lease.Until > recent
		if (isLabel(key) && !isWhole || isHiding(key)) && !lease.Away.IsOpen() && !isJustBack && !slices.Contains(keys, key) {
			dropped = append(dropped, key)
		}
	}
	return dropped
}

// Drop begins the gap of a lease.
func (all Leases) Drop(key, head uint64) {
	lease := all[key]
	lease.Away = Gap{head, openEnd}
	all[key] = lease
}
