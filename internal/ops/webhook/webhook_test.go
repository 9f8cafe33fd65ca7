package webhook_test

import (
	"fmt"
	"io"
	"net/http"
	"net/http/httptest"
	"slices"
	"strings"
	"sync/atomic"
	"testing"
	"time"

	standard "github.com/standard-webhooks/standard-webhooks/libraries/go"

	"github.com/shapeshift-sync/shapeshift/internal/edge/api/model"
	"github.com/shapeshift-sync/shapeshift/internal/must"
	"github.com/shapeshift-sync/shapeshift/internal/ops/webhook"
)

func TestAFailedRequestIsRepeatedUnderItsIDAfterGrowingPauses(t *testing.T) {
	o := start(t)
	want := o.create("north:a", 0, 2)
	o.sink.FirstPause = 20 * time.Millisecond
	statuses := []int{500, 302, 400, 429, 200, 200}
	var ids []string
	var times []time.Time
	o.answerWith(func(w http.ResponseWriter, e event) int {
		ids, times = append(ids, e.ID), append(times, time.Now())
		status := statuses[min(len(ids), len(statuses))-1]
		if w.Header().Set("Location", "/sign-in"); status == 429 {
			w.Header().Set("Retry-After", "1")
		}
		return status
	})
	must.Do(t, o.once())
	o.heard("north:a", want...)
	for i, least := range []time.Duration{20, 40, 80, 1000} {
		if waited := times[i+1].Sub(times[i]); waited < least*time.Millisecond || ids[i+1] != ids[0] {
			t.Errorf("request %d is %s after %v, and the first was %s", i+2, ids[i+1], waited, ids[0])
		}
	}
}

func TestASpaceThatFailsHoldsUpNoOtherAndLosesNothing(t *testing.T) {
	o := start(t)
	var failed atomic.Bool
	var asOf atomic.Int64
	o.sink.Batch, o.sink.Trouble, o.sink.Progress = 100, func(error) { failed.Store(true) }, func(t time.Time) { asOf.Store(t.UnixNano()) }
	o.answerWith(func(_ http.ResponseWriter, e event) int {
		return map[string]int{"north:bad": 500, "north:good": 200}[e.Space]
	})
	o.follow()
	bad := o.create("north:bad", 0, 1)
	written := time.Now().UnixNano()
	o.eventually("a failure", failed.Load)
	bad = append(bad, o.create("north:bad", 1, 1200)...) // more than the sink keeps of a space that fails
	o.hears("north:good", o.create("north:good", 0, 3)...)
	if asOf.Load() > written {
		t.Error("the sink has reported progress past an edit that it has not delivered")
	}
	o.answerWith(nil)
	o.hears("north:bad", append(bad, o.create("north:bad", 1200, 1201)...)...)
	o.eventually("progress", func() bool { return asOf.Load() > written })
}

func TestMoreFailingSpacesThanRequestsHoldUpNoOther(t *testing.T) {
	o := start(t)
	const failing = 3 * webhook.DefaultRequests
	var failures atomic.Int64
	o.sink.FirstPause, o.sink.Freshness = time.Hour, time.Hour
	o.answerWith(func(_ http.ResponseWriter, e event) int {
		if e.Space == "north:good" {
			return 200
		}
		failures.Add(1)
		return 500
	})
	for i := range failing {
		o.create(fmt.Sprint("north:bad", i), 0, 1)
	}
	o.follow()
	o.eventually("failures", func() bool { return failures.Load() >= webhook.DefaultRequests })
	o.hears("north:good", o.create("north:good", 0, 20)...)
}

func TestOneFailureDoesNotQueueASpaceBehindThoseThatKeepFailing(t *testing.T) {
	o := start(t)
	var bad, good atomic.Int64
	var hasTimedOut atomic.Bool
	receiver := httptest.NewServer(http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
		body, _ := io.ReadAll(r.Body)
		if isGood := strings.Contains(string(body), "north:good"); isGood && good.Add(1) > 1 {
			return
		} else if !isGood && bad.Add(1) > 2 {
			select {
			case <-t.Context().Done():
			case <-r.Context().Done():
				hasTimedOut.Store(true)
			}
		}
		w.WriteHeader(http.StatusBadGateway)
	}))
	t.Cleanup(receiver.Close)
	o.sink.URL, o.sink.Requests = receiver.URL, 2
	o.follow()
	o.create("north:bad", 0, 1)
	o.eventually("a retry that hangs", func() bool { return bad.Load() > 2 })
	o.create("north:good", 0, 1)
	o.eventually("the other space's retry", func() bool { return good.Load() > 1 })
	if hasTimedOut.Load() {
		t.Error("it has waited for the one that hung")
	}
}

func TestSpacesThatFailDoNotFillTheSinksMemory(t *testing.T) {
	o := start(t)
	o.sink.Freshness = time.Hour // or a new stream would make room
	o.answerWith(func(_ http.ResponseWriter, e event) int {
		return map[bool]int{false: 500, true: 200}[e.Space == "north:good"]
	})
	o.follow()
	for i := range 700 { // 70 MB
		o.write(fmt.Sprint("north:bad", i%4), 1, op("create", fmt.Sprint(i), fields{"title": strings.Repeat("x", 100_000)}))
	}
	var told []string
	for i := range 20 { // enough rounds for the feed to have read all that
		told = append(told, o.create("north:good", i, i+1)...)
		o.hears("north:good", told...)
	}
}

func TestAnErasureReachesAnEditThatWaitsForTheReceiver(t *testing.T) {
	o := start(t)
	o.sink.Freshness = 200 * time.Millisecond
	var refused atomic.Bool
	o.answerWith(func(_ http.ResponseWriter, e event) int {
		if strings.Contains(string(e.Data), "secret") {
			refused.Store(true)
			return 500
		}
		return 200
	})
	o.write("north:a", 1, op("create", "j", fields{"title": "secret"}))
	o.follow()
	o.eventually("a failure", refused.Load)
	must.Get(o.client.EraseRecord(t.Context(), "north:a", "inspections", "j", 1, model.Erase{}))
	o.eventually("the erasure", func() bool { return slices.Contains(o.told("north:a"), "erased delete j") })
}

func TestGoneStopsTheSinkAndKeepsItsPlace(t *testing.T) {
	o := start(t)
	want := o.create("north:a", 0, 3)
	o.answerWith(func(_ http.ResponseWriter, e event) int {
		if describe(e) == want[1] {
			return 410
		}
		return 200
	})
	if err := o.once(); err == nil || !strings.Contains(err.Error(), "410 Gone") {
		t.Fatalf("got %v", err)
	}
	o.heard("north:a", want[0])

	t.Log("it starts again with a second secret, and either verifies")
	const second = "whsec_YW5vdGhlciBzZWNyZXQgdGhhdCB0aGUgdGVzdHMga25vdw=="
	o.forget()
	o.sink.Secrets = []string{second, secret}
	o.verifiers = append(o.verifiers, must.Get(standard.NewWebhook(second)))
	o.answerWith(nil)
	must.Do(t, o.once())
	o.heard("north:a", want[1:]...)
}

func TestOnlyOneSinkUsesAStateFile(t *testing.T) {
	o := start(t)
	o.follow()
	o.hears("north:a", o.create("north:a", 0, 1)...)
	if err := o.once(); err == nil || !strings.Contains(err.Error(), "another sink") {
		t.Errorf("got %v", err)
	}
}
