package cli

import (
	"cmp"
	"encoding/json"
	"errors"
	"fmt"
	"io"
	"maps"
	"os"
	"slices"
	"strings"

	"github.com/spf13/cobra"

	"github.com/shapeshift-sync/shapeshift/internal/edge/api/model"
	"github.com/shapeshift-sync/shapeshift/internal/ops/admin"
)

// listedSpaces is how many of the spaces with held edits are named.
const listedSpaces = 20

func newRulesCommand() *cobra.Command {
	r := new(remote)
	cmd := newGroup("rules", "Say who may write and hold what, and which values are valid",
		newRulesPublishCommand(r), newRulesStatusCommand(r), newRulesWhyCommand(r))
	r.bind(cmd)
	return cmd
}

func newRulesPublishCommand(r *remote) *cobra.Command {
	var (
		request    model.TryRules
		dryRun     bool
		claimsFile string
	)
	cmd := &cobra.Command{
		Use:   "publish FILE",
		Short: "Replace the rules with those in a file",
		Long: `Replace the rules with those in a file. They hold for edits of every version as soon as the command returns,
and the edits that the old rules could not judge are tried again.`,
		Example: `  shapeshift rules publish rules.yaml --dry-run --claims people.json
  shapeshift rules publish rules.yaml`,
		Args: cobra.ExactArgs(1),
		RunE: r.run(func(cmd *cobra.Command, client *admin.Client, args []string) error {
			source, err := os.ReadFile(args[0])
			if err != nil {
				return err
			}
			out := cmd.OutOrStdout()
			if request.File = (model.File{Name: args[0], Source: string(source)}); !dryRun {
				if claimsFile != "" || request.Space != "" || len(request.Admins) > 0 {
					return fmt.Errorf("--claims, --admins and --space go with --dry-run")
				}
				evolved, err := client.PublishRules(cmd.Context(), request.File)
				if err != nil {
					return err
				}
				return r.printOutcome(out, outcome{Evolved: evolved})
			}
			if err := loadClaims(claimsFile, &request); err != nil {
				return fmt.Errorf("--claims: %w", err)
			}
			trial, err := client.TryRules(cmd.Context(), request)
			if err != nil {
				return err
			}
			return r.print(out, trial, func() { printTrial(out, trial) })
		}),
	}
	flags := cmd.Flags()
	flags.BoolVar(&dryRun, "dry-run", false, "only say what the rules would have made of recent edits")
	flags.StringVar(&claimsFile, "claims", "", `for a dry run, a JSON `+"`file`"+` of each subject's claims: {"ana": {"role": "supervisor"}}`)
	flags.StringSliceVar(&request.Admins, "admins", nil, "for a dry run, the `subjects` that write with an admin's token")
	flags.StringVar(&request.Space, "space", "", "for a dry run, take edits from this space alone")
	return cmd
}

func loadClaims(path string, into *model.TryRules) error {
	if path == "" {
		return nil
	}
	data, err := os.ReadFile(path)
	if err != nil {
		return err
	}
	return json.Unmarshal(data, &into.Claims)
}

func printTrial(out io.Writer, trial model.Trial) {
	fmt.Fprintf(out, "Tried %d recent edits in %d spaces%s. Nothing was published.\n",
		trial.Edits, trial.Spaces, when(!trial.Complete, "; some shards did not answer in time"))
	if len(trial.Rules) == 0 {
		fmt.Fprintln(out, "The rules would have allowed them all.")
	}
	for _, rule := range trial.Rules {
		fmt.Fprintf(out, "\n%s: %d refused, %d held", cmp.Or(rule.Name, "any rule"), rule.Refused, rule.Held)
		if rule.Unknown > 0 {
			fmt.Fprintf(out, ", and %d that depend on a claim which the log does not record: give --claims", rule.Unknown)
		}
		fmt.Fprintln(out)
		for _, e := range rule.Examples {
			fmt.Fprintf(out, "  %s #%d  v%d  %s\n", e.Space, e.Position, e.Version, words(printable(e.Subject), printable(e.Reason)))
		}
	}
}

func newRulesStatusCommand(r *remote) *cobra.Command {
	var source bool
	cmd := &cobra.Command{
		Use:   "status",
		Short: "List the rules, those that no longer fit, and the edits that are held",
		Args:  cobra.NoArgs,
		RunE: r.run(func(cmd *cobra.Command, client *admin.Client, _ []string) error {
			rules, err := client.Rules(cmd.Context())
			if err != nil {
				return err
			}
			return r.print(cmd.OutOrStdout(), rules, func() {
				if source {
					fmt.Fprint(cmd.OutOrStdout(), rules.Source)
				} else {
					printRules(cmd.OutOrStdout(), rules)
				}
			})
		}),
	}
	cmd.Flags().BoolVar(&source, "source", false, "print the file that was published")
	return cmd
}

func printRules(out io.Writer, rules model.Rules) {
	if len(rules.Rules)+len(rules.Scopes) == 0 {
		fmt.Fprintln(out, "There are no rules.")
	} else {
		fmt.Fprintf(out, "The rules name the fields of version %d.\n", rules.Version)
	}
	for _, rule := range rules.Rules {
		fmt.Fprintf(out, "  %s, on %s of %s%s\n", rule.Name, strings.Join(rule.On, ", "), rule.Collection,
			when(rule.Misfit != "", ": DOES NOT FIT, since "+rule.Misfit))
	}
	if len(rules.Scopes) > 0 {
		fmt.Fprintf(out, "There are scopes for %s.\n", strings.Join(rules.Scopes, ", "))
	}
	for _, note := range rules.ScopeNotes {
		fmt.Fprintf(out, "  %s\n", note)
	}
	for i, space := range slices.Sorted(maps.Keys(rules.Held)) {
		if i == listedSpaces {
			fmt.Fprintf(out, "%d more spaces hold edits.\n", len(rules.Held)-i)
			break
		}
		fmt.Fprintf(out, "Held in %s: %d\n", space, rules.Held[space])
	}
	if !rules.Complete {
		fmt.Fprintln(out, "More edits may be held than were counted.")
	} else if len(rules.Held) == 0 {
		fmt.Fprintln(out, "No edit is held.")
	}
}

func newRulesWhyCommand(r *remote) *cobra.Command {
	var claims string
	var version uint32
	cmd := &cobra.Command{
		Use:     "why SPACE COLLECTION ID",
		Short:   "Say why a user has or lacks a record",
		Example: `  shapeshift rules why north:depot jobs job-7 --claims '{"sub": "ana", "crews": ["12"]}'`,
		Args:    cobra.ExactArgs(3),
		RunE: r.run(func(cmd *cobra.Command, client *admin.Client, args []string) error {
			if !json.Valid([]byte(claims)) {
				return errors.New(`--claims: give those of the user's token as JSON, such as '{"sub": "ana"}'`)
			}
			rules, err := client.Rules(cmd.Context())
			if err != nil {
				return err
			} else if len(rules.Scopes) == 0 {
				return errors.New("the rules have no scopes, so a token has all of a space or none of it")
			}
			why, err := client.Why(cmd.Context(), args[0], args[1], args[2], cmp.Or(version, rules.Version), model.AskWhy{Claims: []byte(claims)})
			if err != nil {
				return err
			}
			return r.print(cmd.OutOrStdout(), why, func() { printWhy(cmd.OutOrStdout(), why) })
		}),
	}
	cmd.Flags().StringVar(&claims, "claims", "", "the claims of the user's token, as `JSON`")
	cmd.Flags().Uint32Var(&version, "version", 0, "the version that names the collection; by default that of the rules")
	return cmd
}

func printWhy(out io.Writer, why model.Why) {
	switch {
	case why.Holds:
		fmt.Fprintln(out, "The user's devices hold the record.")
	case why.MayLookUp:
		fmt.Fprintln(out, "The user's devices lack the record, but can look it up online.")
	default:
		fmt.Fprintln(out, "The user may not read the record.")
	}
	for _, reason := range why.Reasons {
		fmt.Fprintf(out, "  %s\n", printable(reason))
	}
	if len(why.Hidden) > 0 {
		fmt.Fprintf(out, "Hidden from the user: %s\n", strings.Join(why.Hidden, ", "))
	}
}
