package gateway

import (
	"context"
	"strings"
	"time"

	"github.com/shapeshift-sync/shapeshift/internal/budget"
	"github.com/shapeshift-sync/shapeshift/internal/pause"
	"github.com/shapeshift-sync/shapeshift/internal/shard/reads"
	"github.com/shapeshift-sync/shapeshift/internal/shard/routing"
	"github.com/shapeshift-sync/shapeshift/internal/shard/space"
	"github.com/shapeshift-sync/shapeshift/model/wire"
)

// A question that has failed, or has taken erasedTimeout, is asked again after erasedRest.
const (
	erasedTimeout = 5 * time.Second
	erasedRest    = 500 * time.Millisecond
)

// questionBytes is about the memory of the goroutine that answers a question.
const questionBytes = 16 << 10

func (c *conn) questions(frame *wire.Questions) error {
	for i := range frame.Questions {
		if err := c.erased(&frame.Questions[i], wire.MaxQuestions); err != nil {
			return err
		}
	}
	return nil
}

// erased answers a device that asks which of some records have been erased. With this question, so many may have no answer.
func (c *conn) erased(frame *wire.Erased, mostOpen int) error {
	if err := wire.CheckSpace(frame.Space); err != nil {
		return malformed("%v", err)
	}
	grant, err := c.currentGrant()
	if err != nil {
		return err
	}
	q := reads.ErasedQuestion{Space: strings.Clone(frame.Space), Subject: grant.Subject, Frame: wire.AppendFrame(nil, frame), MayRead: grant.CanFollow(frame.Space)}
	q.Payer = c.subject.payer
	c.mu.Lock()
	defer c.mu.Unlock()
	if c.asking >= mostOpen || len(frame.Records) > wire.MaxErasedRecords {
		return malformed("a device may have %d questions open, each about %d records", mostOpen, wire.MaxErasedRecords)
	}
	tab := budget.Tab{Account: c.subject.account}
	if c.asking > 0 && tab.Add(questionBytes+len(q.Frame)) != nil {
		return busy(budget.ErrNoRoom.Error())
	}
	c.asking++
	c.noteUnfollowed(q.Space, false)
	id := frame.ID
	go c.guard(func() {
		defer tab.Settle()
		c.answerErased(id, q)
	})
	return nil
}

// answerErased waits for a shard that is down, as a feed does, since a device takes any answer for the whole truth.
// A quarantine may last for days, so it does not wait for that.
func (c *conn) answerErased(id uint64, q reads.ErasedQuestion) {
	answer, err := c.askErased(q)
	for ; err != nil && !space.Is(err, space.ErrQuarantined); answer, err = c.askErased(q) {
		c.gateway.Logger.Debug("a question about erasures failed", "space", q.Space, "error", err)
		if !pause.For(c.ctx, erasedRest) {
			return
		}
	}
	if err != nil {
		answer = wire.AppendFrame(nil, &wire.Erased{ID: id, Space: q.Space})
	}
	c.locked(func() {
		c.asking--
		c.enqueue(wire.Freeze(answer))
	})
}

func (c *conn) askErased(q reads.ErasedQuestion) ([]byte, error) {
	ctx, cancel := context.WithTimeout(c.ctx, erasedTimeout)
	defer cancel()
	done, err := c.subject.account.Turn(ctx, budget.Pulls(c.gateway.Shards.Of(q.Space)), budget.Query)
	if err != nil {
		return nil, err
	}
	defer done()
	return routing.AskAbout(ctx, c.gateway.Shards, q.Space, reads.Erased, q)
}
