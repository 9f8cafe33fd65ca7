package api

import (
	"cmp"
	"errors"
	"maps"
	"slices"

	"github.com/shapeshift-sync/shapeshift/internal/edge/api/model"
	"github.com/shapeshift-sync/shapeshift/internal/edge/revocation"
	"github.com/shapeshift-sync/shapeshift/internal/services/lasting"
	"github.com/shapeshift-sync/shapeshift/internal/shard/reads"
	"github.com/shapeshift-sync/shapeshift/model/rules"
	"github.com/shapeshift-sync/shapeshift/model/schema"
	"github.com/shapeshift-sync/shapeshift/model/schema/migration"
)

const (
	// trialEdits is about how many edits a trial of rules takes from all the shards.
	trialEdits = 20_000
	// countedHeld is how many held edits one shard counts.
	countedHeld = 100_000
)

// rules shows the rules in force.
func (s *Server) rules(c *call) error {
	catalog, err := s.freshCatalog(c.ctx)
	if err != nil {
		return err
	}
	out := model.Rules{Rules: []model.Rule{}, Held: map[string]int{}, Complete: true}
	published := catalog.Rules()
	if published == nil {
		return c.reply(out)
	}
	book, err := rules.After(catalog)
	if err != nil {
		return err
	}
	for _, entry := range catalog.Entries() {
		if entry.Kind == schema.SetRules {
			out.Version, out.Source = entry.Number, entry.Source
		}
	}
	for _, r := range published.List {
		rule := model.Rule{Name: r.Name, Collection: catalog.Version(out.Version).TableBySlot(r.Table).Name, On: []string{}}
		for _, action := range r.On {
			rule.On = append(rule.On, string(action))
		}
		if i := slices.IndexFunc(book.Misfits, func(m rules.Misfit) bool { return m.Rule == r.Name }); i >= 0 {
			rule.Misfit = book.Misfits[i].Problem
		}
		out.Rules = append(out.Rules, rule)
	}
	for _, scope := range published.Scopes {
		out.Scopes = append(out.Scopes, catalog.Version(out.Version).TableBySlot(scope.Table).Name)
	}
	out.ScopeNotes = slices.Concat(book.Scopes.Misfits(), book.Scopes.Notes())
	if revocation.CoversScopes(s.Revocations.All(), catalog) {
		out.ScopeNotes = slices.Insert(out.ScopeNotes, 0, lasting.ErrScopesRevoked.Error())
	}
	answered := survey(c.ctx, s, reads.CountHeld, countedHeld, func(held map[string]int) {
		total := 0
		for _, count := range held {
			total += count
		}
		maps.Copy(out.Held, held)
		out.Complete = out.Complete && total < countedHeld
	})
	out.Complete = out.Complete && answered
	return c.reply(out)
}

// compileRules returns the command that publishes a file. It refuses rules that would hold edits from the start.
func compileRules(file model.File) command {
	return func(catalog *schema.Catalog) (schema.Entry, bool, error) {
		entry, changed, err := migration.Rules(catalog, file.Name, []byte(file.Source))
		if err != nil {
			return entry, false, err
		}
		var proposed []schema.Entry
		if changed {
			proposed = append(proposed, entry)
		}
		book, err := rules.After(catalog, proposed...)
		if err == nil && len(book.Misfits) > 0 {
			err = errors.New(file.Name + ": " + book.Misfits[0].String())
		}
		return entry, changed, err
	}
}

func (s *Server) publishRules(c *call) error {
	var in model.PublishRules
	if err := c.decode(&in); err != nil {
		return err
	}
	changed, err := s.evolve(c.ctx, c.grant.Subject, s.confirming(compileRules(in.File), in.File))
	if err != nil {
		return err
	} else if err := s.Lasting.NoteScopes(c.ctx); err != nil {
		return err
	}
	result := model.Result{Version: s.Shards.Translator().Catalog().Rules().Version, Changed: changed, Note: "rules published"}
	if !changed {
		result.Note = "these rules are already published"
	}
	return s.replyEvolved(c, result)
}

// tryRules says what a file would have made of recent edits, and changes nothing.
func (s *Server) tryRules(c *call) error {
	var in model.TryRules
	if err := c.decode(&in); err != nil {
		return err
	}
	catalog, err := s.freshCatalog(c.ctx)
	if err != nil {
		return err
	}
	entry, _, err := compileRules(in.File)(catalog)
	if err != nil {
		return refused(err)
	}
	in.File = model.File{}
	question := reads.TrialQuestion{TryRules: in, Rules: cmp.Or(entry.Rules, catalog.Rules()), Edits: 1 + trialEdits/s.Shards.Count()}
	out := model.Trial{Rules: []model.TriedRule{}}
	out.Complete = survey(c.ctx, s, reads.Trial, question, func(trial model.Trial) {
		out.Spaces, out.Edits = out.Spaces+trial.Spaces, out.Edits+trial.Edits
		for _, rule := range trial.Rules {
			out.Count(rule)
		}
	})
	slices.SortFunc(out.Rules, func(a, b model.TriedRule) int { return cmp.Compare(a.Name, b.Name) })
	return c.reply(out)
}

// misfits returns a warning for each rule that does not fit a catalog after some more entries.
func misfits(catalog *schema.Catalog, entries ...schema.Entry) (warnings []string) {
	if catalog.Rules() == nil {
		return nil
	}
	book, err := rules.After(catalog, entries...)
	if err != nil {
		return []string{err.Error()}
	}
	for _, misfit := range book.Misfits {
		warnings = append(warnings, misfit.String()+"; the edits that it concerns are held until `shapeshift rules publish` mends it")
	}
	for _, misfit := range book.Scopes.Misfits() {
		warnings = append(warnings, misfit+", until `shapeshift rules publish` mends that")
	}
	return warnings
}

// replyEvolved answers a command that may have changed the catalog.
func (s *Server) replyEvolved(c *call, results ...model.Result) error {
	catalog := s.Shards.Translator().Catalog()
	out := model.Evolved{Revision: catalog.Revision(), Results: results, Warnings: misfits(catalog)}
	if last := catalog.Revision(); last > 0 && catalog.Entries()[last-1].Kind == schema.SetRules {
		out.Warnings = append(out.Warnings, scopeNotes(catalog)...)
	}
	out.Warnings = append(out.Warnings, s.outgrownSDKs(c.ctx, catalog, catalog.Entries())...)
	for _, warning := range out.Warnings {
		s.Logger.Warn(warning)
	}
	return c.reply(out)
}
