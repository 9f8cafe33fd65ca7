package routing

import (
	"context"
	"fmt"
	"slices"

	"github.com/shapeshift-sync/shapeshift/internal/budget"
	"github.com/shapeshift-sync/shapeshift/internal/shard/space"
	"github.com/shapeshift-sync/shapeshift/model/wire"
)

// EraseWhile is Erase, with a function that runs after each plan has been read, and before the erasure acts on it.
func (c *Client) EraseWhile(ctx context.Context, name string, record wire.Key, meanwhile func(space.ErasurePlan)) error {
	return c.AnswerWhile(ctx, space.ErasureQuestion{Space: name, Root: record}, meanwhile)
}

// AnswerWhile is EraseWhile for any question, such as a leader's.
func (c *Client) AnswerWhile(ctx context.Context, q space.ErasureQuestion, meanwhile func(space.ErasurePlan)) error {
	var found []string
	e := eraser{Client: c, plan: func(ctx context.Context, q space.ErasureQuestion) (space.ErasurePlan, error) {
		plan, err := c.planErasure(ctx, q)
		if !plan.More.IsEmpty() && !slices.Contains(found, q.Space) {
			found = append(found, q.Space)
		}
		meanwhile(plan)
		return plan, err
	}}
	err := e.run(ctx, q)
	if err == nil && !slices.Equal(e.spaces, found) {
		err = fmt.Errorf("the answer names %q, but there was something to erase in %q", e.spaces, found)
	}
	return err
}

// MoveHalfWay has a record arrive in its new space, and leaves the old space's leader to finish the move.
func (c *Client) MoveHalfWay(ctx context.Context, mv space.Move, head uint64) error {
	_, err := c.proposeAbout(ctx, mv.From, mv.Begin(head, now()))
	if err == nil {
		_, _, err = c.carry(ctx, space.DeliveryOf(mv.From, space.Writer{}), nil)
	}
	return err
}

// ArriveFor begins a move, and has an account pay for nothing but the records' arrival.
func (c *Client) ArriveFor(ctx context.Context, mv space.Move, head uint64, account *budget.Account) (space.Reply, error) {
	if _, err := c.proposeAbout(ctx, mv.From, mv.Begin(head, now())); err != nil {
		return space.Reply{}, err
	}
	d, _, err := c.pickUp(ctx, space.DeliveryOf(mv.From, space.Writer{}), nil)
	if err != nil || d == nil { // the leader has been quicker
		return space.Reply{}, err
	}
	return c.carryRecords(ctx, d, account)
}

// Pin fixes the way of a writer's forwarded edits, as a carrier does that then stalls.
func (c *Client) Pin(ctx context.Context, name string, w space.Writer) error {
	_, _, err := c.pickUp(ctx, space.DeliveryOf(name, w), nil)
	return err
}

// LayTrail tells one of the spaces that a writer's pinned delivery skips, and no other.
func (c *Client) LayTrail(ctx context.Context, name string, w space.Writer, skipped string) error {
	d, _, err := c.pickUp(ctx, space.DeliveryOf(name, w), nil)
	for i := 0; err == nil && d != nil && i < len(d.Trails); i++ {
		if d.Trails[i].Space == skipped {
			_, err = c.proposeAbout(ctx, skipped, d.Trails[i].Command("", now()))
		}
	}
	return err
}
