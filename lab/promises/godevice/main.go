// Godevice is one device of the promise check, with the Go client on a file. It reads one command
// from each line of its input and writes one answer, as clashes/device.mjs does for the TypeScript SDK.
package main

import (
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"io"
	"log"
	"os"
	"slices"
	"strings"

	"github.com/shapeshift-sync/shapeshift/client"
	"github.com/shapeshift-sync/shapeshift/client/session"
	"github.com/shapeshift-sync/shapeshift/model/lens"
	"github.com/shapeshift-sync/shapeshift/model/schema/migration"
)

type command struct {
	Do                      string
	Migrations, File, Token string
	Version                 uint32
	URLs, Spaces            []string
	Space, Prefix           string
	Collections             []string
	Ops                     []lens.NamedOp
}

type device struct {
	*client.Client
	file *client.File
}

func main() {
	var d device
	in, out := json.NewDecoder(os.Stdin), json.NewEncoder(os.Stdout)
	for {
		var c command
		if err := in.Decode(&c); errors.Is(err, io.EOF) {
			return
		} else if err != nil {
			log.Fatal(err)
		}
		answer, err := d.obey(c)
		reply := map[string]any{"answer": answer}
		if err != nil {
			reply = map[string]any{"error": err.Error()}
			if refusal, ok := errors.AsType[*lens.Error](err); ok {
				reply["code"] = refusal.Code
			}
		}
		if err := out.Encode(reply); err != nil {
			log.Fatal(err)
		}
	}
}

func (d *device) obey(c command) (answer any, err error) {
	switch c.Do {
	case "open":
		err = d.open(c)
	case "connect":
		d.Connect()
	case "disconnect":
		d.Disconnect()
	case "sync":
		d.Connect()
		err = d.Sync(context.Background())
	case "edit":
		_, err = d.Space(c.Space).Edit(c.Ops...)
	case "list":
		answer = d.list(c)
	case "view":
		answer = d.view(c)
	case "rejected":
		answer = d.rejected()
	case "conflicts":
		answer = d.Conflicts()
	default:
		err = fmt.Errorf("there is no command %q", c.Do)
	}
	return answer, err
}

func (d *device) open(c command) error {
	if d.Client != nil {
		if err := errors.Join(d.Close(), d.file.Close()); err != nil {
			return err
		}
	}
	catalog, err := migration.Catalog(c.Migrations)
	if err != nil {
		return err
	}
	if d.file, err = client.OpenFile(c.File); err != nil {
		return err
	}
	token := func(context.Context) (string, error) { return c.Token, nil }
	d.Client, err = client.Open(client.Config{
		Network: session.Network{URLs: c.URLs, Token: token},
		Bundle:  catalog.Bundle(c.Version),
		Storage: d.file,
		Spaces:  c.Spaces,
		Offline: true,
	})
	return err
}

// list returns the jobs whose ids have the prefix, and their children.
func (d *device) list(c command) map[string][]map[string]any {
	all := map[string][]map[string]any{}
	for _, name := range c.Collections {
		all[name] = slices.DeleteFunc(d.Space(c.Space).List(name), func(record map[string]any) bool {
			job, ok := record["job"].(string)
			if !ok {
				job, _ = record["id"].(string)
			}
			return !strings.HasPrefix(job, c.Prefix)
		})
	}
	return all
}

// A view is all that the device shows at one moment.
type view struct {
	Views    map[string]map[string][]map[string]any `json:"views"`
	Pending  [][]lens.NamedOp                       `json:"pending"`
	Rejected []map[string]any                       `json:"rejected"`
}

// view reads the spaces and the queues. It returns nil if they keep changing meanwhile.
func (d *device) view(c command) *view {
	for range 5 {
		changed := d.Changed()
		v := &view{Views: map[string]map[string][]map[string]any{}, Rejected: d.rejected()}
		for _, e := range d.Pending() {
			v.Pending = append(v.Pending, e.Ops())
		}
		for _, space := range c.Spaces {
			v.Views[space] = map[string][]map[string]any{}
			for _, name := range c.Collections {
				v.Views[space][name] = append([]map[string]any{}, d.Space(space).List(name)...)
			}
		}
		select {
		case <-changed:
		default:
			return v
		}
	}
	return nil
}

func (d *device) rejected() (all []map[string]any) {
	for _, e := range d.Rejected() {
		verdict, _ := e.Wait(context.Background()) // It has its verdict, so there is no wait to fail.
		all = append(all, map[string]any{"code": verdict.Code, "reason": verdict.Reason, "ops": e.Ops()})
	}
	return all
}
