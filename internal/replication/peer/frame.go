package peer

import (
	"bufio"
	"bytes"
	"encoding/binary"
	"errors"
	"hash/crc32"
	"io"
)

// A frame is
//
//	length u32 | CRC-32C u32 | kind u8 | id uvarint | method length uvarint | method | body
//
// where the length and the checksum cover everything after them. A message with a large body is
// announced by a kindLarge frame, whose body is the real kind and the body's length, and follows
// in kindPiece frames. A link carries one such message at a time in each direction.
const (
	kindHello byte = iota + 1
	kindPing
	kindPost
	kindCall
	kindCancel
	kindAnswer
	kindFailure // the handler returned an error
	kindRefusal // no handler ran
	kindOpen
	kindData
	kindEnd
	kindLarge
	kindPiece
	kindGoodbye // the sender closes an idle link
)

const (
	frameHeaderBytes = 8
	// pieceBytes is the largest body sent in one frame.
	pieceBytes = 32 << 10
	// maxFrameBytes leaves room beside a piece for a method name or an address.
	maxFrameBytes = pieceBytes + 1<<10
)

var (
	castagnoli   = crc32.MakeTable(crc32.Castagnoli)
	errMalformed = errors.New("malformed frame")
	errChecksum  = errors.New("frame fails its checksum")
)

type message struct {
	kind   byte
	id     uint64 // of the call or stream
	method string
	body   []byte
	// unhurried is not sent. It lets a small message wait for company.
	unhurried bool
	// answers is not sent either. It is the method of the call that an answer is for.
	answers string
}

func appendFrame(b []byte, m message) []byte {
	start := len(b)
	b = append(b, make([]byte, frameHeaderBytes)...)
	b = binary.AppendUvarint(append(b, m.kind), m.id)
	b = binary.AppendUvarint(b, uint64(len(m.method)))
	b = append(append(b, m.method...), m.body...)
	content := b[start+frameHeaderBytes:]
	binary.BigEndian.PutUint32(b[start:], uint32(len(content)))
	binary.BigEndian.PutUint32(b[start+4:], crc32.Checksum(content, castagnoli))
	return b
}

// appendAnnouncement appends the frame that precedes the pieces of m.
func appendAnnouncement(b []byte, m message) []byte {
	m.kind, m.body = kindLarge, binary.AppendUvarint([]byte{m.kind}, uint64(len(m.body)))
	return appendFrame(b, m)
}

type frameReader struct {
	in      *bufio.Reader
	header  [frameHeaderBytes]byte
	content []byte
	large   message // being put together; its body's capacity is the announced length
}

// readFrame returns one frame, whose body is valid until the next read.
func (r *frameReader) readFrame() (message, error) {
	if _, err := io.ReadFull(r.in, r.header[:]); err != nil {
		return message{}, err
	}
	size := int(binary.BigEndian.Uint32(r.header[:]))
	if size < 1 || size > maxFrameBytes {
		return message{}, errMalformed
	}
	if cap(r.content) < size {
		r.content = make([]byte, 2*size)
	}
	content := r.content[:size]
	if _, err := io.ReadFull(r.in, content); err != nil {
		return message{}, err
	}
	if crc32.Checksum(content, castagnoli) != binary.BigEndian.Uint32(r.header[4:]) {
		return message{}, errChecksum
	}
	id, n := binary.Uvarint(content[1:])
	if n <= 0 {
		return message{}, errMalformed
	}
	rest := content[1+n:]
	length, n := binary.Uvarint(rest)
	if n <= 0 || length > uint64(len(rest)-n) {
		return message{}, errMalformed
	}
	return message{kind: content[0], id: id, method: string(rest[n:][:length]), body: rest[n:][length:]}, nil
}

// readMessage returns one whole message. The caller owns its body, unless it is a post.
func (r *frameReader) readMessage() (message, error) {
	for {
		m, err := r.readFrame()
		if err != nil {
			return m, err
		}
		switch m.kind {
		case kindLarge:
			if len(m.body) < 2 || r.large.body != nil {
				return m, errMalformed
			}
			size, n := binary.Uvarint(m.body[1:])
			if n <= 0 || size > MaxMessageBytes {
				return m, errMalformed
			}
			r.large = message{kind: m.body[0], id: m.id, method: m.method, body: make([]byte, 0, size)}
		case kindPiece:
			if len(m.body) == 0 || len(m.body) > cap(r.large.body)-len(r.large.body) {
				return m, errMalformed
			}
			r.large.body = append(r.large.body, m.body...)
			if len(r.large.body) == cap(r.large.body) {
				m, r.large = r.large, message{}
				return m, nil
			}
		case kindPost:
			return m, nil
		default:
			m.body = bytes.Clone(m.body)
			return m, nil
		}
	}
}
