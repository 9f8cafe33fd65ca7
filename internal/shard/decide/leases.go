package decide

import (
	"cmp"
	"context"
	"encoding/binary"
	"maps"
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
	// leaseTime is how far a lease reaches, and leaseMargin how long before its end a download renews it. So a subject costs a write a day.
	leaseTime, leaseMargin = 25 * time.Hour, time.Hour
	// maxFormerLeases is how many leases a subject keeps besides those of its latest token.
	maxFormerLeases = 1024
	// leaseRow and a subject are the key of its leases among the standings. No subject begins so, since that is not text.
	leaseRow = "\xff"
)

// A Renewal says that a subject downloads a space under some labels. Each key takes eight bytes, since JSON would round it.
type Renewal struct {
	Space, Subject string
	Keys           []byte
	// Head and Revision are those of the download. IsStranger says that the space had yet to meet the subject.
	Head, Revision uint64
	IsStranger     bool
}

// LeaseMethod renews a subject's leases.
var LeaseMethod = lead.Method[Renewal, bool]{Name: "renew leases"}

// DueLeases returns the Keys of a [Renewal], or nothing if a subject's leases need none.
func DueLeases(v *space.View, subject string, keys []uint64, now time.Time) (encoded []byte) {
	if len(keys) == 0 || v.Head() == 0 { // a token may allow any number of empty spaces
		return nil
	}
	leases, soon := readLeases(v, subject), uint64(now.Add(leaseMargin).UnixMilli())
	if slices.ContainsFunc(keys, func(key uint64) bool { return leases[key].Until < soon }) {
		for _, key := range keys {
			encoded = binary.BigEndian.AppendUint64(encoded, key)
		}
	}
	return encoded
}

func (d *Decider) renewLeases(ctx context.Context, shard uint32, r Renewal) (bool, error) {
	until := uint64(d.config.Now().Add(leaseTime).UnixMilli())
	return true, d.config.Leader.DoRegardless(ctx, shard, r.Space, func(tx *lead.Tx) error {
		leases := readLeases(tx.View, r.Subject)
		first := rules.Lease{Position: r.Head, Revision: r.Revision}
		if len(leases) == 0 && !r.IsStranger { // she may have had these labels under a release that gave no leases
			first = rules.Lease{}
		}
		for keys := r.Keys; len(keys) >= 8; keys = keys[8:] {
			lease, isGiven := leases[binary.BigEndian.Uint64(keys)]
			if !isGiven {
				lease = first
			}
			lease.Until = until
			leases[binary.BigEndian.Uint64(keys)] = lease
		}
		saveLeases(tx, r.Subject, leases, len(r.Keys)/8+maxFormerLeases)
		return nil
	})
}

// noteWholeBeforeScopes is for a subject whom a space meets with a token for all of it. The rules may come to have scopes while she is away.
func noteWholeBeforeScopes(tx *lead.Tx, subject string) {
	hasScopes := func(e schema.Entry) bool { return e.Rules.HasScopes() }
	if !slices.ContainsFunc(tx.Translator().Catalog().Entries(), hasScopes) {
		saveLeases(tx, subject, rules.Leases{rules.BeforeScopes: {}}, 1)
	}
}

// saveLeases keeps at most so many, of those that end last.
func saveLeases(tx *lead.Tx, subject string, leases rules.Leases, most int) {
	latestFirst := slices.SortedFunc(maps.Keys(leases), func(a, b uint64) int { return cmp.Or(cmp.Compare(leases[b].Until, leases[a].Until), cmp.Compare(a, b)) })
	var b []byte
	for _, key := range latestFirst[:min(len(latestFirst), most)] {
		lease := leases[key]
		b = wire.AppendUint(wire.AppendUint(wire.AppendUint(appendDigest(b, key), lease.Position), lease.Revision), lease.Until)
	}
	tx.Put(standingRows, leaseRow+subject, wire.Freeze(b))
}

func readLeases(v *space.View, subject string) rules.Leases {
	leases := rules.Leases{}
	v.Decode(standingRows, leaseRow+subject, func(r *wire.Reader) {
		for r.More() {
			key := readDigest(r)
			leases[key] = rules.Lease{Position: r.Uint(), Revision: r.Uint(), Until: r.Uint()}
		}
	})
	return leases
}

// tenures is a work as the [rules.Tenures] of its subject.
type tenures struct{ *work }

func (t tenures) Leases() rules.Leases { return readLeases(t.tx.View, t.request.Subject) }

// Met cannot know of a guest, whose own space has been asked about the record's move, nor in a history that a restore has lost.
func (t tenures) Met() (position, time uint64) {
	if t.isGuest() || len(t.tx.Epochs()) > 1 && t.restsOnLostHistory() {
		return 0, 0
	}
	position, time = cmp.Or(t.standing.met, t.position()), t.now
	for change := range t.tx.Log(max(position-1, t.tx.Floor())) {
		return position, change.Time
	}
	return position, time
}

func (t tenures) TimeOf(key lens.Key, op *lens.Stamp) uint64 {
	return history(t).timeOf(key, &rules.PastStep{Stamp: *op})
}
