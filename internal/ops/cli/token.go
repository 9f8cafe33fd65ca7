package cli

import (
	"encoding/json"
	"errors"
	"fmt"
	"io/fs"
	"strings"
	"time"

	"github.com/spf13/cobra"

	"github.com/shapeshift-sync/shapeshift/internal/edge/auth"
	"github.com/shapeshift-sync/shapeshift/internal/ops/admin"
)

const defaultKeyFile = "shapeshift.key"

func newTokenCommand() *cobra.Command {
	var (
		keyFile string
		claims  auth.Claims
		life    time.Duration
		extra   []string
	)
	cmd := &cobra.Command{
		Use:   "token",
		Short: "Sign a token for a device or an operator",
		Example: `  shapeshift token keygen
  shapeshift token --subject ops --admin
  shapeshift token --subject ana --write north:crew-12 --read 'north:*'
  shapeshift token --subject sue --write 'north:*' --claim role=supervisor`,
		Args: cobra.NoArgs,
		RunE: func(cmd *cobra.Command, _ []string) error {
			if life <= 0 {
				return errors.New("--ttl must be positive")
			}
			claims.Extra = map[string]any{}
			for _, claim := range extra {
				name, text, ok := strings.Cut(claim, "=")
				if !ok {
					return fmt.Errorf("--claim %s: write NAME=VALUE", claim)
				}
				var v any = text
				_ = json.Unmarshal([]byte(text), &v) // what is not JSON stays text
				claims.Extra[name] = v
			}
			claims.Expires = time.Now().Add(life)
			token, err := signToken(keyFile, claims)
			if err != nil {
				return err
			}
			_, err = fmt.Fprintln(cmd.OutOrStdout(), token)
			return err
		},
	}
	flags := cmd.Flags()
	flags.StringVar(&keyFile, "key", defaultKeyFile, "the private key's `file`")
	flags.StringVar(&claims.Subject, "subject", "", "the user or service that the token is for")
	flags.StringSliceVar(&claims.Read, "read", nil, "`spaces` that it may read; * matches any text")
	flags.StringSliceVar(&claims.Write, "write", nil, "`spaces` that it may read and write")
	flags.StringSliceVar(&claims.ReadPart, "read-part", nil, "`spaces` in which it may read only what the scopes give it")
	flags.StringSliceVar(&claims.WritePart, "write-part", nil, "`spaces` in which it may read that much, and write")
	flags.BoolVar(&claims.Admin, "admin", false, "allow everything")
	flags.BoolVar(&claims.Metrics, "metrics", false, "allow /metrics")
	flags.BoolVar(&claims.Check, "check", false, "allow migrate check, whose report then shows no real value")
	flags.StringArrayVar(&extra, "claim", nil, "a further claim for the rules, as `NAME=VALUE`; the value is JSON, or else text")
	flags.DurationVar(&life, "ttl", 24*time.Hour, "how long it lasts")
	flags.StringVar(&claims.Issuer, "issuer", "", "its iss claim")
	flags.StringVar(&claims.Audience, "audience", "", "its aud claim")
	cmd.AddCommand(newKeygenCommand(), newRevokeCommand())
	return cmd
}

func signToken(keyFile string, claims auth.Claims) (string, error) {
	switch {
	case claims.Subject == "":
		return "", errors.New("--subject is missing: name the user or service that the token is for")
	case !claims.Admin && !claims.Metrics && !claims.Check && len(claims.Read)+len(claims.Write)+len(claims.ReadPart)+len(claims.WritePart) == 0:
		return "", errors.New("the token would allow nothing: give --read, --write, --metrics, --check or --admin")
	}
	signer, err := auth.NewSigner(keyFile)
	if errors.Is(err, fs.ErrNotExist) {
		return "", fmt.Errorf("--key: %w; make a key with `shapeshift token keygen`", err)
	} else if err != nil {
		return "", fmt.Errorf("--key: %w", err)
	}
	return signer.Sign(claims)
}

func newKeygenCommand() *cobra.Command {
	return &cobra.Command{
		Use:   "keygen [FILE]",
		Short: "Make a signing key, " + defaultKeyFile + " by default, and its public half",
		Args:  cobra.MaximumNArgs(1),
		RunE: func(cmd *cobra.Command, args []string) error {
			path := append(args, defaultKeyFile)[0]
			if err := auth.GenerateKey(path); err != nil {
				return err
			}
			fmt.Fprintf(cmd.OutOrStdout(),
				"Wrote %s, which signs tokens. Keep it secret.\nStart nodes with --auth-key %s.pub\n",
				path, path)
			return nil
		},
	}
}

func newRevokeCommand() *cobra.Command {
	var r remote
	cmd := &cobra.Command{
		Use:   "revoke SUBJECT",
		Short: "Take back every token that a subject has been given so far",
		Long: `Take back every token that a subject has been given so far. Within 5 seconds every node refuses them, and
has closed the connections that use them. A token that is issued afterwards works, so first make sure that
your identity service will not give the lost device a new one.`,
		Args: cobra.ExactArgs(1),
		RunE: r.run(func(cmd *cobra.Command, client *admin.Client, args []string) error {
			done, err := client.Revoke(cmd.Context(), args[0])
			if err != nil {
				return err
			}
			return r.print(cmd.OutOrStdout(), done, func() {
				fmt.Fprintf(cmd.OutOrStdout(), "The tokens issued to %s through %s are revoked.\n",
					done.Subject, done.IssuedThrough.Format(time.RFC3339))
			})
		}),
	}
	r.bind(cmd)
	return cmd
}
