package admin

import (
	"context"
	"encoding/json"
	"fmt"
	"io"
	"iter"
	"net/http"
	"net/url"

	"github.com/shapeshift-sync/shapeshift/internal/edge/api/model"
)

// pulseHeader asks a node to send spaces between the lines of an export while it works. In the answer, it says that the node will.
const pulseHeader = "Shapeshift-Pulse"

// problemHeader asks a node to say in a last line why an export breaks off.
const problemHeader = "Shapeshift-Problem"

// Export ranges over the records of a space, or of all if space is "". An error ends it.
func (c *Client) Export(ctx context.Context, space string, version uint32) iter.Seq2[model.Exported, error] {
	path := fmt.Sprintf("/v1/admin/export?version=%d&space=%s&%s", version, url.QueryEscape(space), endQuery)
	return func(yield func(model.Exported, error) bool) {
		ctx, cancel := context.WithCancelCause(ctx)
		defer cancel(nil)
		response, err := c.Do(ctx, http.MethodGet, path, nil)
		if err != nil {
			yield(model.Exported{}, err)
			return
		}
		defer response.Body.Close()
		if response.Header.Get(pulseHeader) != "" {
			response.Body = watchedBody{response.Body, feedSilence, func() { cancel(errSilent) }}
		}
		for in := newLineReader(response); ; {
			var line struct {
				model.Exported
				Problem *model.Problem `json:"problem"`
			}
			data, err := in.next()
			if err == nil {
				err = json.Unmarshal(data, &line)
			}
			if err == nil && line.Problem != nil {
				err = line.Problem
			}
			if err == io.EOF || !yield(line.Exported, err) || err != nil {
				return
			}
		}
	}
}
