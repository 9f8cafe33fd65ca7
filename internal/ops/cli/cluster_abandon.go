package cli

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"math"
	"strings"
	"time"

	"github.com/spf13/cobra"

	"github.com/shapeshift-sync/shapeshift/internal/edge/api/model"
	"github.com/shapeshift-sync/shapeshift/internal/ops/admin"
	"github.com/shapeshift-sync/shapeshift/internal/pause"
)

const (
	recoveryPoll = 250 * time.Millisecond
	// unansweredWait is how long the nodes may fail to say how a recovery stands, and recoveryWait how long it may take.
	unansweredWait, recoveryWait = 30 * time.Second, 30 * time.Minute

	erasuresUnknown = "Nothing says what was erased, so recent erasures may be undone: run `shapeshift erase again FILE` " +
		"with the latest list from `shapeshift erase list`, and repeat any later ones."
	tokensRevoked = "Nothing says which tokens were revoked, so every token but yours is now revoked."
)

func newClusterAbandonCommand(r *remote) *cobra.Command {
	cmd := &cobra.Command{
		Use:   "abandon [ADDRESS...]",
		Short: "Stop waiting for data that is gone for good; may lose acknowledged edits",
		Long: `Start the replicas that are waiting to hear from the nodes named, or for a quorum of disks that
have been emptied. Acknowledged edits that only those held are lost. Where a quorum of a shard's
nodes are gone, first start empty nodes at their addresses.

It begins a new epoch, so every device downloads its spaces again. A node that is named may come
back only with an empty data directory.

The cluster serves nobody until each shard has its spaces, the revocations are back, and the erasures
have been repeated. The command waits for that, or fails and says what the cluster needs.

Unless the cluster has a file store outside its data directories, nothing can say which tokens were
revoked or what was erased. Every token but yours is then revoked, and you must repeat the erasures.`,
	}
	accepted := cmd.Flags().Bool("accept-data-loss", false, "go on, although acknowledged edits may be lost")
	keepTokens := cmd.Flags().Bool("keep-tokens", false, "let tokens go on working, even if nothing says which were revoked")
	without := cmd.Flags().UintSlice("without-shard", nil, "let this `shard` begin again empty, if it has missed a restore or a split; may be repeated")
	cmd.PreRunE = func(*cobra.Command, []string) error {
		if !*accepted {
			return errors.New("edits that only the lost disks held will be gone. If any of those can " +
				"be brought back, do that instead; if not, run this again with --accept-data-loss")
		}
		return nil
	}
	membersCommand(r, func(client *admin.Client, ctx context.Context, addresses ...string) error {
		err := client.Abandon(ctx, model.Abandon{Members: model.Members{Addresses: addresses}, KeepTokens: *keepTokens, GuardScopes: true})
		if admin.Is(err, model.BadRequest) && strings.Contains(err.Error(), "guardScopes") {
			return errors.New("this node runs an earlier release, whose recovery could lose or show more than it must. Upgrade the nodes first")
		} else if err != nil {
			return err
		}
		return finishAbandon(cmd, client, *without, *keepTokens)
	}, cmd)
	cmd.Args = cobra.ArbitraryArgs
	return cmd
}

func finishAbandon(cmd *cobra.Command, client *admin.Client, without []uint, keepTokens bool) error {
	var shards []uint32
	for _, shard := range without {
		shards = append(shards, uint32(min(shard, math.MaxUint32)))
	}
	var recovery model.Recovery
	err := awaitLeaders(cmd, client)
	if err == nil {
		recovery, err = awaitRecovery(cmd, client, shards)
	}
	if admin.Is(err, model.NeedsAuth) {
		return fmt.Errorf("the recovery goes on, but your token is refused now. Either its revocation is back, or a note in the file store "+
			"is damaged, so that every token is revoked and an erasure may be undone. The nodes' logs say which: %w", err)
	} else if err != nil {
		return err
	}
	for _, line := range describeRecovery(recovery, keepTokens) {
		cmd.PrintErrln(line)
	}
	if recovery.Unerased != "" {
		return fmt.Errorf("the cluster serves, but these erasures are not in force. See to them, and the nodes will repeat them:\n%s", recovery.Unerased)
	}
	return nil
}

// awaitRecovery returns once the cluster serves, or needs its operator.
func awaitRecovery(cmd *cobra.Command, client *admin.Client, without []uint32) (model.Recovery, error) {
	began := time.Now()
	for answered, noticed := began, began; ; {
		r, err := client.Recover(cmd.Context(), without...)
		if err == nil {
			answered = time.Now()
		} else if !admin.Is(err, model.Unavailable) || time.Since(answered) > unansweredWait {
			return r, fmt.Errorf("the recovery has begun, but the cluster does not say how it stands: %w", err)
		}
		if len(r.Emptied) > 0 {
			cmd.PrintErrf("Gave up the spaces of %s. Only the edits that devices still have will return there.\n", shardList(r.Emptied))
		}
		if need := needOf(r); r.Open || need != nil {
			return r, need
		} else if time.Since(began) > recoveryWait || !pause.For(cmd.Context(), recoveryPoll) {
			return r, fmt.Errorf("stopped waiting; the cluster is closed, and waits for %s. The nodes' logs say why", cmp.Or(r.Waiting, "its nodes"))
		} else if time.Since(noticed) > waitingNotice && err == nil {
			noticed = time.Now()
			cmd.PrintErrf("Waiting for %s.\n", r.Waiting)
		}
	}
}

// needOf returns an error that says what a recovery needs of the operator, or nil.
func needOf(r model.Recovery) error {
	var needs []string
	if r.Restoring {
		needs = append(needs, "A restore is unfinished. Run `shapeshift restore` again.")
	} else if len(r.Lacking) > 0 {
		need := fmt.Sprintf("No copy is left of what a restore or a split gave to %s. ", shardList(r.Lacking))
		if r.Backup != "" {
			need += fmt.Sprintf("To refill from backup %.12s, run `shapeshift restore` with it again. ", r.Backup)
		}
		needs = append(needs, need+"To go on without those spaces, repeat this command with --without-shard "+joinShards(r.Lacking, ",")+
			". A later backup can only be restored into a new cluster.")
	}
	if r.StoreProblem != "" {
		needs = append(needs, "The file store cannot say what was revoked and erased: "+r.StoreProblem+". Mount the cluster's own store, and the "+
			"recovery goes on by itself. If there is no other, run `shapeshift cluster adopt-files`, which revokes every token but yours.")
	}
	if len(needs) == 0 {
		return nil
	}
	return errors.New("the cluster stays closed.\n" + strings.Join(needs, "\n"))
}

// describeRecovery says what a finished recovery has found.
func describeRecovery(r model.Recovery, keepTokens bool) []string {
	lines := []string{"The cluster serves, in a new epoch. Edits that only the lost disks held are gone, unless their devices send them again."}
	if len(r.Empty) > 0 {
		lines = append(lines, fmt.Sprintf("No space was found in %s: either nothing had been written there, or no copy was left.", shardList(r.Empty)))
	}
	switch {
	case r.Listed && r.Unerased == "":
		return append(lines, "Every revocation and erasure in the file store is in force."+sinceWhen(r.ListedSince)+untilWhen(r.Confirmed))
	case r.Listed:
		return append(lines, "Every revocation in the file store is in force."+sinceWhen(r.ListedSince)+untilWhen(r.Confirmed))
	case !r.ChecksTokens:
	case r.DamagedNote:
		lines = append(lines, "A note in the file store is damaged, so every earlier token is now revoked.")
	case keepTokens:
		lines = append(lines, "Nothing says which tokens were revoked, so repeat any recent `shapeshift token revoke`.")
	default:
		lines = append(lines, tokensRevoked)
	}
	return append(lines, erasuresUnknown)
}

// sinceWhen is for disks from before the cluster had any outside store. Their nodes take an empty mount point for a first one.
func sinceWhen(listed time.Time) string {
	return when(!listed.IsZero(), "\nIts lists were begun at "+listed.Format(time.RFC3339)+", from what the nodes knew then. "+
		"If you expected an earlier time, this is not the cluster's store: mount that, restart the nodes, and repeat this command.")
}

// untilWhen is for a copy of the store that is no older than the disks, which looks just like the store itself.
func untilWhen(confirmed time.Time) string {
	return when(!confirmed.IsZero(), "\nIt was last confirmed at "+confirmed.Format(time.RFC3339)+", and no disk knows of a later time. If it is a copy "+
		"of the store, all that was revoked or erased after the copy was made is undone: repeat that with `token revoke` and `erase again`.")
}

func shardList(shards []uint32) string {
	return "shard" + when(len(shards) > 1, "s") + " " + joinShards(shards, ", ")
}

func joinShards(shards []uint32, between string) string {
	return strings.ReplaceAll(strings.Trim(fmt.Sprint(shards), "[]"), " ", between)
}
