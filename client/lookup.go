package client

import (
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"net/http"
	"net/url"
	"time"
)

// lookUpTimeout is how long each node has to answer.
const lookUpTimeout = 10 * time.Second

// LookUp reads one record from the server, as the app's version shows it. The device need not hold it, and does not store it, and pending
// edits do not show in it. It is nil if there is none that the token may read. Each node is asked at most once.
func (s *Space) LookUp(ctx context.Context, collection, id string) (map[string]any, error) {
	c := s.client.caller()
	path := fmt.Sprintf("%s?version=%d&fingerprint=%s", s.pathOf(collection, id), c.version.Number, url.QueryEscape(c.version.Fingerprint))
	client := c.httpClient(lookUpTimeout)
	defer client.CloseIdleConnections()
	delays := []error{errors.New("no node has answered the look-up")}
	for _, node := range c.config.Network.URLs {
		text, refusal, err := c.request(ctx, client, http.MethodGet, httpURL(node)+path, nil)
		var record map[string]any
		switch {
		case refusal != nil && refusal.Code == "no_record":
			return nil, nil
		case refusal != nil:
			return nil, fmt.Errorf("%s: %s", refusal.Code, refusal.Detail)
		case err == nil && json.Unmarshal(text, &record) == nil && record["id"] == id:
			return record, nil
		}
		delays = append(delays, err)
	}
	return nil, errors.Join(delays...)
}
