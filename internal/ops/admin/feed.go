package admin

import (
	"context"
	"errors"
	"fmt"
	"io"
	"iter"
	"net/http"
	"time"

	"github.com/segmentio/encoding/json"

	"github.com/shapeshift-sync/shapeshift/internal/edge/api/model"
)

// feedSilence is how long a feed may say nothing before its node is taken to be gone. It reports progress several times a second.
const feedSilence = 15 * time.Second

// Feed ranges over the lines of one stream of the feed of all spaces, each with its size. An error ends it, and the
// client's next request then goes to another node.
func (c *Client) Feed(ctx context.Context, request model.Feed) iter.Seq2[SizedLine, error] {
	return func(yield func(SizedLine, error) bool) {
		ctx, cancel := context.WithCancelCause(ctx)
		defer cancel(nil)
		silence := time.AfterFunc(feedSilence, func() { cancel(errors.New("the node has gone silent")) })
		defer silence.Stop()
		response, err := c.Do(ctx, http.MethodPost, "/v1/admin/feed?"+endQuery, request)
		if err != nil {
			yield(SizedLine{}, err)
			return
		}
		defer response.Body.Close()
		for in := newLineReader(response); ; {
			silence.Reset(feedSilence)
			data, err := in.next()
			silence.Stop()
			line := SizedLine{Bytes: len(data)}
			if err == io.EOF && request.Once {
				return
			} else if err == nil {
				_, err = json.Parse(data, &line.FeedLine, json.DontCopyRawMessage)
			}
			if err != nil {
				c.node.Add(1)
				err = fmt.Errorf("the feed broke off: %w", err)
			}
			if !yield(line, err) || err != nil {
				return
			}
		}
	}
}

// A SizedLine is a line of the feed, and how long it was.
type SizedLine struct {
	model.FeedLine
	Bytes int
}
