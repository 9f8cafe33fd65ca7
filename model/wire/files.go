package wire

import (
	"bytes"
	"encoding/json"

	"github.com/shapeshift-sync/shapeshift/model/lens"
)

// Files travel on a WebSocket of their own, which spec/protocol.md describes. Each message is a line of
// JSON and then any bytes. The server answers each request, in order.
const (
	FilesPath = "/v1/files"
	// MaxFilePart is the most bytes of a file that one message carries.
	MaxFilePart = 256 << 10
)

// A FileRequest has one of Token, Put and Get. With none of them, it carries the next bytes of the last Put.
type FileRequest struct {
	Token *string `json:"token,omitempty"` // in the first request
	// Cluster, beside the token, is the id of the cluster that the device's data is from, if it has any.
	Cluster uint64 `json:"cluster,omitempty"`
	Put     string `json:"put,omitempty"` // the reference of a file to upload
	Get     string `json:"get,omitempty"` // the hash of a file to read Length bytes of, from At
	// ID, beside Put, says that the file's bytes follow from its start without waiting for an answer. Its outcome comes under that id.
	ID     uint64 `json:"id,omitempty"`
	Space  string `json:"space,omitempty"`
	At     int64  `json:"at,omitempty"`
	Length int    `json:"length,omitempty"`
	// Seen, beside Get, is how far a device with a part had read the space when its user copied the file's reference.
	Seen lens.Cursor `json:"seen,omitzero"`
}

// A FileAnswer has a code and a detail if the request failed. They are those of the HTTP API's problems.
type FileAnswer struct {
	// ID marks the outcome of an upload, which comes between the answers to requests.
	ID uint64 `json:"id,omitempty"`
	// Overlaps, in the answer to the token, says that a Put may have an ID.
	Overlaps bool   `json:"overlaps,omitempty"`
	Received int64  `json:"received,omitempty"`
	Stored   bool   `json:"stored,omitempty"`
	Code     string `json:"code,omitempty"`
	Detail   string `json:"detail,omitempty"`
}

// AppendFileHead appends the line of a request or an answer.
func AppendFileHead[T FileRequest | FileAnswer](b []byte, head T) []byte {
	line, _ := json.Marshal(head) // it holds only text and whole numbers
	return append(append(b, line...), '\n')
}

// ReadFileMessage returns the line of a request or an answer, and the bytes after it.
func ReadFileMessage[T FileRequest | FileAnswer](message []byte) (head T, data []byte, err error) {
	line, data, found := bytes.Cut(message, []byte("\n"))
	if !found || json.Unmarshal(line, &head) != nil {
		return head, nil, ErrMalformed
	}
	return head, data, nil
}
