package revocation

import (
	"fmt"
	"maps"
	"reflect"
	"slices"
	"time"

	"github.com/shapeshift-sync/shapeshift/internal/edge/auth"
	"github.com/shapeshift-sync/shapeshift/model/schema"
)

// To change the scopes revokes all earlier ones, since a restore or a recovery that brought those back would show what has been hidden
// since. So the change is one more cutoff, which has all the copies that the others have. A catalog whose rules are older than that
// serves no part of a space until rules are published again.

// scopesKey has the Unix millisecond before which all scopes are revoked. It is too long to be a subject.
var scopesKey = fmt.Sprintf("scopes %*s", auth.MaxSubjectBytes, "")

// WithFormerScopes returns some cutoffs with one more, which covers the scopes that a catalog has replaced, if it has ever had any.
func WithFormerScopes(cutoffs auth.Cutoffs, catalog *schema.Catalog) auth.Cutoffs {
	var changed int64
	var last *schema.Rules
	for _, e := range catalog.Entries() {
		if e.Kind != schema.SetRules {
			continue
		} else if !reflect.DeepEqual(scopesOf(last), scopesOf(e.Rules)) {
			changed = e.Time
		}
		last = e.Rules
	}
	return withScopesCutoff(cutoffs, changed)
}

// scopesOf returns all that has a say in what a part of a space holds. That includes the version, which says what a record's parent is.
func scopesOf(r *schema.Rules) schema.Rules {
	if !r.HasScopes() {
		return schema.Rules{}
	}
	return schema.Rules{Version: r.Version, Scopes: r.Scopes, Hide: r.Hide}
}

// WithAllScopes returns some cutoffs with one more, which covers a catalog's present scopes, if it has any.
// It is for when nothing says whether those were changed later.
func WithAllScopes(cutoffs auth.Cutoffs, catalog *schema.Catalog) auth.Cutoffs {
	if !catalog.Rules().HasScopes() {
		return cutoffs
	}
	return withScopesCutoff(cutoffs, TimeForRules(cutoffs, catalog))
}

func withScopesCutoff(cutoffs auth.Cutoffs, before int64) auth.Cutoffs {
	if before <= cutoffs[scopesKey] {
		return cutoffs
	}
	all := auth.Cutoffs{}
	maps.Copy(all, cutoffs)
	all[scopesKey] = before
	return all
}

// CoversScopes reports whether a catalog has scopes which some cutoffs revoke.
func CoversScopes(cutoffs auth.Cutoffs, catalog *schema.Catalog) bool {
	return cutoffs[scopesKey] != 0 && catalog.Rules().HasScopes() && timeOfRules(catalog) < cutoffs[scopesKey]
}

// TimeForRules returns the time for a catalog's next rules. Whatever the clock says, it is after that of the last, and is not revoked.
func TimeForRules(cutoffs auth.Cutoffs, catalog *schema.Catalog) int64 {
	return max(time.Now().UnixMilli(), timeOfRules(catalog)+1, cutoffs[scopesKey])
}

func timeOfRules(catalog *schema.Catalog) int64 {
	for _, e := range slices.Backward(catalog.Entries()) {
		if e.Kind == schema.SetRules {
			return e.Time
		}
	}
	return 0
}
