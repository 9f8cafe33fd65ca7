package decide

import (
	"cmp"
	"context"
	"encoding/binary"
	"maps"
	"math"
	"slices"
	"time"

	"github.com/shapeshift-sync/shapeshift/internal/shard/lead"
	"github.com/shapeshift-sync/shapeshift/internal/shard/space"
	"github.com/shapeshift-sync/shapeshift/model/lens"
	"github.com/shapeshift-sync/shapeshift/model/rules"
	"github.com/shapeshift-sync/shapeshift/model/schema"
	"github.com/shapeshift-sync/shapeshift/model/wire"
)

// Ana changes crew while her tablet is offline, and her work on the old crew's jobs arrives under the new crew's token. Nothing in that says
// that she has held them. So a space with scopes notes the labels under which each subject downloads: see [rules.Leases].

const (
	// leaseTime is how far a lease reaches, and LeaseMargin how long before its end a download renews it. So a subject costs a write a day.
	leaseTime, LeaseMargin = 25 * time.Hour, time.Hour
	// leaseRest is for how long a lease that has come back is not dropped again: see [rules.Leases.Dropped].
	leaseRest = 10 * time.Minute
	// maxFormerLeases is how many leases a subject keeps besides those of its latest token.
	maxFormerLeases = 1024
	// leaseRow and a subject are the key of its leases among the standings. No subject begins so, since that is not text.
	leaseRow = "\xff"
)

// A Renewal says that a subject downloads a space under some labels. Each key takes eight bytes, since JSON would round it.
type Renewal struct {
	Space, Subject string
	Keys           []byte
	// Head and Revision are those of the download.
	Head, Revision uint64
}

// LeaseMethod renews a subject's leases.
var LeaseMethod = lead.Method[Renewal, bool]{Name: "renew leases"}

// DueLeases returns the Keys of a [Renewal], or nothing if a subject's leases need none.
func DueLeases(v *space.View, subject string, keys []uint64, now time.Time) (encoded []byte) {
	if len(keys) == 0 || v.Head() == 0 { // a token may allow any number of empty spaces
		return nil
	}
	leases, _ := findLeases(v, subject)
	soon := uint64(now.Add(LeaseMargin).UnixMilli())
	isDue := func(key uint64) bool { return leases[key].Until < soon || leases[key].Away.IsOpen() }
	if slices.ContainsFunc(keys, isDue) || len(droppedLeases(leases, keys, now)) > 0 {
		for _, key := range keys {
			encoded = binary.BigEndian.AppendUint64(encoded, key)
		}
	}
	return encoded
}

func droppedLeases(leases rules.Leases, keys []uint64, now time.Time) []uint64 {
	return leases.Dropped(keys, uint64(now.Add(leaseTime-leaseRest).UnixMilli()))
}

func (d *Decider) renewLeases(ctx context.Context, shard uint32, r Renewal) (bool, error) {
	now := d.config.Now()
	return true, d.config.Leader.DoRegardless(ctx, shard, r.Space, func(tx *lead.Tx) error {
		leases, _ := openLeases(tx, r.Subject, readStanding(tx, r.Subject).met != 0, d.config.endOfNoLeases(tx, now))
		first := rules.Lease{Position: r.Head, Revision: r.Revision}
		if _, cameBefore := leases[rules.BeforeLeases]; cameBefore && len(leases) == 1 { // she may have had these labels all along
			first = rules.Lease{}
		} else if slices.ContainsFunc(slices.Collect(maps.Values(leases)), func(l rules.Lease) bool { return l.Position != 0 }) {
			first.Away.Through = r.Head // she may have read as far under another token
		}
		var keys []uint64
		for rest := r.Keys; len(rest) >= 8; rest = rest[8:] {
			keys = append(keys, binary.BigEndian.Uint64(rest))
		}
		for _, key := range droppedLeases(leases, keys, now) {
			leases.Drop(key, r.Head)
		}
		for _, key := range keys {
			lease, isGiven := leases[key]
			if !isGiven {
				lease = first
			} else if lease.Away.IsOpen() {
				lease.Away.Through = max(r.Head, lease.Away.From)
			}
			lease.Until = uint64(now.Add(leaseTime).UnixMilli())
			leases[key] = lease
		}
		saveLeases(tx, r.Subject, leases, len(r.Keys)/8+maxFormerLeases)
		return nil
	})
}

// openLeases returns a subject's leases, and reports whether they are new. A space with scopes gives a subject her row when it meets her,
// so one whom it has met and who has none came under a release that gave no leases, or by an edit from before the scopes.
func openLeases(tx *lead.Tx, subject string, wasMet bool, metBy uint64) (_ rules.Leases, areNew bool) {
	leases, hasRow := findLeases(tx.View, subject)
	if !hasRow && wasMet {
		leases[rules.BeforeLeases] = rules.Lease{Position: tx.Head(), Until: metBy}
	}
	return leases, !hasRow
}

// endOfNoLeases returns a time by which such a subject had come. The log shows only that she came before its next entry, which in a
// quiet space may be later than the scopes.
func (c *Config) endOfNoLeases(tx *lead.Tx, now time.Time) uint64 {
	return min(cmp.Or(c.upgradedAt(tx), math.MaxUint64), uint64(now.UnixMilli()))
}

// upgradedAt returns when the cluster left release 0.4, or 0. One that was founded for a restore knows nothing of the upgrade of the one before.
func (c *Config) upgradedAt(tx *lead.Tx) uint64 {
	if c.LeasesSince != nil {
		if since := c.LeasesSince(); len(tx.Epochs()) <= 1 || since > tx.Epoch()+epochSlack {
			return since
		}
	}
	return 0
}

// beginLeases comes before a space notes a meeting. If that is with a token for the whole, the rules may come to have scopes while she is away.
func beginLeases(tx *lead.Tx, m *Meeting, metBy uint64) {
	leases, areNew := openLeases(tx, m.Subject, readStanding(tx, m.Subject).met != 0, metBy)
	hasScopes := func(e schema.Entry) bool { return e.Rules.HasScopes() }
	if m.HoldsAll && !slices.ContainsFunc(tx.Translator().Catalog().Entries(), hasScopes) {
		leases[rules.BeforeScopes], areNew = rules.Lease{}, true
	}
	if areNew {
		saveLeases(tx, m.Subject, leases, len(leases))
	}
}

// beginLeases comes before an edit has a space with scopes meet its subject, and before the first guarded edit of a work.
func (w *work) beginLeases() {
	metBy := w.config.endOfNoLeases(w.tx, time.UnixMilli(int64(w.now)))
	if leases, areNew := openLeases(w.tx, w.request.Subject, w.standing.met != 0, metBy); areNew {
		saveLeases(w.tx, w.request.Subject, leases, len(leases))
	}
}

// saveLeases keeps at most so many, of those that end last.
func saveLeases(tx *lead.Tx, subject string, leases rules.Leases, most int) {
	latestFirst := slices.SortedFunc(maps.Keys(leases), func(a, b uint64) int { return cmp.Or(cmp.Compare(leases[b].Until, leases[a].Until), cmp.Compare(a, b)) })
	b := []byte{0} // so that even a row with none is not empty
	for _, key := range latestFirst[:min(len(latestFirst), most)] {
		lease := leases[key]
		b = wire.AppendUint(wire.AppendUint(wire.AppendUint(appendDigest(b, key), lease.Position), lease.Revision), lease.Until)
		b = wire.AppendUint(wire.AppendUint(b, lease.Away.From), lease.Away.Through)
	}
	tx.Put(standingRows, leaseRow+subject, wire.Freeze(b))
}

func findLeases(v *space.View, subject string) (leases rules.Leases, hasRow bool) {
	leases = rules.Leases{}
	v.Decode(standingRows, leaseRow+subject, func(r *wire.Reader) {
		hasRow = r.Uint() == 0
		for r.More() {
			key := readDigest(r)
			leases[key] = rules.Lease{Position: r.Uint(), Revision: r.Uint(), Until: r.Uint(), Away: rules.Gap{From: r.Uint(), Through: r.Uint()}}
		}
	})
	return leases, hasRow
}

// tenures is a work as the [rules.Tenures] of its subject.
type tenures struct{ *work }

func (t tenures) Leases() rules.Leases {
	leases, _ := findLeases(t.tx.View, t.request.Subject)
	return leases
}

func (t tenures) isFromLostHistory() bool { return len(t.tx.Epochs()) > 1 && t.restsOnLostHistory() }

// Met cannot know of a guest, whose own space has been asked about the record's move, also if its edit has been held here since.
// Nor can it know in a history that a restore has lost.
func (t tenures) Met() (position, time uint64) {
	if t.isGuest() || t.sentTo() != t.tx.Name() || t.isFromLostHistory() {
		return 0, 0
	}
	return metAt(t.tx.View, cmp.Or(t.standing.met, t.position()), t.now)
}

// metAt returns a position with a time by which the log had reached it.
func metAt(v *space.View, position, now uint64) (_, time uint64) {
	for change := range v.Log(max(position-1, v.Floor())) {
		return position, change.Time
	}
	return position, now
}

func (t tenures) TimeOf(key lens.Key, op *lens.Stamp) uint64 {
	return history(t).timeOf(key, &rules.PastStep{Stamp: *op})
}
