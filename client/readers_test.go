package client

import (
	"bytes"
	"testing"

	"github.com/shapeshift-sync/shapeshift/client/session"
	"github.com/shapeshift-sync/shapeshift/internal/must"
	"github.com/shapeshift-sync/shapeshift/model/wire"
)

func TestASpaceShowsOnlyToItsReadersAndGoesWithTheLast(t *testing.T) {
	storage := NewMemory()
	launch := func(user string) (*device, *Space) {
		c := must.Get(Open(Config{Network: session.Network{URLs: []string{"http://unused"}}, Offline: true, Bundle: bundle(t, 1), Storage: storage, Spaces: []string{here}, User: user}))
		must.Do(t, (*device)(c).Welcome(&wire.Welcome{Cluster: 1, Epoch: firstEpoch, Subject: user}))
		return (*device)(c), c.Space(here)
	}
	denied, theirs := &wire.Denied{Space: here, Reason: "no"}, create(t, offline(t, NewMemory(), bundle(t, 1)).Space(here), fields{"title": "Secret"})
	_, s := launch("ana")
	echo(t, s.client, theirs)
	s.readers, s.client.identity.Later = nil, nil // as release 0.2 stored it
	s.client.saveSpace(s)
	s.client.saveIdentity()
	must.Do(t, s.client.Close())

	bo, s := launch("bo")
	shows(t, s, "title", nil)
	must.Do(t, bo.Denied(denied))
	bo, s = launch("bo")
	shows(t, s, "title", nil)
	must.Do(t, bo.CaughtUp(&wire.CaughtUp{Space: here}))
	shows(t, s, "title", "Secret")

	ana, s := launch("ana")
	shows(t, s, "title", "Secret")
	must.Do(t, ana.Denied(denied))
	shows(t, s, "title", nil)

	bo, s = launch("bo")
	shows(t, s, "title", "Secret")
	must.Get(s.Update("inspections", "i1", fields{"notes": "Unsent"}))
	must.Do(t, bo.Denied(denied))
	counts(t, s.client, "1 pending, 0 rejected, 0 aside, 0 conflicts")
	for key, data := range must.Get(storage.Load()) {
		if bytes.Contains(data, []byte("Secret")) {
			t.Errorf("%s still has the record", key)
		}
	}
	echo(t, s.client, theirs) // access has returned
	shows(t, s, "title", "Secret")
	shows(t, s, "notes", "Unsent")
}

func TestEditsThatWereMadeWithNoUserGoToOneWhoCanSendThemOnce(t *testing.T) {
	for earlier, want := range map[string]int{"": 1, "ana": 1, "bo": 0} {
		c := offline(t, NewMemory(), bundle(t, 1), here)
		if earlier != "" {
			must.Do(t, (*device)(c).Welcome(&wire.Welcome{Cluster: 1, Epoch: firstEpoch, Subject: earlier}))
		} else {
			clear(c.identity.Subjects)
			c.saveIdentity()
		}
		create(t, c.Space(here), fields{"title": "Valve"})
		must.Do(t, c.Close())
		c.config.User = "ana"
		c = must.Get(Open(c.config))
		if must.Do(t, (*device)(c).Welcome(&wire.Welcome{Cluster: 1, Epoch: firstEpoch, Subject: "ana"})); len(c.Pending()) != want {
			t.Errorf("after a connection as %q, Ana has %d pending edits, want %d", earlier, len(c.Pending()), want)
		}
	}
}

func TestACopyWithNoUserGoesToThePersonWhoDownloadedIt(t *testing.T) {
	for subject, title := range map[string]any{"": "Secret", "ana": "Secret", "bo": nil} {
		c := offline(t, NewMemory(), bundle(t, 1), here)
		must.Do(t, (*device)(c).Welcome(&wire.Welcome{Cluster: 1, Epoch: firstEpoch, Subject: subject}))
		echo(t, c, create(t, c.Space(here), fields{"title": "Secret"}))
		must.Do(t, c.Close())
		c.config.User = "ana"
		c = must.Get(Open(c.config))
		shows(t, c.Space(here), "title", title)
		must.Do(t, (*device)(c).Denied(&wire.Denied{Space: here, Reason: "no"}))
		if stays := c.Space(here).cursor().Position > 0; stays != (subject != "ana") {
			t.Errorf("once Ana is denied a copy that %q downloaded, it stays: %v", subject, stays)
		}
	}
}
