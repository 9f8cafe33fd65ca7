package program

import (
	"encoding/base64"
	"fmt"

	"github.com/shapeshift-sync/shapeshift/internal/edge/api/model"
	"github.com/shapeshift-sync/shapeshift/model/lens"
	"github.com/shapeshift-sync/shapeshift/model/wire"
)

// ConflictKey returns the text by which a program names a conflict of a record, as it was listed.
func ConflictKey(record lens.Key, id lens.ConflictID, digest uint32) string {
	return base64.RawURLEncoding.EncodeToString(wire.AppendUint(wire.AppendConflictID(&id, wire.AppendKey(nil, record)), digest))
}

// KeepOf returns a settlement as a program would ask for it.
func KeepOf(record lens.Key, settle *lens.Settlement) *model.Keep {
	keep := &model.Keep{Conflict: ConflictKey(record, settle.Conflict, settle.Digest), Side: model.Won}
	if settle.Lost {
		keep.Side = model.Lost
	}
	return keep
}

// settle returns the op that settles a conflict.
func (l *lowering) settle(keep *model.Keep) ([]lens.Op, error) {
	encoded, err := base64.RawURLEncoding.DecodeString(keep.Conflict)
	r := wire.NewReader(wire.Freeze(encoded))
	record, id, digest := wire.ReadKey(&r), wire.ReadConflictID(&r), wire.ReadConflictDigest(&r)
	if err != nil || r.Done() != nil || l.version.TableBySlot(record.Table) == nil {
		return nil, fmt.Errorf("keep.conflict must be the conflict of one that is listed at version %d", l.version.Number)
	} else if keep.Side != model.Lost && keep.Side != model.Won {
		return nil, fmt.Errorf("keep.side must be %q or %q", model.Lost, model.Won)
	}
	// Whoever can name a conflict has seen both its sides. Work that came after them is safe whatever a settlement has seen.
	seen := lens.Sight{Cursor: l.present()}
	op := lens.Op{Address: lens.Address{Key: record}, Program: true, Seen: seen}
	if op.Settle = (&lens.Settlement{Conflict: id, Digest: digest, Lost: keep.Side == model.Lost}); id.Kind == lens.Stray && op.Settle.Lost {
		op.Settle.In.Key, _ = l.t.HolderOf(record, id.Item, l.Records)
	}
	return []lens.Op{op}, nil
}
