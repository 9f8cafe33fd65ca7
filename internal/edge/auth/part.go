package auth

import (
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"slices"
	"strings"

	"github.com/shapeshift-sync/shapeshift/model/value"
)

// A grant of a part leaves [Grant.CanRead] and [Grant.CanWrite] false, so whatever has not been written with scopes in mind refuses it.

// ReadsPart reports whether g may read some of a space, and not all of it.
func (g *Grant) ReadsPart(space string) bool {
	return (matchAny(g.ReadPart, space) || matchAny(g.WritePart, space)) && !g.CanRead(space)
}

// CanFollow reports whether a device with g may hold a space, or a part of it.
func (g *Grant) CanFollow(space string) bool { return g.CanRead(space) || g.ReadsPart(space) }

// CanPush reports whether a device with g may send edits to a space.
func (g *Grant) CanPush(space string) bool { return g.CanWrite(space) || matchAny(g.WritePart, space) }

// DelayParts returns a verifier for which a token that holds any part is [ErrUnavailable] while isReady fails. A leader of release 0.3
// would decide its edits with no guard. Devices keep their queues and try again.
func DelayParts(v Verifier, isReady func() error) Verifier {
	if _, isOpen := v.(Open); isOpen {
		return v
	}
	return partsDelayed{v, isReady}
}

type partsDelayed struct {
	Verifier
	isReady func() error
}

// tooEarly is [ErrUnavailable] in words of its own.
type tooEarly struct{ error }

func (tooEarly) Is(target error) bool { return target == ErrUnavailable || target == ErrTooEarly }

// ErrTooEarly is the [ErrUnavailable] of [DelayParts].
var ErrTooEarly = errors.New("the cluster cannot serve parts yet")

func (v partsDelayed) Verify(ctx context.Context, token string) (*Grant, error) {
	grant, err := v.Verifier.Verify(ctx, token)
	if err != nil || grant.Admin || len(grant.ReadPart)+len(grant.WritePart) == 0 {
		return grant, err
	} else if err := v.isReady(); err != nil {
		return nil, tooEarly{fmt.Errorf("this token holds a part of a space, and %w", err)}
	}
	return grant, nil
}

// partClaim is the member of [Grant.Claims] that has the patterns of a token which holds any part. It goes wherever the claims go,
// so a leader can tell whether the guards bind an edit that was held, or has followed its record to another space.
const partClaim = "shapeshift:part"

// pushClaim has the patterns to which such a token may send edits, if there are any others that it may read whole.
// It stands apart, since release 0.4 lifts the guards if partClaim has another form.
const pushClaim = "shapeshift:push"

func (p *payload) notePart(claims map[string]any) {
	all, _ := p.spaces()
	if len(all.ReadPart)+len(all.WritePart) == 0 || slices.Contains(p.scopes(), AdminScope) {
		return
	}
	list := func(patterns ...words) (items []any) {
		for _, pattern := range slices.Concat(patterns...) {
			items = append(items, pattern)
		}
		return append([]any{}, items...)
	}
	claims[partClaim] = []any{list(all.Read, all.Write), list(all.ReadPart, all.WritePart)}
	if len(all.Read) > 0 {
		claims[pushClaim] = list(all.Write, all.WritePart)
	}
}

// MayHoldParts is false of the claims of nearly every token that holds no part. It decodes nothing.
func MayHoldParts(claims value.Raw) bool { return strings.Contains(string(claims), partClaim) }

// IsGuarded reports whether the guards of scopes bind an edit that was sent to one space and is decided in another, which may be the same.
// claims are those of its grant, decoded.
func IsGuarded(claims map[string]any, sentTo, decidedIn string) bool {
	lists, _ := claims[partClaim].([]any)
	if len(lists) != 2 {
		return false
	}
	patterns := func(list any) (all []string) {
		items, _ := list.([]any)
		for _, item := range items {
			text, _ := item.(string)
			all = append(all, text)
		}
		return all
	}
	g := Grant{Read: patterns(lists[0]), ReadPart: patterns(lists[1])}
	pushes, isListed := claims[pushClaim]
	mayEditAll := g.CanRead(decidedIn) && (!isListed || matchAny(patterns(pushes), decidedIn))
	return g.ReadsPart(decidedIn) || g.ReadsPart(sentTo) && !mayEditAll
}

// Suppose returns the grant that a token with some claims would have. It is for explanations, and allows nobody anything.
// If the claims say nothing about spaces, it holds a part of the one given.
func Suppose(claims json.RawMessage, space string) (*Grant, error) {
	var p payload
	var all map[string]any
	if json.Unmarshal(claims, &all) != nil || all == nil {
		return nil, errors.New(`write an object, such as {"sub": "ana", "crews": ["12"]}`)
	} else if err := json.Unmarshal(claims, &p); err != nil {
		return nil, err
	}
	spaces, isMentioned := p.spaces()
	if !isMentioned {
		spaces.ReadPart = words{space}
	}
	g := &Grant{Read: spaces.Read, Write: spaces.Write, ReadPart: spaces.ReadPart, WritePart: spaces.WritePart}
	g.Admin, g.Claims = slices.Contains(p.scopes(), AdminScope), claimsForRules(all, &p)
	return g, nil
}
