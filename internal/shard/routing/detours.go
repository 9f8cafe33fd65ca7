package routing

import (
	"context"
	"slices"

	"github.com/shapeshift-sync/shapeshift/internal/shard/seat"
	"github.com/shapeshift-sync/shapeshift/internal/shard/space"
	"github.com/shapeshift-sync/shapeshift/model/lens"
	"github.com/shapeshift-sync/shapeshift/model/wire"
)

// The seat of a child that is added late goes straight to its parent's space. The spaces between have no pointer for it that could be
// cut, so a writer is also cut off from it by the way that its parent took.

// maxAncestors is how many of the records above a child are looked at.
const maxAncestors = 64

// detours returns the addresses, with their homes, of the records above one that have come from a space by more moves than it has.
func detours(v *space.View, a lens.Address, from string) (found []byte) {
	moves, line := len(seat.PastOf(v, a)), []lens.Key{a.Key}
	for i := 0; i < min(len(line), maxAncestors); i++ {
		record := v.Record(line[i].Table, line[i].ID)
		if !record.Exists() {
			continue
		}
		above := lens.Address{Key: line[i], Home: record.Home}
		if past := seat.PastOf(v, above); len(past) > moves && past.LastExit(from) != 0 {
			found, moves = wire.AppendAddress(new(seat.Rebase(above, v.Name(), "")), found), len(past)
		}
		for _, link := range v.Translator().BoundAbove(above.Table) {
			if parent := (lens.Key{Table: link.Table, ID: record.Text(link.Slot)}); parent.ID != "" && !slices.Contains(line, parent) {
				line = append(line, parent)
			}
		}
	}
	return found
}

// followDetours marks the places that are cut off by their [Place.Detours], unless the token may write there in any case.
// If it fails, it empties those of which it cannot tell.
func (k *carrier) followDetours(ctx context.Context, from string, places []Place) error {
	var doubted []*Place
	var addresses []lens.Address
	bounds := map[string][2]int{} // of each place's detours among the addresses
	for i := range places {
		p := &places[i]
		if len(p.Detours) == 0 || p.IsCutOff || k.CanWrite != nil && k.CanWrite(p.Space) {
			continue
		}
		doubted = append(doubted, p)
		if _, isListed := bounds[string(p.Detours)]; !isListed {
			start := len(addresses)
			for r := wire.NewReader(string(p.Detours)); r.More(); {
				addresses = append(addresses, wire.ReadAddress(&r))
			}
			bounds[string(p.Detours)] = [2]int{start, len(addresses)}
		}
	}
	found, err := k.Locate(ctx, k.Account, from, addresses...)
	for _, p := range doubted {
		own := bounds[string(p.Detours)]
		above := found[own[0]:own[1]]
		p.IsCutOff = slices.ContainsFunc(above, func(p Place) bool { return p.IsCutOff })
		if slices.ContainsFunc(above, func(p Place) bool { return p.Space == "" }) {
			*p = Place{}
		}
	}
	return err
}
