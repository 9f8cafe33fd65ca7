package files

import (
	"cmp"
	"context"
	"strings"

	rows "github.com/shapeshift-sync/shapeshift/internal/shard/files"
	"github.com/shapeshift-sync/shapeshift/internal/shard/query"
	"github.com/shapeshift-sync/shapeshift/internal/shard/routing"
	"github.com/shapeshift-sync/shapeshift/internal/shard/space"
)

// A space's proofs of a file go when it collects that, and nobody may have fetched the file from its record's new space by then.
// So each sweep asks for the proofs that other spaces have.

// A foreignDoubt is one about an edit that was sent to another space.
type foreignDoubt struct {
	Hash, Subject string
	rows.Source
}

var hasProof = query.Read[foreignDoubt, bool]{
	Name: "proof of a file",
	Only: func(d foreignDoubt) string { return d.Via },
	Run: func(r *space.Reader, d foreignDoubt) (bool, error) {
		return (&rows.Doubt{Subject: d.Subject, Source: d.Source}).IsOver(r.Space(d.Via), d.Hash), nil
	},
}

// fetchProofs gives up on a source that has failed once, so that one which is down does not hold up the sweep.
func (s *Service) fetchProofs(ctx context.Context, shard uint32, name string) error {
	doubts, failure := listed(s, shard, name, func(v *space.View) (all []foreignDoubt) {
		for f := range rows.After(v, "") {
			if len(f.Sources) == 0 { // nothing that names it has come from elsewhere
				continue
			}
			for _, d := range rows.ReadDoubts(v, f.Hash) {
				if d.Via != "" {
					all = append(all, foreignDoubt{strings.Clone(f.Hash), d.Subject, d.Source})
				}
			}
		}
		return all
	})
	failures := map[string]error{}
	for _, d := range doubts {
		if failures[d.Via] == nil {
			failures[d.Via] = s.fetchProof(ctx, name, d)
			failure = cmp.Or(failure, failures[d.Via])
		}
	}
	return failure
}

func (s *Service) fetchProof(ctx context.Context, name string, d foreignDoubt) error {
	ctx, cancel := context.WithTimeout(ctx, shardTimeout)
	defer cancel()
	has, err := routing.AskAbout(ctx, s.Shards, d.Via, hasProof, d)
	if has {
		_, err = call(ctx, s, name, proofMethod, proof{name, d.Hash, d.Subject})
	}
	return err
}
