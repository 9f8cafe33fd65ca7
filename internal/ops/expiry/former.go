package expiry

import (
	"cmp"
	"slices"
	"strings"

	"github.com/shapeshift-sync/shapeshift/internal/shard/decide"
	"github.com/shapeshift-sync/shapeshift/internal/shard/erase"
	"github.com/shapeshift-sync/shapeshift/internal/shard/files"
	"github.com/shapeshift-sync/shapeshift/internal/shard/lead"
	"github.com/shapeshift-sync/shapeshift/internal/shard/move"
	"github.com/shapeshift-sync/shapeshift/internal/shard/space"
	"github.com/shapeshift-sync/shapeshift/model/lens"
	"github.com/shapeshift-sync/shapeshift/model/resolve"
	"github.com/shapeshift-sync/shapeshift/model/wire"
)

// noteFormer leaves what an erasure will need of the values that may be about to expire: see [erase.FormerFile]. It also drops
// the notes about files that have gone.
func (s *sweep) noteFormer() error {
	var n notes
	err := s.Leader.Replica(s.shard).ReadSpace(s.name, func(r *space.Reader) error {
		n = notes{View: r.Space(s.name), isNoted: map[erase.FormerFile]bool{}}
		n.gather(s.horizon)
		return nil
	})
	for some := range slices.Chunk(n.writes, maxEntryEffects) {
		if err == nil {
			err = s.do(func(tx *lead.Tx) {
				for _, write := range some {
					write(tx)
				}
			})
		}
	}
	return err
}

// notes are the changes that one sweep makes to a space's former files and items.
type notes struct {
	*space.View
	isNoted map[erase.FormerFile]bool
	writes  []func(*lead.Tx)
}

func (n *notes) gather(horizon uint64) {
	for f := range erase.FormerFiles(n.View, lens.Address{}) {
		if n.isNoted[f] = true; files.Read(n.View, f.Hash).Generation == 0 {
			n.writes = append(n.writes, f.Delete)
		}
	}
	hasFiles := files.ReadTotals(n.View).Bytes > 0
	for k := range n.Keys(lens.Key{}) {
		if mayGo := n.Record(k.Table, k.ID).Deleted(); mayGo || hasFiles {
			n.addRecord(k, n.Whole(k), mayGo)
		}
	}
	for k, record := range move.DepartedRecords(n.View) {
		n.addRecord(k, record, true)
	}
	for kept := range decide.KeptAfter(n.View, 0) {
		var edit wire.Edit
		if kept.Position > horizon || !hasFiles {
			break
		} else if edit.Decode(kept.Body) == nil {
			for _, op := range edit.Ops {
				n.addFiles(op.Address, cmp.Or(kept.Subject, files.Nobody), files.Mentions{}.Add(wire.Freeze(wire.AppendOp(&op, nil))))
			}
		}
	}
}

// addRecord notes the files that only a record's history names. If the record may go whole, it notes all, and its former items.
func (n *notes) addRecord(k lens.Key, record *resolve.Record, mayGo bool) {
	a, lost := lens.Address{Key: clone(k), Home: strings.Clone(record.Home)}, files.Mentions{}
	ledger := n.Facts().Resolver.Pack(k.Table, record)
	cells := wire.Freeze(wire.AppendCells(nil, record.Cells))
	if lost.AddLost(ledger, cells); mayGo {
		lost.Add(cells)
		for row, hasEntered := range record.MovedItems(k) {
			if row := strings.Clone(row); !hasEntered {
				n.writes = append(n.writes, func(tx *lead.Tx) { erase.PutFormerItem(tx, a, row) })
			}
		}
	}
	n.addFiles(a, "", lost)
}

func (n *notes) addFiles(a lens.Address, sender string, mentions files.Mentions) {
	for hash := range mentions {
		if f := (erase.FormerFile{Address: a, Hash: hash, Sender: sender}); !n.isNoted[f] && files.Read(n.View, hash).Generation != 0 {
			n.isNoted[f], n.writes = true, append(n.writes, f.Put)
		}
	}
}
