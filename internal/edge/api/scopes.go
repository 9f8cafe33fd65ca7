package api

import (
	"slices"

	"github.com/shapeshift-sync/shapeshift/internal/edge/api/model"
	"github.com/shapeshift-sync/shapeshift/internal/edge/auth"
	"github.com/shapeshift-sync/shapeshift/internal/replication/cluster"
	"github.com/shapeshift-sync/shapeshift/internal/shard/reads"
	"github.com/shapeshift-sync/shapeshift/model/rules"
	"github.com/shapeshift-sync/shapeshift/model/schema"
)

// mayPublishScopes returns an error if an entry has scopes which the cluster cannot serve yet.
func (s *Server) mayPublishScopes(entry *schema.Entry) error {
	if !entry.Rules.HasScopes() {
		return nil
	}
	return s.Cluster.Require(cluster.Scopes)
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
	}
	q.Claims = []byte(grant.Claims)
	answer, err := askSpace(s, c, reads.Why, q)
	if err != nil {
		return err
	}
	return c.reply(answer.Body)
}
