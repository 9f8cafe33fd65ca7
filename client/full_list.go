package client

import (
	"errors"
	"slices"

	"github.com/shapeshift-sync/shapeshift/client/internal/stored"
	"github.com/shapeshift-sync/shapeshift/model/lens"
	"github.com/shapeshift-sync/shapeshift/model/wire"
)

// A record whose list of writers is full may hold an edit that it does not list. If that edit had no verdict, it would show twice.
// So such a record ends the connection, and the next asks for its feeds only once the backlog has been decided.

var errFullList = errors.New("a busy record must wait for verdicts")

// awaitsBacklog reports whether the server is still deciding the edits from before this connection.
func (c *Client) awaitsBacklog() bool {
	return slices.ContainsFunc(c.queue, func(e *Edit) bool { return e.id <= c.backlog && c.isSendable(e) })
}

// admit fails if a record that has come whole must wait.
func (c *Client) admit(r *lens.Record) error {
	if r == nil || !r.Writers.IsFull() || !c.awaitsBacklog() {
		return nil
	}
	c.metFullList = true
	return errFullList
}

func (c *Client) admitDownload(records *stored.Records) (err error) {
	if !c.awaitsBacklog() {
		return nil
	}
	for r := range records.Unsaved {
		if err = c.admit(r); err != nil {
			break
		}
	}
	return err
}

func (c *Client) admitChange(change *wire.Change) error {
	if change.Author != "" || !c.awaitsBacklog() {
		return nil
	}
	return change.Each(nil, new(wire.Entry), func(entry *wire.Entry) error {
		for _, e := range entry.Effects {
			if err := c.admit(e.Whole); err != nil {
				return err
			}
		}
		return nil
	})
}
