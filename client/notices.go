package client

import (
	"cmp"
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

// ended begins the names, among the dismissed, of the conflicts about which no notice is wanted. One may still be on its way.
const ended = "ended-"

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
		if known := c.notices[name]; known != nil {
			if n.Settled = n.Settled || known.Settled; n.Lost.Omitted {
				n.Lost, n.Won = known.Lost, known.Won
			}
		}
		if n.Record.Home = cmp.Or(n.Record.Home, space); !c.dismissed[name] && !c.dismissed[ended+name] && !c.wasDismissed(&n.Conflict) {
			c.setNotice(name, &notice{space, n})
		}
	}
	for _, n := range news.Ended {
		c.endNotice(conflictName(n.Record.Key, n.ID()))
	}
}

func (c *Client) endNotice(name string) {
	c.setNotice(name, nil)
	c.dismissed[ended+name], c.unsaved[kindDismissed+"/"+ended+name] = true, []byte{1}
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
