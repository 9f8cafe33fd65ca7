package webhook_test

import (
	"errors"
	"testing"
	"time"

	"go.etcd.io/bbolt"

	"github.com/shapeshift-sync/shapeshift/internal/edge/api/model"
	"github.com/shapeshift-sync/shapeshift/internal/must"
	"github.com/shapeshift-sync/shapeshift/internal/ops/backup"
	"github.com/shapeshift-sync/shapeshift/internal/ops/webhook"
)

const crew, starts = "north:crew", "webhook starts"

// startedAfterABackup has a sink begin from now, after three edits that are in a backup and two that are not.
func startedAfterABackup(t *testing.T) (o *office, dir string) {
	o, dir = start(t), t.TempDir()
	o.create(crew, 0, 3)
	must.Get(backup.Take(t.Context(), o.client, dir, func(backup.Progress) {}))
	o.create(crew, 3, 5)
	o.sink.FromNow = true
	must.Do(t, o.once())
	o.heard(crew)
	return o, dir
}

// restoreAndCreate leaves the receiver with what it hears of a restore, and of one edit after it.
func (o *office) restoreAndCreate(dir string, id int) {
	o.forget()
	o.restore(dir)
	o.create(crew, id, id+1)
	if err := o.once(); !errors.Is(err, webhook.ErrIncomplete) {
		o.Fatalf("got %v", err)
	}
}

func (o *office) changeState(change func(*bbolt.Tx) error) {
	db := must.Get(bbolt.Open(o.sink.State, 0o600, nil))
	must.Do(o, errors.Join(db.Update(change), db.Close()))
}

// The second restore knows nothing of the epoch of the sink's cursor, so the feed goes back to the start of the log.
func TestASinkFromNowSendsNoEarlierEditAfterTwoRestores(t *testing.T) {
	o, dir := startedAfterABackup(t)
	o.restoreAndCreate(dir, 10)
	o.heard(crew, "restored", "create 10 map[title:t]")
	o.restoreAndCreate(dir, 11)
	o.heard(crew, "restored", "create 11 map[title:t]")
}

func TestAStateFileWithNoStartsGoesOn(t *testing.T) {
	o, _ := startedAfterABackup(t)
	o.changeState(func(tx *bbolt.Tx) error { return tx.DeleteBucket([]byte(starts)) })
	want := o.create(crew, 5, 7)
	must.Do(t, o.once())
	o.heard(crew, want...)
}

func TestNoEditIsSkippedIfTheRestoredClustersClockIsBehindTheStart(t *testing.T) {
	o, dir := startedAfterABackup(t)
	o.changeState(func(tx *bbolt.Tx) error {
		bucket := tx.Bucket([]byte(starts))
		start := must.Get(model.ParseCursor(string(bucket.Get([]byte(crew)))))
		start.Time = uint64(time.Now().Add(time.Hour).UnixMilli())
		return bucket.Put([]byte(crew), []byte(start.String()))
	})
	o.restoreAndCreate(dir, 10)
	o.heard(crew, "restored", "create 10 map[title:t]")
}
