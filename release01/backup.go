package release01

import (
	"crypto/sha256"
	"encoding/hex"
	"encoding/json"
	"errors"
	"fmt"
	"io"
	"os"
	"path/filepath"
	"time"

	"github.com/klauspost/compress/zstd"

	"github.com/shapeshift-sync/shapeshift/release01/space"
)

// A Backup is a directory whose manifest is sound.
type Backup struct {
	// ID is the manifest's checksum.
	ID       string    `json:"-"`
	Format   int       `json:"format"`
	Epoch    uint64    `json:"epoch"`
	Began    time.Time `json:"began"`
	Finished time.Time `json:"finished"`
	// Parts has one for each shard.
	Parts []struct {
		SHA256 string `json:"sha256"`
	} `json:"parts"`
	Files   json.RawMessage  `json:"files"`
	Catalog json.RawMessage  `json:"catalog"`
	Revoked map[string]int64 `json:"revoked"`

	dir string
}

// OpenBackup reads the manifest of a backup.
func OpenBackup(dir string) (*Backup, error) {
	data, err := os.ReadFile(filepath.Join(dir, "manifest.json"))
	if err != nil {
		return nil, err
	}
	var sealed struct {
		SHA256   string          `json:"sha256"`
		Manifest json.RawMessage `json:"manifest"`
	}
	err = json.Unmarshal(data, &sealed)
	b, sum := &Backup{ID: sealed.SHA256, dir: dir}, sha256.Sum256(sealed.Manifest)
	if err != nil || hex.EncodeToString(sum[:]) != b.ID || json.Unmarshal(sealed.Manifest, b) != nil || b.Format != BackupFormat {
		return nil, fmt.Errorf("%s is not a backup of release 0.1", dir)
	}
	return b, nil
}

// unpack calls read with the decompressed bytes of a part, and compares the part with the manifest.
func (b *Backup) unpack(part int, read func(io.Reader) error) error {
	file, err := os.Open(filepath.Join(b.dir, fmt.Sprintf("shard-%04d.zst", part)))
	if err != nil {
		return err
	}
	defer file.Close()
	hash := sha256.New()
	if _, err := io.Copy(hash, file); err != nil {
		return err
	} else if hex.EncodeToString(hash.Sum(nil)) != b.Parts[part].SHA256 {
		return errors.New(file.Name() + " is damaged: its checksum is not the manifest's")
	} else if _, err := file.Seek(0, io.SeekStart); err != nil {
		return err
	}
	unpacker, err := zstd.NewReader(file, zstd.WithDecoderConcurrency(1))
	if err != nil {
		return err
	}
	defer unpacker.Close()
	return read(unpacker)
}

// ReadPart calls f with the shard in one part of the backup. It works in the directory scratch, which it makes and removes.
func (b *Backup) ReadPart(shard int, scratch string, f func(space.Replica) error) (err error) {
	store, err := space.Open(scratch)
	if err != nil {
		return err
	}
	defer func() { err = errors.Join(err, store.Close(), os.RemoveAll(scratch)) }()
	return b.unpack(shard, func(part io.Reader) error {
		replica, err := store.Replica(uint32(shard), part)
		if err != nil {
			return err
		}
		return f(replica)
	})
}
