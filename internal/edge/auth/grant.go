// Package auth turns a bearer token into a [Grant]: who the caller is, and what it may do.
//
// A token is a JWT, signed by the app's own identity service or by a [Signer]:
//
//	{"sub": "ana", "exp": 1798761600,
//	 "spaces": {"read": ["north:*"], "write": ["north:crew-12"]},
//	 "scope": "shapeshift:admin"}
//
// A token must have a subject, because writers are bound to it, and an expiry. It can be taken back
// before that, by withdrawing its key or by revoking its subject, so whoever keeps using a grant must keep
// asking [Grant.Revoked]. The package keeps no users and no sessions.
package auth

import (
	"context"
	"errors"
	"fmt"
	"slices"
	"strings"
	"time"

	"github.com/shapeshift-sync/shapeshift/model/value"
)

// The scopes that a token may carry.
const (
	// AdminScope allows everything: every space, the catalog and the cluster.
	AdminScope = "shapeshift:admin"
	// CheckScope allows only dry runs of migrations, for a build server. Their reports then show no real value.
	CheckScope = "shapeshift:check"
	// MetricsScope allows only the metrics, so that a scraper holds no more than it needs.
	MetricsScope = "shapeshift:metrics"
)

var (
	// ErrInvalid wraps every reason for which a token is refused.
	ErrInvalid = errors.New("invalid token")
	// ErrUnavailable means that the token could not be judged, because the keys or the revocations could not be
	// fetched. It is a delay: a new token would not help.
	ErrUnavailable = errors.New("the signing keys or the revocations are unavailable")
	// ErrNotFresh is that for an admin's token, which a new one would help.
	ErrNotFresh = fmt.Errorf("%w: until the node has read them, it takes only an admin token that was issued after it started", ErrUnavailable)
)

// A Verifier judges tokens. Its errors wrap [ErrInvalid] or [ErrUnavailable].
type Verifier interface {
	Verify(ctx context.Context, token string) (*Grant, error)
}

// A Grant is what a valid token allows.
type Grant struct {
	Subject string
	Expires time.Time // zero for never
	Admin   bool
	Metrics bool
	Check   bool
	// Read and Write are patterns of space names, in which * stands for any text.
	Read, Write []string
	// ReadPart and WritePart are those of the spaces of which it holds only what the rules' scopes give it: see part.go.
	ReadPart, WritePart []string
	// Claims is an object of what the token says of its subject, for the rules.
	Claims value.Raw

	lacksSpaces bool
	origin
}

var errNoSpaces = invalid("it has no `spaces` claim; it may be an ID token, or the provider may not be set up to add that claim")

// FitsEdits returns an error for a token that says nothing about spaces. That is a mistake in the set-up, and not a
// withdrawal of access, so no edit may be rejected and no record taken from a device because of it.
func (g *Grant) FitsEdits() error {
	if g.lacksSpaces {
		return errNoSpaces
	}
	return nil
}

// Payer returns the subject whose budget and quota pay for what the grant is used for. Admins have no
// limits of their own, and so neither has anybody on a node with no auth: for them it is empty.
func (g *Grant) Payer() string {
	if g.Admin {
		return ""
	}
	return g.Subject
}

// Exempt reports whether the rules about who may write leave g alone, as they do an admin's token. On a node with no
// auth they bind everybody, so that they can be tried there.
func (g *Grant) Exempt() bool { return g.Admin && g.Subject != "" }

// CanRead reports whether g may read space. Whoever may write a space may read it.
func (g *Grant) CanRead(space string) bool { return g.CanWrite(space) || matchAny(g.Read, space) }

// CanWrite reports whether g may edit space.
func (g *Grant) CanWrite(space string) bool { return g.Admin || matchAny(g.Write, space) }

// IsWriterOf reports whether g may edit space, and is not an admin's, which may edit any.
func (g *Grant) IsWriterOf(space string) bool { return !g.Admin && g.CanPush(space) }

func matchAny(patterns []string, space string) bool {
	return slices.ContainsFunc(patterns, func(pattern string) bool { return match(pattern, space) })
}

// match takes each literal at its first occurrence, which is enough when * is the only wildcard.
func match(pattern, name string) bool {
	literal, pattern, wild := strings.Cut(pattern, "*")
	if !wild {
		return name == literal
	}
	name, found := strings.CutPrefix(name, literal)
	for found {
		if literal, pattern, wild = strings.Cut(pattern, "*"); !wild {
			return strings.HasSuffix(name, literal)
		}
		_, name, found = strings.Cut(name, literal)
	}
	return false
}

// Open is the verifier of a node that runs with no auth. It grants everything to anyone, under the
// empty subject.
type Open struct{}

// Verify ignores the token.
func (Open) Verify(context.Context, string) (*Grant, error) {
	return &Grant{Admin: true, Metrics: true, Check: true, Claims: anonymous}, nil
}

var anonymous = claimsForRules(map[string]any{"sub": ""}, new(payload))
