package client_test

import (
	"context"
	"testing"
	"time"

	"github.com/shapeshift-sync/shapeshift/client"
	"github.com/shapeshift-sync/shapeshift/internal/edge/api/model"
	"github.com/shapeshift-sync/shapeshift/internal/must"
	"github.com/shapeshift-sync/shapeshift/internal/ops/admin"
)

func TestAHeldEditToAQuarantinedSpaceLetsTheQueuePass(t *testing.T) {
	t.Parallel()
	w := worldOf(t, "{create: jobs, fields: {title: string, status: string}}")
	var cancel context.CancelFunc
	w.ctx, cancel = context.WithTimeout(w.ctx, 2*time.Minute)
	defer cancel()
	operator := admin.New(w.url, "")
	publish := func(rules string) {
		must.Get(operator.PublishRules(w.ctx, model.File{Name: "rules.yaml", Source: "{version: 1, rules: [" + rules + "]}"}))
	}
	publish(`{name: broken, collection: jobs, on: update, allow: "int(after.title) > 0"}`)
	ana, here := w.open(w.config(1, client.NewMemory()))
	must.Get(here.Create("jobs", "j", fields{"title": "Pump"}))
	must.Get(here.Update("jobs", "j", fields{"status": "done"}))
	w.sync(ana)

	must.Get(operator.Quarantine(w.ctx, w.space, true))
	for _, id := range []string{"offline", "online"} {
		edit := must.Get(ana.Space("south:crew").Create("jobs", id, fields{"title": "Valve"}))
		ana.Connect()
		if verdict, err := edit.Wait(w.ctx); err != nil || !verdict.Applied() {
			t.Fatalf("the edit that was made %s got %v and %v", id, verdict, err)
		}
	}
	if len(ana.Rejected()) != 1 {
		t.Fatalf("the held edits are %v", ana.Rejected())
	}

	ana.Disconnect() // so as not to wait for her next attempt
	must.Do(t, ana.Leave(w.space))
	must.Get(operator.Quarantine(w.ctx, w.space, false))
	for publish(""); len(ana.Rejected()) > 0; { // only a question can tell her
		w.sync(ana)
	}
}
