package decide

import (
	"strings"
	"testing"

	"github.com/shapeshift-sync/shapeshift/model/lens"
	"github.com/shapeshift-sync/shapeshift/model/wire"
)

// movedOf04 is what a carrier of release 0.4 says of edit 2 of writer 1, whose move was refused.
const movedOf04 = "\x01\x02\x07invalid\x05taken"

func TestTheEndOfAMoveIsUnderstoodBesideRelease04(t *testing.T) {
	run, e := &Run{Run: wire.Run{Space: "a:crew", Writer: 1, Version: 1}}, &edit{seq: 2, body: "x"}
	want := Moved{Numbered: lens.Numbered{Writer: 1, Seq: 2}, Refusal: lens.Error{Code: lens.Invalid, Reason: "taken"}}
	if got := readMoved(movedOf04); got != want || !got.isAbout(run, e) {
		t.Errorf("what release 0.4 sends is read as %+v", got)
	}

	want.Digest = DigestOf(run, e.body)
	r := wire.NewReader(string(appendMoved(nil, &want)))
	_, field := r.Uint(), r.Text()
	if !strings.HasPrefix(field, movedOf04) {
		t.Errorf("release 0.4 would misread %q", field)
	}
	if got := readMoved(field); got != want || !got.isAbout(run, e) || got.isAbout(run, &edit{seq: 2, body: "y"}) {
		t.Errorf("what this release sends is read as %+v", got)
	}
}
