package filestore

import (
	"crypto/sha256"
	"encoding/hex"
	"errors"
	"hash"
	"io"
	"sync/atomic"
)

// ErrWrongHash is the error of a [Checker].
var ErrWrongHash = errors.New("the bytes do not have the hash that names them")

// A Checker reads a file of a known size, and withholds its last bytes unless its hash is right. So
// whoever stores what it reads can never finish storing a wrong file.
type Checker struct {
	r     io.Reader
	want  string
	left  int64
	sum   hash.Hash
	wrong atomic.Bool // an HTTP client may read on a goroutine of its own
}

// NewChecker returns a checker of the first size bytes of r.
func NewChecker(r io.Reader, hash string, size int64) *Checker {
	return &Checker{r: r, want: hash, left: size, sum: sha256.New()}
}

func (c *Checker) Read(p []byte) (int, error) {
	if c.left == 0 {
		if err := c.CheckIfEmpty(); err != nil {
			return 0, err
		}
		return 0, io.EOF
	}
	n, err := c.r.Read(p[:min(int64(len(p)), c.left)])
	c.sum.Write(p[:n])
	if c.left -= int64(n); c.left > 0 && err == io.EOF {
		return n, io.ErrUnexpectedEOF
	} else if wrong := c.CheckIfEmpty(); wrong != nil {
		return 0, wrong
	}
	return n, err
}

// CheckIfEmpty checks the hash if there is nothing left to read.
func (c *Checker) CheckIfEmpty() error {
	if c.left == 0 && hex.EncodeToString(c.sum.Sum(nil)) != c.want {
		c.wrong.Store(true)
		return ErrWrongHash
	}
	return nil
}

// Wrong reports whether the whole file has been read, and found to have another hash.
func (c *Checker) Wrong() bool { return c.wrong.Load() }
