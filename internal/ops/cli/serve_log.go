package cli

import (
	"log"
	"log/slog"
	"strings"
	"sync/atomic"
	"time"

	"golang.org/x/time/rate"
)

// The HTTP server logs a line for each connection that fails, as thousands do when devices give up on a busy node.
// The log takes serverLogBurst such lines at once, and then one every serverLogEvery.
const (
	serverLogBurst = 10
	serverLogEvery = 10 * time.Second
)

// A serverLog passes on some of the HTTP server's complaints, and counts the rest.
type serverLog struct {
	logger  *slog.Logger
	limit   *rate.Limiter
	omitted atomic.Int64
}

func newServerLog(logger *slog.Logger, every time.Duration) *log.Logger {
	return log.New(&serverLog{logger: logger, limit: rate.NewLimiter(rate.Every(every), serverLogBurst)}, "", 0)
}

func (l *serverLog) Write(line []byte) (int, error) {
	message := strings.TrimSpace(string(line))
	isBug := strings.HasPrefix(message, "http: panic") || strings.HasPrefix(message, "http2: panic")
	if !isBug && !l.limit.Allow() {
		l.omitted.Add(1)
	} else if omitted := l.omitted.Swap(0); omitted > 0 {
		l.logger.Warn(message, "lines_omitted", omitted)
	} else {
		l.logger.Warn(message)
	}
	return len(line), nil
}
