package auth

import (
	"context"
	"fmt"
	"maps"
	"sync"
	"sync/atomic"
	"time"
)

// An origin is what it takes to tell whether a grant has been taken back.
type origin struct {
	issued      time.Time
	signed      *signature   // nil if no key was involved
	revocations *Revocations // nil if it did not come through [Revocations.Guard]
}

var errWithdrawn = invalid("the key that signed it is no longer trusted")

// Revoked returns an error if the token has been taken back since it was verified. It is cheap enough to
// ask of every connection, every second.
func (g *Grant) Revoked() error {
	if g.signed != nil && !g.signed.trusted() {
		return errWithdrawn
	}
	if g.revocations != nil {
		// A token that claims to come from the future must not slip past the cutoff.
		cutoff, ok := g.revocations.All().of(g)
		if ok && (g.issued.Unix() <= cutoff || time.Until(g.issued) > clockSlack) {
			// Some providers date a token minutes before they issue it, so a new one may be refused for that long.
			return invalid(fmt.Sprintf("it has been revoked, with all whose iat is %s or earlier", time.Unix(cutoff, 0).UTC().Format(time.RFC3339)))
		}
	}
	return nil
}

// IssuedSince reports whether the token has been issued since a moment, to the second, and does not claim to come from the future.
func (g *Grant) IssuedSince(moment time.Time) bool {
	return g.issued.Unix() >= moment.Unix() && time.Until(g.issued) <= clockSlack
}

// Revocations are the subjects whose tokens have been revoked. The zero value has none.
type Revocations struct {
	adding  sync.Mutex
	cutoffs atomic.Pointer[Cutoffs]
}

// Cutoffs has, by subject, the last Unix second in which a token that is now revoked was issued.
type Cutoffs map[string]int64

// everybody is the key of a cutoff that holds for all subjects, since none is empty.
const everybody = ""

// sparedKey is the key that has the cutoff for everybody which one token is spared. It is too long to be a subject.
func (g *Grant) sparedKey() string {
	return fmt.Sprintf("spared %d %-*s", g.issued.Unix(), MaxSubjectBytes, g.Subject)
}

func (all Cutoffs) of(g *Grant) (cutoff int64, ok bool) {
	cutoff, ok = all[g.Subject]
	if general, isSet := all[everybody]; isSet && g.issued.Unix() <= general && all[g.sparedKey()] != general {
		return max(cutoff, general), true
	}
	return cutoff, ok
}

// RevokedSince reports whether the tokens that a subject could use at some moment have been revoked since.
func (r *Revocations) RevokedSince(subject string, moment time.Time) bool {
	all := r.All()
	return max(all[subject], all[everybody]) >= moment.Unix()
}

// HasToken is false on a node that has no auth.
func (g *Grant) HasToken() bool { return g.revocations != nil }

// WithAllRevoked returns some cutoffs with one more, which covers every token that has been issued so far but one.
func WithAllRevoked(cutoffs Cutoffs, spared *Grant) Cutoffs {
	all, now := Cutoffs{}, max(time.Now().Unix(), cutoffs[everybody])
	maps.Copy(all, cutoffs)
	all[everybody], all[spared.sparedKey()] = now, now
	return all
}

// All returns the revocations, which the caller must not change.
func (r *Revocations) All() Cutoffs {
	if all := r.cutoffs.Load(); all != nil {
		return *all
	}
	return nil
}

// Add takes in more revocations. It never brings a token back.
func (r *Revocations) Add(more Cutoffs) {
	r.adding.Lock()
	defer r.adding.Unlock()
	all := Cutoffs{}
	maps.Copy(all, r.All())
	for subject, cutoff := range more {
		all[subject] = max(all[subject], cutoff)
	}
	r.cutoffs.Store(&all)
}

// Guard returns a verifier that also refuses revoked tokens. With no auth there are none.
func (r *Revocations) Guard(v Verifier) Verifier {
	if _, open := v.(Open); open {
		return v
	}
	return guarded{v, r}
}

type guarded struct {
	Verifier
	revocations *Revocations
}

func (g guarded) Verify(ctx context.Context, token string) (*Grant, error) {
	grant, err := g.Verifier.Verify(ctx, token)
	if err != nil {
		return nil, err
	}
	grant.revocations = g.revocations
	if err := grant.Revoked(); err != nil {
		return nil, err
	}
	return grant, nil
}
