package session

import (
	"context"
	"fmt"
	"slices"
	"strings"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"github.com/coder/websocket"

	"github.com/shapeshift-sync/shapeshift/model/wire"
)

// A keeper is a probe with room in its store for a note.
type keeper struct {
	*probe
	note *atomic.Value
}

func (k keeper) KeptNode() string     { return k.note.Load().(string) }
func (k keeper) KeepNode(note string) { k.note.Store(note) }

// launchWith starts a device whose own URLs are nodes 1 and up, and which has just lost node 0, to which it was steered.
func launchWith(r *row, network Network) keeper {
	network.URLs = network.URLs[1:]
	return launchAt(r, network, steered{url: "http://0", heard: time.Now(), leaseEnd: newLease()}, "")
}

func launchAt(r *row, network Network, at steered, note string) keeper {
	network.Home = space
	k := keeper{&probe{cursor: 2, ends: make(chan error, 64)}, new(atomic.Value)}
	k.KeepNode(note)
	s := New(network, k, space)
	s.route.steered = at
	r.t.Cleanup(s.Start(r.t.Context()))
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

func TestADeviceThatLosesItsNodeGoesToTheSpare(t *testing.T) {
	for loss, want := range map[string]string{"closed": "04", "silent": "04", "closed, with a stranger named": "01"} {
		inRow(t, 0, func(r *row, network Network) {
			start(r.t, network)
			pace := &wire.Pace{Spare: "http://4/"}
			if strings.Contains(loss, "stranger") {
				pace.Spare = "http://9"
			}
			if line := r.greeted(pace, &wire.Pace{}, ample); loss != "silent" {
				line.socket.CloseNow()
			}
			if r.greeted(); r.nodesDialled() != want {
				t.Errorf("%s: it has dialled %s", loss, r.nodesDialled())
			}
		})
	}
}

func TestTheSpareOutlastsALaunchAndAnOutage(t *testing.T) {
	var note string
	inRow(t, 0, func(r *row, network Network) {
		network.Home = space
		k := launchAt(r, network, steered{}, network.NoteOf("http://0"))
		r.greeted(&wire.Pace{Spare: "http://4"})
		note = k.KeptNode()
	})
	inRow(t, 0, func(r *row, network Network) {
		r.refuse(maxCandidates)
		launchAt(r, network, steered{}, note)
		time.Sleep(time.Hour)
		dialled := r.nodesDialled()
		if strings.Count(dialled, "04") != len(dialled)/promptAttempts || strings.Count(dialled, "5") == 0 {
			t.Errorf("it has dialled %s", dialled)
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

func TestOnlyTheMemoryOfOneOfTheAppsOwnNodesOutlastsAnOutage(t *testing.T) {
	for _, isOwn := range []bool{true, false} {
		inRow(t, 0, func(r *row, network Network) {
			r.refuse(maxCandidates)
			if network.Home = space; isOwn {
				slices.Reverse(network.URLs)
				launchAt(r, network, steered{}, network.NoteOf("http://0"))
			} else {
				launchWith(r, network)
			}
			time.Sleep(time.Hour)
			synctest.Wait()
			r.refuse(0)
			if r.greeted(); strings.HasSuffix(r.nodesDialled(), "0") != isOwn {
				t.Errorf("with its node among its own URLs: %v, it has dialled %s", isOwn, r.nodesDialled())
			}
		})
	}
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

// staysFor answers a line's Pings, and returns how long it lasts, up to three leases.
func staysFor(line *script) time.Duration {
	began := time.Now()
	ctx, cancel := context.WithTimeout(context.Background(), 3*maxLease)
	defer cancel()
	welcome(line)
	line.send(&wire.CaughtUp{Space: space, Cursor: 2})
	for {
		_, message, err := line.socket.Read(ctx)
		if err != nil {
			return time.Since(began)
		}
		for rest := string(message); rest != ""; {
			var f wire.Frame
			f, rest, _ = wire.NextFrame(rest)
			if _, isPing := f.(*wire.Ping); isPing {
				_ = line.socket.Write(ctx, websocket.MessageBinary, wire.AppendFrame(nil, &wire.Pong{}))
			}
		}
	}
}

func TestAConnectedDeviceComesInByItsOwnURLsAgain(t *testing.T) {
	inRow(t, 0, func(r *row, network Network) {
		k := launchWith(r, network)
		if stay := staysFor(<-r.lines); stay < maxLease/2 || stay > maxLease+maxGrace+2*idlePing {
			t.Fatal("it has stayed for", stay)
		}
		(<-r.lines).socket.CloseNow() // which only showed that the URL opens
		if r.greeted(); strings.Count(r.nodesDialled(), "0") != 1 || k.KeptNode() != "" {
			t.Errorf("it has dialled %s, and keeps %q", r.nodesDialled(), k.KeptNode())
		}
	})
}

func TestADeviceDialsItsOnlyURLAgain(t *testing.T) {
	inRow(t, 0, func(r *row, network Network) {
		network.URLs = network.URLs[:1]
		launchAt(r, network, steered{}, "")
		if stay := staysFor(<-r.lines); stay < minStay || stay > minStay*3/2+2*idlePing {
			t.Fatal("it has stayed for", stay)
		}
		(<-r.lines).socket.CloseNow() // which only showed that the URL opens
		r.greeted()
	})
}

func TestADeviceStaysWithItsNodeWhileItsOwnURLsAreDown(t *testing.T) {
	inRow(t, 0, func(r *row, network Network) {
		launchWith(r, network)
		line := <-r.lines
		r.refuse(maxCandidates)
		if stay := staysFor(line); stay != 3*maxLease {
			t.Error("it has stayed for", stay)
		}
	})
}

func TestNeitherAWelcomeNorAMoveByTheNodeExtendsItsLease(t *testing.T) {
	inRow(t, 0, func(r *row, network Network) {
		network.URLs = network.URLs[1:]
		launchAt(r, network, steered{url: "http://0", heard: time.Now(), leaseEnd: time.Now()}, "")
		r.greeted(&wire.Close{Cause: wire.Moved, URL: "http://9"})
		if stay := staysFor(<-r.lines); !strings.HasPrefix(r.nodesDialled(), "09") || stay > maxGrace+2*idlePing {
			t.Errorf("it has dialled %s, and stayed for %v", r.nodesDialled(), stay)
		}
	})
}

func TestANoteIsGoodOnlyForTheAppThatMadeItAndForItsOwnNodes(t *testing.T) {
	app := Network{URLs: []string{"https://a", "https://b"}, Home: space}
	note := app.NoteOf("https://a")
	for name, c := range map[string]struct {
		urls       []string
		home, note string
	}{
		"other URLs":           {[]string{"https://a", "https://c"}, space, note},
		"another home":         {app.URLs, "north:other", note},
		"another node":         {app.URLs, space, fmt.Sprint(app.digest(), " https://node")},
		"one of release 0.4's": {app.URLs, space, fmt.Sprint(app.digest(), time.Now().Unix(), " https://node")},
		"damage":               {app.URLs, space, "https://a"},
	} {
		if node, _ := (&Network{URLs: c.urls, Home: c.home}).nodesIn(c.note); node.url != "" {
			t.Errorf("in spite of %s, it goes to %s", name, node.url)
		}
	}
	slices.Reverse(app.URLs)
	if node, spare := app.nodesIn(note + "\nhttps://stranger"); node.url != "https://a" || spare != "" {
		t.Error("the order of the URLs matters")
	}
}
