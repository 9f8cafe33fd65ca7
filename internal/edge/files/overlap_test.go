package files_test

import (
	"bytes"
	"context"
	"errors"
	"net"
	"testing"
	"time"

	"github.com/shapeshift-sync/shapeshift/client/session"
	"github.com/shapeshift-sync/shapeshift/client/upload"
	"github.com/shapeshift-sync/shapeshift/internal/edge/files"
	"github.com/shapeshift-sync/shapeshift/internal/must"
	"github.com/shapeshift-sync/shapeshift/lab/link"
)

// sendAll returns the code with which each file was refused, or "".
func (s *site) sendAll(dial link.DialFunc, all []file, done func(index int)) []string {
	sender := upload.Sender{Network: session.Network{URLs: []string{s.nodes[0].URL}, Dial: dial, Token: func(context.Context) (string, error) { return s.token, nil }}}
	defer sender.Close()
	var batch []upload.File
	for _, f := range all {
		batch = append(batch, upload.File{Space: crew, Ref: f.FileRef, Content: bytes.NewReader(f.content)})
	}
	codes, calls := make([]string, len(all)), 0
	must.Do(s.t, sender.SendAll(s.ctx, batch, func(i int, err error) {
		if refusal, ok := errors.AsType[*upload.Refusal](err); ok {
			codes[i] = refusal.Code
		}
		calls++
		done(i)
	}))
	if calls != len(all) {
		s.t.Errorf("%d files have had %d outcomes", len(all), calls)
	}
	return codes
}

func TestAFileIsStoredWhileAnEarlierOneWaitsForTheStore(t *testing.T) {
	s := start(t, 1, files.Options{})
	all, stored := []file{newFile(5000), newFile(5000)}, make(chan int, 2)
	s.store.beforePut.Store(new(func() {
		select {
		case <-stored:
		case <-s.ctx.Done():
		}
	}))
	s.sendAll(nil, all, func(i int) { stored <- i })
	for _, f := range all {
		s.reads(crew, f, "")
	}
}

func TestFilesThatOverlapEachGetTheirOwnOutcome(t *testing.T) {
	s := start(t, 1, files.Options{FileBytes: 2 << 20})
	begun, whole, spoiled := newFile(300_000), s.put(crew, newFile(300_000)), newFile(40_000)
	s.send(0, crew, begun, 0, 100_000, "")
	all := []file{newFile(0), begun, newFile(3 << 20), whole, {spoiled.FileRef, make([]byte, spoiled.Size)}, {newFile(9000).FileRef, nil}, newFile(2 << 20)}
	want := map[int]string{2: "too_large", 4: "wrong_hash", 5: "damaged"}
	for range 100 {
		all = append(all, newFile(3000))
	}
	all = append(all, all[len(all)-1])
	for i, code := range s.sendAll(nil, all, func(int) {}) {
		if code != want[i] {
			t.Errorf("file %d got %q, want %q", i, code, want[i])
		} else if code == "" {
			s.reads(crew, all[i], "")
		}
	}
}

func TestFilesThatOverlapCrossALinkThatKeepsDropping(t *testing.T) {
	s := start(t, 1, files.Options{})
	line := link.Link{Kbit: 4000, RoundTrip: 20 * time.Millisecond, Up: 400 * time.Millisecond, Regular: true}.Line(1, new(net.Dialer).DialContext)
	all := []file{newFile(400_000)}
	for range 30 {
		all = append(all, newFile(20_000))
	}
	s.sendAll(line.Dial, all, func(int) {})
	for _, f := range all {
		s.reads(crew, f, "")
	}
}
