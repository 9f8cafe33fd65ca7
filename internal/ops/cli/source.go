package cli

import (
	"context"
	"errors"
	"fmt"
	"net"
	"net/http"
	"regexp"
	"strings"
	"time"

	"github.com/prometheus/client_golang/prometheus"
	"github.com/prometheus/client_golang/prometheus/promhttp"
	"github.com/spf13/cobra"

	"github.com/shapeshift-sync/shapeshift/internal/ops/admin"
	"github.com/shapeshift-sync/shapeshift/internal/ops/backup"
	"github.com/shapeshift-sync/shapeshift/internal/ops/source"
)

func newSourceCommand() *cobra.Command {
	var (
		r                     remote
		s                     source.Source
		zone, backups, listen string
	)
	cmd := &cobra.Command{
		Use:   "postgres --version N --from POSTGRES_URL --table TABLE=COLLECTION --space SPACE",
		Short: "Follow tables in PostgreSQL, and write some fields back to them, until stopped",
		Args:  cobra.NoArgs,
		RunE: r.run(func(cmd *cobra.Command, client *admin.Client, _ []string) (err error) {
			if s.Version == 0 || s.URL == "" || len(s.Tables) == 0 {
				return errors.New("give --version, --from and --table, as in --version 4 --from postgres://localhost/erp --table wo=work_orders")
			}
			if zone != "" {
				if s.Zone, err = time.LoadLocation(zone); err != nil {
					return fmt.Errorf("--time-zone: %w", err)
				}
			}
			report := &sourceReport{sinkReport: sinkReport{bar: progressBar{out: cmd.ErrOrStderr()}}, Metrics: source.NewMetrics()}
			defer report.bar.end()
			if s.Client, s.Observer = client, report; backups != "" {
				s.OldestBackup = func(ctx context.Context) (time.Time, error) { return oldestBackup(ctx, backups) }
			}
			if listen != "" {
				server, err := serveMetrics(listen, report.Metrics)
				if err != nil {
					return fmt.Errorf("--metrics: %w", err)
				}
				defer server.Close()
			}
			go paceCollector(cmd.Context())
			return s.Run(cmd.Context())
		}),
	}
	flags := cmd.Flags()
	flags.Uint32Var(&s.Version, "version", 0, "the version whose fields the columns fill")
	flags.StringVar(&s.URL, "from", "", "the database's `URL` (SHAPESHIFT_FROM); PGPASSWORD and its like work too")
	flags.Var((*sqlNames)(&s.Tables), "table", "`table=collection`, or table=collection.list, for each table to follow")
	flags.StringArrayVar(&s.Spaces, "space", nil, "the `space` of each row, such as 'north:{crew}'; or table=space for one table")
	flags.Var((*sqlNames)(&s.Columns), "column", "`table.column=field` where the names differ, or table.column= to leave one out")
	flags.Var((*sqlNames)(&s.WriteBack), "write-back", "the `columns` that take changes from the cluster, such as status or parts.qty")
	flags.StringVar(&zone, "time-zone", "", "the `zone` of times that name none, such as UTC or Europe/London")
	flags.StringVar(&backups, "backups", "", "the `location` of the oldest backup that you may restore, so that earlier changes can be forgotten")
	flags.StringVar(&listen, "metrics", "", "the `address` at which to serve /metrics, such as 127.0.0.1:7410")
	flags.StringVar(&s.Name, "name", source.DefaultName, "the name of the source's schema, publication and slot")
	flags.BoolVar(&s.CopyAgain, "copy-again", false, "accept the tables as they now are, after a TRUNCATE, a lost slot or a lost column")
	bindEnvironment(flags, "from")
	r.bind(cmd)
	return newGroup("source", "Make another database the system of record", cmd)
}

// sqlNames is a flag that takes a list, whose items keep the quotes that a name has in SQL.
type sqlNames []string

var sqlItem = regexp.MustCompile(`(?:"[^"]*"|[^,])+`)

func (n *sqlNames) Set(list string) error {
	*n = append(*n, sqlItem.FindAllString(list, -1)...)
	return nil
}

func (n *sqlNames) String() string { return strings.Join(*n, ",") }

func (*sqlNames) Type() string { return "strings" }

// oldestBackup returns when a backup began, or the first restore point of a continuous one.
func oldestBackup(ctx context.Context, location string) (time.Time, error) {
	if !backup.IsArchive(location) {
		b, err := backup.Open(location)
		if err != nil {
			return time.Time{}, err
		}
		return b.Began, nil
	}
	archive, err := backup.OpenArchive(location)
	if err != nil {
		return time.Time{}, err
	}
	var unread error
	points, err := archive.Points(ctx, func(err error) { unread = err })
	if err = errors.Join(err, unread); err != nil || len(points) == 0 {
		return time.Time{}, err
	}
	return points[0].Began, nil
}

func serveMetrics(address string, metrics prometheus.Gatherer) (*http.Server, error) {
	listener, err := net.Listen("tcp", address)
	if err != nil {
		return nil, err
	}
	routes := http.NewServeMux()
	routes.Handle("GET /metrics", promhttp.HandlerFor(metrics, promhttp.HandlerOpts{}))
	server := &http.Server{Handler: routes, ReadHeaderTimeout: time.Minute}
	go func() { _ = server.Serve(listener) }() // it ends when it is closed
	return server, nil
}

// A sourceReport tells what a source is doing.
type sourceReport struct {
	sinkReport
	*source.Metrics
}

func (r *sourceReport) Say(message string) { r.say("%s", message) }

func (r *sourceReport) Trouble(err error) { r.trouble(err) }

func (r *sourceReport) Copied(rows, total uint64) {
	r.bar.show(float64(rows)/float64(max(total, 1)), rows)
}
