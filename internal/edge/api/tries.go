package api

import (
	"context"
	"encoding/json"
	"errors"
	"strconv"

	"github.com/shapeshift-sync/shapeshift/internal/edge/api/model"
	"github.com/shapeshift-sync/shapeshift/internal/replication/cluster"
)

// A caller that gives up on a paused node tries another, and may go on to later commands. The first try must not undo those when its
// node wakes. So a try that follows one which was given up is noted in the directory before it acts, and ends the earlier ones.

const (
	triesList       = "tries"
	maxCommandBytes = 64
)

// A try is one request for a command.
type try struct {
	Command string `json:"command"`
	GivenUp uint64 `json:"givenUp"`
}

type tryKey struct{}

// latestTry is [Server.formed] for a command that needs the directory. It refuses a try that a later one has ended.
func (s *Server) latestTry(handle func(*call) error) func(*call) error {
	return s.formed(func(c *call) (err error) {
		t, givenUp := try{Command: c.r.Header.Get(model.CommandHeader)}, c.r.Header.Get(model.GivenUpHeader)
		if givenUp == "" {
			return handle(c)
		} else if t.GivenUp, err = strconv.ParseUint(givenUp, 10, 32); err != nil || t.Command == "" || len(t.Command) > maxCommandBytes {
			return model.BadRequest.With("%s must be a whole number, and come with a %s of at most %d bytes", model.GivenUpHeader, model.CommandHeader, maxCommandBytes)
		} else if err := s.beginTry(c.ctx, t); err != nil {
			return err
		}
		c.ctx = context.WithValue(c.ctx, tryKey{}, t)
		return handle(c)
	})
}

// beginTry ends the earlier tries of a command.
func (s *Server) beginTry(ctx context.Context, t try) error {
	ctx, cancel := context.WithTimeout(ctx, s.Wait)
	defer cancel()
	for {
		length, isNoted, err := s.findTry(ctx, t)
		if err != nil || isNoted || t.GivenUp == 0 {
			return err
		}
		item, _ := json.Marshal(t) // it holds only text and a whole number
		if err := s.Cluster.Append(ctx, triesList, length, item); !errors.Is(err, cluster.ErrConflict) {
			return err
		}
	}
}

// checkTry refuses the try of a context, if it has one that has ended since it began. It comes between the reading of a list and
// an append to that, which fails if the list has changed. So it does not matter at which point a node is paused.
func (s *Server) checkTry(ctx context.Context) (err error) {
	if t, ok := ctx.Value(tryKey{}).(try); ok {
		_, _, err = s.findTry(ctx, t)
	}
	return err
}

// findTry returns the length of the list and whether a try is in it, or a refusal if a later one is.
func (s *Server) findTry(ctx context.Context, t try) (length uint64, isNoted bool, _ error) {
	items, err := s.Cluster.List(ctx, triesList, 0)
	for _, item := range items {
		var other try
		if err := json.Unmarshal(item, &other); err != nil {
			return 0, false, err
		} else if other.Command == t.Command && other.GivenUp > t.GivenUp {
			return 0, false, model.Refused.With("the caller has given up this try of the command, and made a later one")
		}
		isNoted = isNoted || other == t
	}
	return uint64(len(items)), isNoted, err
}
