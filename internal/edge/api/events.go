package api

import (
	"strings"

	"github.com/shapeshift-sync/shapeshift/internal/edge/api/model"
	"github.com/shapeshift-sync/shapeshift/internal/shard/reads"
)

// events streams every edit of the spaces that match. It refuses a request for more than the token may read,
// since to send only a part would skip the rest in silence. No refusal depends on which spaces exist.
func (s *Server) events(c *call) error {
	var in model.Follow
	if err := c.decode(&in); err != nil {
		return err
	}
	switch {
	case len(in.Spaces) > model.MaxPatterns:
		return model.BadRequest.With("a request may have %d patterns of spaces", model.MaxPatterns)
	case in.Heads && len(in.Cursors) > 0:
		return model.BadRequest.With("give heads or cursors, and not both")
	case in.Version != 0 && !c.grant.Admin && len(c.grant.Read)+len(c.grant.Write) == 0:
		return model.Forbidden.With("the token does not allow reading any space")
	}
	for _, pattern := range in.Spaces {
		if err := checkPattern(pattern); err != nil {
			return err
		} else if !c.grant.CanRead(pattern) { // only a * of the token's can match a * in it
			return model.Forbidden.With("the token does not allow reading all of %s", pattern)
		}
	}
	in.Once = in.Once || in.Heads
	f := &bigFeed{Server: s, call: c, in: in.Feed, read: reads.Events, heads: in.Heads, places: map[string]reads.Place{}}
	for name, text := range in.Cursors {
		switch cursor, err := model.ParseCursor(text); {
		case err != nil || cursor.Epoch == 0 || checkSpace(name) != nil:
			return model.BadRequest.With("%.80q is not a whole cursor of the space %.200q", text, name)
		case f.wants(name):
			f.places[name] = reads.Place{Space: name, Epoch: cursor.Epoch, Revision: cursor.Catalog, Mark: reads.Mark{Position: cursor.Position, Time: cursor.Time}}
		case len(in.Spaces) == 0:
			return model.Forbidden.With("the token does not allow reading %s, which has a cursor: to go on without it, say which spaces to follow", name)
		}
	}
	return f.follow()
}

func checkPattern(pattern string) error {
	if !isPattern(pattern) {
		return model.BadRequest.With("%.200q can match no space: give a pattern such as north:*", pattern)
	}
	return nil
}

// isPattern reports whether some space could match a pattern.
func isPattern(pattern string) bool {
	if !strings.Contains(pattern, ":") {
		pattern = strings.Replace(pattern, "*", "a:a", 1)
	}
	return checkSpace(strings.ReplaceAll(pattern, "*", "a")) == nil
}
