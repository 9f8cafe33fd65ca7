package revocation

import (
	"bytes"
	"crypto/sha256"
	"encoding/json"
	"errors"
	"fmt"
	"os"
)

// A node gives its copy of a list back to the cluster, for good, so damage to it must show. The copy is a JSON object whose first key is a
// checksum of the rest. Release 0.2 wrote no such key, and reads it as a subject with no revoked token.

const sumOpening = `{"sha256 `

func sumOf(rest []byte) []byte { return fmt.Appendf(nil, `%s%x":0`, sumOpening, sha256.Sum256(rest)) }

// WriteCopy replaces a node's copy of some list, which is a map or a struct. A loss of power leaves the old copy or the new.
func WriteCopy(path string, list any) error {
	rest, err := json.Marshal(list)
	if err != nil {
		return err
	} else if rest[0] = ','; rest[1] != '"' {
		rest = []byte("}")
	}
	file, err := os.OpenFile(path+".new", os.O_WRONLY|os.O_CREATE|os.O_TRUNC, 0o600)
	if err == nil {
		_, err = file.Write(append(sumOf(rest), rest...))
		err = errors.Join(err, file.Sync(), file.Close())
	}
	if err != nil {
		return err
	}
	return os.Rename(file.Name(), path)
}

// ReadCopy reads what [WriteCopy] has written.
func ReadCopy(path string, list any) error {
	data, err := os.ReadFile(path)
	if err != nil {
		return err
	} else if !bytes.HasPrefix(data, []byte(sumOpening)) {
		return json.Unmarshal(data, list)
	}
	rest := data[min(len(sumOf(nil)), len(data)):]
	if !bytes.HasPrefix(data, sumOf(rest)) {
		return fmt.Errorf("%s is damaged", path)
	}
	return json.Unmarshal(append([]byte("{"), bytes.TrimPrefix(rest, []byte(","))...), list)
}
