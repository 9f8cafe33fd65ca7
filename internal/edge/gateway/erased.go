package gateway

import (
	"context"
	"strings"
	"time"

	"github.com/shapeshift-sync/shapeshift/internal/budget"
	"github.com/shapeshift-sync/shapeshift/internal/shard/routing"
	"github.com/shapeshift-sync/shapeshift/internal/shard/space"
	"github.com/shapeshift-sync/shapeshift/model/lens"
	"github.com/shapeshift-sync/shapeshift/model/wire"
)

// erasedTimeout is how long a space that a device does not follow can hold up its sync. It asks again at the next.
const erasedTimeout = 5 * time.Second

// erased answers a device that asks which of some records have been erased. It may ask one question at a time.
func (c *conn) erased(frame *wire.Erased) error {
	if err := wire.CheckSpace(frame.Space); err != nil {
		return malformed("%v", err)
	}
	grant, err := c.currentGrant()
	if err != nil {
		return err
	}
	q := space.ErasedQuestion{PaidFor: space.PaidFor{Payer: c.subject.payer}, Space: strings.Clone(frame.Space),
		Subject: grant.Subject, Author: c.hello.Author, Reads: grant.CanRead(frame.Space)}
	c.mu.Lock()
	defer c.mu.Unlock()
	if c.asking || len(frame.Keys) > wire.MaxErasedKeys {
		return malformed("a device may ask about %d records at a time", wire.MaxErasedKeys)
	}
	for _, key := range frame.Keys {
		if len(key.ID) <= lens.MaxIDBytes {
			q.Records = append(q.Records, wire.Key{Table: key.Table, ID: strings.Clone(key.ID)})
		}
	}
	c.asking = true
	go c.guard(func() { c.answerErased(frame.ID, q) })
	return nil
}

func (c *conn) answerErased(id uint64, q space.ErasedQuestion) {
	ctx, cancel := context.WithTimeout(c.ctx, erasedTimeout)
	defer cancel()
	answer, shards := wire.Erased{}, c.gateway.Shards
	done, err := c.subject.account.Turn(ctx, budget.Pulls(shards.Of(q.Space)), budget.Query)
	if err == nil {
		answer, err = routing.AskAbout(ctx, shards, q.Space, space.ReadErased, q)
		done()
	}
	if err != nil {
		c.gateway.Logger.Debug("a question about erasures failed", "space", q.Space, "error", err)
	}
	c.mu.Lock()
	defer c.mu.Unlock()
	c.asking = false
	if answer.ID, answer.Space = id, q.Space; c.hello.Protocol < wire.Protocol {
		answer.Stays = nil
	}
	c.enqueue(encode(&answer))
}
