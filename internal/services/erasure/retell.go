package erasure

import (
	"context"
	"slices"

	"github.com/shapeshift-sync/shapeshift/internal/replication/cluster"
	"github.com/shapeshift-sync/shapeshift/internal/shard/erase"
	"github.com/shapeshift-sync/shapeshift/internal/shard/lead"
	"github.com/shapeshift-sync/shapeshift/internal/shard/query"
	"github.com/shapeshift-sync/shapeshift/internal/shard/routing"
	"github.com/shapeshift-sync/shapeshift/internal/shard/seat"
	"github.com/shapeshift-sync/shapeshift/internal/shard/space"
	"github.com/shapeshift-sync/shapeshift/model/lens"
)

// A restore or an unsafe recovery can put each shard back to a moment of its own. A seat may then be erased, and say that it has told the
// other spaces, while one of those has the values again. Such a seat must tell them once more. And the mending of a move can bring a space a
// seat that is erased already. That is unlisted: its space has neither announced the erasure, nor searched for the values.

var (
	retellGate   = cluster.Gate{Name: "telling of erased seats again", Protocol: 22}
	retellMethod = lead.Method[notice, struct{}]{Name: "tell of erased seats again"}
)

// erasedSeats is a page of a shard's erased seats.
type erasedSeats struct {
	// Unlisted has some of the addresses in Notices.
	Notices, Unlisted []notice
	// Last is the last of their spaces, unless the shard has no more.
	Last string
}

// readErasedSeats returns those of the spaces after one. It leaves out the records that release 0.1 had moved, which have another
// address in each space.
var readErasedSeats = query.Read[string, erasedSeats]{Name: "erased seats", Run: func(r *space.Reader, after string) (page erasedSeats, _ error) {
	count := 0
	for _, name := range slices.Sorted(seat.Spaces(r)) {
		if name <= after {
			continue
		}
		var addresses, unlisted []lens.Address
		v := r.Space(name)
		isUnlisted := unlistedIn(v)
		for key, seats := range seat.All(v) {
			for _, own := range seats {
				if a := (lens.Address{Key: key, Home: own.Home}); own.Erased && own.IsHere() && !seat.IsConverted(own.Home) {
					if addresses = append(addresses, seat.Rebase(a, name, "")); isUnlisted(a, own) {
						unlisted = append(unlisted, seat.Rebase(a, name, ""))
					}
				}
			}
		}
		if len(addresses) > 0 {
			page.Notices = append(page.Notices, notice{Space: name, Addresses: encodeAddresses(addresses)})
		}
		if len(unlisted) > 0 {
			page.Unlisted = append(page.Unlisted, notice{Space: name, Addresses: encodeAddresses(unlisted)})
		}
		if count += len(addresses); count >= listedAtOnce {
			page.Last = name
			break
		}
	}
	return page, nil
}}

// unlistedIn returns a function that reports whether an erased seat has arrived in a space, which has never announced its erasure.
// It passes over those that the upgrade from release 0.1 has made.
func unlistedIn(v *space.View) func(lens.Address, seat.Seat) bool {
	isListed := map[lens.Address]bool{}
	for e := range erase.After(v, 0) {
		isListed[e.Address] = true
	}
	return func(a lens.Address, own seat.Seat) bool {
		return own.Erased && own.IsHere() && own.Stay > v.Layout().Converted && !isListed[a]
	}
}

// readUnmarked is [readHolders] for the spaces that have not marked those addresses as erased.
var readUnmarked = query.Read[[]byte, []notice]{Name: "unmarked holders", Run: func(r *space.Reader, encoded []byte) ([]notice, error) {
	return holdersIn(r, encoded, true), nil
}}

// retell has every space mark what is erased at its seat. One that is quarantined hears once it is released. It only reads if nothing is amiss.
func (e *Eraser) retell(ctx context.Context) error {
	if e.Cluster.Require(retellGate) != nil {
		return nil
	}
	untold, err := e.findUntold(ctx)
	for name, addresses := range untold {
		if err == nil {
			_, err = routing.Call(ctx, e.Shards, name, retellMethod, notice{Space: name, Addresses: encodeAddresses(addresses)})
		}
	}
	return err
}

// findUntold returns, by the space of their seats, the erased addresses that are unlisted, or that another space has not marked.
func (e *Eraser) findUntold(ctx context.Context) (map[string][]lens.Address, error) {
	var all []lens.Address
	seats, untold := map[lens.Address]string{}, map[string][]lens.Address{}
	for shard, after := 0, ""; shard < e.Shards.Count(); {
		page, err := routing.Ask(ctx, e.Shards, uint32(shard), readErasedSeats, after)
		if err != nil {
			return nil, err
		}
		for _, n := range page.Notices {
			for _, a := range decodeAddresses(n.Addresses) {
				all, seats[a] = append(all, a), n.Space
			}
		}
		for _, n := range page.Unlisted {
			untold[n.Space] = decodeAddresses(n.Addresses)
		}
		if after = page.Last; after == "" {
			shard++
		}
	}
	for some := range slices.Chunk(all, addressesAtOnce) {
		answers, err := askEveryShard(ctx, e.Shards, func(ctx context.Context, shard uint32) ([]notice, error) {
			return routing.Ask(ctx, e.Shards, shard, readUnmarked, encodeAddresses(some))
		})
		if err != nil {
			return nil, err
		}
		for _, n := range slices.Concat(answers...) {
			for _, a := range decodeAddresses(n.Addresses) {
				untold[seats[a]] = append(untold[seats[a]], a)
			}
		}
	}
	return untold, nil
}

func (e *Eraser) tellAgain(ctx context.Context, shard uint32, n notice) (none struct{}, _ error) {
	err := e.Leader.DoRegardless(ctx, shard, n.Space, func(tx *lead.Tx) error {
		var unlisted []lens.Address
		isUnlisted := unlistedIn(tx.View)
		for _, a := range decodeAddresses(n.Addresses) {
			a = seat.Rebase(a, "", n.Space)
			erase.Tell(tx, a)
			if own := seatOf(tx.View, a); isUnlisted(a, own) && own.Frozen == 0 {
				own.Erased = false // so that mark, which passes over what is erased, takes all of its steps
				seat.Put(tx, a.Key, own)
				unlisted = append(unlisted, a)
			}
		}
		mark(tx, cause{}, unlisted, nil)
		return nil
	})
	if err == nil {
		_, err = e.finish(ctx, shard, n.Space)
	}
	if space.Is(err, space.ErrQuarantined) {
		return none, nil
	}
	return none, err
}
