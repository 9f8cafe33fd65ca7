//go:build norelease01

package client

import (
	"errors"

	"github.com/shapeshift-sync/shapeshift/model/lens"
)

// The shared library is built without the reader of release 0.1, since no app of that release could have used it.

func (c *Client) convertRelease01(map[string][]byte) (map[string][]byte, error) {
	return nil, errors.New("it is of release 0.1, which this build cannot read, so it has been left as it was")
}

func (c *Client) wasDismissed(*lens.Conflict) bool { return false }
