package session

import (
	"fmt"
	"slices"
	"strings"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"github.com/shapeshift-sync/shapeshift/model/wire"
)

// A keeper is a probe with room in its store for a note.
type keeper struct {
	*probe
	note *atomic.Value
}

func (k keeper) KeptNode() string     { return k.note.Load().(string) }
func (k keeper) KeepNode(note string) { k.note.Store(note) }

// launchWith starts a device whose own URLs are nodes 1 and up, and which has stored that it was steered to node 0.
func launchWith(r *row, network Network) keeper {
	network.URLs, network.Home = network.URLs[1:], space
	k := keeper{&probe{cursor: 2, ends: make(chan error, 64)}, new(atomic.Value)}
	k.KeepNode(network.NoteOf("http://0"))
	r.t.Cleanup(New(network, k, space).Start(r.t.Context()))
	return k
}

func TestADeviceGoesBackToTheNodeThatItWasSteeredTo(t *testing.T) {
	inRow(t, 0, func(r *row, network Network) {
		k := launchWith(r, network)
		r.greeted(&wire.Close{Cause: wire.Moved, URL: "http://5"})
		for range 2 * maxMisses {
			r.greeted(&wire.CaughtUp{Space: space, Cursor: 2}).socket.CloseNow()
		}
		if hello := welcome(<-r.lines); hello.Home != space {
			t.Error("it no longer offers to move")
		}
		if got := r.nodesDialled(); got != "05555555" || !strings.HasSuffix(k.KeptNode(), " http://5") {
			t.Errorf("it has dialled %s, and keeps %q", got, k.KeptNode())
		}
	})
}

func TestASilentNodeIsForgottenAfterHalfASecond(t *testing.T) {
	inRow(t, 1, func(r *row, network Network) {
		began, k := time.Now(), launchWith(r, network)
		line := r.greeted()
		took := time.Since(began)
		line.socket.CloseNow()
		if r.greeted(); took != minDoubt || r.nodesDialled() != "012" || k.KeptNode() != "" {
			t.Errorf("it took %v, dialled %s and keeps %q", took, r.nodesDialled(), k.KeptNode())
		}
	})
}

func TestANodeThatRefusesConnectionsCostsNoTime(t *testing.T) {
	inRow(t, 0, func(r *row, network Network) {
		r.refuse(2)
		began, k := time.Now(), launchWith(r, network)
		if r.greeted(); time.Since(began) != 0 || r.nodesDialled() != "012" || k.KeptNode() != "" {
			t.Errorf("it took %v, dialled %s and keeps %q", time.Since(began), r.nodesDialled(), k.KeptNode())
		}
	})
}

func TestTheMemoryOutlastsAnOutage(t *testing.T) {
	inRow(t, 0, func(r *row, network Network) {
		r.refuse(maxCandidates)
		launchWith(r, network)
		time.Sleep(time.Hour)
		synctest.Wait()
		r.refuse(0)
		if r.greeted(); !strings.HasSuffix(r.nodesDialled(), "0") {
			t.Error("it has gone to another node")
		}
	})
}

func TestARememberedNodeIsNotBelievedWhenItRefuses(t *testing.T) {
	for _, cause := range []wire.Cause{wire.Restored, wire.DifferentCluster, wire.NeedsAuth, wire.UpgradeRequired, wire.Moved} {
		inRow(t, 0, func(r *row, network Network) {
			k := launchWith(r, network)
			line := <-r.lines
			expect[*wire.Hello](line)
			line.send(&wire.Close{Cause: cause, Epoch: 7, URL: "http://5"})
			if r.greeted(); r.nodesDialled() != "01" || len(k.ends) > 0 || k.KeptNode() != "" {
				t.Errorf("after %s it has dialled %s, shown %d errors and kept %q", cause, r.nodesDialled(), len(k.ends), k.KeptNode())
			}
		})
	}
}

func TestANodeThatKeepsHangingUpIsGivenUp(t *testing.T) {
	inRow(t, 0, func(r *row, network Network) {
		launchWith(r, network)
		for range maxMisses {
			r.greeted().socket.CloseNow()
		}
		if r.greeted(); !strings.HasPrefix(r.nodesDialled(), "000") || strings.Count(r.nodesDialled(), "0") != maxMisses {
			t.Errorf("it has dialled %s", r.nodesDialled())
		}
	})
}

func TestANoteIsGoodOnlyForTheAppThatMadeIt(t *testing.T) {
	app := Network{URLs: []string{"https://a", "https://b"}, Home: space}
	note := app.NoteOf("https://node")
	for name, c := range map[string]struct {
		urls       []string
		home, note string
	}{
		"other URLs":   {[]string{"https://a", "https://c"}, space, note},
		"another home": {app.URLs, "north:other", note},
		"no TLS":       {app.URLs, space, app.NoteOf("http://node")},
		"old age":      {app.URLs, space, fmt.Sprint(app.digest(), today()-noteDays-1, " https://node")},
		"damage":       {app.URLs, space, "https://node"},
	} {
		if url := (&Network{URLs: c.urls, Home: c.home}).nodeIn(c.note); url != "" {
			t.Errorf("in spite of %s, it goes to %s", name, url)
		}
	}
	if slices.Reverse(app.URLs); app.nodeIn(note) != "https://node" {
		t.Error("the order of the URLs matters")
	}
}
