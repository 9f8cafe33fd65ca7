package client

import (
	"cmp"
	"fmt"
	"slices"

	"github.com/shapeshift-sync/shapeshift/client/replica"
	"github.com/shapeshift-sync/shapeshift/model/lens"
	"github.com/shapeshift-sync/shapeshift/model/wire"
)

// Both sides are told of a conflict whose record has left the space, and a loser of one that was settled for the winner. The log then
// has a notice, which the device lists among its conflicts until its user dismisses it or keeps a side.

// A notice is one that a space has given. Its record's home is spelled out.
type notice struct {
	space string
	replica.Notice
}

// endedName names, among the dismissed, a conflict about which no notice is wanted. One may still be on its way.
// It has the digest, since a conflict that an amendment has reopened is news.
func endedName(name string, digest uint32) string { return fmt.Sprintf("ended-%s-%d", name, digest) }

// setNotice stores a notice under its conflict's name. Nil deletes it.
func (c *Client) setNotice(name string, n *notice) {
	key := kindNotice + "/" + name
	if n != nil {
		c.notices[name], c.unsaved[key] = n, wire.AppendConflict(&n.Conflict, wire.AppendAddress(&n.Record, wire.AppendString(nil, n.space)))
	} else if c.notices[name] != nil {
		delete(c.notices, name)
		c.unsaved[key] = nil
	}
}

func (c *Client) loadNotice(name string, data []byte) error {
	r := wire.NewReader(string(data))
	c.notices[name] = &notice{r.Text(), replica.Notice{Record: wire.ReadAddress(&r)}}
	wire.ReadConflict(&c.notices[name].Conflict, &r)
	return r.Done()
}

func (c *Client) takeNotices(space string, news *replica.News) {
	for _, n := range news.Notices {
		name := conflictName(n.Record.Key, n.ID())
		if known := c.notices[name]; known != nil && known.Digest == n.Digest {
			if n.Settled = n.Settled || known.Settled; n.Lost.Omitted {
				n.Lost, n.Won = known.Lost, known.Won
			}
		}
		if n.Record.Home = cmp.Or(n.Record.Home, space); !c.dismissed[name] && !c.dismissed[endedName(name, n.Digest)] && !c.wasDismissed(&n.Conflict) {
			c.setNotice(name, &notice{space, n})
		}
	}
	for _, n := range news.Ended {
		c.endNotice(conflictName(n.Record.Key, n.ID()), n.Digest)
	}
	for _, closed := range news.Closed {
		c.setNotice(conflictName(closed.Record, closed.ID), nil)
	}
}

func (c *Client) endNotice(name string, digest uint32) {
	c.setNotice(name, nil)
	ended := endedName(name, digest)
	c.dismissed[ended], c.unsaved[kindDismissed+"/"+ended] = true, []byte{1}
}

func (c *Client) dropNotices(space string) {
	for name, n := range c.notices {
		if n.space == space {
			c.setNotice(name, nil)
		}
	}
}

// eraseNotices drops those about erased records. If a field has been erased, the others lose their values.
func (c *Client) eraseNotices(erased []lens.Address) {
	hasField := slices.ContainsFunc(erased, func(a lens.Address) bool { return a.ID == "" })
	for name, n := range c.notices {
		if slices.Contains(erased, n.Record) {
			c.setNotice(name, nil)
		} else if hasField {
			n.Conflict = n.Conflict.Notice(n.Settled)
			c.setNotice(name, n)
		}
	}
}
