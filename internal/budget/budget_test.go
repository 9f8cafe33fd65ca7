package budget_test

import (
	"bytes"
	"context"
	"fmt"
	"sync"
	"testing"
	"testing/synctest"
	"time"

	"github.com/shapeshift-sync/shapeshift/internal/budget"
	"github.com/shapeshift-sync/shapeshift/internal/must"
)

const size = 1 << 20

// gorge holds all that the account can get, and returns how much that is.
func gorge(a *budget.Account) (held int) {
	for a.TryHold(1024) {
		held += 1024
	}
	return held
}

func TestGreedySubjectsLeaveRoomForTheNext(t *testing.T) {
	node := budget.New(size)
	if held := gorge(node.Open("mallory")); held != size/4 {
		t.Errorf("one subject holds %d bytes of %d", held, size)
	}
	for i := range 10 {
		gorge(node.Open(fmt.Sprint("mallory", i)))
	}
	if !node.Open("ana").TryHold(size / 200) {
		t.Errorf("with %d bytes held, a modest subject gets none", node.Held())
	}
	if gorge(node.Open("")); node.Held() > size {
		t.Errorf("the node holds %d bytes of %d", node.Held(), size)
	}
}

func TestThousandsOfSlowDownloadsLeaveRoomForALargeEdit(t *testing.T) {
	node := budget.New(budget.DefaultBytes)
	impatient, cancel := context.WithCancel(t.Context())
	cancel()
	for range 8 {
		for i := range 2000 {
			_ = node.Open(fmt.Sprint("tablet", i)).Buffer(impatient, 256<<10)
		}
	}
	if !node.Open("ana").TryHold(8 << 20) {
		t.Errorf("the downloads hold %d bytes of %d, and the edit gets no room", node.Held(), node.Size())
	}
}

func TestAWaitForMemoryEndsWhenSomeIsReleased(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		node := budget.New(size)
		mallory := node.Open("mallory")
		held, granted := gorge(mallory), make(chan error, 1)
		brief, cancel := context.WithTimeout(t.Context(), time.Second)
		defer cancel()
		go mallory.Buffer(brief, size) // it can never be granted, and must not block the next once it has given up
		synctest.Wait()
		go func() { granted <- mallory.Buffer(t.Context(), 4096) }()
		if err := node.Open("ana").Buffer(t.Context(), 4096); err != nil {
			t.Fatal(err)
		}
		mallory.Release(held)
		if err := <-granted; err != nil || node.Held() != 2*4096 {
			t.Errorf("got %v, with %d bytes held", err, node.Held())
		}
	})
}

func TestADebtOutlivesItsConnections(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		node, began := budget.New(size), time.Now()
		for range 604 {
			account := node.Open("mallory")
			if err := account.Pace(t.Context(), time.Second); err != nil {
				t.Fatal(err)
			}
			account.Close()
		}
		if took := time.Since(began); took < 1190*time.Second || took > 1200*time.Second {
			t.Errorf("ten minutes of work, and a burst, were allowed in %v", took)
		}
		if wait := node.Open("ana").Spend(time.Second); wait != 0 {
			t.Errorf("another subject must wait %v", wait)
		}
	})
}

func TestASubjectQueuesLittleWorkInEachLane(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		node := budget.New(size)
		gets := func(subject string, lane budget.Lane) bool {
			ctx, cancel := context.WithTimeout(t.Context(), time.Minute)
			defer cancel()
			_, err := node.Open(subject).Turn(ctx, lane, budget.Edits(1, 8192, 0))
			return err == nil
		}
		if !gets("mallory", budget.Writes(0)) || gets("mallory", budget.Writes(0)) {
			t.Error("a subject must have one backlog at a time in a lane")
		}
		if !gets("mallory", budget.Writes(1)) || !gets("mallory", budget.Reads(0)) || !gets("ana", budget.Writes(0)) {
			t.Error("one lane of one subject holds up another")
		}
	})
}

func TestHeavyJobsOfOneSubjectRunInTurn(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		account := budget.New(0).Open("mallory")
		ctx, cancel := context.WithTimeout(t.Context(), time.Second)
		defer cancel()
		first, second := must.Get(account.Meter(ctx)), must.Get(account.Meter(ctx))
		if first.Use(2<<20) != nil || second.Use(100) != nil {
			t.Error("a light job waits for a heavy one")
		}
		if err := second.Use(2 << 20); err != budget.ErrNoTime {
			t.Errorf("a second heavy job got %v", err)
		}
		first.Stop()
		second.Stop()
		if err := must.Get(account.Meter(t.Context())).Use(2 << 20); err != nil {
			t.Error(err)
		}
	})
}

func TestOneSubjectsLargeMessagesArriveAtASteadyRate(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		node, began := budget.New(0), time.Now()
		read := func(subject string, size int) time.Duration {
			sent := bytes.Repeat([]byte("abc"), size/3)
			if got := must.Get(node.Open(subject).ReadUpTo(t.Context(), bytes.NewReader(sent), size+1)); !bytes.Equal(got, sent) {
				t.Errorf("%d bytes became %d others", len(sent), len(got))
			}
			return time.Since(began)
		}
		var all sync.WaitGroup
		for range 10 {
			all.Go(func() { read("mallory", 1<<20) })
		}
		synctest.Wait()
		if own, others := read("mallory", 60_000), read("ana", 500_000); own+others > 0 {
			t.Errorf("her own small message waited %v, and another subject's %v", own, others)
		}
		if all.Wait(); time.Since(began) < 150*time.Millisecond {
			t.Errorf("10 MiB came in within %v", time.Since(began))
		}
	})
}

func TestOneSubjectsLargeAnswersLeaveAtASteadyRate(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		node, began := budget.New(0), time.Now()
		answer := func(subject string, size int) time.Duration {
			meter := must.Get(node.Open(subject).Meter(t.Context()))
			defer meter.Stop()
			if err := meter.Answer(size); err != nil {
				t.Error(err)
			}
			return time.Since(began)
		}
		var all sync.WaitGroup
		for range 20 {
			all.Go(func() { answer("mallory", 500_000) })
		}
		synctest.Wait()
		if own, others := answer("mallory", 60_000), answer("ana", 500_000); own+others > 0 {
			t.Errorf("her own small answer waited %v, and another subject's %v", own, others)
		}
		if all.Wait(); time.Since(began) < 150*time.Millisecond {
			t.Errorf("10 MB went out within %v", time.Since(began))
		}
	})
}

func TestThoseWhoWaitForTimeGoInOrder(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		account := budget.New(0).Open("mallory")
		account.Spend(5 * time.Second)
		order := make(chan int, 100)
		for i := range cap(order) {
			go func() {
				if err := account.Pace(t.Context(), budget.Query); err != nil {
					t.Error(err)
				}
				order <- i
			}()
			synctest.Wait()
		}
		for want := range cap(order) {
			if got := <-order; got != want {
				t.Errorf("waiter %d went in place %d", got, want)
			}
		}
	})
}
