package main

import (
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"io"
	"time"
)

type device struct {
	config config
	client *goClient
	file   io.Closer
}

// An editReport is the Edit or the Rejection of ../devices/device.ts.
type editReport struct {
	Key       string `json:"key"`
	Ops       string `json:"ops"`
	Code      any    `json:"code,omitempty"`
	Reason    string `json:"reason,omitempty"`
	Reapplied bool   `json:"reapplied,omitempty"`
}

func (d *device) obey(c command) (any, error) {
	switch c.Do {
	case "open":
		return nil, d.open(c)
	case "read":
		return d.read(c), nil
	case "view":
		return d.view(c)
	case "connect":
		d.client.Connect()
		return nil, nil
	case "disconnect":
		d.client.Disconnect()
		return nil, nil
	case "catch-up": // Unlike sync, it leaves reconnecting to the client, and stays connected.
		d.client.Connect()
		return nil, d.client.Sync(context.Background())
	case "save":
		return queued(d.client.Space(c.Space).Edit(c.Ops...))
	case "move":
		return queued(d.client.Space(c.Space).QueueMove(c.Ops[0].Collection, c.Ops[0].ID, c.To, c.Ops[0].Set))
	case "sync":
		return nil, d.sync()
	case "rejected":
		return d.rejected()
	case "retry", "dismiss":
		for _, e := range d.client.Rejected() {
			if keyOf(e) == c.Key && c.Do == "retry" {
				return queued(d.client.Retry(e))
			} else if keyOf(e) == c.Key {
				return nil, d.client.Dismiss(e)
			}
		}
		return nil, nil
	case "conflicts":
		all := []any{}
		for _, conflict := range d.client.Conflicts() {
			all = append(all, conflict)
		}
		return all, nil
	case "dismiss-conflict":
		return nil, d.client.DismissConflict(d.client.Conflicts()[c.Index])
	case "close":
		return nil, d.client.Close()
	}
	return nil, fmt.Errorf("there is no command %q", c.Do)
}

func (d *device) open(c command) error {
	if d.client != nil {
		if err := d.client.Close(); err != nil {
			return err
		}
	}
	if err := d.useFile(c.File); err != nil {
		return err
	}
	catalog, err := loadCatalog(c.Migrations)
	if err != nil {
		return err
	}
	d.config.Bundle, d.config.Spaces, d.config.Network.URLs, d.config.User = catalog.Bundle(c.Version), c.Spaces, c.URLs, c.As
	d.config.Network.Token = func(context.Context) (string, error) { return c.Token, nil }
	if d.client, err = openClient(d.config); err == nil {
		clients.Store(c.User, d.client)
	}
	return err
}

// useFile opens the storage afresh, if it is in a file.
func (d *device) useFile(path string) error {
	if path == "" {
		return nil
	}
	if d.file != nil {
		if err := d.file.Close(); err != nil {
			return err
		}
	}
	file, err := openFile(path)
	if err == nil {
		d.file, d.config.Storage = file, file
	}
	return err
}

// records are listed by space and collection.
type records map[string]map[string][]map[string]any

// A view is all that a device shows at one moment.
type view struct {
	Records  records      `json:"records"`
	Pending  []editReport `json:"pending"`
	Rejected []editReport `json:"rejected"`
}

// view reads the spaces and the queues. It returns nil if they keep changing meanwhile.
func (d *device) view(c command) (*view, error) {
	for range 5 {
		changed := d.client.Changed()
		rejected, err := d.rejected()
		if err != nil {
			return nil, err
		}
		v := &view{Pending: []editReport{}, Rejected: rejected}
		for _, e := range d.client.Pending() {
			v.Pending = append(v.Pending, report(e))
		}
		v.Records = d.read(c)
		select {
		case <-changed:
		default:
			return v, nil
		}
	}
	return nil, nil
}

func (d *device) read(c command) records {
	spaces := records{}
	for _, space := range c.Spaces {
		spaces[space] = map[string][]map[string]any{}
		for _, name := range c.Collections {
			spaces[space][name] = append([]map[string]any{}, d.client.Space(space).List(name)...)
		}
	}
	return spaces
}

// sync connects afresh whenever it has waited for a while, since the client's own delays grow to many seconds.
func (d *device) sync() error {
	for wait := time.Second; ; wait += time.Second {
		for _, e := range d.client.Aside() {
			if err := d.client.Resend(e); err != nil {
				return err
			}
		}
		ctx, cancel := context.WithTimeout(context.Background(), wait)
		d.client.Connect()
		err := d.client.Sync(ctx)
		d.client.Disconnect()
		cancel()
		if !errors.Is(err, context.DeadlineExceeded) && (err != nil || len(d.client.Aside()) == 0) {
			return err
		}
	}
}

func (d *device) rejected() ([]editReport, error) {
	all := []editReport{}
	for _, e := range d.client.Rejected() {
		verdict, err := e.Wait(context.Background())
		if err != nil {
			return nil, err
		}
		r := report(e)
		r.Code, r.Reason, r.Reapplied = verdict.Code, verdict.Reason, e.Reapplied()
		all = append(all, r)
	}
	return all, nil
}

// queued reports on the edit that a call has made, unless it wrote nothing.
func queued(e *edit, err error) (any, error) {
	if err != nil || len(e.Ops()) == 0 {
		return nil, err
	}
	return report(e), nil
}

func report(e *edit) editReport {
	ops, _ := json.Marshal(e.Ops()) // They came from JSON.
	return editReport{Key: keyOf(e), Ops: string(ops)}
}

func keyOf(e *edit) string {
	launch, seq := e.Number()
	return fmt.Sprint(e.Space, " ", launch, " ", seq)
}
