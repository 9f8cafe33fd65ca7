package cli

import (
	"log/slog"
	"strings"
	"testing"
	"time"
)

func TestAFloodOfFailedHandshakesIsCountedAndHidesNoPanic(t *testing.T) {
	var out strings.Builder
	log := newServerLog(slog.New(slog.NewTextHandler(&out, nil)), time.Hour)
	for port := range 1000 {
		log.Printf("http: TLS handshake error from 127.0.0.1:%d: EOF", port)
	}
	log.Print("http: panic serving 127.0.0.1:1: a bug")
	if got := out.String(); strings.Count(got, "handshake") != 10 || !strings.HasSuffix(got, "a bug\" lines_omitted=990\n") {
		t.Errorf("the log has:\n%s", got)
	}
}
