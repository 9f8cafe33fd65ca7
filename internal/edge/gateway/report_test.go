package gateway_test

import (
	"context"
	"fmt"
	"testing"

	"github.com/shapeshift-sync/shapeshift/client"
	"github.com/shapeshift-sync/shapeshift/client/session"
	"github.com/shapeshift-sync/shapeshift/internal/must"
)

func TestTheGoClientReportsItsWork(t *testing.T) {
	t.Parallel()
	nodes, operator := startOperated(t, 1)
	storage := client.NewMemory()
	open := func(user string, version uint32, spaces ...string) *client.Client {
		token := func(context.Context) (string, error) { return user + ":north", nil }
		c := must.Get(client.Open(client.Config{
			Network: session.Network{URLs: []string{nodes[0].URL}, Token: token}, Bundle: apps.Catalog().Bundle(version),
			Storage: storage, Spaces: []string{crew}, User: user, Offline: true,
		}))
		t.Cleanup(func() { c.Close() })
		for i, name := range spaces {
			must.Get(c.Space(name).Create("inspections", fmt.Sprint(user, i), map[string]any{"title": "Valve"}))
		}
		return c
	}
	ana := func() (text string) {
		for _, d := range must.Get(operator.DevicesOf(t.Context(), "ana")).Devices {
			text += fmt.Sprintf("v%d %s, has synced %t, %d pending, %d rejected, %d of others: %s", d.Version, d.State,
				!d.LastSynced.IsZero(), d.Work.Pending.Count, d.Work.Rejected.Count, d.Work.OthersPending.Count, d.LastRefusal.Cause)
		}
		return text
	}
	must.Do(t, open("bo", 1, crew).Close())
	must.Get(operator.Retire(t.Context(), 1))
	old := open("ana", 1, crew, crew, "south:crew")
	old.Connect()
	awaitText(t, "v1 refused, has synced false, 3 pending, 0 rejected, 1 of others: upgrade_required", ana)
	must.Do(t, old.Close())

	upgraded := open("ana", 2)
	upgraded.Connect()
	awaitText(t, "v2 synced, has synced true, 0 pending, 1 rejected, 1 of others: forbidden", ana)
	must.Do(t, upgraded.Dismiss(upgraded.Rejected()[0]))
	upgraded.Disconnect()
	awaitText(t, "v2 offline, has synced true, 0 pending, 0 rejected, 1 of others: forbidden", ana)
}
