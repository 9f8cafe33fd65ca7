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
// other spaces, while one of those has the values again. Such a seat must tell them once more.

var (
	retellGate   = cluster.Gate{Name: "telling of erased seats again", Protocol: 22}
	retellMethod = lead.Method[notice, struct{}]{Name: "tell of erased seats again"}
)

// erasedSeats is a page of a shard's erased seats.
type erasedSeats struct {
	Notices []notice
	// Last is the last of their spaces, unless the shard has no more.
	Last string
}

// readErasedSeats returns those of the spaces after one. It leaves out the records that release 0.1 had moved, which have another
// address in each space.
var readErasedSeats = query.Read[string, erasedSeats]{Name: "erased seats", Run: func(r *space.Reader, after string) (page erasedSeats, _ error) {
	count := 0
	for _, name := range slices.Sorted(r.SpacesWith(erase.StateRows)) {
		if name <= after {
			continue
		}
		var addresses []lens.Address
		v := r.Space(name)
		for e := range erase.After(v, 0) {
			if own := seatOf(v, e.Address); e.IsRecord() && own.Erased && own.IsHere() && !seat.IsConverted(e.Home) {
				addresses = append(addresses, seat.Rebase(e.Address, name, ""))
			}
		}
		page.Notices = append(page.Notices, notice{Space: name, Addresses: encodeAddresses(addresses)})
		if count += len(addresses); count >= listedAtOnce {
			page.Last = name
			break
		}
	}
	return page, nil
}}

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

// findUntold returns, by the space of their seats, the erased addresses that another space has not marked.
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
		for _, a := range decodeAddresses(n.Addresses) {
			erase.Tell(tx, seat.Rebase(a, "", n.Space))
		}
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
