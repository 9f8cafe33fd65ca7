package api

import (
	"context"
	"errors"
	"fmt"
	"slices"
	"strings"
	"time"

	"github.com/shapeshift-sync/shapeshift/internal/edge/api/model"
	"github.com/shapeshift-sync/shapeshift/internal/edge/revocation"
	"github.com/shapeshift-sync/shapeshift/internal/replication/cluster"
	"github.com/shapeshift-sync/shapeshift/internal/services/check"
	"github.com/shapeshift-sync/shapeshift/model/schema"
	"github.com/shapeshift-sync/shapeshift/model/schema/migration"
)

// freshCatalog returns a catalog that has every change that was reported before the call.
func (s *Server) freshCatalog(ctx context.Context) (*schema.Catalog, error) {
	ctx, cancel := context.WithTimeout(ctx, s.Wait)
	defer cancel()
	err := s.Shards.Refresh(ctx)
	return s.Shards.Translator().Catalog(), err
}

// catalog shows any caller what a device is sent. The files, and who sent them, are for operators.
func (s *Server) catalog(c *call) error {
	catalog, err := s.freshCatalog(c.ctx)
	if err != nil {
		return err
	}
	out := model.Catalog{Revision: catalog.Revision(), Head: catalog.Head(), Versions: []model.Version{}}
	amended := map[uint32]bool{}
	for _, entry := range catalog.Entries() {
		if !c.grant.Admin {
			entry.Source, entry.By = "", ""
		}
		if entry.Amends() {
			amended[entry.Number] = true
		}
		out.Entries = append(out.Entries, entry)
	}
	for _, v := range catalog.Versions() {
		out.Versions = append(out.Versions, model.Version{
			Version: v.Number, Parent: v.Parent, Description: v.Description, Fingerprint: v.Fingerprint,
			Amended: amended[v.Number], Withdrawn: catalog.Withdrawn(v.Number), Retired: catalog.Retired(v.Number),
		})
	}
	return c.reply(out)
}

// A command makes the entry that carries it out, or says that the catalog needs no change.
type command = func(*schema.Catalog) (entry schema.Entry, changed bool, err error)

// evolve carries out a command, and returns once every shard has the result.
func (s *Server) evolve(ctx context.Context, by string, command command) (changed bool, err error) {
	ctx, cancel := context.WithTimeout(ctx, operatorWaits*s.Wait)
	defer cancel()
	var entry schema.Entry
	err = s.Shards.Evolve(ctx, func(catalog *schema.Catalog) (_ schema.Entry, _ bool, err error) {
		if err := s.checkTry(ctx); err != nil {
			return entry, false, err
		} else if entry, changed, err = command(catalog); err != nil {
			return entry, false, refused(err)
		}
		if err := s.Cluster.Require(cluster.ExpressionGates[entry.Level()-1]); err != nil {
			return entry, false, refused(err)
		}
		if err := s.mayPublishScopes(&entry); err != nil {
			return entry, false, refused(err)
		}
		if entry.Rules != nil && slices.ContainsFunc(entry.Rules.List, func(r schema.Rule) bool { return r.FormerHolders != nil }) {
			if err := s.Cluster.Require(cluster.Gate{Name: "rules with former_holders", Protocol: 21}); err != nil {
				return entry, false, refused(err)
			}
		}
		if entry.Time, entry.By = time.Now().UnixMilli(), by; entry.Kind == schema.SetRules {
			entry.Time = revocation.TimeForRules(s.Revocations.All(), catalog)
		}
		return entry, changed, nil
	})
	if !changed && err == nil { // this may repeat a command that failed because too few nodes had stored its entry
		err = s.Cluster.SpreadLists(ctx)
	} else if err == nil {
		s.Logger.Info("the catalog has changed",
			"revision", entry.Revision, "kind", entry.Kind, "version", entry.Number, "by", by)
	}
	return changed, err
}

func refused(err error) error { return model.Refused.With("%v", err) }

// evolveOne serves a command about one version. done is what to call it in the answer.
func (s *Server) evolveOne(c *call, version uint32, done string, command command) error {
	changed, err := s.evolve(c.ctx, c.grant.Subject, command)
	if err != nil {
		return err
	}
	result := model.Result{Version: version, Changed: changed, Note: done}
	if !changed {
		result.Note = "already " + done
	}
	if done == "erased" {
		if err := s.Files.Note(c.ctx, model.Lists{Erased: s.Eraser.Fields()}); err != nil {
			return err
		}
		result.FormerStores = s.Files.Unreached(c.ctx)
	} else if strings.HasPrefix(done, "amended") {
		result.MayMissItems = check.HasWrongLenses(s.Shards.Translator(), version)
		if !s.awaitRepairs(c.ctx) {
			result.Note += "; merged values are still being repaired, and the same command says when they have been"
		}
	}
	return s.replyEvolved(c, result)
}

// awaitRepairs lets an amendment that is answered be one that every read shows, unless that takes too long.
func (s *Server) awaitRepairs(ctx context.Context) bool {
	ctx, cancel := context.WithTimeout(ctx, s.Wait/2)
	defer cancel()
	return s.Repairs.Await(ctx, s.Shards.Revision())
}

func parse(file model.File) (migration.File, error) {
	parsed, err := migration.Parse(file.Name, []byte(file.Source))
	if err != nil {
		return parsed, refused(err)
	}
	return parsed, nil
}

func parseAll(in []model.File) (files []migration.File, err error) {
	if len(in) == 0 {
		return nil, model.BadRequest.With("files is missing")
	}
	files = make([]migration.File, len(in))
	for i, file := range in {
		if files[i], err = parse(file); err != nil {
			return nil, err
		}
	}
	return files, nil
}

func (s *Server) amend(c *call) error {
	var in model.Amend
	if err := c.decode(&in); err != nil {
		return err
	}
	file, err := parse(in.File)
	if err != nil {
		return err
	}
	amend := func(catalog *schema.Catalog) (schema.Entry, bool, error) { return migration.Amend(catalog, file) }
	amend = s.vetted(in.AllowLoss, &file, amend)
	if !in.Force {
		forecast, err := s.forecastOf(c.ctx, file.Version, amend)
		if err == nil && forecast != nil {
			err = s.refuseStranding(c.ctx, *forecast, "nothing was amended")
		}
		if err != nil {
			return err
		}
	}
	return s.evolveOne(c, file.Version, "amended", amend)
}

func (s *Server) rollback(c *call) error {
	var in model.Rollback
	if err := c.decode(&in); err != nil {
		return err
	}
	var amended *migration.File
	done := "rolled back"
	if in.Amend != nil {
		file, err := parse(*in.Amend)
		if err != nil {
			return err
		}
		amended, done = &file, "amended and rolled back"
	}
	catalog, err := s.freshCatalog(c.ctx)
	if err != nil {
		return err
	}
	if line := catalog.Descendants(in.Version); len(line) > 1 {
		done += fmt.Sprintf(", with what descends from it (%s)", strings.Trim(fmt.Sprint(line[1:]), "[]"))
	}
	rollBack := func(catalog *schema.Catalog) (schema.Entry, bool, error) {
		return migration.Rollback(catalog, in.Version, amended)
	}
	rollBack = s.vetted(in.AllowLoss, amended, rollBack)
	if amended != nil && !in.Force {
		if err := s.withdrawBeforeSearch(c, in.Version, rollBack); err != nil {
			return err
		}
	}
	return s.evolveOne(c, in.Version, done, rollBack)
}

func (s *Server) retire(c *call) error {
	var in model.Retire
	if err := c.decode(&in); err != nil {
		return err
	}
	return s.evolveOne(c, in.Version, "retired", func(catalog *schema.Catalog) (schema.Entry, bool, error) {
		return migration.Retire(catalog, in.Version)
	})
}

func (s *Server) publish(c *call) error {
	var in model.Publish
	if err := c.decode(&in); err != nil {
		return err
	}
	files, err := parseAll(in.Files)
	if err != nil {
		return err
	}
	results, err := s.Publish(c.ctx, c.grant.Subject, files, in.AllowLoss)
	if err != nil {
		return err
	}
	return s.replyEvolved(c, results...)
}

// errReplacesAnother refuses a first schema, with which a cluster would answer with empty spaces in place of a lost one's.
var errReplacesAnother = errors.New("this cluster is empty, and its file store belongs to another cluster. " +
	"If that one's data should be here, stop the nodes and check the mount. If it is gone for good, " +
	"start without --migrations and run `shapeshift cluster adopt-files`. Otherwise give this cluster --files of its own")

// Publish publishes those of the files that are not published yet, or none if any of them is wrong.
// A refusal is a [*model.Problem]; after any other error it is worth calling again.
func (s *Server) Publish(
	ctx context.Context, by string, files []migration.File, allowLoss bool,
) (results []model.Result, err error) {
	catalog, err := s.freshCatalog(ctx)
	if err != nil {
		return nil, err
	}
	if catalog.Revision() == 0 && s.MayBeUnasked && s.Files.HasForeignStore(ctx) {
		return nil, refused(errReplacesAnother)
	}
	actions, _, err := migration.Plan(catalog, files)
	if err != nil {
		return nil, refused(err)
	}
	var commands []command
	var entries []schema.Entry
	for _, action := range actions {
		results = append(results, model.Result{
			Version: action.File.Version, Changed: len(action.Entries) > 0, Note: action.Note,
		})
		for _, entry := range action.Entries {
			commands, entries = append(commands, planned(entry)), append(entries, entry)
		}
	}
	if err := s.vet(allowLoss, catalog, entries, files); err != nil {
		return nil, refused(err)
	}
	if len(commands) == 0 {
		// An earlier run may have been cut off before every shard had its entries.
		commands = append(commands, func(*schema.Catalog) (schema.Entry, bool, error) { return schema.Entry{}, false, nil })
	}
	for _, command := range commands {
		if _, err := s.evolve(ctx, by, command); err != nil {
			return nil, err
		}
	}
	return results, nil
}

// planned returns the command that appends an entry at the revision that it was made for. If
// somebody who is publishing the same file got there first, that is as good.
func planned(entry schema.Entry) command {
	return func(catalog *schema.Catalog) (schema.Entry, bool, error) {
		if catalog.Revision() < entry.Revision {
			return entry, true, nil
		}
		e := catalog.Entries()[entry.Revision-1]
		if e.Kind == entry.Kind && e.Number == entry.Number && e.Source == entry.Source {
			return entry, false, nil
		}
		return entry, false,
			errors.New("somebody else changed the catalog meanwhile: look at its status, and run this again")
	}
}
