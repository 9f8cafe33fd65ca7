package peer

import (
	"bufio"
	"bytes"
	"encoding/hex"
	"io"
	"testing"
)

// methodsIn returns the methods of the messages in a stream of frames, up to the first error.
func methodsIn(frames io.Reader) (methods []string) {
	reader := frameReader{in: bufio.NewReader(frames)}
	for {
		m, err := reader.readMessage()
		if err != nil {
			return methods
		}
		methods = append(methods, m.method)
	}
}

func TestFramesChangeOnlyWithTheProtocolVersion(t *testing.T) {
	frames := hello{protocols: Protocols{Oldest: 19, Newest: 20}, cluster: 1, era: 3, process: 2, addr: "a:1"}.frame()
	frames = appendAnnouncement(frames, message{kind: kindCall, id: 300, method: "m", body: make([]byte, 40000)})
	frames = appendFrame(frames, message{kind: kindGoodbye})
	const want = "000000361f617586011403613a310000000000000001000000000000000300000000000000020000000000000013" +
		"00000000000000000000000000000000" + "00000009794087ec0cac02016d04c0b802" + "0000000389846ba80e0000"
	if got := hex.EncodeToString(frames); got != want {
		t.Errorf("the frames that release 0.3 sent are now %s", got)
	}
}

func TestEveryFlippedBitIsCaught(t *testing.T) {
	frame := appendFrame(nil, message{kind: kindCall, id: 7, method: "method", body: []byte("body")})
	for bit := range 8 * len(frame) {
		damaged := bytes.Clone(frame)
		damaged[bit/8] ^= 1 << (bit % 8)
		if methods := methodsIn(bytes.NewReader(damaged)); len(methods) > 0 {
			t.Errorf("a frame with bit %d flipped was accepted", bit)
		}
	}
}

func FuzzReaderSurvivesAnyFrames(f *testing.F) {
	f.Add(kindLarge, []byte{kindCall, 3}, kindPiece, []byte("abc"))
	f.Add(kindLarge, []byte{kindCall, 0}, kindPiece, []byte("abc"))
	f.Add(kindPiece, []byte{}, kindLarge, []byte{kindCall, 0xff, 0xff, 0xff, 0xff, 0x7f})
	f.Fuzz(func(_ *testing.T, kind1 byte, body1 []byte, kind2 byte, body2 []byte) {
		frames := appendFrame(appendFrame(nil, message{kind: kind1, body: body1}), message{kind: kind2, body: body2})
		methodsIn(bytes.NewReader(append(frames, body1...)))
	})
}
