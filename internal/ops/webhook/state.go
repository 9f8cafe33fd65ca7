package webhook

import (
	"errors"
	"fmt"
	"maps"
	"slices"
	"time"

	"go.etcd.io/bbolt"
	bolterrors "go.etcd.io/bbolt/errors"
)

// The buckets have a cursor for each space, and a fingerprint for each version that the sink has run at. Their names are part of the file's format.
var cursorBucket, fingerprintBucket = []byte("webhook cursors"), []byte("webhook fingerprints")

// startBucket has, for a sink that began with FromNow, the cursor at which each space did. A file of release 0.3 or earlier lacks it.
var startBucket = []byte("webhook starts")

// A state is the file in which a sink keeps its place. It holds no value of any record, and only one sink can have it open.
type state struct{ *bbolt.DB }

func openState(path string) (*state, error) {
	db, err := bbolt.Open(path, 0o600, &bbolt.Options{Timeout: time.Second})
	if errors.Is(err, bolterrors.ErrTimeout) {
		return nil, fmt.Errorf("another sink is using %s", path)
	} else if err != nil {
		return nil, fmt.Errorf("%s cannot be used as a state file: %w", path, err)
	}
	return &state{db}, nil
}

// A place is what the file has of the spaces, or what is to be added to that.
type place struct{ cursors, starts map[string]string }

// load returns nil cursors if nothing has been stored yet.
func (s *state) load(version uint32) (stored place, fingerprint string, err error) {
	err = s.View(func(tx *bbolt.Tx) error {
		if first, _ := tx.Cursor().First(); first == nil {
			return nil
		} else if tx.Bucket(cursorBucket) == nil || tx.Bucket(fingerprintBucket) == nil {
			return fmt.Errorf("%s is not the state file of a webhook sink", s.Path())
		}
		fingerprint = string(tx.Bucket(fingerprintBucket).Get(fmt.Append(nil, version)))
		stored = place{get(tx, cursorBucket), get(tx, startBucket)}
		return nil
	})
	return stored, fingerprint, err
}

// store adds to what the file has, all at once.
func (s *state) store(version uint32, fingerprint string, more place) error {
	err := s.Update(func(tx *bbolt.Tx) error {
		fingerprints := map[string]string{fmt.Sprint(version): fingerprint}
		return errors.Join(put(tx, fingerprintBucket, fingerprints), put(tx, cursorBucket, more.cursors), put(tx, startBucket, more.starts))
	})
	if err != nil {
		return fmt.Errorf("the cursors cannot be stored in %s: %w", s.Path(), err)
	}
	return nil
}

func get(tx *bbolt.Tx, name []byte) map[string]string {
	values := map[string]string{}
	if bucket := tx.Bucket(name); bucket != nil {
		_ = bucket.ForEach(func(key, value []byte) error { // only this function could fail
			values[string(key)] = string(value)
			return nil
		})
	}
	return values
}

func put(tx *bbolt.Tx, name []byte, values map[string]string) error {
	bucket, err := tx.CreateBucketIfNotExists(name)
	for _, key := range slices.Sorted(maps.Keys(values)) { // bbolt is slow to insert many keys in any other order
		if err == nil {
			err = bucket.Put([]byte(key), []byte(values[key]))
		}
	}
	return err
}
