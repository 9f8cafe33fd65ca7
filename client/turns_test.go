package client

import (
	"cmp"
	"context"
	"errors"
	"io"
	"net/http"
	"net/http/httptest"
	"slices"
	"strconv"
	"strings"
	"testing"

	"github.com/shapeshift-sync/shapeshift/client/session"
	"github.com/shapeshift-sync/shapeshift/internal/must"
	"github.com/shapeshift-sync/shapeshift/model/lens"
	"github.com/shapeshift-sync/shapeshift/model/wire"
)

// These tests hand one device from user to user.

func tabletOf(t *testing.T, storage Storage, user string) *Client {
	c := offline(t, storage, bundleOf(t, 1, withPhotos), here)
	if user != "" {
		must.Do(t, c.SetUser(user, nil))
	}
	return c
}

func TestALaunchThatNamesNoUserIsThatOfWhoeverWasLastHandedTheDevice(t *testing.T) {
	storage := NewMemory()
	must.Get(tabletOf(t, storage, "").SignOut(false))
	c := tabletOf(t, storage, "")
	if _, err := c.Space(here).Create("jobs", "a", nil); !errors.Is(err, ErrSignedOut) {
		t.Errorf("after a sign-out and a relaunch, an edit gives %v", err)
	}
	must.Do(t, c.SetUser("ana", nil))
	hello := wire.Hello{Token: "perhaps Sue's"}
	next := tabletOf(t, storage, "")
	if (*device)(next).Hello(&hello); next.User() != "ana" || !hello.Pinned || hello.Subject != "ana" {
		t.Errorf("the next launch is %q's, and insists on the subject %q: %v", next.User(), hello.Subject, hello.Pinned)
	}
	config := c.config
	config.User = "bo"
	must.Do(t, must.Get(Open(config)).Close())
	if user := tabletOf(t, storage, "").config.User; user != nobody {
		t.Errorf("once a launch has named Bo, the next is %q's", user)
	}
}

func TestNobodyActsOnAnotherUsersEdit(t *testing.T) {
	c := tabletOf(t, NewMemory(), "ana")
	hers := must.Get(c.Space(here).Create("jobs", "a", nil))
	must.Do(t, answer(c, hers, wire.Verdict{Code: lens.RuleRefused}))
	must.Do(t, c.SetUser("sue", nil))
	if _, err := c.Retry(hers); !errors.Is(err, ErrUserChanged) || !errors.Is(c.Dismiss(hers), ErrUserChanged) {
		t.Errorf("the retry gives %v", err)
	}
	must.Do(t, c.SetUser("ana", nil))
	counts(t, c, "0 pending, 1 rejected, 0 aside, 0 conflicts")
}

func TestEditsThatWaitForAccessAreUnsent(t *testing.T) {
	c := tabletOf(t, NewMemory(), "ana")
	forbid(t, c, must.Get(c.Space(here).Create("jobs", "a", nil)))
	ended, cancel := context.WithCancel(t.Context())
	cancel()
	if left, unsent := must.Get(c.SyncOnce(ended)), must.Get(c.SignOut(false)); left.Edits != 1 || unsent != 1 {
		t.Errorf("a sync leaves %+v, and a sign-out counts %d", left, unsent)
	}
}

func TestAnUploadDoesNotWaitForALaterEditOfAnothers(t *testing.T) {
	storage := NewMemory()
	c := tabletOf(t, storage, "ana")
	ref := must.Get(c.AddFile(strings.NewReader("photo"), ""))
	echo(t, c, must.Get(c.Space(here).Create("jobs", "a", fields{"photos": []any{ref}})))
	must.Get(c.SignOut(true))
	c = tabletOf(t, storage, "bo")
	must.Get(c.Space(here).Create("jobs", "b", nil))
	must.Do(t, c.SetUser("ana", nil))
	c.status.State = session.Online
	if due, _, _ := c.dueUploads(); len(due) != 1 {
		t.Errorf("%d uploads are due", len(due))
	}
}

func TestASignOutSparesTheAppliedEditsOfAColleagueWhosePartItsCopyHasReplaced(t *testing.T) {
	c := tabletOf(t, NewMemory(), "")
	for _, user := range []string{"bo", "ana"} {
		must.Do(t, c.SetUser(user, nil))
		c.Space(here).isScope = true // so that the next reader is the only one
		echo(t, c, must.Get(c.Space(here).Create("jobs", user, nil)))
	}
	must.Get(c.SignOut(true))
	if got := keptOf(c); got != "bo:bo ana:stub of ana " {
		t.Errorf("the history has %s", got)
	}
	must.Do(t, c.SetUser("bo", nil))
	if must.Get(c.SignOut(true)); keptOf(c) != "bo:stub of bo ana:stub of ana " {
		t.Errorf("after his own sign-out, the history has %s", keptOf(c))
	}
}

func keptOf(c *Client) (all string) {
	for _, e := range c.Space(here).history {
		if all += e.notes.User + ":"; e.edit.IsStub() && len(e.edit.Ops) == 1 && len(e.edit.Ops[0].Writes) == 0 {
			all += "stub of "
		}
		all += e.edit.Ops[0].ID + " "
	}
	return all
}

func TestLeavingKeepsAStubOfTheLastEditThatEachUserMade(t *testing.T) {
	c := tabletOf(t, NewMemory(), "")
	for _, user := range []string{"bo", "ana"} {
		must.Do(t, c.SetUser(user, nil))
		for _, id := range []string{"first", "last"} {
			echo(t, c, must.Get(c.Space(here).Create("jobs", user+"-"+id, nil)))
		}
	}
	slices.Reverse(c.Space(here).history) // an edit that lingers enters it after later ones
	if must.Do(t, c.Leave(here)); keptOf(c) != "ana:stub of ana-last bo:stub of bo-last " {
		t.Errorf("the history has %s", keptOf(c))
	}
}

func TestAHistoryThatIsTooLongKeepsAStubForEachUser(t *testing.T) {
	c := tabletOf(t, NewMemory(), "")
	for i, user := range []string{"bo", "ana", "ana", "ana"} {
		must.Do(t, c.SetUser(user, nil))
		echo(t, c, must.Get(c.Space(here).Create("jobs", strconv.Itoa(i), nil)))
	}
	s := c.Space(here)
	must.Do(t, c.update(func() error { s.trimHistory(len(s.history[3].body)); return nil }))
	if got := keptOf(c); got != "bo:stub of 0 ana:stub of 2 ana:3 " {
		t.Errorf("the history has %s", got)
	}
}

func TestTheStubOfAUserWhoHasSignedOutIsNotUnsentWork(t *testing.T) {
	c := tabletOf(t, NewMemory(), "ana")
	echo(t, c, must.Get(c.Space(here).Create("jobs", "j", nil)))
	must.Get(c.SignOut(true))
	must.Do(t, c.update(func() error { return c.startOver(c.identity.Epoch + 1) }))
	if unsent := c.Unsent(); len(c.queue) != 1 || len(unsent) > 0 {
		t.Errorf("with %d edits in the queue, there is unsent %v", len(c.queue), unsent)
	}
}

func TestAStubThatIsForbiddenIsListedAsLost(t *testing.T) {
	c := tabletOf(t, NewMemory(), "ana")
	e := must.Get(c.Space(here).Create("jobs", "j", nil))
	echo(t, c, e)
	must.Do(t, c.Leave(here))
	must.Do(t, c.update(func() error {
		err := c.startOver(c.identity.Epoch + 1)
		c.decide(e, wire.Verdict{Code: lens.Forbidden, Reason: "the token does not allow writing to " + here})
		return err
	}))
	if listed := c.Rejected(); len(listed) != 1 || listed[0].Rejection().Code != lens.Lost {
		t.Errorf("it lists %v", listed)
	}
}

// A handover is some content during whose reading the device changes hands.
type handover struct{ c *Client }

func (h handover) Read([]byte) (int, error) { return 0, cmp.Or(h.c.SetUser("sue", nil), io.EOF) }

func TestACallStaysThatOfTheUserWhoBeganIt(t *testing.T) {
	c := tabletOf(t, NewMemory(), "ana")
	ana := c.caller()
	ref := must.Get(c.AddFile(io.MultiReader(strings.NewReader("hers"), handover{c}), ""))
	if c.openLocal(must.Get(parseRef(ref))) != nil {
		t.Error("the file that Ana was adding is Sue's")
	}
	if _, err := ana.askToMove(t.Context(), http.DefaultClient, "http://unused", "south:crew", nil); !errors.Is(err, ErrUserChanged) {
		t.Errorf("her move gives %v", err)
	}
}

func TestALookUpTakesNoAnswerFromAnotherCluster(t *testing.T) {
	for cluster, isOwn := range map[string]bool{"1": true, "2": false} {
		node := httptest.NewServer(http.HandlerFunc(func(w http.ResponseWriter, _ *http.Request) {
			w.Header().Set(wire.ClusterHeader, cluster)
			must.Get(io.WriteString(w, `{"id": "a"}`))
		}))
		defer node.Close()
		c := tabletOf(t, NewMemory(), "ana")
		c.config.Network.URLs = []string{node.URL}
		if record, err := c.Space(here).LookUp(t.Context(), "jobs", "a"); (err == nil) != isOwn {
			t.Errorf("cluster %s gives %v, %v", cluster, record, err)
		}
	}
}

func TestEditsWithNoUserGoToTheNextAfterASignOutIfTheServerChecksNoTokens(t *testing.T) {
	storage := NewMemory()
	c := tabletOf(t, storage, "") // it has been welcomed with no subject
	must.Get(c.Space(here).Create("jobs", "a", nil))
	must.Get(c.SignOut(false))
	for _, user := range []struct {
		name, subject string
		inherits      int
	}{{"bo", "bo", 0}, {"ana", "", 1}} {
		c = tabletOf(t, storage, user.name)
		counts(t, c, "0 pending, 0 rejected, 0 aside, 0 conflicts") // until the user's subject is known
		must.Do(t, (*device)(c).Welcome(&wire.Welcome{Cluster: 1, Epoch: firstEpoch, Subject: user.subject}))
		if pending := len(c.Pending()); pending != user.inherits {
			t.Errorf("a user with the subject %q has %d pending edits, want %d", user.subject, pending, user.inherits)
		}
	}
}
