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

var errSilent = errors.New("the node has gone silent")

// Feed ranges over the lines of one stream of the feed of all spaces, each with its size. An error ends it, and the
// client's next request then goes to another node.
func (c *Client) Feed(ctx context.Context, request model.Feed) iter.Seq2[SizedLine, error] {
	return follow(ctx, c, "/v1/admin/feed", request, request.Once, func(data []byte) (SizedLine, error) {
		line := SizedLine{Bytes: len(data)}
		_, err := json.Parse(data, &line.FeedLine, json.DontCopyRawMessage)
		return line, err
	})
}

// A RawEvent is a line of the feed of edits, with its data not yet decoded.
type RawEvent struct {
	model.FeedEvent[json.RawMessage]
	JSON []byte // the whole event
}

// Events is [Client.Feed] for the feed of edits.
func (c *Client) Events(ctx context.Context, request model.Follow) iter.Seq2[RawEvent, error] {
	return follow(ctx, c, "/v1/changes", request, request.Once || request.Heads, func(data []byte) (RawEvent, error) {
		event := RawEvent{JSON: data[:len(data)-1]}
		_, err := json.Parse(data, &event.FeedEvent, json.DontCopyRawMessage)
		return event, err
	})
}

func follow[T any](ctx context.Context, c *Client, path string, request any, ends bool, parse func([]byte) (T, error)) iter.Seq2[T, error] {
	return func(yield func(T, error) bool) {
		ctx, cancel := context.WithCancelCause(ctx)
		defer cancel(nil)
		silence := time.AfterFunc(feedSilence, func() { cancel(errSilent) })
		defer silence.Stop()
		response, err := c.Do(ctx, http.MethodPost, path+"?"+endQuery, request)
		if err != nil {
			yield(*new(T), err)
			return
		}
		defer response.Body.Close()
		for in := newLineReader(response); ; {
			silence.Reset(feedSilence)
			data, err := in.next()
			silence.Stop()
			var line T
			if err == io.EOF && ends {
				return
			} else if err == nil {
				line, err = parse(data)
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
