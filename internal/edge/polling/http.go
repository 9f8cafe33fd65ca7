package polling

import (
	"bufio"
	"context"
	"errors"
	"io"
	"net"
	"net/http"
	"regexp"
	"strconv"
	"time"

	"github.com/rs/cors"

	"github.com/shapeshift-sync/shapeshift/internal/contain"
)

// stepBytes is how much of a request's body is in memory at once. Its sender may have no token.
const stepBytes = 16 << 10

var (
	firstLine    = regexp.MustCompile(`^(?:open|(send|receive|close) ([\w.]{1,64}) (\d{1,15}))\n$`)
	errMalformed = errors.New(`the body must start with the line "open", or with "send", "receive" or "close", a name and an offset`)

	// A WebSocket accepts any origin, since the token travels in its messages.
	anyOrigin = cors.New(cors.Options{AllowedMethods: []string{http.MethodPost}, MaxAge: 7200})
)

// Handler serves the requests that stand in for the WebSockets of sockets.
func (s *Server) Handler(sockets http.Handler) http.Handler {
	return anyOrigin.Handler(http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
		w.Header().Set("Cache-Control", "no-store, no-transform")
		control := http.NewResponseController(w)
		_ = control.SetReadDeadline(time.Now().Add(idleTimeout)) // these fail only if the caller has gone
		answer, err := s.serve(r, http.MaxBytesReader(w, r.Body, maxBytes+stepBytes), sockets)
		_ = control.SetWriteDeadline(time.Now().Add(idleTimeout))
		switch err {
		case nil:
			w.Header().Set("Content-Type", "application/octet-stream")
			w.Header().Set("Content-Length", strconv.Itoa(len(answer)))
			_, _ = w.Write(answer) // the device asks again for what it does not get
		case errGone:
			http.Error(w, err.Error(), http.StatusGone)
		case errBusy:
			http.Error(w, err.Error(), http.StatusServiceUnavailable)
		default:
			http.Error(w, err.Error(), http.StatusBadRequest)
		}
	}))
}

func (s *Server) serve(r *http.Request, limited io.Reader, sockets http.Handler) ([]byte, error) {
	body := bufio.NewReaderSize(limited, 128)
	line, _ := body.ReadSlice('\n') // after an error it lacks its end, and does not match
	words := firstLine.FindStringSubmatch(string(line))
	if words == nil {
		return nil, errMalformed
	} else if words[1] == "" {
		return s.open(r, sockets)
	}
	asked := step{verb: words[1], name: words[2]}
	asked.offset, _ = strconv.ParseUint(words[3], 10, 64)
	if asked.verb != "send" {
		return s.run(r.Context(), asked)
	}
	for buffer := make([]byte, stepBytes); ; asked.offset += uint64(len(asked.data)) {
		n, err := io.ReadAtLeast(body, buffer, 1)
		if err == io.EOF {
			return nil, nil
		} else if err != nil {
			return nil, err
		}
		asked.data = buffer[:n]
		if _, err := s.run(r.Context(), asked); err != nil {
			return nil, err
		}
	}
}

// open presents a new connection to sockets as an upgrade, and returns its name.
func (s *Server) open(r *http.Request, sockets http.Handler) ([]byte, error) {
	name, c, err := s.add()
	if err != nil {
		return nil, err
	}
	r = r.Clone(context.WithoutCancel(r.Context()))
	r.Method, r.Body, r.ContentLength, r.ProtoMajor, r.ProtoMinor = http.MethodGet, http.NoBody, 0, 1, 1
	r.Header.Set("Connection", "Upgrade")
	r.Header.Set("Upgrade", "websocket")
	r.Header.Set("Sec-WebSocket-Version", "13")
	r.Header.Set("Sec-WebSocket-Key", "AAAAAAAAAAAAAAAAAAAAAA==")
	go func() {
		w := &upgrade{conn: c}
		if contain.Run(s.logger, func() error { sockets.ServeHTTP(w, r); return nil }) != nil || !w.accepted {
			c.discard()
		}
	}()
	return []byte(name), nil
}

// An upgrade is the [http.ResponseWriter] of a request that no device has sent. So its answer goes nowhere.
type upgrade struct {
	conn     *conn
	accepted bool
}

func (*upgrade) Header() http.Header         { return http.Header{} }
func (*upgrade) WriteHeader(int)             {}
func (*upgrade) Write(p []byte) (int, error) { return len(p), nil }

func (u *upgrade) Hijack() (net.Conn, *bufio.ReadWriter, error) {
	const unused = 16 // bytes of buffer
	u.accepted = true
	return u.conn, bufio.NewReadWriter(bufio.NewReaderSize(u.conn, unused), bufio.NewWriterSize(io.Discard, unused)), nil
}
