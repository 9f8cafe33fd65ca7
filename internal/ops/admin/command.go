package admin

import (
	"context"
	"crypto/rand"
	"errors"
	"net"
	"net/http"
	"strconv"

	"github.com/shapeshift-sync/shapeshift/internal/edge/api/model"
)

// A command is all the tries of a request that a later one could replace. A try that has been given up may still be carried out,
// when its node wakes. So they have one key, and each says how many have been given up before it.
type command struct {
	key     string
	givenUp int
}

type commandKey struct{}

// asOneCommand makes the requests of a context, which must follow one another, the tries of one command.
func asOneCommand(ctx context.Context) context.Context {
	return context.WithValue(ctx, commandKey{}, &command{key: rand.Text()})
}

// commandOf returns nil for any other request.
func commandOf(ctx context.Context) *command {
	c, _ := ctx.Value(commandKey{}).(*command)
	return c
}

func (c *command) mark(request *http.Request) {
	if c != nil {
		request.Header.Set(model.CommandHeader, c.key)
		request.Header.Set(model.GivenUpHeader, strconv.Itoa(c.givenUp))
	}
}

// noteFailure counts a try that may have reached a node, and that no node has answered.
func (c *command) noteFailure(err error) {
	failure, ok := errors.AsType[*net.OpError](err)
	isUnsent := ok && failure.Op == "dial"
	if c != nil && !isUnsent && !Is(err, model.Unavailable) && !Is(err, model.RateLimited) {
		c.givenUp++
	}
}
