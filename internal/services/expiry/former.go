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
	"github.com/shapeshift-sync/shapeshift/internal/shard/seat"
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
		n = notes{View: r.Space(s.name)}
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
	writes []func(*lead.Tx)
}

func (n *notes) gather(horizon uint64) {
	for f := range erase.FormerFiles(n.View, lens.Address{}) {
		if files.Read(n.View, f.Hash).Generation == 0 {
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
				n.addOp(&op, cmp.Or(kept.Subject, files.Nobody))
			}
		}
	}
}

// addRecord notes the files that only a record's history names. If the record may go whole, it notes all, and its former items.
func (n *notes) addRecord(k lens.Key, record *resolve.Record, mayGo bool) {
	if n.add(files.FormerOf(n.View, k, record, mayGo)); !mayGo {
		return
	}
	a := lens.Address{Key: clone(k), Home: strings.Clone(record.Home)}
	for row, hasEntered := range record.MovedItems(k) {
		if row := strings.Clone(row); !hasEntered {
			n.writes = append(n.writes, func(tx *lead.Tx) { erase.PutFormerItem(tx, a, row) })
		}
	}
}

func (n *notes) addOp(op *lens.Op, sender string) {
	var sets []lens.Set
	for _, w := range op.Writes {
		sets = append(sets, w.Set)
	}
	named := files.Mentions{}.Add(wire.Freeze(wire.AppendOp(op, nil)))
	n.add(files.Former(n.View, erase.FormerFile{Address: op.Address, Sender: sender}, named, slices.Values(sets)))
}

func (n *notes) add(former []erase.FormerFile) {
	for _, f := range former {
		n.writes = append(n.writes, f.Put)
	}
}

// bequeath notes the former files of a record that is about to go under its parents too, whose erasure would not find it.
func bequeath(tx *lead.Tx, k lens.Key) {
	record := tx.Record(k.Table, k.ID)
	for _, f := range slices.Collect(erase.FormerFiles(tx.View, lens.Address{Key: k, Home: record.Home})) {
		for _, link := range tx.Translator().BoundAbove(k.Table) {
			parent := lens.Key{Table: link.Table, ID: record.Text(link.Slot)}
			if owner, _ := seat.Read(tx.View, parent).Owner(); parent.ID != "" {
				f.Address = lens.Address{Key: parent, Home: owner.Home}
				f.Put(tx)
			}
		}
	}
}
