package client

import (
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"net/http"
	"net/url"
	"time"

	"github.com/shapeshift-sync/shapeshift/client/internal/panics"
)

// lookUpTimeout is how long each node has to answer, and lookUpHeadStart how long before the next is asked as well.
const lookUpTimeout, lookUpHeadStart = 10 * time.Second, time.Second

// LookUp reads one record from the server, as the app's version shows it. The device need not hold it, and does not store it, and pending
// edits do not show in it. It is nil if there is none that the token may read. Each node is asked at most once.
func (s *Space) LookUp(ctx context.Context, collection, id string) (map[string]any, error) {
	c := s.client.caller()
	path := fmt.Sprintf("%s?version=%d&fingerprint=%s", s.pathOf(collection, id), c.version.Number, url.QueryEscape(c.version.Fingerprint))
	client := c.httpClient(lookUpTimeout)
	defer client.CloseIdleConnections()
	return c.firstAnswer(ctx, func(ctx context.Context, node string) lookedUp {
		text, refusal, err := c.request(ctx, client, http.MethodGet, httpURL(node)+path, nil)
		var record map[string]any
		switch {
		case refusal != nil && refusal.Code == "no_record":
			return lookedUp{isFinal: true}
		case refusal != nil:
			return lookedUp{isFinal: true, err: fmt.Errorf("%s: %s", refusal.Code, refusal.Detail)}
		case err == nil && json.Unmarshal(text, &record) == nil && record["id"] == id:
			return lookedUp{isFinal: true, record: record}
		}
		return lookedUp{err: err}
	})
}

// lookedUp is what has come of asking one node.
type lookedUp struct {
	node    int
	isFinal bool
	record  map[string]any
	err     error
}

// firstAnswer begins with the node that last answered, and goes on to the next whenever one fails or has had its head start.
func (c *Client) firstAnswer(ctx context.Context, ask func(ctx context.Context, node string) lookedUp) (map[string]any, error) {
	ctx, cancel := context.WithCancel(ctx)
	defer cancel()
	urls, first := c.config.Network.URLs, locked(c, &c.lookUpNode)
	answers, delays := make(chan lookedUp, len(urls)), []error{errors.New("no node has answered the look-up")}
	for asked := 0; len(delays) <= len(urls); asked++ {
		if node := (first + asked) % len(urls); asked < len(urls) {
			go func() {
				defer panics.Catch()
				answer := ask(ctx, urls[node])
				answer.node = node
				answers <- answer
			}()
		}
		select {
		case answer := <-answers:
			if answer.isFinal {
				c.mu.Lock()
				c.lookUpNode = answer.node
				c.mu.Unlock()
				return answer.record, answer.err
			}
			delays = append(delays, answer.err)
		case <-time.After(lookUpHeadStart):
		}
	}
	return nil, errors.Join(delays...)
}
