package api

import (
	"fmt"
	"testing"

	"github.com/shapeshift-sync/shapeshift/internal/must"
)

func TestSentIDsAreFoundInMemoryAndInTheirFile(t *testing.T) {
	sent, jobs := sentIDs{limit: 5 * idHashBytes, pages: map[shelf][]sentPage{}}, shelf{"north:a", "jobs"}
	defer sent.close()
	for page := range 8 {
		must.Do(t, sent.add(jobs, []string{fmt.Sprint(page, "a"), fmt.Sprint(page, "c")}))
	}
	for page := range 8 {
		for suffix, want := range map[string]bool{"a": true, "b": false, "c": true} {
			if id := fmt.Sprint(page, suffix); must.Get(sent.has(jobs, id)) != want || len(sent.latest) >= sent.limit {
				t.Errorf("%s should give %v, with %d bytes in memory", id, want, len(sent.latest))
			}
		}
	}
}
