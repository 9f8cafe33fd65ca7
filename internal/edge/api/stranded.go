package api

import (
	"context"
	"errors"
	"fmt"
	"slices"
	"strings"

	"golang.org/x/sync/errgroup"

	"github.com/shapeshift-sync/shapeshift/internal/contain"
	"github.com/shapeshift-sync/shapeshift/internal/edge/api/model"
	"github.com/shapeshift-sync/shapeshift/internal/replication/cluster"
	"github.com/shapeshift-sync/shapeshift/internal/services/check"
	"github.com/shapeshift-sync/shapeshift/model/schema"
	"github.com/shapeshift-sync/shapeshift/model/schema/migration"
)

var strandedGate = cluster.Gate{Name: "the search for entities that an amendment cannot repair", Protocol: 21}

// maxStrandedNamed is how many entities a refusal names.
const maxStrandedNamed = 20

const howToForce = "To amend all the same, pass --force (over HTTP, force)"

// forecastOf returns the search that must come before a command that amends a version, or nil if that can strand nothing.
func (s *Server) forecastOf(ctx context.Context, version uint32, amend command) (*check.Forecast, error) {
	catalog, err := s.freshCatalog(ctx)
	if err != nil {
		return nil, err
	}
	entry, changed, err := amend(catalog)
	if err != nil {
		return nil, refused(err)
	} else if !changed || !entry.Amends() {
		return nil, nil
	}
	forecast := &check.Forecast{
		Proposal: check.Proposal{Present: catalog.Entries(), Proposed: []schema.Entry{entry}}, Inquiry: check.Inquiry{Version: version},
	}
	mayStrand, err := forecast.MayStrand()
	if err != nil {
		return nil, refused(err)
	} else if !mayStrand {
		return nil, nil
	}
	return forecast, nil
}

// withdrawBeforeSearch checks the amendment that comes with a rollback. If that takes a search, the version is withdrawn first,
// since a rollback answers an emergency, and must neither wait for the search nor depend on what it finds.
func (s *Server) withdrawBeforeSearch(c *call, version uint32, rollBack command) error {
	forecast, err := s.forecastOf(c.ctx, version, rollBack)
	if forecast == nil {
		return err
	}
	withdraw := func(catalog *schema.Catalog) (schema.Entry, bool, error) {
		return migration.Rollback(catalog, version, nil)
	}
	if _, err := s.evolve(c.ctx, c.grant.Subject, withdraw); err != nil {
		return err
	}
	return s.refuseStranding(c.ctx, *forecast, fmt.Sprintf("version %d is rolled back, but nothing was amended", version))
}

// refuseStranding refuses an amendment that would leave an entity unrepaired, or for which that cannot be checked.
// The refusal begins with the outcome.
func (s *Server) refuseStranding(ctx context.Context, forecast check.Forecast, outcome string) error {
	stranded, err := s.findStranded(ctx, forecast)
	if len(stranded) > 0 {
		return model.Refused.With("%s, since that would not repair what people wrote to these records: %s. "+
			"Note their values, to enter them again. %s, which lists them all", outcome, nameStranded(stranded), howToForce)
	} else if err != nil {
		return model.Refused.With("%s, since it could not be checked that every record would be repaired: %v. %s", outcome, err, howToForce)
	}
	return nil
}

// findStranded returns the first page of each shard that has any such entities.
func (s *Server) findStranded(ctx context.Context, forecast check.Forecast) ([]model.Unrepaired, error) {
	if err := s.Cluster.Require(strandedGate); err != nil {
		return nil, err
	}
	ctx, cancel := context.WithTimeout(ctx, operatorWaits*s.Wait)
	defer cancel()
	found := make([][]model.Unrepaired, s.Shards.Count())
	var searching errgroup.Group
	searching.SetLimit(surveyAtOnce)
	for shard := range found {
		search := func() error {
			for q, next := forecast, (&check.Place{Shard: uint32(shard)}); next != nil && len(found[shard]) == 0; {
				q.After = *next
				page, err := ask(ctx, s, uint32(shard), check.Stranded, q)
				if err != nil {
					return err
				}
				found[shard], next = page.Records, page.Next
			}
			return nil
		}
		searching.Go(func() error { return contain.Run(s.Logger, search) })
	}
	err := searching.Wait()
	if errors.Is(err, context.DeadlineExceeded) {
		err = errors.New("the shards did not read all their records in time")
	}
	return slices.Concat(found...), err
}

func nameStranded(entities []model.Unrepaired) string {
	var names []string
	for _, e := range entities[:min(len(entities), maxStrandedNamed)] {
		names = append(names, fmt.Sprintf("%s %.80q in %s", e.Collection, e.ID, e.Space))
	}
	if len(entities) > maxStrandedNamed {
		names = append(names, "and more")
	}
	return strings.Join(names, ", ")
}
