package backup

import (
	"context"
	"errors"
	"fmt"
	"io"
	"maps"
	"slices"
	"strings"

	"github.com/shapeshift-sync/shapeshift/internal/shard/command"
	"github.com/shapeshift-sync/shapeshift/internal/shard/machine"
	"github.com/shapeshift-sync/shapeshift/internal/shard/space"
	"github.com/shapeshift-sync/shapeshift/internal/shard/store"
	"github.com/shapeshift-sync/shapeshift/model/schema"
)

// A cluster whose disks are all put back to older copies keeps its id and its epoch, and cannot tell what it has lost. The archive may
// then be the only other copy. So a point is added only if every log, and the catalog, goes on from where the last point had it.

// A head is the last position in a space's log, and the time of the change there. The time is 0 if the log lacks that change.
type head struct {
	Position uint64 `json:"position"`
	Time     uint64 `json:"time"`
}

// heads has those of the spaces that have a log.
type heads map[string]head

// A headFinder reads the heads in the items of a part, and compares its logs with those of an earlier point.
type headFinder struct {
	earlier, found heads
	// forked are the spaces that have another change at their earlier head.
	forked []string
}

func newHeadFinder(earlier heads) *headFinder { return &headFinder{earlier: earlier, found: heads{}} }

// add takes the items in their order, in which a space's header comes before its log.
func (f *headFinder) add(item command.Item) {
	if header, isHeader, _ := store.HeaderIn(item); isHeader && header.Head > 0 {
		f.found[strings.Clone(item.Space)] = head{Position: header.Head}
	}
	if !space.IsLog(item) {
		return
	}
	now, then := f.found[item.Space], f.earlier[item.Space]
	if time := space.TimeIn(item, now.Position); time != 0 {
		f.found[strings.Clone(item.Space)] = head{now.Position, time}
	}
	if time := space.TimeIn(item, then.Position); time != 0 && then.Time != 0 && time != then.Time {
		f.forked = append(f.forked, strings.Clone(item.Space))
	}
}

// checkContinues returns an [errForeign] if a cluster, whose forked spaces are given, lacks something that an earlier point has.
func (c *contents) checkContinues(earlier *contents, forked []string) error {
	const goneBack = "the cluster has lost %s that the backup has, as when it is started on old disks. " +
		"Start it on its latest disks, or restore this backup, or else run `shapeshift cluster abandon` and %w"
	behind := slices.Clone(forked)
	for name, then := range earlier.Heads {
		if c.Heads[name].Position < then.Position {
			behind = append(behind, name)
		}
	}
	if len(behind) > 0 {
		return fmt.Errorf(goneBack, "changes to "+slices.Min(behind), errForeign)
	}
	was, is := earlier.Manifest.Catalog, c.Manifest.Catalog
	isSame := func(a, b schema.Entry) bool { return a.Kind == b.Kind && a.Time == b.Time }
	if len(is) < len(was) || !slices.EqualFunc(was, is[:len(was)], isSame) {
		return fmt.Errorf(goneBack, "changes to the schema", errForeign)
	}
	return nil
}

// readHeads finds the heads of a point from before release 0.5, which did not note them.
func (a *Archive) readHeads(ctx context.Context, c *contents) (heads, error) {
	all := heads{}
	for _, chunks := range c.Parts {
		finder := newHeadFinder(nil)
		r, w := io.Pipe()
		read := make(chan error, 1)
		go func() {
			_, err := machine.ReadItems(r, func(item command.Item) error {
				finder.add(item)
				return nil
			})
			_, _ = io.Copy(io.Discard, r) // so that the writer can finish
			read <- err
		}()
		err := a.join(ctx, w, chunks)
		if err := errors.Join(err, w.Close(), <-read); err != nil {
			return nil, err
		}
		maps.Copy(all, finder.found)
	}
	return all, nil
}
