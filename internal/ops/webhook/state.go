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

// load returns nil cursors if nothing has been stored yet.
func (s *state) load(version uint32) (cursors map[string]string, fingerprint string, err error) {
	err = s.View(func(tx *bbolt.Tx) error {
		if first, _ := tx.Cursor().First(); first == nil {
			return nil
		} else if tx.Bucket(cursorBucket) == nil || tx.Bucket(fingerprintBucket) == nil {
			return fmt.Errorf("%s is not the state file of a webhook sink", s.Path())
		}
		cursors, fingerprint = map[string]string{}, string(tx.Bucket(fingerprintBucket).Get(fmt.Append(nil, version)))
		return tx.Bucket(cursorBucket).ForEach(func(space, cursor []byte) error {
			cursors[string(space)] = string(cursor)
			return nil
		})
	})
	return cursors, fingerprint, err
}

// store adds to what the file has, all at once.
func (s *state) store(version uint32, fingerprint string, cursors map[string]string) error {
	err := s.Update(func(tx *bbolt.Tx) error {
		return errors.Join(put(tx, fingerprintBucket, map[string]string{fmt.Sprint(version): fingerprint}), put(tx, cursorBucket, cursors))
	})
	if err != nil {
		return fmt.Errorf("the cursors cannot be stored in %s: %w", s.Path(), err)
	}
	return nil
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
