package backup

import (
	"context"
	"errors"
	"sync"

	"github.com/shapeshift-sync/shapeshift/internal/ops/admin"
	"github.com/shapeshift-sync/shapeshift/internal/pause"
	"github.com/shapeshift-sync/shapeshift/internal/shard/command"
	"github.com/shapeshift-sync/shapeshift/internal/shard/move"
	"github.com/shapeshift-sync/shapeshift/internal/shard/routing"
)

// catchUpRounds is how often parts are copied again. While moves are held two rounds suffice, since only those under way can go on.
const catchUpRounds = 16

// A cut is what one part says of moves: for each of its spaces, the links to others.
type cut map[string]map[string]move.Link

func (c cut) add(item command.Item) {
	if _, isKnown := c[item.Space]; !isKnown {
		c[item.Space] = nil
	}
	if other, link, ok := move.LinkIn(item); ok {
		if c[item.Space] == nil {
			c[item.Space] = map[string]move.Link{}
		}
		c[item.Space][other] = link
	}
}

// staleParts returns the parts that lack a step of a move whose next step another part has. A space that is in none may belong in any.
func staleParts(cuts []cut) map[int]bool {
	survey, homes, stale := move.Survey{}, map[string]int{}, map[int]bool{}
	for part, spaces := range cuts {
		for name, links := range spaces {
			homes[name] = part
			for other, link := range links {
				survey.Add(name, other, link)
			}
		}
	}
	for _, name := range survey.Behind() {
		home, isKnown := homes[name]
		for part := range cuts {
			if part == home || !isKnown {
				stale[part] = true
			}
		}
	}
	return stale
}

// catchUp copies parts again until none is stale. Otherwise a record that moved meanwhile could be restored to both its spaces, or to
// neither. No move begins while it does so.
func catchUp(ctx context.Context, client *admin.Client, m *Manifest, cuts []cut, copyPart func(context.Context, int) error) error {
	stale := staleParts(cuts)
	if len(stale) == 0 {
		return nil
	}
	holding, release := context.WithCancel(ctx)
	var holder sync.WaitGroup
	defer func() {
		release()
		holder.Wait()
		_ = client.HoldMoves(ctx, false) // the hold runs out anyway
	}()
	if err := persevere(ctx, func() error { return client.HoldMoves(ctx, true) }); err != nil {
		return err
	}
	holder.Go(func() {
		for pause.For(holding, routing.HoldTime/4) {
			_ = client.HoldMoves(holding, true) // if it runs out, there is only more to copy
		}
	})
	for round := 1; len(stale) > 0; round, stale = round+1, staleParts(cuts) {
		if round > len(cuts)+catchUpRounds {
			return errors.New("the backup could not catch up with the records that move between spaces: take it again")
		}
		err := eachPart(ctx, m, func(Progress) {}, func(ctx context.Context, part int) error {
			if !stale[part] {
				return nil
			}
			return copyPart(ctx, part)
		})
		if err != nil {
			return err
		}
	}
	return nil
}
