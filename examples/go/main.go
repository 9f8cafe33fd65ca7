// This is the program of docs/go.md. It works offline, and then syncs: go run ./examples/go URL FILE
package main

import (
	"context"
	"fmt"
	"io"
	"log"
	"os"
	"strings"
	"time"

	"github.com/shapeshift-sync/shapeshift/client"
	"github.com/shapeshift-sync/shapeshift/client/query"
	"github.com/shapeshift-sync/shapeshift/client/session"
	"github.com/shapeshift-sync/shapeshift/examples/go/jobs"
)

func main() {
	if len(os.Args) != 3 {
		log.Fatal("give the URL of a node, and the file in which to keep the device")
	}
	ctx, cancel := context.WithTimeout(context.Background(), 25*time.Second)
	defer cancel()
	run(ctx, os.Stdout, os.Args[1], os.Args[2])
}

// must keeps the example short. An app shows its errors.
func must[T any](v T, err error) T {
	if err != nil {
		panic(err)
	}
	return v
}

func run(ctx context.Context, out io.Writer, url, path string) {
	file := must(client.OpenFile(path))
	defer file.Close()
	device := must(client.Open(client.Config{
		Network: session.Network{URLs: []string{url}},
		Bundle:  jobs.Bundle(), Storage: file, Spaces: []string{"north:crew"}, Offline: true,
	}))
	defer device.Close()
	crew := device.Space("north:crew")

	must(crew.Create(jobs.Jobs, "pump-7", map[string]any{"title": "Pump 7", "parts": []any{map[string]any{"sku": "seal"}}}))
	open := query.Query{Where: query.Where{"status": "open"}, OrderBy: []string{"title"}, Limit: 50}
	live := must(crew.Watch(jobs.Jobs, open))
	defer live.Close()
	shown := must(live.Next(ctx)).Records[0]

	job := must(client.Decode[jobs.JobsRecord](shown))[0]
	job.Steps = append(job.Steps, jobs.JobsRecordSteps{What: "Drain"})
	job.Photo = new(must(device.AddFile(strings.NewReader("a photo"), "image/jpeg")))
	edit, _, err := crew.Save(jobs.Jobs, shown, must(client.Encode(job)))
	fmt.Fprintln(out, "ops:", len(must(edit, err).Ops()), "changed:", must(live.Next(ctx)).Changed)

	left := must(device.SyncOnce(ctx))
	fmt.Fprintln(out, "done:", left.Done, "edits left:", left.Edits, "files left:", left.Files)
}
