package client_test

import (
	"bytes"
	"context"
	"encoding/json"
	"errors"
	"net"
	"slices"
	"strings"
	"testing"

	"github.com/shapeshift-sync/shapeshift/client"
	"github.com/shapeshift-sync/shapeshift/client/query"
	"github.com/shapeshift-sync/shapeshift/client/session"
	"github.com/shapeshift-sync/shapeshift/internal/edge/auth"
	"github.com/shapeshift-sync/shapeshift/internal/must"
)

func refuseToDial(context.Context, string, string) (net.Conn, error) {
	return nil, errors.New("there is no network")
}

func TestATabletChangesHandsWhileItIsOpen(t *testing.T) {
	t.Parallel()
	d, storage := depotWith(t, ownJobs), client.NewMemory()
	configOf := func(name string) client.Config {
		return d.configFor(auth.Grant{Subject: name, Write: []string{crewA}}, storage, crewA)
	}
	c, s := d.open(configOf("ana"))
	live := must.Get(s.Watch(jobs, query.Query{}))
	sees := func(ids ...string) {
		t.Helper()
		if got := idsOf(must.Get(live.Next(d.ctx)).Records); !slices.Equal(got, ids) {
			t.Fatalf("%q sees %v, want %v", c.User(), got, ids)
		}
	}
	must.Get(s.Create(jobs, "sent", nil))
	d.syncsOnce(c)
	secret := photo(1, 100)
	ref := must.Get(c.AddFile(bytes.NewReader(secret), ""))
	must.Get(s.Create(jobs, "unsent", fields{"status": ref}))
	sees("sent", "unsent")

	if unsent := must.Get(c.SignOut(false)); unsent != 2 {
		t.Errorf("she leaves %d things unsent", unsent)
	}
	sees()
	_, err := s.Create(jobs, "nobody's", nil)
	if left := must.Get(c.SyncOnce(d.ctx)); !errors.Is(err, client.ErrSignedOut) || left.Done || left.State != session.NeedsAuth {
		t.Errorf("with nobody signed in an edit gives %v, and a sync %+v", err, left)
	}

	c.Connect()
	must.Do(t, c.SetUser("bo", configOf("bo").Network.Token))
	must.Get(s.Create(jobs, "his", nil))
	must.Do(t, c.Sync(d.ctx))
	sees("his", "sent")
	if _, err := s.OpenFile(d.ctx, ref); !errors.Is(err, client.ErrNotArrived) {
		t.Errorf("her file gives him %v", err)
	}

	must.Get(c.SignOut(true)) // she may still read the space
	c.Disconnect()
	must.Do(t, c.SetUser("ana", configOf("ana").Network.Token))
	sees("his", "sent", "unsent")
	d.syncsOnce(c)
	// search counts the stored edits, and how often their bodies and all rows have what she wrote. An edit's body is stored in base64.
	search := func() (edits, bodies, rows int) {
		for key, value := range must.Get(storage.Load()) {
			var edit struct {
				Body []byte `json:"body"`
			}
			if strings.HasPrefix(key, "edit/") {
				must.Do(t, json.NewDecoder(bytes.NewReader(value)).Decode(&edit)) // a checksum follows
				edits++
			}
			bodies += bytes.Count(edit.Body, []byte(ref))
			rows += bytes.Count(value, []byte(ref))
		}
		return edits, bodies, rows
	}
	if _, bodies, _ := search(); bodies == 0 {
		t.Error("the search does not find her edit, even before she signs out")
	}
	if unsent := must.Get(c.SignOut(true)); unsent > 0 || len(c.Unsent()) > 0 {
		t.Errorf("there is unsent %v", c.Unsent())
	}
	stored := must.Get(storage.Load())
	edits, bodies, rows := search()
	if bodies+rows > 0 {
		t.Errorf("what she wrote is still in %d edits and %d other places", bodies, rows)
	}
	if has(stored, "record") || has(stored, "page") || edits != 2 {
		t.Errorf("once its last user has gone, the tablet still holds the space, or %d edits in place of a stub for each user", edits)
	}
	_, theirs := d.user("cy", crewA)
	d.hasFile(theirs, ref, secret)
}

func TestSyncOnceSaysWhatIsLeftAndLeavesTheConnectionAsItWas(t *testing.T) {
	t.Parallel()
	w, storage := worldWithFiles(t), client.NewMemory()
	c, s := w.open(unreachable(w.config(1, storage)))
	attach(c, s, "a", photo(1, 100))
	ctx, cancel := context.WithCancel(w.ctx)
	go func() {
		for changed := c.Changed(); c.Status().Err == nil; changed = c.Changed() {
			<-changed
		}
		cancel()
	}()
	if left := must.Get(c.SyncOnce(ctx)); left.Done || left.Edits != 1 || left.Files != 1 {
		t.Errorf("with no network there is left %+v", left)
	}
	must.Do(t, c.Close())
	if _, err := c.SyncOnce(w.ctx); !errors.Is(err, client.ErrClosed) {
		t.Errorf("a closed client gives %v", err)
	}

	c, _ = w.open(w.config(1, storage))
	if w.syncsOnce(c); c.Status().State != session.Offline {
		t.Errorf("afterwards it is %v", c.Status())
	}
	c.Connect()
	if w.syncsOnce(c); c.Status().State == session.Offline {
		t.Error("it has ended the app's own connection")
	}
}
