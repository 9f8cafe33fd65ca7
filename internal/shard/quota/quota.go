// Package quota limits what subjects, spaces and records may store.
//
// Nothing is measured in a pass of its own. The leader knows the bytes of a space's pages, and has an upper bound on the size of
// each record. It reads a record only if that bound is over the quota, so an edit is never rejected for an estimate of a record.
// Conflicts have a quota of their own: see [Quotas.CountsAgainstConflicts].
package quota

import (
	"fmt"
	"slices"
	"strings"
	"sync"
	"time"

	"github.com/shapeshift-sync/shapeshift/model/expr"
	"github.com/shapeshift-sync/shapeshift/model/items"
	"github.com/shapeshift-sync/shapeshift/model/lens"
	"github.com/shapeshift-sync/shapeshift/model/value"
)

// Quotas limit what is stored, in bytes. Zero is no limit. An edit is judged by those of its shard's leader.
type Quotas struct {
	Record   uint64 // the values of a record and of the items in its lists
	Space    uint64 // a space's records, uncompressed
	Subject  uint64 // what one subject may write to one shard in a day
	Rejected uint64 // the rejected edits that are kept for one subject in one space
}

// Default quotas are each at least a hundred times what a technician or a crew needs.
var Default = Quotas{Record: 16 << 20, Space: 4 << 30, Subject: 1 << 30, Rejected: 64 << 20}

// What things count for besides their own bytes: their rows, and their memory.
const (
	RunBytes      = 256
	OpBytes       = 64
	KeptBytes     = 512
	ConflictBytes = 128
	SpaceBytes    = 16 << 10
)

// Adds reports whether any op can make a record larger. An edit that cannot is never rejected for a quota, since deleting
// records and clearing fields is how room is made.
func Adds(t *lens.Translator, ops []lens.Op) bool {
	for i := range ops {
		op := &ops[i]
		sets := slices.ContainsFunc(op.Writes, func(w lens.Write) bool { return !clears(w.Value) && !makesRoom(t.Slot(w.Slot), &w) })
		if op.Create || op.Move != nil || op.Settle != nil && op.Settle.Lost || sets && op.Kind() != lens.Delete {
			return true
		}
	}
	return false
}

// clears reports whether a value is null, or an empty text, array or object.
func clears(v value.Raw) bool {
	return v == value.Null || len(v) == 2 && v.Tag() >= value.TagString
}

// makesRoom reports whether a write is as that of a row's delete: it only removes items, or puts back a default. The slot may be nil.
func makesRoom(s *lens.Slot, w *lens.Write) bool {
	if s == nil {
		return false
	}
	v := w.Value.Decode()
	if s.Def.Default != nil && expr.Equal(s.Bare(v), s.Def.Default) || s.Def.Required && expr.Equal(v, s.Def.Type.Zero()) {
		return true
	} else if w.Base == "" || !items.IsList(s.Def.Type) {
		return false
	}
	changes := items.Cut(s.Def.Type, w.Base.Apply(w.Value).Decode(), v)
	return len(changes) > 0 && !slices.ContainsFunc(changes, func(c items.Change) bool { return c.New != nil })
}

// Reaches reports whether so many bytes fill a quota.
func Reaches(bytes, quota uint64) bool { return quota != 0 && bytes >= quota }

func exceeded(format string, args ...any) *lens.Error {
	return &lens.Error{Code: lens.QuotaExceeded, Reason: fmt.Sprintf(format, args...)}
}

// SubjectFull is the rejection of an edit whose subject has written its quota.
func (q *Quotas) SubjectFull() *lens.Error {
	return exceeded("the subject has written its quota of %d bytes for today; send the edit again tomorrow", q.Subject)
}

// SpaceFull is the rejection of an edit to a full space.
func (q *Quotas) SpaceFull(space string) *lens.Error {
	return exceeded("%s holds its quota of %d bytes; an operator can raise it", space, q.Space)
}

// RecordFull is the rejection of an edit to a full record.
func (q *Quotas) RecordFull(id string) *lens.Error {
	return exceeded("record %.60q holds its quota of %d bytes with its lists; delete some items, or clear a field", id, q.Record)
}

const (
	// LargeValueBytes is the size from which the values of one op cannot be written to a record whose conflicts are full.
	LargeValueBytes = 16 << 10
	// crowdedConflicts is how many records' quotas a space's conflicts must fill before small ops are checked too. To check one means
	// reading its record's conflicts, which would slow a busy space whose records each have a few.
	crowdedConflicts = 8
)

// CountsAgainstConflicts reports whether one of an edit's ops must find room among its record's conflicts, in a space that stores so many bytes of those.
func (q *Quotas) CountsAgainstConflicts(ofSpace uint64, ops []lens.Op, index int, effects []lens.Effect) bool {
	bytes := 0
	for _, w := range ops[index].Writes {
		bytes += len(w.Value)
	}
	opens := func(e lens.Effect) bool { return e.Op == index && len(e.Overwrote)+len(e.Opened) > 0 }
	return ops[index].Settle == nil && (bytes >= LargeValueBytes || Reaches(ofSpace, crowdedConflicts*q.Conflicts()) && slices.ContainsFunc(effects, opens))
}

// Conflicts returns the quota for the values in one record's open conflicts. They cannot be dropped, and a node reads them all at once.
func (q *Quotas) Conflicts() uint64 {
	if q.Record == 0 {
		return 0
	}
	return 2 * max(q.Record, Default.Record)
}

// OfConflicts returns how many bytes some conflicts count for.
func OfConflicts(conflicts []lens.Conflict) uint64 {
	bytes := uint64(len(conflicts)) * ConflictBytes
	for i := range conflicts {
		for _, set := range slices.Concat(conflicts[i].Lost.Sets, conflicts[i].Won.Sets) {
			bytes += uint64(len(set.Value))
		}
	}
	return bytes
}

// ConflictsFull returns the rejection of an op on a record with some conflicts, or nil if they leave room.
func (q *Quotas) ConflictsFull(id string, conflicts []lens.Conflict) *lens.Error {
	if !Reaches(OfConflicts(conflicts), q.Conflicts()) {
		return nil
	}
	return exceeded("the open conflicts of record %.60q hold their quota of %d bytes; settle some of them", id, q.Conflicts())
}

// A Meter counts what each subject has written to each shard today. It is only in the leader's memory, so a restart, a new
// leader or a wrong clock can only be generous. Its zero value is ready, and it is safe for concurrent use.
type Meter struct {
	mu      sync.Mutex
	day     int64
	written map[account]uint64
}

type account struct {
	shard   uint32
	subject string
}

// Add counts more bytes, which may be none, and returns the day's total. Days are those of UTC.
func (m *Meter) Add(now time.Time, shard uint32, subject string, bytes uint64) uint64 {
	m.mu.Lock()
	defer m.mu.Unlock()
	if day := now.Unix() / (24 * 60 * 60); day != m.day || m.written == nil {
		m.day, m.written = day, map[account]uint64{}
	}
	total := m.written[account{shard, subject}] + bytes
	if bytes > 0 {
		m.written[account{shard, strings.Clone(subject)}] = total // the subject may be part of a large request
	}
	return total
}
