package machine_test

import (
	"errors"
	"fmt"
	"maps"
	"strings"
	"testing"

	"github.com/shapeshift-sync/shapeshift/internal/replication/cluster"
	"github.com/shapeshift-sync/shapeshift/internal/shard/lead"
	"github.com/shapeshift-sync/shapeshift/internal/shard/shardtest"
)

// playOnRows reads and writes a few rows at random, and returns the rows that it leaves. It fails if a read differs from those.
func (w *world) playOnRows(tx *lead.Tx) (rows map[string]string, _ error) {
	rows = maps.Clone(w.rows)
	for range w.rand.IntN(8) {
		key := fmt.Sprint(w.rand.IntN(30))
		switch w.rand.IntN(8) {
		case 0:
			rows[key] = strings.Repeat("x", w.rand.IntN(1500))
			tx.Put(testRows, key, rows[key])
		case 1, 2, 3:
			delete(rows, key)
			tx.Delete(testRows, key)
		case 4, 5:
			want, isThere := rows[key]
			if got, found := tx.Get(testRows, key); got != want || found != isThere {
				return nil, fmt.Errorf("row %s has %d bytes, and not %d", key, len(got), len(want))
			}
		default:
			prefix, from, want := key[:w.rand.IntN(len(key)+1)], []string{"", key}[w.rand.IntN(2)], maps.Clone(rows)
			maps.DeleteFunc(want, func(k, _ string) bool { return !strings.HasPrefix(k, prefix) || k < from })
			if got := maps.Collect(tx.Rows(testRows, prefix, from)); !maps.Equal(got, want) {
				return nil, fmt.Errorf("%d rows begin with %q, and not %d", len(got), prefix, len(want))
			}
		}
	}
	return rows, nil
}

func TestALeaderRemembersNoRowWronglyThroughFailuresAndFailovers(t *testing.T) {
	seeds(t, 4, func(t *testing.T, seed uint64) {
		w, errGivenUp := newWorld(t, seed, shardtest.Config{Replicas: 2}), errors.New("the work gives up")
		for range 2000 {
			if w.Intercept = nil; w.oneIn(100) {
				w.Lead(w.rand.IntN(2))
			} else if w.oneIn(100) {
				w.Intercept = func([]byte) ([]byte, error) { return nil, cluster.ErrNotLeader }
			}
			var rows map[string]string
			err := w.Leader.Do(t.Context(), shardtest.ID, crew, func(tx *lead.Tx) (err error) {
				if rows, err = w.playOnRows(tx); err == nil && w.oneIn(100) {
					return errGivenUp
				}
				return err
			})
			if err == nil {
				w.rows = rows
			} else if !errors.Is(err, errGivenUp) && !errors.Is(err, cluster.ErrNotLeader) {
				t.Fatal(err)
			}
		}
	})
}
