package admin

import (
	"context"
	"errors"
	"fmt"
	"net/http"
	"strings"

	"github.com/shapeshift-sync/shapeshift/internal/edge/api/model"
)

// A Sighting is all that one read tells of a record.
type Sighting struct {
	Record model.Document // nil if the version shows none
	Space  string
	At     Moment
	// Untranslated has the paths of the fields that have stand-ins. The server names only the first [MaxUntranslated].
	Untranslated []string
	Absence      Absence
}

// MaxUntranslated is how many fields the header of a read names.
const MaxUntranslated = 16

// An Absence is why a version shows no record, in the words with which the server's answer ends.
type Absence string

// A record that is missing has never been made, has expired, or has been lost by a restore. One that is filtered may be hidden too.
const (
	Deleted  Absence = "is deleted"
	Erased   Absence = "has been erased"
	Filtered Absence = "condition, or is hidden with its parent"
	Hidden   Absence = "is hidden with its parent"
	Missing  Absence = "does not exist"
)

func absenceOf(problem *model.Problem) Absence {
	for _, why := range []Absence{Deleted, Erased, Filtered, Hidden} {
		if strings.HasSuffix(problem.Detail, string(why)) {
			return why
		}
	}
	return Missing
}

// maxHops bounds the search for a record that has moved.
const maxHops = 64

// Look reads a record in a space, or wherever it has moved from there. It is no error if the version shows none.
func (c *Client) Look(ctx context.Context, space, collection, id string, version uint32) (Sighting, error) {
	for range maxHops {
		path := fmt.Sprintf("%s?version=%d", spacePath(space, "records", collection, id), version)
		record, header, err := call[model.Document](ctx, c, http.MethodGet, path, nil)
		seen := Sighting{Record: record, Space: space, At: momentOf(header)}
		if names := header.Get(model.UntranslatedHeader); names != "" {
			seen.Untranslated = strings.Split(names, ", ")
		}
		if !Is(err, model.NoRecord) {
			return seen, err
		}
		problem, _ := errors.AsType[*model.Problem](err)
		if problem.MovedTo == "" {
			seen.Absence = absenceOf(problem)
			return seen, nil
		}
		space = problem.MovedTo
	}
	return Sighting{Space: space}, model.Unavailable.With("%s %.80q keeps moving", collection, id)
}

// Locate is [Client.Look] for those who need only the record and its place.
func (c *Client) Locate(ctx context.Context, space, collection, id string, version uint32) (_ model.Document, in string, _ Moment, _ error) {
	seen, err := c.Look(ctx, space, collection, id, version)
	return seen.Record, seen.Space, seen.At, err
}
