package session

import "github.com/shapeshift-sync/shapeshift/model/wire"

// briefBytes is how little a connection brings, before it is lost with an answer owing, for the next to be brief.
const briefBytes = 2 << 10

// brevity is how a device copes with connections that barely outlast their handshake (P13). A token may be too long
// to leave room for anything else on such a connection. So the device sends its token once, and on the next
// connection sends a short ticket that stands for it. It may never have heard whether the token arrived, so it goes
// back to the token if the ticket brings no Welcome.
type brevity struct {
	brief, ticket bool   // for the next connection
	offered       string // the token that the ticket stands for
}

// greeting returns the frames that open a connection.
func (b *brevity) greeting(hello *wire.Hello) []wire.Frame {
	if !b.brief {
		return []wire.Frame{hello}
	}
	b.ticket = b.ticket && hello.Token == b.offered && len(hello.Token) > wire.TicketBytes
	if b.offered = hello.Token; b.ticket {
		hello.Token = wire.TicketOf(hello.Token)
	}
	return []wire.Frame{hello, &wire.Brief{Ticket: b.ticket}}
}

// ended takes note of a connection that had opened. One that the server closed says nothing about the link.
// But a device whose token is refused can tell of its work only behind a Hello, where a brief connection leaves that out.
func (b *brevity) ended(farewell *wire.Close, welcomed, short bool) {
	if farewell != nil {
		b.brief, b.ticket = b.brief && farewell.Cause != wire.NeedsAuth, false
		return
	}
	b.brief, b.ticket = short, short && b.brief && (welcomed || !b.ticket)
}
