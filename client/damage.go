package client

import (
	"bytes"
	"encoding/binary"
	"encoding/json"
	"errors"
	"fmt"
	"hash/crc32"
	"maps"
	"slices"
	"strings"
)

// A disk may change what it holds, and a changed edit would reach the server as the user's word. So each value ends in a checksum
// of itself and its key. One that fails is dropped, every other edit is kept, and all that came from the server is downloaded again.

// ErrDamaged says that a storage has changed or lost some of what it held.
var ErrDamaged = errors.New("the device's storage was damaged")

// Damage returns an [ErrDamaged] if this launch has had to drop something from its storage, and otherwise nil. An app should tell its user.
func (c *Client) Damage() error { return locked(c, &c.damage) }

var castagnoli = crc32.MakeTable(crc32.Castagnoli)

func checksum(key string, value []byte) []byte {
	return binary.BigEndian.AppendUint32(nil, crc32.Update(crc32.Checksum([]byte(key), castagnoli), castagnoli, value))
}

// sealed returns some writes with their checksums. The identity has its own in a copy, since every release must be able to read its format.
func sealed(writes map[string][]byte) map[string][]byte {
	all := maps.Clone(writes)
	for key, value := range writes {
		if key == kindIdentity {
			key = identityCopy
		}
		if value != nil && strings.HasPrefix(key, PagePrefix) { // it has room for that, and a download has thousands
			all[key] = append(value, checksum(key, value)...)
		} else if value != nil && !strings.HasPrefix(key, kindReserve) {
			all[key] = slices.Concat(value, checksum(key, value))
		}
	}
	return all
}

func unseal(key string, data []byte) (value []byte, isSound bool) {
	end := max(0, len(data)-crc32.Size)
	return data[:end], bytes.Equal(data[end:], checksum(key, data[:end]))
}

// readStorage returns the sound values that are stored, and has the next commit delete the others.
func (c *Client) readStorage() (map[string][]byte, error) {
	stored, err := c.loadUnpaged()
	if err != nil {
		return nil, err
	}
	var said identity
	for key := range stored {
		if strings.HasPrefix(key, hashedPrefix) { // whatever has become of its identity
			return nil, ErrWrongKey
		}
	}
	if json.Unmarshal(stored[kindIdentity], &said) == nil && said.Format > format {
		return nil, fmt.Errorf("it has format %d, from a later release, and this client reads format %d", said.Format, format)
	}
	sound, damaged := map[string][]byte{}, []string(nil)
	c.isSealed = len(stored) == 0 || stored[identityCopy] != nil
	for key, data := range stored {
		if key == kindIdentity || strings.HasPrefix(key, kindReserve) {
			sound[key] = data
		} else if value, ok := unseal(key, data); ok {
			sound[key], c.isSealed = value, c.isSealed || said.Format >= unpagedFormat
		} else {
			damaged = append(damaged, key)
		}
	}
	if !c.isSealed {
		return stored, nil
	}
	if copied := sound[identityCopy]; !bytes.Equal(copied, sound[kindIdentity]) {
		if copied != nil || !json.Valid(sound[kindIdentity]) {
			sound[kindIdentity] = copied
		}
		c.unsaved[kindIdentity] = sound[kindIdentity]
	}
	if len(damaged) > 0 {
		c.dropDamaged(sound, damaged...)
	}
	return sound, nil
}

// dropDamaged deletes some keys, and those that mean nothing without them.
func (c *Client) dropDamaged(stored map[string][]byte, keys ...string) {
	c.damage, c.distrustsCopies = fmt.Errorf("%w: unsent edits may have been lost, and records may be missing until the next sync", ErrDamaged), true
	drop := func(key string) {
		delete(stored, key)
		c.unsaved[key] = nil
	}
	for _, key := range keys {
		drop(key)
	}
	gap := uint64(1)
	for stored[entryKey(gap)] != nil {
		gap++
	}
	for key := range stored {
		kind, rest, _ := strings.Cut(key, "/")
		space, _, _ := strings.Cut(rest, "/")
		isOfSpace := kind == kindRecord || kind == kindHead || kind == kindBatch || kind == kindConflict || kind == kindStaged
		if isOfSpace && stored[kindSpace+"/"+space] == nil || kind == kindEntry && key > entryKey(gap) {
			drop(key)
		}
	}
}

// An unreadable is a value that cannot be decoded. It may have been damaged before it had a checksum.
type unreadable struct {
	key string
	error
}

// loadSound loads what can be read of the storage.
func (c *Client) loadSound(stored map[string][]byte, known map[uint64]*Edit) error {
	for {
		err := c.load(stored, known)
		if bad, ok := errors.AsType[unreadable](err); ok {
			c.dropDamaged(stored, bad.key)
			continue
		} else if err == nil && c.distrustsCopies {
			fingerprints := c.fingerprints()
			for _, s := range c.spaces {
				s.downloadAgain(fingerprints)
				c.saveSpace(s)
			}
			c.distrustsCopies = false
			c.dropStrayPages()
		}
		return err
	}
}
