package client

import (
	"bytes"
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"io"
	"net/http"
	"net/url"
	"strings"
	"time"

	"github.com/shapeshift-sync/shapeshift/model/wire"
)

// maxAnswerBytes bounds an answer of the HTTP API.
const maxAnswerBytes = 64 << 20

func (c *Client) httpClient(timeout time.Duration) *http.Client {
	return &http.Client{Transport: c.config.Network.Transport(), Timeout: timeout}
}

func httpURL(node string) string {
	if rest, ok := strings.CutPrefix(node, "ws"); ok {
		node = "http" + rest
	}
	return strings.TrimSuffix(node, "/")
}

func (s *Space) pathOf(collection, id string) string {
	return fmt.Sprintf("/v1/spaces/%s/records/%s/%s", url.PathEscape(s.name), url.PathEscape(collection), strings.ReplaceAll(url.PathEscape(id), ".", "%2E"))
}

// A caller makes requests to the HTTP API for one user, and none once another has the device.
type caller struct {
	*Client
	user string
}

func (c *Client) caller() caller { return caller{c, locked(c, &c.config.User)} }

func (c caller) newRequest(ctx context.Context, method, target string, body []byte) (*http.Request, error) {
	request, err := http.NewRequestWithContext(ctx, method, target, bytes.NewReader(body))
	if err != nil {
		return nil, err
	}
	token, err := c.token(ctx, c.user)
	if token != "" {
		request.Header.Set("Authorization", "Bearer "+token)
	}
	return request, err
}

// request returns the body of a good answer, or else a node's refusal. Its error is a delay.
func (c caller) request(ctx context.Context, client *http.Client, method, target string, body []byte) ([]byte, *MoveError, error) {
	request, err := c.newRequest(ctx, method, target, body)
	if err != nil {
		return nil, nil, err
	}
	response, err := client.Do(request)
	if err != nil {
		return nil, nil, err
	}
	if theirs, ours := response.Header.Get(wire.ClusterHeader), locked(c.Client, &c.identity.Cluster); theirs != "" && ours != 0 && theirs != fmt.Sprint(ours) {
		return nil, nil, errors.Join(fmt.Errorf("%s is of another cluster than the device's data", request.URL.Host), response.Body.Close())
	}
	return answerOf(response)
}

func answerOf(response *http.Response) ([]byte, *MoveError, error) {
	defer response.Body.Close()
	text, err := io.ReadAll(io.LimitReader(response.Body, maxAnswerBytes))
	if err != nil || response.StatusCode == http.StatusOK {
		return text, nil, err
	}
	problem := &MoveError{Detail: response.Status}
	_ = json.Unmarshal(text, problem) // a proxy may answer in its own words
	switch status := response.StatusCode; {
	case status == http.StatusTooManyRequests || status >= http.StatusInternalServerError:
		return nil, nil, problem
	case problem.Code != "" && strings.HasPrefix(response.Header.Get("Content-Type"), "application/problem+json"):
		return nil, problem, nil
	}
	return nil, nil, fmt.Errorf("%w %d", errStranger, response.StatusCode)
}
