package client

import (
	"bytes"
	"cmp"
	"crypto/aes"
	"crypto/cipher"
	"crypto/hkdf"
	"crypto/hmac"
	"crypto/sha256"
	"encoding/base64"
	"encoding/json"
	"errors"
	"fmt"
	"strings"

	"github.com/shapeshift-sync/shapeshift/model/wire"
)

// Keys name spaces and records, so they are secret too. Each value is stored under a keyed hash of its key, and is encrypted together
// with that key. The one plain value is an identity that has a format which no client reads, so that none takes the rest for damage.

// ErrWrongKey says that a storage is encrypted, and was opened with another key or with none. It has not been changed.
var ErrWrongKey = errors.New("the storage is encrypted, and this is not its key")

// KeyBytes is the length of a key.
const KeyBytes = 32

// encryptedFormat is that of the plain identity.
const encryptedFormat = 1000

// A marker is the plain identity.
type marker struct {
	Format int `json:"format"`
	// HasPlainCopies says that the storage was not always encrypted, and has yet to be compacted.
	HasPlainCopies bool `json:"hasPlainCopies,omitempty"`
}

func (m marker) text() []byte {
	text, _ := json.Marshal(m) // it is a plain struct
	return text
}

type encrypted struct {
	under   Storage
	aead    cipher.AEAD
	nameKey []byte
	// owed are writes to the storage under it, which the next commit makes too.
	owed map[string][]byte
}

type encryptedPager struct {
	*encrypted
	pager Pager
}

// Encrypted returns storage that keeps everything in another under AES-256-GCM: records, indexes, edits, files, and all of their names.
// Only their number and sizes show. The key must be [KeyBytes] random bytes, which the app keeps in the system's key store.
//
// If the storage has plain values, they are first encrypted in one commit, which needs room for a copy of them all.
func Encrypted(storage Storage, key []byte) (Storage, error) {
	if len(key) != KeyBytes {
		return nil, fmt.Errorf("a key has %d bytes, not %d", KeyBytes, len(key))
	}
	keys, err := hkdf.Key(sha256.New, key, nil, "shapeshift storage", 2*KeyBytes)
	if err != nil {
		return nil, err
	}
	block, _ := aes.NewCipher(keys[:KeyBytes])     // the length is right
	aead, _ := cipher.NewGCMWithRandomNonce(block) // and so is the cipher
	e := &encrypted{under: storage, aead: aead, nameKey: keys[KeyBytes:], owed: map[string][]byte{}}
	if err := e.prepare(); err != nil {
		return nil, err
	} else if pager, ok := storage.(Pager); ok {
		return encryptedPager{e, pager}, nil
	}
	return e, nil
}

// prepare checks the key, or else converts a plain storage.
func (e *encrypted) prepare() error {
	load := e.under.Load
	if pager, ok := e.under.(Pager); ok {
		load = pager.LoadUnpaged
	}
	stored, err := load()
	if err != nil {
		return err
	}
	var said marker
	_ = json.Unmarshal(stored[kindIdentity], &said) // if it is damaged, the other keys tell
	hasHashed, fits := false, false
	for name, data := range stored {
		if hasHashed = hasHashed || strings.HasPrefix(name, hashedPrefix); !fits {
			_, _, fits = e.open(name, data)
		}
	}
	switch {
	case hasHashed && !fits:
		return ErrWrongKey
	case fits && said.HasPlainCopies:
		_ = e.compactOnce() // with no room the device must still send its edits, so the next launch tries again
	case fits && said.Format == encryptedFormat:
	case fits || len(stored) == 0:
		e.owed[kindIdentity] = marker{Format: encryptedFormat}.text()
	default:
		return e.convert()
	}
	return nil
}

func (e *encrypted) convert() error {
	plain, err := e.under.Load()
	if err != nil {
		return err
	}
	for key := range plain {
		e.owed[key] = nil
	}
	e.owed[kindIdentity] = marker{encryptedFormat, true}.text()
	if err := e.Commit(plain); err != nil {
		return fmt.Errorf("encrypt the storage: %w", err)
	}
	return e.compactOnce()
}

func (e *encrypted) compactOnce() error {
	if err := e.Compact(); err != nil {
		return fmt.Errorf("the storage is encrypted, but still has plain copies: %w", err)
	}
	return e.under.Commit(map[string][]byte{kindIdentity: marker{Format: encryptedFormat}.text()})
}

const hashedPrefix = "secret/"

// name returns the key under which a value is stored. The reserve keeps its own, so that it stays apart from the values that change.
func (e *encrypted) name(key string) string {
	if strings.HasPrefix(key, kindReserve) {
		return key
	}
	mac, prefix := hmac.New(sha256.New, e.nameKey), hashedPrefix
	if mac.Write([]byte(key)); strings.HasPrefix(key, PagePrefix) {
		prefix = PagePrefix
	}
	return prefix + base64.RawURLEncoding.EncodeToString(mac.Sum(nil)[:18])
}

func (e *encrypted) open(name string, data []byte) (key string, value []byte, ok bool) {
	plain, err := e.aead.Open(nil, nil, data, []byte(name))
	r := wire.NewReader(wire.Freeze(plain))
	key = strings.Clone(r.Text())
	return key, plain[len(plain)-len(r.Rest()):], cmp.Or(err, r.Err()) == nil
}

// decrypt reports a value that has been changed as lost, and has the next commit delete it.
func (e *encrypted) decrypt(stored map[string][]byte, err error) (map[string][]byte, error) {
	values := make(map[string][]byte, len(stored))
	for name, data := range stored {
		if key, value, ok := e.open(name, data); ok {
			values[key] = value
		} else if name != kindIdentity {
			values[kindLost], e.owed[name] = []byte{}, nil
		}
	}
	return values, err
}

func (e *encrypted) Load() (map[string][]byte, error) { return e.decrypt(e.under.Load()) }

func (e *encrypted) Commit(writes map[string][]byte) error {
	all := make(map[string][]byte, len(writes)+len(e.owed))
	for name, data := range e.owed {
		all[name] = data
	}
	var plain bytes.Buffer
	for key, value := range writes {
		name := e.name(key)
		if all[name] = nil; value != nil {
			plain.Reset()
			plain.Write(wire.AppendString(plain.AvailableBuffer(), key))
			plain.Write(value)
			all[name] = e.aead.Seal(nil, nil, plain.Bytes(), []byte(name))
		}
	}
	err := e.under.Commit(all)
	if err == nil {
		clear(e.owed)
	}
	return err
}

func (e *encrypted) Compact() error {
	if storage, ok := e.under.(Compactor); ok {
		return storage.Compact()
	}
	return nil
}

func (e encryptedPager) LoadUnpaged() (map[string][]byte, error) {
	return e.decrypt(e.pager.LoadUnpaged())
}

func (e encryptedPager) Page(key string) ([]byte, error) {
	name := e.name(key)
	data, err := e.pager.Page(name)
	if _, value, ok := e.open(name, data); ok {
		return value, err
	}
	return nil, err
}
