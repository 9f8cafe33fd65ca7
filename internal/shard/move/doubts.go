package move

import (
	"cmp"
	"maps"
	"slices"

	"github.com/shapeshift-sync/shapeshift/internal/shard/files"
	"github.com/shapeshift-sync/shapeshift/internal/shard/lead"
	"github.com/shapeshift-sync/shapeshift/internal/shard/space"
	"github.com/shapeshift-sync/shapeshift/model/lens"
	"github.com/shapeshift-sync/shapeshift/model/wire"
)

// A fileDoubt goes with its record, or a move would give a part the file of any reference that its writer had kept. It names its source.
type fileDoubt struct {
	hash string
	files.Doubt
}

func (d *fileDoubt) append(b []byte) []byte { return d.Append(wire.AppendString(b, d.hash)) }

func (d *fileDoubt) read(r *wire.Reader) {
	d.hash = r.Text()
	d.Read(r)
}

// addDoubts adds those about a traveller, which has some bytes.
func (p *Parcel) addDoubts(v *space.View, t *Traveller, encoded []byte) {
	if !t.Record.Exists() {
		return
	}
	for _, hash := range slices.Sorted(maps.Keys(files.Mentions{}.Add(wire.Freeze(encoded)))) {
		for _, d := range files.ReadDoubts(v, hash, t.Key) {
			d.Via = cmp.Or(d.Via, v.Name())
			p.doubts = append(p.doubts, fileDoubt{hash, d})
		}
	}
}

// bringDoubts gives the records that have arrived the parcel's doubts, in place of any that an earlier stay has left.
func (p *Parcel) bringDoubts(tx *lead.Tx, mentions files.Mentions, hasArrived map[lens.Key]bool) {
	for hash := range mentions {
		for key := range files.ReadDoubts(tx.View, hash).Records() {
			if hasArrived[key] {
				files.EndDoubts(tx, hash, key)
			}
		}
	}
	for _, d := range p.doubts {
		if d.Via == tx.Name() {
			d.Via, d.HoldsVia = "", false
		}
		if hasArrived[d.Record] && files.Read(tx.View, d.hash).Generation != 0 {
			d.Put(tx, d.hash, "")
		}
	}
}
