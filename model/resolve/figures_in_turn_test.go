package resolve_test

import (
	"strings"
	"testing"
)

var ordersOfReturn = []string{"abc", "acb", "bac", "bca", "cab", "cba"}

// newStock returns a history whose backup has a sum of 500, which everybody has on show.
func newStock() *lostHistory {
	h := newTurnsHistory()
	saveKnowingly(h.ana, "j", values{"used": 500.0})
	h.bo.Sync()
	h.cy.Sync()
	h.backup = h.server.BackUp()
	return h
}

func TestARaceOfTypedFiguresIsToldInAnyOrderOfReturn(t *testing.T) {
	for _, order := range ordersOfReturn {
		for _, isFollowed := range []bool{false, true} {
			h := newStock()
			saveJob(h.ana, 1, "update", values{"used": 300.0})
			saveJob(h.bo, 1, "update", values{"used": 300.0})
			if isFollowed {
				saveKnowingly(h.cy, "j", values{"used": 90.0})
			}
			job := h.job()
			if h.restore(order); h.job() != job || strings.Join(h.conflicts(), ", ") != "bo 1 lost to bo" {
				t.Errorf("%s, followed: %t: the job is %s, and the conflicts are %q", order, isFollowed, h.job(), h.conflicts())
			}
		}
	}
}

func TestAFigureThatReturnsLastDoesNotHideALaterOne(t *testing.T) {
	for _, order := range ordersOfReturn {
		h := newStock()
		saveKnowingly(h.ana, "j", values{"used": 400.0})
		h.cy.Sync()
		saveKnowingly(h.bo, "j", values{"used": 300.0})
		saveJob(h.cy, 1, "update", values{"used": 300.0})
		if h.restore(order); strings.Join(h.conflicts(), ", ") != "cy 1 lost to cy" {
			t.Errorf("%s: the job is %s, and the conflicts are %q", order, h.job(), h.conflicts())
		}
	}
}
