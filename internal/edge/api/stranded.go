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
	"github.com/shapeshift-sync/shapeshift/internal/ops/check"
	"github.com/shapeshift-sync/shapeshift/internal/replication/cluster"
	"github.com/shapeshift-sync/shapeshift/model/schema"
)

var strandedGate = cluster.Gate{Name: "the search for entities that an amendment cannot repair", Protocol: 21}

// maxStrandedNamed is how many entities a refusal names.
const maxStrandedNamed = 20

const howToForce = "To amend all the same, pass --force (over HTTP, force)"

// refuseStranding refuses a command that amends a version, if that would leave an entity unrepaired or if that cannot be checked.
func (s *Server) refuseStranding(ctx context.Context, version uint32, amend command) error {
	catalog, err := s.freshCatalog(ctx)
	if err != nil {
		return err
	}
	entry, changed, err := amend(catalog)
	if err != nil {
		return refused(err)
	} else if !changed || entry.Version == nil {
		return nil
	}
	forecast := check.Forecast{
		Proposal: check.Proposal{Present: catalog.Entries(), Proposed: []schema.Entry{entry}}, Inquiry: check.Inquiry{Version: version},
	}
	mayStrand, err := forecast.MayStrand()
	if err != nil {
		return refused(err)
	} else if !mayStrand {
		return nil
	}
	stranded, err := s.findStranded(ctx, forecast)
	if len(stranded) > 0 {
		return model.Refused.With("nothing was amended, since that would not repair what people wrote to these entities: %s. "+
			"Note their values, to enter them again. %s, which lists them all", nameStranded(stranded), howToForce)
	} else if err != nil {
		return model.Refused.With("nothing was amended, since it could not be checked that every entity would be repaired: %v. %s", err, howToForce)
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
