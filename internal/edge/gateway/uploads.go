package gateway

import (
	"container/list"
	"context"
	"errors"
	"fmt"
	"slices"
	"sync"
	"time"

	"github.com/zeebo/xxh3"

	"github.com/shapeshift-sync/shapeshift/internal/budget"
	"github.com/shapeshift-sync/shapeshift/internal/replication/cluster"
	"github.com/shapeshift-sync/shapeshift/model/value"
	"github.com/shapeshift-sync/shapeshift/model/wire"
)

// A push that is large for its link arrives in parts, which a node keeps in memory under the push's name. When the
// device comes back, perhaps to another node, it names the node that acknowledged them, and they are fetched from
// there. Nothing depends on them: a device whose parts are lost is told so, and sends them again.
const (
	// uploadLife is how long an upload is kept after its last part. Devices drop those that are decided.
	uploadLife = time.Hour
	// subjectUploadBytes bounds one subject's uploads on a node. All of them together may take a
	// nodeUploadShare'th of its budget. Beyond either, those that have waited longest go.
	subjectUploadBytes = 64 << 20
	nodeUploadShare    = 4
	// uploadOverhead is charged for each, so that empty ones are not free.
	uploadOverhead = 1 << 10
	// fetchTimeout is well within what a device waits for a silent node.
	fetchTimeout = time.Second

	fetchMethod = "upload"
)

var errPartsLost = errors.New("the earlier parts of a push are not here")

// An uploadKey names an upload. The subject is part of it, so nobody can read or spoil another's.
type uploadKey struct {
	subject, author string
	name            wire.Name
}

type upload struct {
	uploadKey
	size    int
	data    []byte // only ever appended to
	touched time.Time
	owner   *uploader
	// Its places in the lists of the node and of its owner. They are nil once it has gone.
	inNode, inOwner *list.Element
}

// An uploader is a subject that has uploads.
type uploader struct {
	account *budget.Account
	byAge   list.List
	bytes   int
}

// uploads are all of a node's.
type uploads struct {
	cluster *cluster.Node
	budget  *budget.Node
	node    uint64

	mu     sync.Mutex
	all    map[uploadKey]*upload
	owners map[string]*uploader
	byAge  list.List // the one that has waited longest is first
	bytes  int
}

func newUploads(member *cluster.Node, shared *budget.Node) *uploads {
	us := &uploads{
		cluster: member, budget: shared, node: nodeNumber(member.Peers().Address()),
		all: map[uploadKey]*upload{}, owners: map[string]*uploader{},
	}
	member.Peers().Handle(fetchMethod, us.serve)
	return us
}

// nodeNumber is what devices know a node by. It does not give away the address that nodes use among themselves.
func nodeNumber(address string) uint64 { return 1 + xxh3.HashString(address)%value.MaxSafeInt }

// open returns an upload and how much of it there is. If it is new, it is charged to payer.
func (us *uploads) open(key uploadKey, size int, payer string) (u *upload, held int, err error) {
	us.mu.Lock()
	defer us.mu.Unlock()
	if u := us.all[key]; u != nil && u.size == size {
		us.touch(u)
		return u, len(u.data), nil
	} else if u != nil {
		us.remove(u)
	}
	charge := size + uploadOverhead
	for o := us.owners[key.subject]; o != nil && o.bytes+charge > subjectUploadBytes; o = us.owners[key.subject] {
		us.remove(o.byAge.Front().Value.(*upload))
	}
	for us.bytes > 0 && us.bytes+charge > us.budget.Size()/nodeUploadShare {
		us.remove(us.byAge.Front().Value.(*upload))
	}
	o := us.owners[key.subject]
	if o == nil {
		o = &uploader{account: us.budget.Open(payer)}
		us.owners[key.subject] = o
	}
	if !o.account.TryHold(charge) {
		us.closeIfIdle(key.subject)
		return nil, 0, budget.ErrNoRoom
	}
	u = &upload{uploadKey: key, size: size, touched: time.Now(), owner: o}
	us.all[key], u.inNode, u.inOwner = u, us.byAge.PushBack(u), o.byAge.PushBack(u)
	us.bytes, o.bytes = us.bytes+charge, o.bytes+charge
	return u, 0, nil
}

func (us *uploads) touch(u *upload) {
	u.touched = time.Now()
	us.byAge.MoveToBack(u.inNode)
	u.owner.byAge.MoveToBack(u.inOwner)
}

// write adds the bytes at an offset, and returns all that there is. Those that it has already are ignored, so an
// old connection and a new one can both be writing.
func (us *uploads) write(u *upload, offset int, data string) (string, error) {
	us.mu.Lock()
	defer us.mu.Unlock()
	if u.inNode == nil || offset > len(u.data) {
		return "", errPartsLost
	}
	if fresh := data[min(len(u.data)-offset, len(data)):]; fresh != "" {
		if len(u.data)+len(fresh) > cap(u.data) { // memory follows what has really been sent
			u.data = append(make([]byte, 0, min(u.size, 32*(len(u.data)+len(fresh)))), u.data...)
		}
		u.data = append(u.data, fresh...)
	}
	us.touch(u)
	return wire.Freeze(u.data), nil
}

func (us *uploads) drop(key uploadKey) {
	us.mu.Lock()
	defer us.mu.Unlock()
	if u := us.all[key]; u != nil {
		us.remove(u)
	}
}

func (us *uploads) expire(now time.Time) {
	us.mu.Lock()
	defer us.mu.Unlock()
	for us.byAge.Len() > 0 && now.Sub(us.byAge.Front().Value.(*upload).touched) > uploadLife {
		us.remove(us.byAge.Front().Value.(*upload))
	}
}

func (us *uploads) remove(u *upload) {
	o, charge := u.owner, u.size+uploadOverhead
	delete(us.all, u.uploadKey)
	us.byAge.Remove(u.inNode)
	o.byAge.Remove(u.inOwner)
	us.bytes, o.bytes = us.bytes-charge, o.bytes-charge
	u.inNode, u.inOwner, u.data = nil, nil, nil
	o.account.Release(charge)
	us.closeIfIdle(u.subject)
}

func (us *uploads) closeIfIdle(subject string) {
	if o := us.owners[subject]; o.bytes == 0 {
		o.account.Close()
		delete(us.owners, subject)
	}
}

// fetch returns what another node has of an upload, or nothing if it has none or does not answer.
func (us *uploads) fetch(ctx context.Context, holder uint64, key uploadKey) string {
	nodes := us.cluster.Nodes()
	i := slices.IndexFunc(nodes, func(n cluster.NodeInfo) bool { return n.Live && nodeNumber(n.Address) == holder })
	if i < 0 {
		return ""
	}
	peers, address := us.cluster.Peers(), nodes[i].Address
	if peers.Down(address) { // which is probably why the device has left it
		peers.Hurry(address)
		return ""
	}
	ctx, cancel := context.WithTimeout(ctx, fetchTimeout)
	defer cancel()
	request := append(wire.AppendString(wire.AppendString(nil, key.subject), key.author), key.name[:]...)
	data, _ := peers.Call(ctx, address, fetchMethod, request)
	return wire.Freeze(data)
}

// serve answers fetch. It keeps its copy, since the device may never hear that another node has one.
func (us *uploads) serve(_ context.Context, request []byte) ([]byte, error) {
	r := wire.NewReader(wire.Freeze(request))
	key := uploadKey{subject: r.Text(), author: r.Text()}
	copy(key.name[:], r.Rest())
	us.mu.Lock()
	defer us.mu.Unlock()
	if u := us.all[key]; u != nil {
		return slices.Clip(u.data), nil
	}
	return nil, nil
}

// An arrival is how far one connection has got with an upload.
type arrival struct {
	*upload
	offset int
}

func (c *conn) uploadKey(name wire.Name) uploadKey {
	return uploadKey{c.subject.name, c.hello.Author, name}
}

// begin starts or continues an upload, and tells the device if more of it has arrived than it knows.
func (c *conn) begin(f *wire.Begin) error {
	if f.Size > wire.MaxDeviceMessageBytes {
		return malformed("a frame may take at most %d bytes", wire.MaxDeviceMessageBytes)
	}
	us := c.gateway.uploads
	u, held, err := us.open(c.uploadKey(f.Name), int(f.Size), c.subject.payer)
	if err != nil {
		return c.abandonUpload(err)
	}
	if f.Holder != 0 && f.Holder != us.node && held < u.size {
		fetched := us.fetch(c.ctx, f.Holder, u.uploadKey)
		_ = c.subject.account.Pace(c.ctx, budget.Query+budget.Edits(0, 0, len(fetched)))
		all, _ := us.write(u, 0, fetched[:min(len(fetched), u.size)]) // if this fails, so does the next
		held = len(all)
	}
	c.locked(func() {
		// On a brief connection no Pong may come, so this is also how the device learns which node has its parts.
		if c.arriving = (&arrival{u, int(f.Offset)}); held > int(f.Offset) || held == int(f.Offset) && c.out.IsBrief() {
			c.enqueueControl(&wire.Holding{Name: f.Name, Bytes: uint64(held)})
		}
	})
	return c.part("")
}

// part adds to the upload, and handles its push once this connection has reached the end.
func (c *conn) part(data string) error {
	a, us := c.arriving, c.gateway.uploads // only this goroutine changes the first
	if a == nil {
		return nil // the device has yet to hear that the upload was abandoned
	}
	if a.offset+len(data) > a.size {
		return malformed("a part goes past the end of its frame")
	}
	whole, err := us.write(a.upload, a.offset, data)
	if err != nil {
		return c.abandonUpload(err)
	}
	if a.offset += len(data); a.offset < a.size {
		return nil
	}
	defer c.endUpload()
	// A Begin of a few bytes can ask for all of a kept upload to be hashed again.
	done, err := c.subject.account.Turn(c.ctx, budget.Processors, budget.Frame(a.size))
	if err != nil {
		return err
	}
	defer done()
	frame, rest, _ := wire.NextDeviceFrame(whole)
	push, ok := frame.(*wire.Push)
	if !ok || rest != "" || !a.name.Fits(whole) {
		us.drop(a.uploadKey)
		return malformed("parts must make up one Push, and have the checksum in its name")
	}
	return c.push(push)
}

// abandonUpload puts a failure in the place of the push, so that it is answered in its turn.
func (c *conn) abandonUpload(why error) error {
	c.endUpload()
	return c.queuePush(&push{trouble: fmt.Errorf("%w: %w", errPartsLost, why)}, nil)
}

func (c *conn) endUpload() {
	c.mu.Lock()
	defer c.mu.Unlock()
	c.arriving = nil
}
