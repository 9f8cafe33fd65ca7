package space

import (
	"cmp"
	"strings"

	"github.com/shapeshift-sync/shapeshift/internal/shard/command"
	"github.com/shapeshift-sync/shapeshift/internal/shard/store"
	"github.com/shapeshift-sync/shapeshift/model/lens"
	"github.com/shapeshift-sync/shapeshift/model/wire"
)

// Check returns an error unless a replica could have held an item of a backup. It does not look into features' rows.
func Check(item command.Item) error {
	h, isHeader, err := store.HeaderIn(item)
	switch {
	case isHeader:
		l, unreadable := DecodeLayout(h.Layout)
		if max(l.Newest, l.Sealed) > h.Head || l.FoldedEnd > h.End {
			return wire.ErrMalformed
		}
		return cmp.Or(err, unreadable)
	case strings.HasPrefix(item.Key, logRows):
		return checkEntries(item)
	case strings.HasPrefix(item.Key, pageRows):
		return checkPage(item)
	case strings.HasPrefix(item.Key, ledgerRows):
		_, err = unpack(item.Value, nil)
	case strings.HasPrefix(item.Key, conflictRows):
		r := wire.NewReader(item.Value)
		for r.More() && err == nil {
			var packed wire.Packed
			r.Text()
			packed.Read(&r)
			_, err = wire.UnpackConflicts(packed)
		}
		err = cmp.Or(err, r.Err())
	}
	return err
}

func checkEntries(item command.Item) error {
	var e command.Entry
	var entry wire.Entry
	var through uint64
	for r := wire.NewReader(item.Value); r.More(); {
		if e.Read(&r); r.Err() != nil {
			return r.Err()
		}
		changes, err := openEntry(e.Frame, e.Note)
		for _, c := range changes {
			if c.Space != item.Space || c.Edits.Count == 0 || through != 0 && c.Previous() != through {
				return wire.ErrMalformed
			}
			through, err = c.Last(), cmp.Or(err, c.Each(nil, &entry, func(*wire.Entry) error { return nil }))
		}
		if err != nil || through != e.Last {
			return cmp.Or(err, wire.ErrMalformed)
		}
	}
	if through == 0 || item.Key != store.LogKey(through) {
		return wire.ErrMalformed
	}
	return nil
}

func checkPage(item command.Item) error {
	page, err := wire.DecodePage(item.Value)
	if err != nil || item.Key != rowOf(pageRows, page.Through) {
		return cmp.Or(err, wire.ErrMalformed)
	}
	records, err := page.Unpack()
	var scratch lens.Record
	for i := 0; i < len(records) && err == nil; i++ {
		err = wire.DecodeRecord(records[i].Body, &scratch)
	}
	return err
}

// IsLog reports whether an item of a backup is a part of a log.
func IsLog(item command.Item) bool { return strings.HasPrefix(item.Key, logRows) }

// TimeIn is [View.TimeAt] for such an item. It returns 0 unless the item holds the position.
func TimeIn(item command.Item, position uint64) (time uint64) {
	if position == 0 || item.Key < store.LogKey(position) {
		return 0
	}
	var e command.Entry
	for r := wire.NewReader(item.Value); r.More() && e.Last < position; {
		e.Read(&r)
	}
	_ = wire.EachChange(e.Frame, func(c *wire.Change) error { // [Check] reports damage
		if c.Position <= position && position <= c.Last() {
			time = c.Time
		}
		return nil
	})
	return time
}
