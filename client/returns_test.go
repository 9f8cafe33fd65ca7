package client_test

import (
	"context"
	"errors"
	"fmt"
	"math/rand/v2"
	"os"
	"path/filepath"
	"testing"
	"time"

	"github.com/shapeshift-sync/shapeshift/client"
	"github.com/shapeshift-sync/shapeshift/client/session"
	"github.com/shapeshift-sync/shapeshift/internal/edge/api/model"
	"github.com/shapeshift-sync/shapeshift/internal/edge/auth"
	"github.com/shapeshift-sync/shapeshift/internal/must"
	"github.com/shapeshift-sync/shapeshift/internal/node"
	"github.com/shapeshift-sync/shapeshift/internal/node/nodetest"
	"github.com/shapeshift-sync/shapeshift/internal/ops/admin"
	"github.com/shapeshift-sync/shapeshift/lab/link"
	"github.com/shapeshift-sync/shapeshift/model/schema/migration"
	"github.com/shapeshift-sync/shapeshift/model/wire"
)

// goodLink is that of most devices of the national fleet.
var goodLink = link.Link{KbitDown: 20_000, KbitUp: 5000, RoundTrip: 60 * time.Millisecond, SlowStart: true}

// A comeback is one tablet's absence from a node of its own, and its return over the good link.
type comeback struct {
	*testing.B
	config   client.Config
	operator *admin.Client
	signer   *auth.Signer
	token    string
	tablet   *client.Client
	file     string // the tablet's
	storage  *client.File
	jobs     int
	began    time.Time // of the timed part
}

const homeSpace = "north:crew"

// BenchmarkReturn times shapes of a return on the Go client, as lab/bench/returns does on the SDK. TRACE=1 logs each frame.
func BenchmarkReturn(b *testing.B) {
	for _, edits := range []int{0, 20, 600, 2000, 20_000} {
		run := func(name string, away func(*comeback)) {
			b.Run(fmt.Sprintf("%s/%d", name, edits), func(b *testing.B) {
				b.StopTimer()
				for range b.N {
					c := newComeback(b, max(edits/10, 20))
					away(c)
					c.comeBack()
					c.quit()
				}
				b.ReportMetric(float64(b.Elapsed())/float64(b.N)/float64(goodLink.RoundTrip), "round-trips")
			})
		}
		run("plain", func(c *comeback) { c.edit(c.tablet, edits, "status") })
		if edits < 600 {
			continue
		}
		run("missed-twice-as-many", func(c *comeback) {
			c.edit(c.tablet, edits, "status")
			colleague := c.open(c.direct())
			c.edit(colleague, 2*edits, "title")
			c.sync(colleague)
		})
		run("moved-all", func(c *comeback) {
			c.edit(c.tablet, edits, "status")
			for i := range c.jobs {
				must.Get(c.operator.Move(c.Context(), homeSpace, "jobs", fmt.Sprint("j", i), 1, "north:other"))
			}
		})
		run("rejected-all", func(c *comeback) {
			rules := "{version: 1, rules: [{name: no, collection: jobs, on: update, allow: 'false'}]}"
			must.Get(c.operator.PublishRules(c.Context(), model.File{Name: "rules.yaml", Source: rules}))
			c.edit(c.tablet, edits, "status")
		})
		run("access-restored", func(c *comeback) {
			c.edit(c.tablet, edits, "status")
			right := c.token
			c.token = c.sign(auth.Grant{Subject: "ana", Read: []string{"*"}})
			c.sync(c.tablet)
			c.token = right
		})
		for _, second := range []string{"north:billing", "south:billing"} {
			for _, every := range []int{2, 10} {
				run(fmt.Sprintf("one-in-%d-to-%s", every, second), func(c *comeback) { c.editTwoSpaces(edits, every, second) })
			}
		}
		run("relaunches", func(c *comeback) {
			for range 200 {
				c.edit(c.tablet, edits/200, "status")
				c.relaunch()
			}
		})
		run("unfollowed", func(c *comeback) {
			for i := range edits {
				must.Get(c.tablet.Space("north:billing").Create("jobs", fmt.Sprint("b", i), fields{"title": "Invoice"}))
			}
		})
	}
}

func newComeback(b *testing.B, jobs int) *comeback {
	key, dir := filepath.Join(b.TempDir(), "key"), b.TempDir()
	must.Get(0, auth.GenerateKey(key))
	must.Do(b, os.WriteFile(filepath.Join(dir, "1.yaml"), []byte("{version: 1, steps: [{create: jobs, fields: {title: string, status: string}}]}"), 0o600))
	url := nodetest.Start(b, 1, func(config *node.Config) {
		config.Migrations, config.Verifier = must.Get(migration.Load(dir)), must.Get(auth.NewVerifier(auth.Config{KeyFile: key + ".pub"}))
	})[0].URL
	c := &comeback{B: b, signer: must.Get(auth.NewSigner(key)), jobs: jobs}
	c.operator, c.token = admin.New(url, c.sign(auth.Grant{Subject: "office", Admin: true})), c.sign(auth.Grant{Subject: "ana", Write: []string{"*"}})
	c.config = client.Config{
		Network: session.Network{URLs: []string{url}, Dial: goodLink.Dialer(), Token: func(context.Context) (string, error) { return c.token, nil }},
		Bundle:  must.Get(migration.Catalog(dir)).Bundle(1), Spaces: []string{homeSpace}, Offline: true,
	}
	office := c.open(c.direct())
	for i := range jobs {
		must.Get(office.Space(homeSpace).Create("jobs", fmt.Sprint("j", i), fields{"title": "Pump"}))
	}
	c.sync(office)
	c.file = filepath.Join(b.TempDir(), "tablet")
	c.tablet = c.open(c.onDisk())
	return c
}

func (c *comeback) onDisk() client.Config {
	config := c.config
	c.storage = must.Get(client.OpenFile(c.file))
	config.Storage, config.Network.Trace = c.storage, c.trace
	return config
}

func (c *comeback) quit() { must.Do(c, errors.Join(c.tablet.Close(), c.storage.Close())) }

func (c *comeback) relaunch() {
	c.quit()
	c.tablet = must.Get(client.Open(c.onDisk()))
}

func (c *comeback) sign(grant auth.Grant) string {
	grant.Expires = time.Now().Add(time.Hour)
	return must.Get(c.signer.Sign(auth.Claims{Grant: grant}))
}

// direct describes a device in memory, on a perfect link.
func (c *comeback) direct() client.Config {
	config := c.config
	config.Storage, config.Network.Dial = client.NewMemory(), nil
	return config
}

// open returns a device that has synced, and has gone offline.
func (c *comeback) open(config client.Config) *client.Client {
	device := must.Get(client.Open(config))
	c.Cleanup(func() { device.Close() })
	c.sync(device)
	return device
}

func (c *comeback) sync(device *client.Client) {
	device.Connect()
	must.Do(c, device.Sync(c.Context()))
	device.Disconnect()
}

// edit writes texts that pack to about 30 bytes, as the fleet's edits do.
func (c *comeback) edit(device *client.Client, count int, field string) {
	for range count {
		must.Get(device.Space(homeSpace).Update("jobs", fmt.Sprint("j", rand.N(c.jobs)), fields{field: fmt.Sprintf("step %x", rand.Uint64())}))
	}
}

// editTwoSpaces makes one in every few edits in a second space, which the tablet follows too.
func (c *comeback) editTwoSpaces(count, every int, second string) {
	must.Do(c, c.tablet.Follow(second))
	must.Get(c.tablet.Space(second).Create("jobs", "invoice", fields{"title": "Invoice"}))
	c.sync(c.tablet)
	for range count / every {
		c.edit(c.tablet, every-1, "status")
		must.Get(c.tablet.Space(second).Update("jobs", "invoice", fields{"status": fmt.Sprintf("step %x", rand.Uint64())}))
	}
}

func (c *comeback) comeBack() {
	c.began = time.Now()
	c.StartTimer()
	c.tablet.Connect()
	must.Do(c, c.tablet.Sync(c.Context()))
	c.StopTimer()
	if pending := c.tablet.Pending(); len(pending) > 0 {
		c.Fatalf("%d edits are pending", len(pending))
	}
}

func (c *comeback) trace(sent bool, f wire.Frame) {
	if !c.began.IsZero() && os.Getenv("TRACE") != "" {
		fmt.Printf("%4d ms  sent: %-5v %T of %d bytes\n", time.Since(c.began).Milliseconds(), sent, f, len(wire.AppendFrame(nil, f)))
	}
}
