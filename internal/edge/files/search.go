package files

import (
	"context"
	"strings"

	"github.com/shapeshift-sync/shapeshift/internal/shard/decide"
	rows "github.com/shapeshift-sync/shapeshift/internal/shard/files"
	"github.com/shapeshift-sync/shapeshift/internal/shard/move"
	"github.com/shapeshift-sync/shapeshift/internal/shard/space"
	"github.com/shapeshift-sync/shapeshift/model/lens"
	"github.com/shapeshift-sync/shapeshift/model/schema"
	"github.com/shapeshift-sync/shapeshift/model/wire"
)

// A finding says which of some hashes a space names. The search reads bytes and calls no lens, so it finds a hash in a value of any type.
type finding struct {
	named map[string]bool // has every hash that is looked for
	head  uint64          // that of the space at the time
}

func (f *finding) look(encoded string) {
	schema.EachHash(encoded, func(hash string) {
		if named, isWanted := f.named[hash]; isWanted && !named {
			f.named[strings.Clone(hash)] = true // the bytes may be lent
		}
	})
}

// search looks through this node's replica: every cell of every version, in live and deleted records; their conflicts, claims,
// histories and removed items; the kept edits; the copies of records that have left; and the catalog, whose defaults can name a file.
// Any edit that was logged by a time, in Unix milliseconds, counts too.
func (s *Service) search(shard uint32, name, payer string, hashes []string, loggedBy uint64) (f finding, _ error) {
	f.named = make(map[string]bool, len(hashes))
	err := s.Leader.Replica(shard).ReadSpace(name, func(r *space.Reader) error {
		if payer != "" {
			account := s.Budget.Open(payer)
			defer account.Close()
			ctx, cancel := context.WithTimeout(context.Background(), shardTimeout)
			defer cancel()
			meter, err := account.Meter(ctx)
			if err != nil {
				return err
			}
			defer meter.Stop()
			r.ChargeTo(meter)
		}
		v, inCatalog := r.Space(name), rows.InCatalog(r.Translator().Catalog())
		for _, hash := range hashes {
			_, f.named[hash] = inCatalog[hash]
		}
		for page := range v.Pages(lens.Key{}) {
			f.lookInPage(page)
		}
		for encoded := range move.DepartedBytes(v) {
			f.look(encoded)
		}
		for change, notes := range v.Log(0) {
			if change.Time > loggedBy {
				break
			}
			f.lookInChange(v, change, notes)
		}
		f.lookAfter(v, v.Folded(), 0)
		return nil
	})
	return f, err
}

func (f *finding) lookInPage(page *space.Page) {
	var scratch []byte
	for i, record := range page.Records() {
		f.look(record.Body)
		f.look(page.Ledgers()[i])
		for _, c := range page.Conflicts(record.Key) {
			scratch = wire.AppendConflict(&c, scratch[:0])
			f.look(wire.Freeze(scratch))
		}
	}
}

func (f *finding) lookInChange(v *space.View, change *wire.Change, notes space.Notes) {
	edits, err := change.Edits.Unpack()
	v.Unreadable(err)
	f.look(edits.Joined())
	v.Unreadable(change.EachResult(func(result *wire.Result) {
		for i := range result.Effects {
			if e := &result.Effects[i]; e.Kind != lens.Erase { // which names a file by its hash
				f.look(wire.Freeze(wire.AppendEffect(e, nil)))
			}
		}
	}))
	for _, note := range notes {
		f.look(note.Text)
	}
}

// lookAfter looks through the log after one position, and the kept edits after another.
func (f *finding) lookAfter(v *space.View, logged, kept uint64) {
	for change, notes := range v.Log(logged) {
		f.lookInChange(v, change, notes)
	}
	for edit := range decide.KeptAfter(v, kept) {
		f.look(edit.Body)
		f.look(edit.Text)
	}
	f.head = v.Head()
}

// catchUp adds what has come since the search, in the transaction that relies on it. It fails if some of that has been trimmed.
func (f *finding) catchUp(v *space.View) error {
	if v.Floor() > f.head {
		return errOutrun
	}
	f.lookAfter(v, f.head, f.head)
	return nil
}
