package api

import (
	"bytes"
	"cmp"
	"context"
	"encoding/json"
	"errors"
	"io"
	"math/rand/v2"
	"net/http"
	"net/url"
	"strconv"
	"strings"
	"time"

	"github.com/shapeshift-sync/shapeshift/internal/budget"
	"github.com/shapeshift-sync/shapeshift/internal/edge/api/model"
	"github.com/shapeshift-sync/shapeshift/internal/edge/auth"
	"github.com/shapeshift-sync/shapeshift/model/schema"
	"github.com/shapeshift-sync/shapeshift/model/wire"
)

// maxRetrySeconds bounds Retry-After. It is drawn at random, so that callers who are turned away
// together do not come back together.
const maxRetrySeconds = 3

// A call is one request on its way to an answer.
type call struct {
	w     http.ResponseWriter
	r     *http.Request
	ctx   context.Context
	query url.Values

	grant *auth.Grant
	tab   budget.Tab // the memory that the request holds until it has been answered
	// streaming says that the status has been sent, and the body is not finished.
	streaming bool
}

// decode reads the request's body as JSON.
func (c *call) decode(into any) error {
	control := http.NewResponseController(c.w)
	_ = control.SetReadDeadline(time.Now().Add(bodyTimeout)) // only a test's recorder has no deadlines
	arrived := chargedBody{Tab: budget.Tab{Account: c.tab.Account}}
	defer arrived.Settle()
	body, err := c.tab.Account.ReadUpTo(c.ctx, io.TeeReader(c.r.Body, &arrived), MaxRequestBytes+1)
	if err == nil {
		_ = control.SetReadDeadline(time.Time{})
		err = c.compute(len(body), func() error { return decodeExactly(body, into) })
	}
	if err == nil {
		if arrived.Settle(); c.grant != nil { // a body may take minutes to arrive
			err = c.stillAllowed()
		}
		return cmp.Or(err, c.tab.Add(len(body))) // for what it has become
	}
	if _, isProblem := errors.AsType[*model.Problem](err); isProblem || isOverBudget(err) {
		return err
	}
	return model.BadRequest.With("the body cannot be read: %s", explainJSON(err))
}

// A chargedBody counts a body as it arrives, so that a slow sender holds only what it has sent.
type chargedBody struct {
	budget.Tab
	bytes int
}

func (b *chargedBody) Write(part []byte) (int, error) {
	if b.bytes += len(part); b.bytes > MaxRequestBytes {
		return 0, model.TooLarge.With("a request may take %d bytes: send fewer edits at a time", MaxRequestBytes)
	}
	return len(part), b.Add(2 * len(part)) // a buffer that grows has room to spare
}

// compute runs a job that needs so much memory, at the caller's expense.
func (c *call) compute(bytes int, job func() error) error {
	ctx, cancel := context.WithTimeout(c.ctx, DefaultWait)
	defer cancel()
	meter, err := c.tab.Account.Meter(ctx)
	if err != nil {
		return err
	}
	defer meter.Stop()
	if err := meter.Use(bytes); err != nil {
		return err
	}
	return job()
}

// isOverBudget goes by the text, since that is all that an error keeps on its way from another node.
func isOverBudget(err error) bool {
	return strings.HasSuffix(err.Error(), budget.ErrNoRoom.Error()) || strings.HasSuffix(err.Error(), budget.ErrNoTime.Error())
}

// space returns the name of the space in the path.
func (c *call) space() (string, error) {
	name := c.r.PathValue("space")
	return name, checkSpace(name)
}

func checkSpace(name string) error {
	if err := wire.CheckSpace(name); err != nil {
		return model.BadRequest.With("%v", err)
	}
	return nil
}

// number returns a query parameter that is a whole number from 1 to most, or 0 if it is absent.
func (c *call) number(name string, most int) (int, error) {
	text := c.query.Get(name)
	if text == "" {
		return 0, nil
	}
	n, err := strconv.Atoi(text)
	if err != nil || n < 1 || n > most {
		return 0, model.BadRequest.With("%s must be a whole number from 1 to %d", name, most)
	}
	return n, nil
}

// version returns the reader's version. It has no default, which would change under the reader.
func (c *call) version() (uint32, error) {
	n, err := c.number("version", schema.MaxVersion)
	if err == nil && n == 0 {
		err = model.BadRequest.With("say which version to read at, such as ?version=1; /v1/catalog lists them")
	}
	return uint32(n), err
}

// after returns where a page or a stream starts. A browser that resumes a stream sends the header.
func (c *call) after() string {
	for _, text := range []string{c.r.Header.Get("Last-Event-ID"), c.query.Get("after")} {
		if text != "" {
			return text
		}
	}
	return c.query.Get("cursor")
}

// reply sends a success.
func (c *call) reply(body any) error {
	data, err := appendJSON(nil, body)
	if err == nil {
		writeBody(c.w, http.StatusOK, "application/json", data)
	}
	return err
}

// stream sends the next part of a long answer, with the status if it is the first.
func (c *call) stream(contentType string, data []byte) error {
	if err := c.stillAllowed(); err != nil {
		return err
	}
	if !c.streaming {
		c.streaming = true
		c.w.Header().Set("Content-Type", contentType)
		c.w.Header().Set("X-Accel-Buffering", "no") // or a proxy may sit on it
		if contentType == ndjson && c.query.Get("end") == emptyLine {
			c.w.Header().Set(endHeader, emptyLine)
		}
	}
	return c.write(data)
}

// write sends more of a stream that has begun.
func (c *call) write(data []byte) error {
	control := http.NewResponseController(c.w)
	_ = control.SetWriteDeadline(time.Now().Add(writeTimeout))
	defer control.SetWriteDeadline(time.Time{})
	if _, err := c.w.Write(data); err != nil {
		return err
	}
	return control.Flush()
}

// A caller can ask that a stream of lines end with an empty one, and this header then says that it will. A proxy
// that speaks HTTP/1.0 to the node, as nginx does by default, makes a stream that has broken off look complete.
const endHeader, emptyLine = "Shapeshift-End", "empty-line"

// markEnd ends a stream that is complete.
func (c *call) markEnd() {
	if c.w.Header().Get(endHeader) == emptyLine {
		_ = c.stream(ndjson, []byte("\n")) // if it fails, the caller does not take the stream for complete
	}
}

func writeProblem(w http.ResponseWriter, problem *model.Problem) {
	switch problem.Status {
	case http.StatusUnauthorized:
		w.Header().Set("WWW-Authenticate", "Bearer")
	case http.StatusTooManyRequests, http.StatusServiceUnavailable:
		w.Header().Set("Retry-After", strconv.Itoa(1+rand.N(maxRetrySeconds)))
	}
	data, _ := appendJSON(nil, problem) // it holds only text and whole numbers
	writeBody(w, problem.Status, "application/problem+json", data)
}

// writeBody ignores a failure to write, since there is then nobody to tell.
func writeBody(w http.ResponseWriter, status int, contentType string, data []byte) {
	_ = http.NewResponseController(w).SetWriteDeadline(time.Now().Add(writeTimeout))
	w.Header().Set("Content-Type", contentType)
	w.Header().Set("Content-Length", strconv.Itoa(len(data)))
	w.WriteHeader(status)
	_, _ = w.Write(data)
}

// appendJSON appends v as one line.
func appendJSON(b []byte, v any) ([]byte, error) {
	buffer := bytes.NewBuffer(b)
	encoder := json.NewEncoder(buffer)
	encoder.SetEscapeHTML(false)
	err := encoder.Encode(v)
	return buffer.Bytes(), err
}
