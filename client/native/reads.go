package native

import (
	"bytes"
	"context"
	"crypto/sha256"
	"encoding/json"
	"errors"
	"fmt"
	"slices"

	"github.com/shapeshift-sync/shapeshift/client"
	"github.com/shapeshift-sync/shapeshift/client/query"
	"github.com/shapeshift-sync/shapeshift/model/lens"
)

func (c *call) space() *client.Space { return c.client.Space(c.Space) }

func (c *call) get() (any, error) {
	if record, ok := c.space().Record(c.Collection, c.Record); ok {
		return record, nil
	}
	return nil, nil
}

func (c *call) find() (any, error) {
	find := func(collection string, q query.Query) (client.Update, error) {
		records, err := c.space().Find(collection, q)
		return client.Update{Records: records}, err
	}
	return asking(c, find, c.space().Watch, func(u client.Update) any {
		isNews := map[string]bool{}
		for _, id := range slices.Concat(u.Added, u.Changed) {
			isNews[id] = true
		}
		p := page{IDs: []string{}, Records: []client.Record{}}
		for _, r := range u.Records {
			if p.IDs = append(p.IDs, r.ID()); !c.Watch || isNews[r.ID()] {
				p.Records = append(p.Records, r)
			}
		}
		return p
	})
}

func (c *call) count() (any, error) {
	return asking(c, c.space().Count, c.space().WatchCount, func(n int) any { return n })
}

func (c *call) aggregate() (any, error) {
	return asking(c, c.space().Aggregate, c.space().WatchAggregate, func(groups []query.Group) any { return append([]query.Group{}, groups...) })
}

// asking answers a query once, or watches it.
func asking[Q, R any](c *call, once func(string, Q) (R, error), watch func(string, Q) (*client.Live[R], error), describe func(R) any) (any, error) {
	var q Q
	if c.Query != nil {
		if err := decode(c.Query, &q); err != nil {
			return nil, err
		}
	}
	if !c.Watch {
		result, err := once(c.Collection, q)
		return describe(result), refusalOf(err)
	}
	live, err := watch(c.Collection, q)
	if err != nil {
		return nil, refusalOf(err)
	}
	err = c.stream(func() (any, error) {
		result, err := live.Next(c.ctx)
		return describe(result), err
	})
	live.Close() // not deferred, since a panic may have left the client locked
	return nil, err
}

// refusalOf gives a code to the error of a query, which can only fail to compile.
func refusalOf(err error) error {
	if err == nil || errors.Is(err, client.ErrClosed) {
		return err
	}
	return &lens.Error{Code: lens.Invalid, Reason: err.Error()}
}

// stream sends items until it fails, as it does when it is cancelled.
func (c *call) stream(next func() (any, error)) error {
	for {
		item, err := next()
		if err == nil {
			err = c.send(item)
		}
		if err == nil {
			err = c.await(c.more)
		}
		if err != nil {
			return err
		}
	}
}

func (c *call) await(signal <-chan struct{}) error {
	c.yield()
	select {
	case <-signal:
		return nil
	case <-c.ctx.Done():
		return context.Cause(c.ctx)
	}
}

// listing makes a verb of something that is cheap enough to read again after any change.
func listing[T any](read func(*call) (T, error)) func(*call) (any, error) {
	return func(c *call) (any, error) {
		if !c.Watch {
			return read(c)
		}
		var last json.RawMessage
		return nil, c.stream(func() (any, error) {
			for {
				changed := c.client.Changed()
				present, err := read(c)
				if err != nil {
					return nil, err
				}
				text, err := json.Marshal(present)
				if err != nil || !bytes.Equal(text, last) {
					last = text
					return last, err
				} else if err := c.await(changed); err != nil {
					return nil, err
				}
			}
		})
	}
}

func statusOf(c *call) (status, error) {
	present := c.client.Status()
	s := status{State: string(present.State), Pending: len(c.client.Pending())}
	if present.Err != nil {
		s.Error = present.Err.Error()
	}
	if damage := c.client.Damage(); damage != nil {
		s.Damage = damage.Error()
	}
	return s, nil
}

func pendingOf(c *call) ([]edit, error) { return describeEach(c.client.Pending()), nil }
func asideOf(c *call) ([]edit, error)   { return describeEach(c.client.Aside()), nil }

func rejectedOf(c *call) ([]edit, error) {
	all := []edit{}
	for _, e := range c.client.Rejected() {
		described := describe(e)
		described.Verdict, described.Reapplied = e.Rejection(), e.Reapplied()
		if described.Verdict != nil || described.Reapplied { // a restore may just have queued it again
			all = append(all, described)
		}
	}
	return all, nil
}

func describeEach(edits []*client.Edit) []edit {
	all := make([]edit, len(edits))
	for i, e := range edits {
		all[i] = describe(e)
	}
	return all
}

func describe(e *client.Edit) edit {
	return edit{Key: keyOf(e), Space: e.Space, Version: e.Version, Ops: e.Ops()}
}

func keyOf(e *client.Edit) string {
	writer, seq := e.Number()
	return fmt.Sprint(e.Space, " ", writer, " ", seq)
}

func conflictsOf(c *call) ([]conflict, error) {
	all := []conflict{}
	for _, found := range c.client.Conflicts() {
		all = append(all, conflict{conflictKey(found), found.Space, found.Settled, found.NamedConflict})
	}
	return all, nil
}

// conflictKey stands for all that the user is shown, so nobody settles a conflict that has changed since.
func conflictKey(c client.Conflict) string {
	text, _ := json.Marshal(c) // its values are those of records
	return fmt.Sprintf("%.16x", sha256.Sum256(text))
}
