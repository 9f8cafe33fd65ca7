package cli

import (
	"cmp"
	"errors"
	"fmt"
	"maps"
	"os"
	"regexp"
	"slices"
	"strings"

	"github.com/spf13/cobra"
	"github.com/spf13/pflag"

	"github.com/shapeshift-sync/shapeshift/model/schema/migration"
)

const variablePrefix = "SHAPESHIFT_"

// variableKey is the annotation that names a flag's environment variable.
const variableKey = "variable"

// bindEnvironment lets each named flag be given as a variable too: --peer-listen as
// SHAPESHIFT_PEER_LISTEN. The flag wins.
func bindEnvironment(flags *pflag.FlagSet, names ...string) {
	for _, name := range names {
		variable := variablePrefix + strings.ToUpper(strings.ReplaceAll(name, "-", "_"))
		flags.Lookup(name).Annotations = map[string][]string{variableKey: {variable}}
	}
}

func readEnvironment(flags *pflag.FlagSet) (err error) {
	flags.VisitAll(func(flag *pflag.Flag) {
		for _, variable := range flag.Annotations[variableKey] {
			if text := os.Getenv(variable); text != "" && !flag.Changed {
				if setErr := flags.Set(flag.Name, text); setErr != nil {
					err = errors.Join(err, fmt.Errorf("%s: %w", variable, setErr))
				}
			}
		}
	})
	return err
}

// serviceLink matches what Kubernetes sets in every pod for a Service such as shapeshift or shapeshift-files.
var serviceLink = regexp.MustCompile(`^\w+_(SERVICE_HOST=|SERVICE_PORT\w*=|PORT=\w+://|PORT_\d+_(TCP|UDP|SCTP)\w*=)`)

// checkVariables refuses a variable that was probably meant for a setting which has not been given. Apps, images and later
// releases have variables with the same prefix, so one that resembles no setting stops nothing.
func checkVariables(cmd *cobra.Command, environment []string) (err error) {
	flags, isNode := boundFlags(cmd), cmd.Name() == "serve"
	settings := slices.Sorted(maps.Keys(flags))
	for _, entry := range environment {
		variable, text, _ := strings.Cut(entry, "=")
		name, isOurs := strings.CutPrefix(variable, variablePrefix)
		if !isOurs || text == "" || serviceLink.MatchString(entry) || isSetting(cmd.Root(), name) {
			continue
		}
		// A shell may well have SHAPESHIFT_URL_STAGING, but the variables of a node are there for the node.
		meant := cmp.Or(migration.Nearest(name, settings), when(isNode, overlapping(name, settings)))
		if meant != "" && !flags[meant].Changed {
			err = errors.Join(err, fmt.Errorf("%s is not a setting: rename it %s, or unset it", variable, variablePrefix+meant))
		} else if isNode {
			fmt.Fprintf(cmd.ErrOrStderr(), "%s is not a setting, and has no effect\n", variable)
		}
	}
	return err
}

// overlapping returns the setting that a name adds to, as DATA_DIR does, or is the end of, as AUDIENCE is.
func overlapping(name string, settings []string) string {
	for _, setting := range slices.Backward(settings) {
		if strings.HasPrefix(name, setting) || strings.HasSuffix(setting, "_"+name) {
			return setting
		}
	}
	return ""
}

// boundFlags returns a command's flags by their variables, without the prefix.
func boundFlags(cmd *cobra.Command) map[string]*pflag.Flag {
	bound := map[string]*pflag.Flag{}
	for _, flags := range []*pflag.FlagSet{cmd.Flags(), cmd.PersistentFlags()} {
		flags.VisitAll(func(flag *pflag.Flag) {
			for _, variable := range flag.Annotations[variableKey] {
				bound[strings.TrimPrefix(variable, variablePrefix)] = flag
			}
		})
	}
	return bound
}

// isSetting reports whether a command, or any below it, reads a variable.
func isSetting(cmd *cobra.Command, name string) bool {
	return boundFlags(cmd)[name] != nil || slices.ContainsFunc(cmd.Commands(), func(below *cobra.Command) bool { return isSetting(below, name) })
}
