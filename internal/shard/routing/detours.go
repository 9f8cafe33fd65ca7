package routing

import (
	"cmp"
	"context"
	"maps"
	"slices"

	"github.com/shapeshift-sync/shapeshift/internal/shard/seat"
	"github.com/shapeshift-sync/shapeshift/internal/shard/space"
	"github.com/shapeshift-sync/shapeshift/model/lens"
	"github.com/shapeshift-sync/shapeshift/model/wire"
)

// The seat of a child that is added late goes straight to its parent's space. The spaces between have no pointer for it that could be
// cut, so a writer is also cut off from it by the way that its parent took. So she is from a child that has been given another parent.
// A parent whose move has expired with no cut-off counts as one that was never in her space, since a child that was added late expires with it.
// And a seat that comes back to a space takes the spaces of that loop off its way, so those are asked too.

// maxAncestors is how many of the records above a child are looked at.
const maxAncestors = 64

// detours returns the addresses, with their homes, of the records above one that have come from a space by other moves than its own.
func detours(v *space.View, a lens.Address, from string) (found []byte) {
	ways, line := []seat.Past{seat.PastOf(v, a).Since(from)}, []lens.Key{a.Key}
	for i := 0; i < min(len(line), maxAncestors); i++ {
		record := v.Record(line[i].Table, line[i].ID)
		if !record.Exists() {
			continue
		}
		above := lens.Address{Key: line[i], Home: record.Home}
		if way := seat.PastOf(v, above).Since(from); way.LastExit(from) != 0 && !slices.ContainsFunc(ways, way.Equal) {
			found, ways = wire.AppendAddress(new(seat.Rebase(above, v.Name(), "")), found), append(ways, way)
		}
		for _, link := range v.Translator().BoundAbove(above.Table) {
			if parent := (lens.Key{Table: link.Table, ID: record.Text(link.Slot)}); parent.ID != "" && !slices.Contains(line, parent) {
				line = append(line, parent)
			}
		}
	}
	return found
}

// followDetours marks the places that are cut off by their [Place.Detours] or [Place.Skipped], unless the token may write there in any case.
// If it fails, it empties those of which it cannot tell.
func (k *carrier) followDetours(ctx context.Context, from string, places []Place) error {
	skipping := k.askSkipped(ctx, from, places)
	var doubted []*Place
	var addresses []lens.Address
	bounds := map[string][2]int{} // of each place's detours among the addresses
	for i := range places {
		p := &places[i]
		if len(p.Detours) == 0 || !k.mayBeCutOff(p) {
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
	err = cmp.Or(skipping, err, k.askSkipped(ctx, from, found))
	for _, p := range doubted {
		own := bounds[string(p.Detours)]
		above := found[own[0]:own[1]]
		p.IsCutOff = slices.ContainsFunc(above, func(p Place) bool { return p.IsCutOff && !p.HasExpired })
		if slices.ContainsFunc(above, func(p Place) bool { return p.Space == "" }) {
			*p = Place{}
		}
	}
	return err
}

func (k *carrier) mayBeCutOff(p *Place) bool {
	return !p.IsCutOff && (k.CanWrite == nil || !k.CanWrite(p.Space))
}

// askSkipped is the part of followDetours that is about [Place.Skipped].
func (k *carrier) askSkipped(ctx context.Context, from string, places []Place) error {
	doubted, asked := map[string][]int{}, map[string][]waypoint{}
	for i := range places {
		for p, j := &places[i], 0; j < len(p.Skipped) && k.mayBeCutOff(p); j++ {
			name, address := p.Skipped[j], wire.AppendAddress(new(p.addressOf(p.key)), nil)
			doubted[name], asked[name] = append(doubted[name], i), append(asked[name], waypoint{name, wire.Freeze(address)})
		}
	}
	s, names := lookup{Client: k.Client, account: k.Account, from: from}, slices.Sorted(maps.Keys(asked))
	answers, errs := make([][]Place, len(names)), make([]error, len(names))
	k.eachAtOnce(len(names), func(n int) { answers[n], errs[n] = s.ask(ctx, from, asked[names[n]]) })
	for n, name := range names {
		for j, i := range doubted[name] {
			if p := &places[i]; errs[n] != nil {
				*p = Place{}
			} else if answers[n][j].cutsOff(p.arrivedFirst) {
				p.IsCutOff = true
			}
		}
	}
	return cmp.Or(errs...)
}
