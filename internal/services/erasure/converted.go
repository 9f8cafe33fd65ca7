package erasure

import (
	"context"
	"crypto/sha256"
	"encoding/binary"
	"strconv"
	"strings"

	"github.com/shapeshift-sync/shapeshift/internal/shard/query"
	"github.com/shapeshift-sync/shapeshift/internal/shard/routing"
	"github.com/shapeshift-sync/shapeshift/internal/shard/seat"
	"github.com/shapeshift-sync/shapeshift/internal/shard/space"
	"github.com/shapeshift-sync/shapeshift/model/lens"
	"github.com/shapeshift-sync/shapeshift/model/value"
	"github.com/shapeshift-sync/shapeshift/model/wire"
)

// An address never changes, but for one case: a record got a converted home when release 0.1 first moved it, and another record could
// then take the address that it had. A backup from before that move still has it at the first address. So an erasure that is repeated
// there must find it by its later home, and must not take it for its successor.

const (
	// maxLostPositions is how far past the end of a restored space's log a move is looked for, and maxTries bounds that for all spaces together.
	maxLostPositions = 1 << 22
	maxTries         = 1 << 26
)

// An unmoved record is one that an upgrade has left at home, in a Space whose log then had this Head.
type unmoved struct {
	Space string
	Head  uint64
}

// isUnmoved reports whether an upgrade has left a record with a key at home in a space. It may have left since.
func isUnmoved(v *space.View, key lens.Key) bool {
	head := v.Layout().Converted
	if head == 0 {
		return false
	}
	record := v.Record(key.Table, key.ID)
	return seat.Read(v, key).Of("").Left > head || record.Exists() && record.Home == "" && record.CreatedAt() <= head
}

var readUnmoved = query.Read[lens.Key, []unmoved]{Name: "unmoved records", Run: func(r *space.Reader, key lens.Key) (found []unmoved, _ error) {
	for name := range r.Spaces("") {
		if v := r.Space(name); isUnmoved(v, key) {
			found = append(found, unmoved{name, v.Layout().Converted})
		}
	}
	return found, nil
}}

// formerHome returns the home under which the cluster has the record of a repeated order, if a restore has undone the move that gave
// it the order's home. Otherwise it returns "".
func (e *Eraser) formerHome(ctx context.Context, order *Order) (string, error) {
	if !seat.IsConverted(order.Home) || !order.Reserve {
		return "", nil
	}
	places, err := e.Shards.Locate(ctx, nil, order.Space, lens.Address{Key: order.Record, Home: order.Home})
	if err != nil || places[0].Moved {
		return "", err
	}
	var all []unmoved
	for shard := range uint32(e.Shards.Count()) {
		found, err := routing.Ask(ctx, e.Shards, shard, readUnmoved, order.Record)
		if err != nil {
			return "", err
		}
		all = append(all, found...)
	}
	identity, _ := strconv.ParseUint(strings.TrimPrefix(order.Home, lens.ConvertedHome), 36, 64)
	for ahead := 1; len(all) > 0 && ahead <= min(maxLostPositions, maxTries/len(all)) && ctx.Err() == nil; ahead++ {
		for _, u := range all {
			if identityOf(order.Record, u.Space, u.Head+uint64(ahead)) == identity {
				return u.Space, nil
			}
		}
	}
	return "", ctx.Err()
}

// identityOf returns the number in a record's converted home, if its first move began at a position of a space.
func identityOf(key lens.Key, space string, began uint64) uint64 {
	var room [128]byte
	b := binary.BigEndian.AppendUint64(wire.AppendString(room[:0], space), began)
	sum := sha256.Sum256(append(binary.BigEndian.AppendUint32(b, uint32(key.Table)), key.ID...))
	return 1 + binary.BigEndian.Uint64(sum[:])%(value.MaxSafeInt-1)
}

// predecessorOf returns the home of the last record that release 0.1 moved out of a space, before another took an address there.
func predecessorOf(v *space.View, a lens.Address) string {
	var last seat.Seat
	for _, s := range seat.Read(v, a.Key) {
		if a.Home == "" && seat.IsConverted(s.Home) && s.Left > last.Left {
			last = s
		}
	}
	return last.Home
}

// isPredecessor reports whether an order's address still belongs to a record that left before the order's own was created.
func isPredecessor(v *space.View, order *Order) bool {
	return order.Succeeds != "" && order.Home == v.Name() && !seat.Read(v, order.Record).Has(order.Succeeds) && isUnmoved(v, order.Record)
}
