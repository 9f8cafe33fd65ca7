package lasting

import (
	"context"
	"errors"
	"fmt"
	"io/fs"
	"path/filepath"
	"sync"
	"time"

	"github.com/shapeshift-sync/shapeshift/internal/edge/revocation"
	"github.com/shapeshift-sync/shapeshift/internal/replication/cluster"
)

// A copy of a sealed store has the seal too, but lacks all that has been noted since. So each time that the seal is checked, the store
// is confirmed with a later time, which every node then keeps on its disk. A store with an earlier time than some disk's is an old copy.

const (
	witnessFile   = "store-confirmed.json"
	witnessMethod = "lasting.confirmed"
)

var (
	confirmGate = cluster.Gate{Name: "confirming the file store", Protocol: 21}
	errOldCopy  = errors.New("it is an old copy")
)

// A witness keeps the latest time at which the node knows the store to have been confirmed.
type witness struct {
	mu   sync.Mutex
	Last time.Time `json:"last"`
}

func (k *Keeper) startWitness() {
	if err := revocation.ReadCopy(filepath.Join(k.Dir, witnessFile), &k.witness); err != nil && !errors.Is(err, fs.ErrNotExist) {
		k.Logger.Warn("the time at which the file store was confirmed cannot be read, and will be learned again", "error", err)
	}
	k.Cluster.Peers().Handle(witnessMethod, func(_ context.Context, offered []byte) ([]byte, error) {
		var at time.Time
		if err := at.UnmarshalText(offered); err != nil {
			return nil, err
		}
		return k.noteConfirmed(at).MarshalText()
	})
}

// noteConfirmed takes in a time, and returns the latest.
func (k *Keeper) noteConfirmed(at time.Time) time.Time {
	k.witness.mu.Lock()
	defer k.witness.mu.Unlock()
	if at.After(k.witness.Last) {
		k.witness.Last = at
		if err := revocation.WriteCopy(filepath.Join(k.Dir, witnessFile), &k.witness); err != nil {
			k.Logger.Warn("the time at which the file store was confirmed cannot be written", "error", err)
		}
	}
	return k.witness.Last
}

// LastConfirmed returns the latest time at which the node knows the store to have been confirmed, or zero.
func (k *Keeper) LastConfirmed() time.Time { return k.noteConfirmed(time.Time{}) }

// shareConfirmed brings the node and the others that answer to the latest time that each pair has.
func (k *Keeper) shareConfirmed(ctx context.Context) {
	offer, _ := k.LastConfirmed().MarshalText() // it was read from such text, or from the clock
	for _, answer := range k.callOthers(ctx, witnessMethod, offer) {
		var theirs time.Time
		if theirs.UnmarshalText(answer) == nil {
			k.noteConfirmed(theirs)
		}
	}
}

// checkAge returns an [errOldCopy] if the store is one.
func (k *Keeper) checkAge(ctx context.Context) error {
	known := k.LastConfirmed()
	if at, err := k.Files.Confirmed(ctx); err != nil || !at.Before(known) {
		k.noteConfirmed(at)
		return err
	}
	return fmt.Errorf("%w, from before %s", errOldCopy, known.Format(time.RFC3339))
}

// confirm gives a store that has all the lists a later time than any so far.
func (k *Keeper) confirm(ctx context.Context) error {
	if k.Cluster.Require(confirmGate) != nil {
		return nil
	}
	at := time.Now().UTC().Truncate(time.Millisecond)
	if known := k.LastConfirmed(); !at.After(known) {
		at = known.Add(time.Millisecond)
	}
	if err := k.Files.Confirm(ctx, at); err != nil {
		return err
	}
	k.noteConfirmed(at)
	k.shareConfirmed(ctx)
	return nil
}
