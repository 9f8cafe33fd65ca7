package client

import (
	"bytes"
	"context"
	"encoding/json"
	"fmt"
	"io"
	"net/http"
	"net/url"
	"strings"
	"time"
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

func (c *Client) newRequest(ctx context.Context, method, target string, body []byte) (*http.Request, error) {
	request, err := http.NewRequestWithContext(ctx, method, target, bytes.NewReader(body))
	if err != nil {
		return nil, err
	}
	token, err := c.token(ctx)
	if token != "" {
		request.Header.Set("Authorization", "Bearer "+token)
	}
	return request, err
}

// request returns the body of a good answer, or else a node's refusal. Its error is a delay.
func (c *Client) request(ctx context.Context, client *http.Client, method, target string, body []byte) ([]byte, *MoveError, error) {
	request, err := c.newRequest(ctx, method, target, body)
	if err != nil {
		return nil, nil, err
	}
	response, err := client.Do(request)
	if err != nil {
		return nil, nil, err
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
