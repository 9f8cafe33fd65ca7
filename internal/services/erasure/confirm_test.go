package erasure

import "testing"

// A doom goes from c to b to a, and each search reads a, b and c just when the doom is in another.
func TestADoomThatSlipsPastTwoSearchesIsFoundByItsReceipt(t *testing.T) {
	p := newPursuit()
	search := func(space, stamp string) int {
		defer func() { p.searches++ }()
		return len(p.sift(leftover{Space: space, Received: []doomed{{Hash: "photo", Via: space, Stamp: stamp}}}))
	}
	if search("b", "old") != 0 {
		t.Error("a receipt from before the first search is taken for work")
	}
	if search("b", "new") != 1 {
		t.Error("a doom has passed unseen")
	}
	if search("b", "new") != 0 {
		t.Error("one receipt counts twice")
	}
}
