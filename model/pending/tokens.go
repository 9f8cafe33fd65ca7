package pending

import (
	"reflect"
	"strconv"
	"strings"
	"weak"

	"github.com/shapeshift-sync/shapeshift/model/lens"
)

// Two forms on one record may have equal values, and one form may save twice. Only their tokens tell the two cases apart: the app is
// given one with each record, and passes it back as [lens.NamedOp.View]. An app that passes none is known by the address of its map.

// sharedMark ends a token that several forms may have.
const sharedMark = "*"

// A formID is the identity of a form. Only one of its parts is set.
type formID struct {
	token   string
	address weak.Pointer[byte]
}

func addressOf(doc map[string]any) formID {
	return formID{address: weak.Make((*byte)(reflect.ValueOf(doc).UnsafePointer()))}
}

func formOf(n *lens.NamedOp) formID {
	if n.View == "" {
		return addressOf(n.Base)
	}
	return formID{token: strings.TrimSuffix(n.View, sharedMark)}
}

func (d *Device) token(serial uint64) string { return d.Launch + strconv.FormatUint(serial, 36) }

// NewToken returns a token for a form that goes on from the values that it has saved.
func (d *Device) NewToken() string {
	d.viewed++
	return d.token(d.viewed)
}

// Token returns the token of the document that has just been given out with a view, which may be nil.
func (v *View) Token() string {
	if v == nil || len(v.handouts) == 0 {
		return ""
	}
	return v.space.device.token(v.handouts[len(v.handouts)-1].serial)
}

// Shared returns the token of a record that the app is given more than once. It dates a form, but does not say which one saves.
func Shared(token string) string {
	if token == "" || isShared(token) {
		return token
	}
	return token + sharedMark
}

func isShared(token string) bool { return strings.HasSuffix(token, sharedMark) }

// handoutOf returns how an op's Base was given out from a view, if it was. A token counts only with the values that it came with.
func (s *Space) handoutOf(version uint32, n *lens.NamedOp, v *View) (_ handout, ok bool) {
	form := formOf(n)
	for _, h := range v.handouts {
		if form == h.form || form.token == s.device.token(h.serial) && s.agrees(version, n, v) {
			return h, true
		}
	}
	return handout{}, false
}
