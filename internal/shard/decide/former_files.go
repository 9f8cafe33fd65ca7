package decide

import (
	"cmp"
	"math"
	"slices"
	"strings"
	"time"

	"github.com/shapeshift-sync/shapeshift/internal/shard/move"
	"github.com/shapeshift-sync/shapeshift/internal/shard/space"
	"github.com/shapeshift-sync/shapeshift/model/lens"
	"github.com/shapeshift-sync/shapeshift/model/resolve"
	"github.com/shapeshift-sync/shapeshift/model/rules"
	"github.com/shapeshift-sync/shapeshift/model/wire"
)

// Offline, Ana copies the drawing of her job into a report, and meanwhile the job leaves her. Her device must still pass the file on.
// So it says how far it had read when she made that edit, and gets the file if one of her records named it then.

// maxLostPositions is at how many of a record's last changes it is looked at, for a cursor whose history has been lost.
const maxLostPositions = 64

// CouldFetch reports whether a record that is not doubted gave a subject a file at any of some cursors. It searches the whole space.
func CouldFetch(v *space.View, audience *rules.Audience, subject, hash string, cursors []lens.Cursor, isDoubted map[lens.Key]bool) bool {
	h := &hindsight{v: v, subject: subject, records: map[lens.Key]*resolve.Record{}, left: map[lens.Key]uint64{}}
	guard := &rules.Guard{Audience: audience, Subject: subject, History: h, Tenures: h, Record: func(key lens.Key) *lens.Record { return h.whole(key).Public() }}
	return slices.ContainsFunc(h.mentioning(hash), func(key lens.Key) bool {
		return !isDoubted[key] && slices.ContainsFunc(cursors, func(cursor lens.Cursor) bool {
			h.isLost = cursor.Epoch != v.Epoch() && len(v.Epochs()) > 1
			return slices.ContainsFunc(h.positionsFor(key, cursor), func(position uint64) bool {
				return guard.CouldFetch(key, hash, position, v.TimeAt(position))
			})
		})
	})
}

// A hindsight is a view as the [rules.History] and the [rules.Tenures] of a subject. It has the records that have moved away too.
type hindsight struct {
	v       *space.View
	subject string
	records map[lens.Key]*resolve.Record
	// left has the positions at which those have left.
	left map[lens.Key]uint64
	// isLost says that the cursor in question is from before a restore.
	isLost bool
}

// mentioning returns the records that have a hash anywhere in their bytes or their histories.
func (h *hindsight) mentioning(hash string) (keys []lens.Key) {
	for page := range h.v.Pages(lens.Key{}) {
		page.Each(func(record wire.KeyedRecord, ledger string) {
			if strings.Contains(record.Body, hash) || strings.Contains(ledger, hash) {
				keys = append(keys, lens.Key{Table: record.Table, ID: strings.Clone(record.ID)})
			}
		})
	}
	var entry wire.Entry
	var cells []lens.Cell
	for change := range h.v.Log(h.v.Folded()) {
		h.v.Unreadable(change.Each(nil, &entry, func(e *wire.Entry) error {
			for step := range e.Steps() {
				hasArrived := step.Effect != nil && step.Op == nil
				if cells = step.AppendCells(cells[:0]); hasArrived || slices.ContainsFunc(cells, func(c lens.Cell) bool { return strings.Contains(string(c.Value), hash) }) {
					keys = append(keys, lens.Key{Table: step.Key.Table, ID: strings.Clone(step.Key.ID)})
				}
			}
			return nil
		}))
	}
	for stored := range move.DepartedBytes(h.v) {
		if strings.Contains(stored, hash) {
			keys = append(keys, move.DepartedKey(stored))
		}
	}
	slices.SortFunc(keys, lens.Key.Compare)
	return slices.Compact(keys)
}

func (h *hindsight) whole(key lens.Key) *resolve.Record {
	record, isRead := h.records[key]
	if !isRead {
		if record = h.v.Whole(key); !record.Exists() {
			record, h.left[key] = departed(h.v, key)
		}
		h.records[key] = record
	}
	return record
}

// positionsFor returns those at which a device with a cursor may have had a record as the space then had it.
func (h *hindsight) positionsFor(key lens.Key, cursor lens.Cursor) (positions []uint64) {
	record := h.whole(key)
	if record == nil {
		return nil
	} else if h.isLost {
		steps := record.Logged().Steps
		for _, step := range steps[max(len(steps)-maxLostPositions, 0):] {
			positions = append(positions, step.Position)
		}
		return append(positions, record.CreatedAt())
	} else if hadLeft := h.left[key] != 0 && cursor.Position >= h.left[key]; hadLeft || cursor.Epoch != h.v.Epoch() || cursor.Position > h.v.Head() {
		return nil
	}
	return []uint64{cursor.Position}
}

func (h *hindsight) Past(key lens.Key) rules.Past { return pastOf(h.whole(key)) }

func (h *hindsight) Counts(lens.Key, *rules.PastStep, time.Duration) bool { return false }

func (h *hindsight) Leases() rules.Leases {
	leases, _ := findLeases(h.v, h.subject)
	return leases
}

func (h *hindsight) Met() (position, time uint64) {
	if h.isLost {
		return 0, 0
	}
	var s standing
	h.v.Decode(standingRows, h.subject, s.read)
	return metAt(h.v, cmp.Or(s.met, h.v.Head()+1), math.MaxUint64)
}

func (h *hindsight) TimeOf(_ lens.Key, op *lens.Stamp) uint64 { return h.v.TimeAt(op.Position) }

func (h *hindsight) Testimony(lens.Key) rules.Testimony { return rules.Testimony{} }
