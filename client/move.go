package client

import (
	"bytes"
	"context"
	"crypto/rand"
	"encoding/json"
	"errors"
	"fmt"
	"io"
	"net/http"
	"net/url"
	"slices"
	"strings"
	"time"
)

// A request for a move is tried on one node for moveTimeout, and after movePause on the next.
const (
	moveTimeout = 30 * time.Second
	movePause   = 500 * time.Millisecond
)

// maxStrangers is how often something else may answer in a node's place, although the device syncs in between, before a move fails.
const maxStrangers = 5

// errStranger may be from a captive portal, which ends, or from a proxy that will never pass the request on.
var errStranger = errors.New("something other than a node answered")

// A MoveError is the server's refusal of a move. docs/http.md lists the codes. It has none if a proxy keeps answering instead.
type MoveError struct{ Code, Detail string }

func (e *MoveError) Error() string { return e.Detail }

// A MoveOption qualifies a move.
type MoveOption int

// CutOff has the server reject, and keep, the later edits of those who may write to the record's old space and not to its new one.
const CutOff MoveOption = 1

// Move moves a record to another space, with its children, once the edits made so far have their verdicts. It
// returns when the device shows the result. A move is not queued as an edit is: if ctx ends first, it may or
// may not happen, and to ask again is safe.
func (s *Space) Move(ctx context.Context, collection, id, to string, options ...MoveOption) error {
	body, _ := json.Marshal(map[string]any{"to": to, "cutOff": slices.Contains(options, CutOff)}) // it holds only text and a flag
	c, network := s.client, &s.client.config.Network
	sync := func() error { return c.syncAnd(ctx, func() error { return nil }) } // a move needs no room to overwrite erased values
	if err := sync(); err != nil {
		return err
	}
	transport := &http.Transport{DialContext: network.Dial, TLSClientConfig: network.TLS}
	defer transport.CloseIdleConnections()
	path := fmt.Sprintf("/v1/spaces/%s/records/%s/%s/move?version=%d&key=%s", url.PathEscape(s.name), url.PathEscape(collection),
		strings.ReplaceAll(url.PathEscape(id), ".", "%2E"), c.version.Number, rand.Text())
	client := &http.Client{Transport: transport, Timeout: moveTimeout}
	for try, strangers := 0, 0; ; try++ {
		node := strings.TrimSuffix(network.URLs[try%len(network.URLs)], "/")
		if rest, ok := strings.CutPrefix(node, "ws"); ok {
			node = "http" + rest
		}
		refusal, err := c.askToMove(ctx, client, node+path, to, body)
		if refusal != nil {
			return refusal
		} else if err == nil {
			return sync()
		} else if errors.Is(err, errStranger) {
			if strangers++; strangers == maxStrangers {
				return &MoveError{Detail: err.Error()}
			} else if err := sync(); err != nil {
				return err
			}
		}
		select {
		case <-ctx.Done():
			return fmt.Errorf("%w, after: %w", context.Cause(ctx), err)
		case <-time.After(movePause):
		}
	}
}

// askToMove asks one node. Its error is a delay.
func (c *Client) askToMove(ctx context.Context, client *http.Client, target, to string, body []byte) (*MoveError, error) {
	request, err := http.NewRequestWithContext(ctx, http.MethodPost, target, bytes.NewReader(body))
	if err != nil {
		return nil, err
	}
	if source := c.config.Network.Token; source != nil {
		token, err := source(ctx)
		if err != nil {
			return nil, err
		}
		request.Header.Set("Authorization", "Bearer "+token)
	}
	response, err := client.Do(request)
	if err != nil {
		return nil, err
	}
	defer response.Body.Close()
	text, err := io.ReadAll(io.LimitReader(response.Body, 64<<10))
	if err != nil {
		return nil, err
	}
	answer := struct {
		MoveError
		To      string
		Arrived any
	}{MoveError: MoveError{Detail: response.Status}}
	_ = json.Unmarshal(text, &answer) // a proxy may answer in its own words
	switch status := response.StatusCode; {
	case status == http.StatusOK && answer.To == to && answer.Arrived != nil:
		return nil, nil
	case status == http.StatusTooManyRequests || status >= http.StatusInternalServerError:
		return nil, &answer.MoveError
	case answer.Code != "" && strings.HasPrefix(response.Header.Get("Content-Type"), "application/problem+json"):
		return &answer.MoveError, nil
	}
	return nil, fmt.Errorf("%w %d", errStranger, response.StatusCode)
}
