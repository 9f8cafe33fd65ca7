package webhook

import (
	"bytes"
	"cmp"
	"context"
	"crypto/sha256"
	"encoding/base64"
	"errors"
	"fmt"
	"io"
	"net/http"
	"net/url"
	"strconv"
	"strings"
	"time"

	standard "github.com/standard-webhooks/standard-webhooks/libraries/go"

	"github.com/shapeshift-sync/shapeshift/internal/ops/admin"
)

const (
	requestTimeout = 30 * time.Second
	// minSecretBytes is the least that Standard Webhooks allows.
	minSecretBytes = 24
	// longestRetryAfter bounds the wait that a receiver can ask for.
	longestRetryAfter = time.Hour
	// answerBytes is how much of an answer is read, so that its connection can be used again.
	answerBytes = 64 << 10
)

// A sender makes, signs and posts requests.
type sender struct {
	url     string
	batch   int
	signers []*standard.Webhook
	client  *http.Client
}

func newSender(s *Sink) (*sender, error) {
	transport := http.DefaultTransport.(*http.Transport).Clone()
	transport.MaxIdleConns, transport.MaxIdleConnsPerHost = 0, cmp.Or(s.Requests, DefaultRequests)
	to := &sender{url: s.URL, batch: max(s.Batch, 1), client: &http.Client{
		Transport: transport, Timeout: requestTimeout,
		// A redirect may drop the body, and its 200 would then pass for a delivery.
		CheckRedirect: func(*http.Request, []*http.Request) error { return http.ErrUseLastResponse },
	}}
	for _, secret := range s.Secrets {
		if key, err := base64.StdEncoding.DecodeString(strings.TrimPrefix(secret, "whsec_")); err == nil && len(key) >= minSecretBytes {
			signer, _ := standard.NewWebhookRaw(key) // it refuses only an empty key
			to.signers = append(to.signers, signer)
		}
	}
	if len(to.signers) < max(len(s.Secrets), 1) {
		return nil, fmt.Errorf("a secret must be at least %d random bytes in base64: make one with `echo whsec_$(openssl rand -base64 32)`", minSecretBytes)
	}
	return to, nil
}

// next returns the front of a queue that one request takes. Those with no id only move the cursor, and are not sent.
func (s *sender) next(queue []queued) []queued {
	count, size := 1, len(queue[0].JSON)
	for ; count < min(len(queue), s.batch); count++ {
		if size += len(queue[count].JSON) + 1; size > admin.BodyBytes {
			break
		}
	}
	return queue[:count]
}

// message returns the id and the body of a request, or no id if there is nothing to send.
func (s *sender) message(events []queued) (id string, body []byte) {
	if s.batch == 1 {
		return events[0].ID, events[0].JSON
	}
	var items [][]byte
	var latest time.Time
	ids := sha256.New()
	for i := range events {
		if e := &events[i]; e.ID != "" {
			items, latest = append(items, e.JSON), e.Timestamp
			ids.Write([]byte(e.ID))
		}
	}
	if len(items) == 0 {
		return "", nil
	}
	id = fmt.Sprintf("batch_%x", ids.Sum(nil)[:16])
	return id, fmt.Appendf(nil, `{"type":"batch","id":%q,"timestamp":%q,"space":%q,"data":[%s]}`,
		id, latest.Format(time.RFC3339Nano), events[0].Space, bytes.Join(items, []byte(",")))
}

// send posts some events once. If that fails, it also returns how long the receiver has asked to be left alone.
func (s *sender) send(ctx context.Context, events []queued) (time.Duration, error) {
	id, body := s.message(events)
	if id == "" {
		return 0, nil
	}
	request, err := http.NewRequestWithContext(ctx, http.MethodPost, s.url, bytes.NewReader(body))
	if err != nil {
		return 0, refusal{err}
	}
	now, signatures := time.Now(), make([]string, len(s.signers))
	for i, signer := range s.signers {
		if signatures[i], err = signer.Sign(id, now, body); err != nil {
			return 0, refusal{err}
		}
	}
	request.Header.Set("Content-Type", "application/json")
	request.Header.Set(standard.HeaderWebhookID, id)
	request.Header.Set(standard.HeaderWebhookTimestamp, strconv.FormatInt(now.Unix(), 10))
	request.Header.Set(standard.HeaderWebhookSignature, strings.Join(signatures, " "))
	response, err := s.client.Do(request)
	if failure, ok := errors.AsType[*url.Error](err); ok {
		err = failure.Err // the URL may hold a secret
	}
	if err != nil {
		return 0, fmt.Errorf("no answer from the receiver: %w", err)
	}
	defer response.Body.Close()
	_, _ = io.CopyN(io.Discard, response.Body, answerBytes) // the status is the whole answer
	if response.StatusCode/100 == 2 {
		return 0, nil
	} else if response.StatusCode == http.StatusGone {
		return 0, refusal{errors.New("the receiver answered 410 Gone, so it wants no more: start the sink again when it does")}
	}
	return retryAfter(response.Header.Get("Retry-After")), fmt.Errorf("the receiver answered %s to %s of %s", response.Status, id, events[0].Space)
}

func retryAfter(header string) (wait time.Duration) {
	if seconds, err := strconv.ParseUint(header, 10, 32); err == nil {
		wait = time.Duration(seconds) * time.Second
	} else if date, err := http.ParseTime(header); err == nil {
		wait = time.Until(date)
	}
	return min(wait, longestRetryAfter)
}
