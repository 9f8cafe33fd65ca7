package source

import (
	"cmp"
	"context"
	"fmt"
	"maps"
	"slices"
	"strings"
	"time"

	"github.com/segmentio/encoding/json"

	"github.com/shapeshift-sync/shapeshift/internal/edge/api/model"
	"github.com/shapeshift-sync/shapeshift/internal/ops/admin"
	"github.com/shapeshift-sync/shapeshift/model/lens"
)

// A lead is a reason to compare a record with its row's shadow, and says where to find the record. What is written follows from that comparison.
type lead struct {
	Space string `json:"space"`
	// Former are the other spaces of the leads that have been joined in this one.
	Former []string `json:"former,omitempty"`
	// Parent is that of an item of a list.
	Parent string `json:"parent,omitempty"`
	// Fields names what edits are known to have changed, which may be the life, the space or the parent. It matters only for a row that is kept.
	Fields []string `json:"fields,omitempty"`
	// IsRemoval says that somebody's edit has taken the record out of the version, by a delete or past a filter.
	IsRemoval bool `json:"isRemoval,omitempty"`
	// MayBeOlder says that the record was absent when the source began to write it back, so its row may be newer than its delete.
	MayBeOlder bool `json:"mayBeOlder,omitempty"`
	// Misses counts the writes that found the row changed.
	Misses int `json:"misses,omitempty"`
}

// then returns two leads as one.
func (a lead) then(b lead) lead {
	space := cmp.Or(b.Space, a.Space)
	former := slices.DeleteFunc(slices.Concat(a.Former, b.Former, []string{a.Space}), func(other string) bool { return other == space || other == "" })
	slices.Sort(former)
	return lead{
		Space: space, Former: slices.Compact(former), Parent: cmp.Or(b.Parent, a.Parent), Misses: max(a.Misses, b.Misses),
		IsRemoval: a.IsRemoval || b.IsRemoval, MayBeOlder: a.MayBeOlder || b.MayBeOlder,
		Fields: slices.Compact(slices.Sorted(slices.Values(slices.Concat(a.Fields, b.Fields)))),
	}
}

// names reports whether a field, or the object that it is in, was written.
func (a lead) names(path string) bool {
	return slices.ContainsFunc(a.Fields, func(field string) bool { return isWithin(path, field) })
}

func isWithin(path, outer string) bool { return path == outer || strings.HasPrefix(path, outer+".") }

func decodeLead(detail string) (l lead) {
	_ = json.Unmarshal([]byte(detail), &l) // a row with no problem has no detail
	return l
}

// leads has them by row.
type leads map[key]lead

func (all leads) add(k key, l lead) { all[k] = all[k].then(l) }

// news is one line of the feed.
type news struct {
	space, cursor string
	leads         leads
	// isVague says that records may have changed which the line does not name.
	isVague bool
	// own names one of the source's edits by its space and its number.
	own string
	// gap is the code of one, and trouble why the space cannot be read.
	gap     string
	trouble error
	asOf    time.Time
}

func (r *session) feedRequest() model.Follow {
	cursors := map[string]string{}
	for name, s := range r.spaces {
		if s.Cursor != "" {
			cursors[name] = s.Cursor
		}
	}
	return model.Follow{Feed: model.Feed{Version: r.Version, Fingerprint: r.state.Fingerprint, Spaces: r.tables.patterns(), Cursors: cursors}}
}

func readFeed(ctx context.Context, client *admin.Client, request model.Follow, writer string, tables mapping, to chan<- news) error {
	for line, err := range client.Events(ctx, request) {
		n := news{space: line.Space, cursor: line.Cursor}
		var problem model.Problem
		switch {
		case err != nil:
		case line.Type == model.EventProgress:
			n.asOf = line.Timestamp
		case line.Type == model.EventEdit:
			err = n.readEdit(line.Data, writer, tables)
		case line.Type == model.EventGap:
			err = json.Unmarshal(line.Data, &problem)
			n.gap, n.isVague = problem.Code, true // that of a restore may pass over a trimmed log too
		case line.Type == model.EventProblem:
			err = json.Unmarshal(line.Data, &problem)
			n.trouble = fmt.Errorf("%s is not being written back: %w", line.Space, &problem)
		}
		if err != nil {
			return err
		}
		select {
		case to <- n:
		case <-ctx.Done():
			return ctx.Err()
		}
	}
	return nil
}

func (n *news) readEdit(data []byte, writer string, tables mapping) error {
	var origin struct {
		Author string `json:"author"`
		Via    string `json:"via"`
		Seq    uint64 `json:"seq"`
	}
	addsNothing := false // to what the rows have of the fields that are written back
	if _, err := json.Parse(data, &origin, 0); err != nil {
		return err
	} else if origin.Author == writer {
		n.own = editName(cmp.Or(origin.Via, n.space), origin.Seq)
		if addsNothing = tables.find((*table).writesBackFormulas) == nil; addsNothing && tables.find((*table).mayHide) == nil {
			return nil
		}
	}
	var edit model.Change
	if err := json.Unmarshal(data, &edit); err != nil {
		return err
	} else if addsNothing {
		tables.keepWhatMayShow(&edit)
	}
	n.leads, n.isVague = leads{}, edit.Erased && !addsNothing // which may be of a record whose row is kept in its shadow
	for _, op := range edit.Ops {
		t := tables.filling(op.Collection)
		if t == nil {
			continue
		}
		l := lead{Space: n.space, Parent: op.Parent}
		if n.own == "" {
			l.Fields, l.IsRemoval = t.namedBy(op.Change, edit.Origin), op.Op == lens.Delete.String() && edit.Author != ""
		}
		n.leads.add(key{t.name, op.ID}, l)
	}
	for _, place := range edit.Stale {
		if t := tables.filling(place.Collection); t != nil && place.ID != "" {
			n.leads.add(key{t.name, place.ID}, lead{Space: n.space})
		} else if t != nil {
			n.isVague = true
		}
	}
	return nil
}

func editName(space string, seq uint64) string { return fmt.Sprint(space, " ", seq) }

// namedBy returns what an op changes. A move shows as a delete and a create with every field, although it changes only the space.
func (t *table) namedBy(op lens.Change, origin model.Origin) []string {
	if origin.MovedFrom != "" && t.parent == nil && !t.space.canName(origin.MovedFrom) {
		return []string{spaceOf, lifeOf}
	} else if origin.MovedFrom != "" || origin.MovedTo != "" {
		return []string{spaceOf}
	}
	names := slices.Collect(maps.Keys(op.Set))
	if op.Op != lens.Update.String() {
		names = append(names, lifeOf)
	}
	if op.Parent != "" {
		names = append(names, parentOf)
	}
	return names
}

// takeNews adds what has come to the next round of write-back.
func (r *session) takeNews(ctx context.Context, n news, more <-chan news) error {
	for taken := 0; ; n, taken = <-more, taken+1 {
		if err := r.takeLine(ctx, n); err != nil || len(more) == 0 || taken == cap(more) || len(r.back.next.leads) >= roundRecords {
			return err
		}
	}
}

func (r *session) takeLine(ctx context.Context, n news) error {
	next := r.back.next
	if !n.asOf.IsZero() {
		next.asOf, r.back.knowsLosses = n.asOf, true
	} else if n.trouble != nil {
		r.Observer.Trouble(n.trouble)
	}
	if n.cursor == "" {
		return nil
	}
	at, err := model.ParseCursor(n.cursor)
	if err != nil {
		return err
	} else if at.Epoch != r.state.Epoch {
		return errRestored
	}
	if n.own != "" && r.hasVerdicts {
		next.own = append(next.own, n.own)
	}
	for k, l := range n.leads {
		next.leads.add(k, l)
	}
	if n.isVague {
		r.doubt(n.space) // which is stored with the cursor, if not before
	}
	if next.cursors[n.space] = n.cursor; n.gap == model.Restored.Code {
		return r.noteLosses(ctx, n.space, at)
	}
	return nil
}
