// Package admin is a small client of the HTTP API, for the command line, the fleet and tests.
//
// An answer other than a success is returned as a [*model.Problem]. Every request is safe to repeat,
// so a client that is given patience repeats those that met an absent or busy node.
package admin

import (
	"bufio"
	"bytes"
	"cmp"
	"context"
	"crypto/tls"
	"encoding/json"
	"errors"
	"fmt"
	"io"
	"net/http"
	"net/url"
	"slices"
	"strings"
	"sync/atomic"
	"time"

	"github.com/shapeshift-sync/shapeshift/internal/edge/api/model"
	"github.com/shapeshift-sync/shapeshift/internal/pause"
)

const (
	// The pause between tries starts at the first of these, and doubles up to the second.
	firstPause, longestPause = 20 * time.Millisecond, time.Second
	maxProblemBytes          = 16 << 20

	// BodyBytes is how much to send in one request. nginx, and the ingresses that are made of it, refuse over 1 MiB by default.
	BodyBytes = 960 << 10
)

// A Client talks to one cluster. It is safe for concurrent use, and must not be copied once in use.
type Client struct {
	// URLs are base URLs of nodes. The client stays with one until that fails.
	URLs  []string
	Token string
	// Patience is for how long a request may be started again, once each node has been tried. With none, it is tried once.
	Patience time.Duration
	// AllowLoss publishes, or amends with, a lens that the check takes for a mistake.
	AllowLoss bool
	// Force amends although some entities may not be repaired.
	Force bool
	// HTTP replaces http.DefaultClient.
	HTTP *http.Client

	node atomic.Uint32
}

// New returns a client that tries each request once.
func New(url, token string) *Client { return &Client{URLs: []string{url}, Token: token} }

// Is reports whether err is a problem of this kind.
func Is(err error, kind model.Kind) bool {
	problem, ok := errors.AsType[*model.Problem](err)
	return ok && problem.Code == kind.Code
}

// Do sends a request, with body as JSON unless it is nil. The path may have a query. If the answer
// is a success, the caller must close its body; if it is a problem, only its header is of use.
func (c *Client) Do(ctx context.Context, method, path string, body any) (*http.Response, error) {
	return c.persist(ctx, method, path, body, func(*http.Response) error { return nil })
}

// persist tries a request until it is answered and read has taken the answer, or patience runs out.
func (c *Client) persist(
	ctx context.Context, method, path string, body any, read func(*http.Response) error,
) (*http.Response, error) {
	var data []byte
	if body != nil {
		var err error
		if data, err = json.Marshal(body); err != nil {
			return nil, err
		}
	}
	return c.persistWith(ctx, method, path, "application/json", data, read)
}

func (c *Client) persistWith(
	ctx context.Context, method, path, contentType string, data []byte, read func(*http.Response) error,
) (*http.Response, error) {
	deadline := time.Now().Add(c.Patience)
	for tries, delay := 1, firstPause; ; tries, delay = tries+1, min(2*delay, longestPause) {
		node := c.node.Load()
		response, err := c.try(ctx, node, method, path, contentType, bytes.NewReader(data))
		if err == nil {
			err = read(response)
		}
		if !mayPass(err) {
			return response, err
		}
		commandOf(ctx).noteFailure(err)
		c.node.CompareAndSwap(node, node+1)
		hasUntried := c.Patience > 0 && tries < len(c.URLs) // one node that says nothing can use up all the patience
		if !hasUntried && !time.Now().Before(deadline) || !pause.For(ctx, delay) {
			return response, err
		}
	}
}

// mayPass reports whether err is one that waiting, or another node, may cure.
func mayPass(err error) bool {
	_, untrusted := errors.AsType[*tls.CertificateVerificationError](err)
	return isFromProxy(err, http.StatusBadGateway, http.StatusServiceUnavailable, http.StatusGatewayTimeout, http.StatusTooManyRequests) ||
		errors.Is(err, errNoAnswer) && !untrusted && !errors.Is(err, http.ErrSchemeMismatch) ||
		Is(err, model.Unavailable) || Is(err, model.RateLimited)
}

// isFromProxy reports whether err is an answer with one of these statuses that no node gave. A node's problems have codes.
func isFromProxy(err error, statuses ...int) bool {
	problem, ok := errors.AsType[*model.Problem](err)
	return ok && problem.Code == "" && slices.Contains(statuses, problem.Status)
}

// IsTooLarge reports whether a node or a proxy has refused a request for its size.
func IsTooLarge(err error) bool {
	return Is(err, model.TooLarge) || isFromProxy(err, http.StatusRequestEntityTooLarge)
}

// errNoAnswer is any failure of the connection. They have too many forms to list.
var errNoAnswer = errors.New("no answer")

// try sends a request to one node, under a [watch].
func (c *Client) try(ctx context.Context, node uint32, method, path, contentType string, body io.Reader) (*http.Response, error) {
	ctx, cancel := context.WithCancelCause(ctx)
	w := &watch{c, node, cancel}
	defer w.wait()()
	response, err := c.send(ctx, c.urlOf(node), method, path, contentType, body)
	if err != nil {
		cancel(nil)
		return response, err
	}
	response.Body = guardedBody{response.Body, w}
	return response, nil
}

func (c *Client) send(ctx context.Context, base, method, path, contentType string, body io.Reader) (*http.Response, error) {
	address := strings.TrimSuffix(base, "/") + path
	request, err := http.NewRequestWithContext(ctx, method, address, body)
	if err != nil {
		return nil, err
	}
	if method == http.MethodPost {
		request.Header.Set("Content-Type", contentType)
	}
	request.Header.Set(pulseHeader, "space")
	request.Header.Set(problemHeader, "line")
	commandOf(ctx).mark(request)
	if c.Token != "" {
		request.Header.Set("Authorization", "Bearer "+c.Token)
	}
	response, err := cmp.Or(c.HTTP, http.DefaultClient).Do(request)
	if failure, ok := errors.AsType[*url.Error](err); ok {
		return nil, fmt.Errorf("%w from %s: %w", errNoAnswer, base, failure.Err)
	}
	if err != nil {
		return nil, err
	} else if err := checkSender(base, method, response); err != nil {
		return nil, errors.Join(err, response.Body.Close())
	} else if response.StatusCode < http.StatusMultipleChoices {
		return response, nil
	}
	defer response.Body.Close()
	problem := &model.Problem{Status: response.StatusCode, Detail: base + " answered " + response.Status}
	if problem.Status == http.StatusRequestEntityTooLarge {
		problem.Detail += ": raise the proxy's limit on bodies, such as nginx's client_max_body_size"
	}
	// What is not a problem document, such as a proxy's page, leaves the words above.
	page, _ := io.ReadAll(io.LimitReader(response.Body, maxProblemBytes))
	if problem.Status == http.StatusBadRequest && request.URL.Scheme == "http" && bytes.Contains(page, []byte("HTTPS")) {
		problem.Detail += ": it wants TLS, so begin its URL with https://"
	}
	_ = json.NewDecoder(bytes.NewReader(page)).Decode(problem)
	return response, problem
}

// checkSender returns an error if something in front of the nodes has kept a request from them, without saying that it failed.
func checkSender(base, method string, response *http.Response) error {
	if last := response.Request; last != nil && last.Method != method {
		return fmt.Errorf("%s redirects to %s, which drops the request's body: give the cluster's own URL", base, last.URL.Redacted())
	} else if response.StatusCode == http.StatusOK && strings.HasPrefix(response.Header.Get("Content-Type"), "text/html") {
		return fmt.Errorf("%s answered with a web page, and not as a node: check the URL, and whether a proxy asks for a sign-in", base)
	}
	return nil
}

// call sends a request, and decodes its answer.
func call[T any](ctx context.Context, c *Client, method, path string, body any) (answer T, header http.Header, err error) {
	var data []byte
	response, err := c.persist(ctx, method, path, body, func(response *http.Response) (err error) {
		defer response.Body.Close()
		if data, err = io.ReadAll(response.Body); err != nil {
			return fmt.Errorf("%w in full: %w", errNoAnswer, err)
		}
		return nil
	})
	if response != nil {
		header = response.Header
	}
	if err == nil {
		err = json.Unmarshal(data, &answer)
	}
	return answer, header, err
}

// Get decodes the answer of any endpoint.
func Get[T any](ctx context.Context, c *Client, path string) (T, error) {
	answer, _, err := call[T](ctx, c, http.MethodGet, path, nil)
	return answer, err
}

// Post sends body to any endpoint, and decodes the answer.
func Post[T any](ctx context.Context, c *Client, path string, body any) (T, error) {
	answer, _, err := call[T](ctx, c, http.MethodPost, path, body)
	return answer, err
}

// endQuery asks a node to end a stream of lines with an empty one, and endHeader says that it will.
const endQuery, endHeader = "end=empty-line", "Shapeshift-End"

// A lineReader can tell the end of a stream from a break that a proxy has hidden.
type lineReader struct {
	*bufio.Reader
	endIsMarked bool
}

func newLineReader(response *http.Response) lineReader {
	return lineReader{bufio.NewReaderSize(response.Body, 256<<10), response.Header.Get(endHeader) != ""}
}

// next returns [io.EOF] only if the stream is complete.
func (r lineReader) next() ([]byte, error) {
	data, err := r.ReadBytes('\n')
	if err == io.EOF && (r.endIsMarked || len(data) > 0) {
		return nil, io.ErrUnexpectedEOF
	} else if err == nil && len(bytes.TrimLeft(data, " ")) == 1 {
		return nil, io.EOF
	}
	return data, err
}
