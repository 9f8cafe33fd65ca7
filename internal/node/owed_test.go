package node

import (
	"context"
	"log/slog"
	"reflect"
	"testing"

	"github.com/shapeshift-sync/shapeshift/internal/shard/decide"
	"github.com/shapeshift-sync/shapeshift/internal/shard/routing"
)

func TestOwedNotesOutlastARestart(t *testing.T) {
	dir, logger := t.TempDir(), slog.New(slog.DiscardHandler)
	stopped, stop := context.WithCancel(t.Context())
	stop()
	want := routing.OwedNotes{Notes: []routing.Note{
		{Renewal: &decide.Renewal{Space: "north:a", Subject: "ana", Keys: []byte{255, 0, 0, 0, 0, 0, 0, 1}, Head: 7, Revision: 2}},
		{Meeting: &decide.Meeting{Space: "north:a", Subject: "ana", Head: 7}},
	}}
	before, after := new(routing.Client), new(routing.Client)
	save := openOwed(before, dir, logger)
	before.Owe(want)
	save(stopped)

	openOwed(after, dir, logger)
	var got routing.OwedNotes
	after.SaveOwed(stopped, func(all routing.OwedNotes) error {
		got = all
		return nil
	})
	if !reflect.DeepEqual(got, want) {
		t.Errorf("the node owes %+v", got)
	}
}
