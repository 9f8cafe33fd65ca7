package client_test

import (
	"context"
	"encoding/json"
	"errors"
	"flag"
	"fmt"
	"math"
	"math/rand/v2"
	"net"
	"net/http"
	neturl "net/url"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"sync"
	"testing"

	"github.com/shapeshift-sync/shapeshift/client"
	"github.com/shapeshift-sync/shapeshift/client/session"
	"github.com/shapeshift-sync/shapeshift/internal/must"
	"github.com/shapeshift-sync/shapeshift/internal/node"
	"github.com/shapeshift-sync/shapeshift/internal/node/nodetest"
	"github.com/shapeshift-sync/shapeshift/internal/ops/admin"
	"github.com/shapeshift-sync/shapeshift/model/schema/migration"
)

var (
	roamingSeed  = flag.Uint64("roaming-seed", 1, "the seed of TestDevicesOnBadLinksAgreeWithTheServer")
	roamingSteps = flag.Int("roaming-steps", 500, "how many steps it takes")
)

var roamingMigrations = []string{
	"{create: jobs, fields: {address: string, notes: string, hours: {type: number, merge: sum}}}",
	`{split: jobs.address, into: [street, city], separator: ", ", rest: street}, {convert: jobs, from: [hours],
	to: {minutes: {type: number, merge: sum}}, up: {minutes: hours * 60.0}, down: {hours: minutes / 60.0}}`,
}

// A shortConn breaks once it has brought so many bytes.
type shortConn struct {
	net.Conn
	left int
}

func (c *shortConn) Read(b []byte) (int, error) {
	if c.left == 0 {
		c.Close()
	}
	n, err := c.Conn.Read(b[:min(len(b), max(c.left, 1))])
	c.left -= n
	return n, err
}

// A roamer is a device whose connections never last long. It adds to three digits of its own in each job's sum.
type roamer struct {
	*client.Client
	storage client.Storage
	version uint32
	unit    float64
	added   map[string]int
}

func hoursOf(job fields) float64 {
	if minutes, ok := job["minutes"].(float64); ok {
		return math.Round(minutes / 60)
	}
	return math.Round(job["hours"].(float64))
}

// find returns a job and its space, and fails unless the job has each of the device's own additions once.
func (r *roamer) find(t *testing.T, spaces []string, id string) (fields, *client.Space) {
	for _, name := range spaces {
		if job, _ := r.Space(name).Get("jobs", id); job != nil {
			if own := int(hoursOf(job)/r.unit) % 1000; own != r.added[id] {
				t.Fatalf("%s shows %d of the device's %d additions to %s", name, own, r.added[id], id)
			}
			return job, r.Space(name)
		}
	}
	return nil, nil
}

// Devices on two versions edit records that move, while feeds are held back and the log is trimmed. None ever shows an addition of its
// own twice. At the end each has drained on the same bad link, and has the conflicts that the server lists and a fresh download gives.
func TestDevicesOnBadLinksAgreeWithTheServer(t *testing.T) {
	t.Parallel()
	dir, ctx, random := t.TempDir(), t.Context(), rand.New(rand.NewPCG(*roamingSeed, 0))
	for i, steps := range roamingMigrations {
		must.Do(t, os.WriteFile(filepath.Join(dir, fmt.Sprint(i+1, ".yaml")), fmt.Appendf(nil, "{version: %d, steps: [%s]}", i+1, steps), 0o600))
	}
	url := nodetest.Start(t, 1, func(config *node.Config) {
		config.Cluster.Shards, config.Migrations, config.LogBytes = 2, must.Get(migration.Load(dir)), 32<<10
	})[0].URL
	catalog := must.Get(migration.Catalog(dir))
	ids, spaces := []string{"a", "b", "c"}, []string{"north:crew", "south:crew", "east:crew"}
	var mu sync.Mutex
	lives := rand.New(rand.NewPCG(*roamingSeed, 1))
	dial := func(ctx context.Context, network, address string) (net.Conn, error) {
		conn, err := new(net.Dialer).DialContext(ctx, network, address)
		mu.Lock()
		defer mu.Unlock()
		return &shortConn{conn, 1000 + lives.IntN(20_000)}, err
	}
	launch := func(r *roamer) {
		r.version = 1 + random.Uint32N(2)
		c := must.Get(client.Open(client.Config{Network: session.Network{URLs: []string{url}, Dial: dial},
			Bundle: catalog.Bundle(r.version), Storage: r.storage, Spaces: spaces}))
		t.Cleanup(func() { c.Close() })
		r.Client = c
	}
	var devices []*roamer
	for i := range 4 {
		devices = append(devices, &roamer{storage: client.NewMemory(), unit: math.Pow(1000, float64(i)), added: map[string]int{}})
		launch(devices[i])
	}
	syncAll := func() {
		for _, r := range slices.Concat(devices, devices) {
			r.Connect()
			must.Do(t, r.Sync(ctx))
		}
	}
	office := must.Get(client.Open(client.Config{Network: session.Network{URLs: []string{url}}, Bundle: catalog.Bundle(1), Storage: client.NewMemory()}))
	defer office.Close()
	operator, homes, heldBack := admin.New(url, ""), map[string]string{}, ""
	for _, id := range ids {
		homes[id] = spaces[0]
		must.Get(office.Space(spaces[0]).Create("jobs", id, fields{"address": "1 Elm, York", "hours": 0}))
	}
	must.Do(t, office.Sync(ctx))
	syncAll()

	for step := range *roamingSteps {
		r, action, id, n := devices[random.IntN(4)], random.IntN(16), ids[random.IntN(3)], random.IntN(1000)
		for _, each := range devices {
			each.find(t, spaces, id)
		}
		job, s := r.find(t, spaces, id)
		part, space := fmt.Sprint("Part ", step), spaces[n%3]
		switch {
		case action == 0:
			r.Disconnect()
		case action < 4:
			r.Connect()
		case action == 4 && n%4 == 0:
			must.Do(t, r.Close())
			launch(r)
		case action == 5 && heldBack == "":
			heldBack = space
			must.Get(operator.Quarantine(ctx, heldBack, true))
		case action == 5:
			must.Get(operator.Quarantine(ctx, heldBack, false))
			heldBack = ""
		case action == 6 && space != homes[id] && heldBack != space && heldBack != homes[id]:
			must.Do(t, office.Space(homes[id]).Move(ctx, "jobs", id, space))
			homes[id] = space
		case job == nil:
		case action < 11 && n%2 == 0:
			r.assign(t, spaces, id)
		case action < 11:
			field, by := map[uint32]string{1: "hours", 2: "minutes"}[r.version], map[uint32]float64{1: r.unit, 2: 60 * r.unit}[r.version]
			must.Get(s.Increment("jobs", id, field, by))
			r.added[id]++
		case action < 15 && r.version == 1:
			must.Get(s.Update("jobs", id, fields{"address": part + ", " + []string{"York", part}[n%2]}))
		case action < 15:
			must.Get(s.Update("jobs", id, fields{[]string{"street", "city"}[n%2]: part}))
		default:
			var notes strings.Builder
			for range 60 {
				fmt.Fprintf(&notes, "%x", random.Uint64())
			}
			must.Get(s.Update("jobs", id, fields{"notes": notes.String()}))
		}
		if n%16 == 0 && heldBack == "" && r.Status().State != session.Offline { // so that the devices get on, however busy the machine is
			must.Do(t, r.Sync(ctx))
		}
	}
	if heldBack != "" {
		must.Get(operator.Quarantine(ctx, heldBack, false))
	}

	syncAll()
	for _, r := range devices {
		r.checkConflicts(t, url, spaces)
		state := func() (lines []string) {
			for _, id := range ids {
				job, _ := r.find(t, spaces, id)
				lines = append(lines, fmt.Sprintln(job))
				for _, other := range devices {
					if got := int(hoursOf(job)/other.unit) % 1000; got != other.added[id] {
						t.Errorf("%s has %d of a device's %d additions", id, got, other.added[id])
					}
				}
			}
			for _, c := range r.Conflicts() {
				lines = append(lines, fmt.Sprintf("%s: %.20v lost to %.20v\n", c.ID, c.Lost.Value, c.Won.Value))
			}
			slices.Sort(lines)
			return lines
		}
		followed := state()
		r.Disconnect()
		for _, space := range spaces {
			must.Do(t, errors.Join(r.Leave(space), r.Follow(space)))
		}
		r.Connect()
		must.Do(t, r.Sync(ctx))
		if downloaded := state(); !slices.Equal(followed, downloaded) || len(r.Rejected()) > 0 {
			t.Errorf("a device has %d rejected edits, and showed\n%v\nwhere a download has\n%v", len(r.Rejected()), followed, downloaded)
		}
	}
}

// assign works offline, so that nothing changes the sum between reading it and writing it.
func (r *roamer) assign(t *testing.T, spaces []string, id string) {
	if r.Status().State != session.Offline {
		r.Disconnect()
		defer r.Connect()
	}
	if job, s := r.find(t, spaces, id); job != nil {
		hours := hoursOf(job) + r.unit
		must.Get(s.Update("jobs", id, map[uint32]fields{1: {"hours": hours}, 2: {"minutes": 60 * hours}}[r.version]))
		r.added[id]++
	}
}

func allConflicts(url, space string, version uint32) (all []listedConflict) {
	for after := new(string); after != nil; {
		var page struct {
			Conflicts []listedConflict
			Next      *string
		}
		answer := must.Get(http.Get(fmt.Sprintf("%s/v1/spaces/%s/conflicts?version=%d&after=%s", url, space, version, neturl.QueryEscape(*after))))
		must.Get(0, errors.Join(json.NewDecoder(answer.Body).Decode(&page), answer.Body.Close()))
		all, after = append(all, page.Conflicts...), page.Next
	}
	return all
}

type listedConflict struct {
	ID        string
	Lost, Won struct {
		Author string
		Value  any
	}
}

// checkConflicts fails unless the device has just the conflicts that the server lists for it.
func (r *roamer) checkConflicts(t *testing.T, url string, spaces []string) {
	const line = "%s: %.20v lost to %.20v\n"
	var shown, listed []string
	for _, c := range r.Conflicts() {
		shown = append(shown, fmt.Sprintf(line, c.ID, c.Lost.Value, c.Won.Value))
	}
	for _, space := range spaces {
		for _, c := range allConflicts(url, space, r.version) {
			if c.Lost.Author == r.Author() || c.Won.Author == r.Author() {
				listed = append(listed, fmt.Sprintf(line, c.ID, c.Lost.Value, c.Won.Value))
			}
		}
	}
	slices.Sort(shown)
	if slices.Sort(listed); !slices.Equal(shown, listed) {
		t.Errorf("a device shows\n%v\nwhere the server lists\n%v", shown, listed)
	}
}
