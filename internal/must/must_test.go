package must_test

import (
	"errors"
	"runtime"
	"sync"
	"testing"

	"github.com/shapeshift-sync/shapeshift/internal/must"
)

// An ending notes how a test was ended.
type ending struct {
	testing.TB
	how string
}

func (e *ending) Fatal(...any)         { e.how = "failed"; runtime.Goexit() }
func (e *ending) Skipf(string, ...any) { e.how = "skipped"; runtime.Goexit() }

func TestAKnownBugFailsItsTestOnceItIsGone(t *testing.T) {
	for want, symptom := range map[string]error{"skipped": errors.New("the value is wrong"), "failed": nil} {
		e := &ending{TB: t}
		var test sync.WaitGroup
		test.Go(func() { must.KnownBug(e, symptom) })
		test.Wait()
		if e.how != want {
			t.Errorf("with the symptom %v, the test ended as %q", symptom, e.how)
		}
	}
}
