// Package trail writes the audit trail: a line in the node's log for what an admin reads or does, and for each
// caller who is refused. Edits need none, since the log of their space names their subject.
//
// The trail must not become a way to fill the disk. So the same line is written at most once a minute, and
// refusals, which anybody can cause, are also limited to a few a second, with a count of those left out.
package trail

import (
	"fmt"
	"log/slog"
	"sync"
	"time"

	"golang.org/x/time/rate"
)

const (
	repeatAfter = time.Minute
	// maxRemembered bounds the lines that are known to have been written lately.
	maxRemembered = 4096

	refusalsPerSecond = 20
	refusalBurst      = 200
)

// An Event is one thing that a caller asked for.
type Event struct {
	Subject string // empty if the caller has shown no valid token
	Claimed string // the subject that a token names, if it failed its check
	Action  string // such as "GET /v1/admin/export" or "follow north:crew-12"
	From    string // the caller's address, or a device's id
	Refusal string // why it was refused, or "" if it was allowed
}

// A Trail is safe for concurrent use.
type Trail struct {
	logger   *slog.Logger
	refusals *rate.Limiter

	mu      sync.Mutex
	written map[Event]time.Time
	skipped int // refusals since the last that was written
}

// New returns a trail that writes to logger.
func New(logger *slog.Logger) *Trail {
	return &Trail{logger: logger, refusals: rate.NewLimiter(refusalsPerSecond, refusalBurst), written: map[Event]time.Time{}}
}

// Note adds an event to the trail.
func (t *Trail) Note(e Event) {
	e = Event{clip(e.Subject), clip(e.Claimed), clip(e.Action), clip(e.From), clip(e.Refusal)}
	switch due, skipped := t.due(e); {
	case !due:
	case e.Refusal == "":
		t.logger.Info("audit", "subject", e.Subject, "action", e.Action, "from", e.From)
	case e.Claimed != "":
		t.logger.Info("audit", "subject", e.Subject, "action", e.Action, "from", e.From, "refused", e.Refusal, "skipped", skipped, "unverified_subject", e.Claimed)
	default:
		t.logger.Info("audit", "subject", e.Subject, "action", e.Action, "from", e.From, "refused", e.Refusal, "skipped", skipped)
	}
}

// clip returns a short copy of text, which may be a part of a large message.
func clip(text string) string { return fmt.Sprintf("%.500s", text) }

func (t *Trail) due(e Event) (_ bool, skipped int) {
	t.mu.Lock()
	defer t.mu.Unlock()
	if time.Since(t.written[e]) < repeatAfter {
		return false, 0
	}
	if e.Refusal != "" {
		if !t.refusals.Allow() {
			t.skipped++
			return false, 0
		}
		skipped, t.skipped = t.skipped, 0
	}
	if len(t.written) >= maxRemembered {
		clear(t.written)
	}
	t.written[e] = time.Now()
	return true, skipped
}
