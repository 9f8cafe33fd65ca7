package erasure

import (
	"cmp"
	"context"
	"slices"
	"time"

	"github.com/shapeshift-sync/shapeshift/internal/pause"
	"github.com/shapeshift-sync/shapeshift/internal/replication/cluster"
	"github.com/shapeshift-sync/shapeshift/internal/shard/erase"
	"github.com/shapeshift-sync/shapeshift/internal/shard/lead"
	"github.com/shapeshift-sync/shapeshift/internal/shard/move"
	"github.com/shapeshift-sync/shapeshift/internal/shard/query"
	"github.com/shapeshift-sync/shapeshift/internal/shard/routing"
	"github.com/shapeshift-sync/shapeshift/internal/shard/seat"
	"github.com/shapeshift-sync/shapeshift/internal/shard/space"
	"github.com/shapeshift-sync/shapeshift/model/lens"
	"github.com/shapeshift-sync/shapeshift/model/wire"
)

// A space that holds values of an address whose seat is elsewhere has a row for that seat. A move leaves one. A kept edit that names
// such an address gets one as it is rejected, or else from [site.watch]. So to ask every shard for those rows finds every space that has
// anything to erase.

const (
	// addressesAtOnce bounds one question to a shard, and one notice.
	addressesAtOnce = 4096
	// For more than fewAddresses, it is quicker to read all of a space's seats than to look each up.
	fewAddresses = 16
	// shardTimeout bounds one question, and outlasts a failover.
	shardTimeout = 10 * time.Second
)

// A notice tells a space of erased addresses. They name their homes, and travel as bytes, since a rejected edit's ids need not be text.
type notice struct {
	Space, Subject string
	Addresses      []byte
	Items          []string // see [erase.Erasure]
	// OnlyWatch says that they are not erased yet, and that the space is only to make sure of hearing when they are.
	OnlyWatch bool
	IsNew     bool `json:",omitempty"` // see [cause]
}

func encodeAddresses(all []lens.Address) []byte { return wire.AppendList(nil, all, wire.AppendAddress) }

func decodeAddresses(encoded []byte) []lens.Address {
	return move.ReadAddresses(new(wire.NewReader(wire.Freeze(encoded))))
}

// readHolders returns a notice for each space of a shard that has a row for any of some addresses.
var readHolders = query.Read[[]byte, []notice]{Name: "holders", Run: func(r *space.Reader, encoded []byte) ([]notice, error) {
	return holdersIn(r, encoded, false), nil
}}

// holdersIn answers that. With onlyUnmarked it passes over the rows that say they are erased.
func holdersIn(r *space.Reader, encoded []byte, onlyUnmarked bool) (found []notice) {
	addresses, isWanted := decodeAddresses(encoded), map[lens.Address]bool{}
	isConverted := map[lens.Key]bool{}
	for _, a := range addresses {
		isWanted[a], isConverted[a.Key] = true, isConverted[a.Key] || seat.IsConverted(a.Home)
	}
	for name := range seat.Spaces(r) {
		var held, doubted []lens.Address
		v := r.Space(name)
		look := func(key lens.Key, seats seat.Seats) {
			for _, s := range seats {
				if onlyUnmarked && s.Erased {
					continue
				}
				isDoubted := isConverted[key] && seat.IsConverted(s.Home) && !s.IsHere() // see [seat.Renamed]
				if a := (lens.Address{Key: key, Home: cmp.Or(s.Home, name)}); isWanted[a] || isDoubted && s.Erased {
					held = append(held, a)
				} else if isDoubted {
					doubted = append(doubted, a)
				}
			}
		}
		if len(addresses) > fewAddresses {
			for key, seats := range seat.All(v) {
				look(key, seats)
			}
		} else {
			for _, a := range addresses {
				look(a.Key, seat.Read(v, a.Key))
			}
		}
		if len(held) > 0 {
			found = append(found, notice{Space: name, Addresses: encodeAddresses(held)})
		}
		if len(doubted) > 0 {
			found = append(found, notice{Space: name, Addresses: encodeAddresses(doubted), OnlyWatch: true})
		}
	}
	return found
}

// holdersOf asks every shard about some addresses, which name their homes. One that fails holds up no other.
func (e *Eraser) holdersOf(ctx context.Context, addresses []lens.Address) (all []notice, failure error) {
	for shard := 0; shard < e.Shards.Count() && ctx.Err() == nil; shard++ {
		asking, cancel := context.WithTimeout(ctx, shardTimeout)
		notices, err := routing.Ask(asking, e.Shards, uint32(shard), readHolders, encodeAddresses(addresses))
		if all, failure = append(all, notices...), cmp.Or(failure, err); shard == e.Shards.Count()-1 {
			failure = cmp.Or(failure, e.Shards.AwaitSplit(asking)) // a space may have left a shard before that was asked
		}
		cancel()
	}
	return all, cmp.Or(failure, ctx.Err())
}

// tell has every space mark some erasures of one cause, which name their homes. It returns the spaces for which that was news.
func (e *Eraser) tell(ctx context.Context, why cause, erased []erase.Erasure) (marked []string, _ error) {
	var addresses []lens.Address
	items := map[lens.Address][]string{}
	for _, each := range erased {
		addresses, items[each.Address] = append(addresses, each.Address), each.Items
	}
	notices, failure := e.holdersOf(ctx, addresses)
	for _, n := range notices {
		for _, a := range decodeAddresses(n.Addresses) {
			n.Subject, n.IsNew, n.Items = why.subject, why.isNew, append(n.Items, items[a]...)
		}
		isNew, err := routing.Call(ctx, e.Shards, n.Space, markMethod, n)
		if failure = cmp.Or(failure, err); isNew {
			marked = append(marked, n.Space)
		}
	}
	return marked, failure
}

var markMethod = lead.Method[notice, bool]{Name: "mark erased records"}

func (e *Eraser) takeNotice(ctx context.Context, shard uint32, n notice) (isNew bool, _ error) {
	addresses := decodeAddresses(n.Addresses)
	for i := range addresses {
		addresses[i] = seat.Rebase(addresses[i], "", n.Space)
	}
	s := &site{e, ctx, shard, n.Space}
	if n.OnlyWatch {
		return s.watch(addresses)
	}
	return s.mark(cause{subject: n.Subject, isNew: n.IsNew}, n.Items, func(*space.View) []lens.Address { return addresses })
}

// mark marks the addresses that a function gives, once none of them is moving out. It reports whether any was not erased before.
func (s *site) mark(why cause, items []string, addresses func(*space.View) []lens.Address) (isNew bool, err error) {
	for isDone := false; !isDone && err == nil; {
		err = s.do(func(tx *lead.Tx) {
			family := familyOf(tx.View, addresses(tx.View))
			isNew, isDone = len(family) > 0, mark(tx, why, family, items)
		})
		if err == nil && !isDone && !pause.For(s.ctx, rest) {
			err = s.ctx.Err()
		}
	}
	return isNew, err
}

// tellOthers tells of the seats that have been erased here. It returns the spaces for which that was news.
func (s *site) tellOthers() (others []string, _ error) {
	byCause := map[cause][]erase.Erasure{}
	err := s.read(func(v *space.View) {
		for _, e := range erase.Untold(v) {
			why := cause{subject: e.Subject, isNew: erase.OriginOf(v, e.Address).IsNew(v)}
			e.Address = seat.Rebase(e.Address, s.name, "")
			byCause[why] = append(byCause[why], e)
		}
	})
	if err != nil {
		return nil, err
	}
	for why, all := range byCause {
		for some := range slices.Chunk(all, addressesAtOnce) {
			marked, err := s.tell(s.ctx, why, some)
			if others = append(others, marked...); err == nil {
				err = s.do(func(tx *lead.Tx) {
					for _, e := range some {
						erase.Told(tx, seat.Rebase(e.Address, "", s.name))
					}
				})
			}
			if err != nil {
				return others, err
			}
		}
	}
	return others, nil
}

var (
	askSeatsMethod = lead.Method[string, struct{}]{Name: "ask the seats of watched records"}
	askSeatsGate   = cluster.Gate{Name: "asking the seats of watched records at once", Protocol: 21}
)

// learnErasures has a space take the step [site.askSeats] now. An edit waits for that, so a failure is left to the background work.
func (e *Eraser) learnErasures(ctx context.Context, name string) {
	ctx, cancel := context.WithTimeout(ctx, shardTimeout/2)
	defer cancel()
	if e.Cluster.Require(askSeatsGate) == nil {
		_, _ = routing.Call(ctx, e.Shards, name, askSeatsMethod, name)
	}
}

// askSeats watches the addresses of the edits that were sent to this space and decided in others.
func (s *site) askSeats() error {
	var all []lens.Address
	err := s.read(func(v *space.View) { all = erase.Unasked(v) })
	for some := range slices.Chunk(all, addressesAtOnce) {
		if err == nil {
			_, err = s.watch(some)
		}
		if err == nil {
			err = s.do(func(tx *lead.Tx) {
				for _, a := range some {
					erase.Asked(tx, a)
				}
			})
		}
	}
	return err
}

// watch is for addresses whose seats are elsewhere, and of which kept edits have values. It gives each a row and then asks its seat, so
// either an erasure finds the row or this finds the erasure. It reports whether it has marked any.
func (s *site) watch(strangers []lens.Address) (isNew bool, err error) {
	for some := range slices.Chunk(strangers, addressesAtOnce) {
		var absolute, erased []lens.Address
		err = s.do(func(tx *lead.Tx) {
			absolute = nil
			for _, a := range some {
				if absolute = append(absolute, seat.Rebase(a, s.name, "")); a.Home != "" && !seat.Read(tx.View, a.Key).Has(a.Home) {
					seat.Put(tx, a.Key, seatOf(tx.View, a))
				}
			}
		})
		if err != nil {
			return false, err
		}
		places, err := s.Shards.Locate(s.ctx, nil, s.name, absolute...)
		for i := range places {
			if places[i].Erased {
				erased = append(erased, some[i])
			}
		}
		if err != nil {
			return false, err
		} else if len(erased) > 0 {
			return s.mark(cause{}, nil, func(*space.View) []lens.Address { return erased })
		}
	}
	return false, nil
}
