package client_test

import (
	"fmt"
	"slices"
	"sync"
	"testing"
	"time"

	"github.com/shapeshift-sync/shapeshift/client"
	"github.com/shapeshift-sync/shapeshift/internal/edge/api/model"
	"github.com/shapeshift-sync/shapeshift/internal/must"
	"github.com/shapeshift-sync/shapeshift/internal/ops/admin"
	"github.com/shapeshift-sync/shapeshift/lab/link"
	"github.com/shapeshift-sync/shapeshift/model/wire"
)

// traced returns a device on a distant link, and a way to take the kinds of the frames that it has sent and received.
func (w ownWorld) traced() (*client.Client, func() []string) {
	var mu sync.Mutex
	var kinds []string
	config := w.config(1, client.NewMemory())
	config.Network.Dial = link.Link{RoundTrip: 400 * time.Millisecond}.Dialer()
	config.Network.Trace = func(_ bool, f wire.Frame) {
		mu.Lock()
		defer mu.Unlock()
		kinds = append(kinds, fmt.Sprintf("%T", f))
	}
	c, _ := w.open(config)
	return c, func() (taken []string) {
		mu.Lock()
		defer mu.Unlock()
		taken, kinds = kinds, nil
		return taken
	}
}

func TestABarrierTravelsBesideTheBacklogAndItsConflictsComeWithIt(t *testing.T) {
	t.Parallel()
	w := worldOf(t, "{create: jobs, fields: {title: string}}")
	bo, bos := w.open(w.config(1, client.NewMemory()))
	must.Get(bos.Create("jobs", "j", fields{"title": "Pump"}))
	ana, frames := w.traced()
	w.sync(bo, ana)
	must.Get(bos.Update("jobs", "j", fields{"title": "Bo's"}))
	must.Get(ana.Space(w.space).Update("jobs", "j", fields{"title": "Ana's"}))
	frames()
	w.sync(bo, ana)
	// An echo is a verdict too, and on a busy machine the call can end on that before the Verdicts arrive.
	kinds := frames()
	barrier := slices.Index(kinds, "*wire.Sync")
	verdict := slices.IndexFunc(kinds, func(kind string) bool { return kind == "*wire.Verdicts" || kind == "*wire.Echo" })
	if barrier < 0 || barrier > verdict || len(ana.Conflicts()) != 1 {
		t.Errorf("she has %d conflicts after %v", len(ana.Conflicts()), kinds)
	}
}

func TestQuestionsAboutErasuresShareOneFrame(t *testing.T) {
	t.Parallel()
	w := worldOf(t, "{create: jobs, fields: {title: string}}")
	ana, frames := w.traced()
	for i := range 5 { // each is rejected, and so is kept
		must.Get(ana.Space(fmt.Sprint("south:", i)).Create("jobs", "j", fields{"title": "Pump"}))
	}
	rules := model.File{Name: "rules.yaml", Source: "{version: 1, rules: [{name: none, collection: jobs, allow: 'false'}]}"}
	must.Get(admin.New(w.url, "").PublishRules(w.ctx, rules))
	w.sync(ana)
	kinds := slices.DeleteFunc(frames(), func(kind string) bool { return kind != "*wire.Questions" && kind != "*wire.Erased" })
	if want := append([]string{"*wire.Questions"}, slices.Repeat([]string{"*wire.Erased"}, 5)...); !slices.Equal(kinds, want) {
		t.Errorf("the frames were %v", kinds)
	}
}
