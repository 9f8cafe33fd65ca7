package api

import (
	"context"
	"errors"
	"slices"

	"github.com/shapeshift-sync/shapeshift/internal/edge/api/model"
	"github.com/shapeshift-sync/shapeshift/internal/edge/auth"
	"github.com/shapeshift-sync/shapeshift/internal/edge/revocation"
	"github.com/shapeshift-sync/shapeshift/internal/replication/cluster"
	"github.com/shapeshift-sync/shapeshift/internal/services/lasting"
	"github.com/shapeshift-sync/shapeshift/internal/shard/reads"
	"github.com/shapeshift-sync/shapeshift/model/rules"
	"github.com/shapeshift-sync/shapeshift/model/schema"
)

// mayPublishScopes returns an error if an entry has scopes which the cluster cannot serve yet.
func (s *Server) mayPublishScopes(entry *schema.Entry) error {
	if !entry.Rules.HasScopes() {
		return nil
	} else if slices.ContainsFunc(entry.Rules.Scopes, func(scope schema.Scope) bool { return scope.With != 0 }) {
		return s.Cluster.Require(cluster.Gate{Name: "scopes that name a parent", Protocol: 22})
	}
	return s.Cluster.Require(cluster.Scopes)
}

// confirming returns a command that publishes even the present rules again, if a restore or a recovery has revoked their scopes.
func (s *Server) confirming(publish command, file model.File) command {
	return func(catalog *schema.Catalog) (schema.Entry, bool, error) {
		entry, changed, err := publish(catalog)
		if changed || err != nil || !revocation.CoversScopes(s.Revocations.All(), catalog) {
			return entry, changed, err
		}
		same := catalog.Rules()
		return schema.Entry{Revision: catalog.Revision() + 1, Kind: schema.SetRules, Number: same.Version, Rules: same, Source: file.Source}, true, nil
	}
}

// mayReadParts returns the problem for a token with a part, if no part may be read.
func (s *Server) mayReadParts(ctx context.Context) error {
	err := s.Lasting.CheckScopes(ctx)
	if errors.Is(err, lasting.ErrScopesRevoked) {
		return model.Forbidden.With("%v", err)
	}
	return err
}

// scopeNotes returns what the author of a catalog's scopes should know, after some more entries.
func scopeNotes(catalog *schema.Catalog, entries ...schema.Entry) []string {
	if !catalog.Rules().HasScopes() {
		return nil
	}
	book, err := rules.After(catalog, entries...)
	if err != nil {
		return nil // misfits reports it
	}
	return book.Scopes.Notes()
}

// newScopeNotes returns those that some entries would add.
func newScopeNotes(catalog *schema.Catalog, entries []schema.Entry) []string {
	known := scopeNotes(catalog)
	return slices.DeleteFunc(scopeNotes(catalog, entries...), func(note string) bool { return slices.Contains(known, note) })
}

// why explains why a token with some claims has or lacks a record.
func (s *Server) why(c *call) error {
	var in model.AskWhy
	if err := c.decode(&in); err != nil {
		return err
	}
	q, err := s.question(c, atVersion)
	if err != nil {
		return err
	}
	grant, err := auth.Suppose(in.Claims, q.Space)
	switch {
	case err != nil:
		return model.BadRequest.With("claims: %v", err)
	case grant.CanRead(q.Space):
		return c.reply(model.Why{Holds: true, MayLookUp: true, Reasons: []string{"the token may read the whole space"}, Hidden: []string{}})
	case !grant.CanFollow(q.Space):
		return c.reply(model.Why{Reasons: []string{"the token lists neither the space nor a part of it"}, Hidden: []string{}})
	case revocation.CoversScopes(s.Revocations.All(), s.Shards.Translator().Catalog()):
		return c.reply(model.Why{Reasons: []string{lasting.ErrScopesRevoked.Error()}, Hidden: []string{}})
	}
	q.Claims, q.EvenIfRetired = []byte(grant.Claims), true // rules outlive their version
	answer, err := askSpace(s, c, reads.Why, q)
	if err != nil {
		return err
	}
	return c.reply(answer.Body)
}
