# The journal

One file for each key decision: the problem and how we knew it, the options with their numbers, what failed, and
why we chose as we did. Each says what was measured and what was only reasoned. The *prototypes* that some mention
were throwaway programs, written before this repository and not kept in it. Its authors, readers and reviewers were all language models.

If you read five, read [store as written](store-as-written.md), [why patching did not converge](why-patching-failed.md), [resolving each write once](resolving-once.md),
[hidden ids](hidden-ids.md) and [demoting a silent voter](demotion.md).

Each entry describes the system as it was when the entry was written, figures included. One that a later decision replaced says so at its top, and here.
[The decisions that stand](#decisions-that-stand) come first, then [history](#history), and then [the journal's words](#words). [The bugs](bugs/README.md) have a folder of their own, and so do [those that were known in release 0.3](known-bugs/README.md).

## Decisions that stand

### Merging and conflicts

| | The question |
|---|---|
| [Why patching did not converge](why-patching-failed.md) | Why did 800 fixes leave more bugs open than before? |
| [Closing the silent bugs of the second core](closing-the-silent-bugs.md) | Does fixing converge now, and where is the next bug likely to be? |
| [The leader resolves each write once](resolving-once.md) | Who merges, what is logged, and what happens to a write that meets a delete? |
| [Claims come from the history](derived-claims.md) | How does a replica keep what it needs to find conflicts, without deciding anything, and what does a racing write cost? |
| [Hidden ids](hidden-ids.md) | How does a tick find its checklist item, and why are items not records? |
| [The server resolves an array item by item](resolving-items.md) | How do two changes to one checklist merge across versions, and what does a tick cost? |
| [Each item remembers the order that its author wanted](order-of-items.md) | How does a list keep its order when edits return from a restore in any order? |
| [Figures that were true, and losers who are told](telling-losers.md) | What does a sum show while its copy may hold a pending change, and how does an absent loser hear? |
| [Which copy shows](which-copy-shows.md) | How does a view keep from going back while records move, and how does a notice follow a record backwards? |
| [Receipts, held edits and quotas](verdicts.md) | What is left of them once the leader can read what it needs? |
| [Repairing in the background](repairing-in-the-background.md) | How do merged values follow an amended lens, when devices no longer merge? |
| [Repairing only the amended fields](repairing-a-part.md) | How does a return after a rollback avoid replaying every history that it touches? |
| [What a node writes](bytes-written.md) | Why does loading write eight times the size of the records, and what would write less? |
| [Every removal of a hidden value is a conflict](removals-of-hidden-values.md) | Why does the leader no longer try to tell a cut from a removal, and what does that cost? |
| [A crowd that corrects one word has a chain of conflicts](chain-of-rivals.md) | Why did a merging crew fill its quota, and who is told when many replace one word? |
| [Where the base of an imported row lives](upsert-bases.md) | How does a nightly import know what a technician has changed since the last? |

### Lenses and migrations

| | The question |
|---|---|
| [Store as written](store-as-written.md) | Translate an edit when it arrives, or when it is read? *Partly replaced by [resolving each write once](resolving-once.md).* |
| [Slot identity](slot-identity.md) | What makes a field the same field, when files are compiled months apart? |
| [Pruning](pruning.md) | Which old writes can go, if a lens may yet be amended? *Partly replaced by [resolving each write once](resolving-once.md).* |
| [The expression language](expression-language.md) | How does an old app run next year's migration, to the same bits as the server? |
| [Checking a migration](migration-check.md) | Which lenses should be refused, when nearly every useful one shows less? |
| [Beyond one record](beyond-one-record.md) | How can a version split, join or extract collections, when old apps go on writing where the values were? *Partly replaced by [hidden ids](hidden-ids.md) and [resolving items](resolving-items.md).* |
| [Writing a migration](authoring.md) | How can a published version be rewritten on a laptop, when no cluster can do that? |
| [A cursor says which lenses it was read through](revision-in-cursors.md) | How is a value that is sent back across an amendment told from one that is typed? |
| [An amendment that cannot repair an entity is refused](refusing-amendments.md) | Why refuse, why on the server, and why only for entities? |

### Moves, restores, erasure and files

| | The question |
|---|---|
| [Addresses, seats and moves](seats.md) | How does a late edit reach the record that its author meant, and who may still make one? |
| [Late edits travel together](late-edits-together.md) | How does a backlog follow reassigned jobs without a commit for each edit? |
| [Uploads that overlap](overlapping-uploads.md) | How do 200 small photos go up without a round trip each? |
| [A move as an edit](queued-moves.md) | How can a move wait in a device's queue, set fields and get one verdict, when it takes three commits on two shards? |
| [The law of scopes](law-of-scopes.md) | How is it checked that a device holds its scope and is sent nothing else, and how do shared tablets keep scopes apart? |
| [Former holders](former-holders.md) | How can a rule accept the offline work of somebody whose job has been reassigned, without taking her device's word? |
| [Mending a move of which half was lost](half-lost-moves.md) | Where is a record after each shard has been put back to a different moment? |
| [Backup](backup.md) | What must be copied for a verdict to stay the same in another cluster? |
| [Edits that return after a restore](returning-edits.md) | Which of two lost writes is the later, and what must a restore not undo? |
| [Revocations and erasures that come after a backup](outliving-a-restore.md) | How does a restore learn of them, and what does it do if it cannot? |
| [Erasing by address](erasing-by-address.md) | How does an erasure find every copy of a value, without following its record's past? |
| [A lost child and the erasure of its parent](lost-children-and-erasure.md) | Which erasure takes a record that a restore has lost? |
| [Erasure](erasure.md) | How does a value leave every place where it rests, in a system that never rewrites data? *Partly replaced by [erasing by address](erasing-by-address.md).* |
| [Expiry at the leader](expiry-at-the-leader.md) | Which of the first design's rules for expiry are still needed? |
| [Expiry](expiry.md) | What may a server forget, when a device can come back after any time? *Partly replaced by [expiry at the leader](expiry-at-the-leader.md).* |
| [Pulling files](pulling-files.md) | How does a photo follow its record, when it may still be on a tablet? |
| [Files](files.md) | How does a photo resume on any node, stay out of the way of edits, and get collected safely? *Partly replaced by [pulling files](pulling-files.md).* |
| [Two more moves are refused](refusing-moves.md) | Why does a very large family, or a record with a held edit, stay where it is? |
| [Each space serves its part of a moved record's history](history-across-spaces.md) | How can earlier edits be read, without showing one crew another's? |
| [The order of late records is kept in their births](order-of-births.md) | How do even old SDKs read the right `last()` after a restore? |
| [An unsafe recovery stays closed until it has proved its result](unsafe-recovery-proves-its-result.md) | What must `cluster abandon` know before it opens the cluster? |
| [An order to set edits aside covers whole epochs](set-aside-covers-whole-epochs.md) | Why does such an order no longer try to spare some edits? |
| [What a file store remembers for a node](former-stores-and-founding.md) | Where can an erased file stay, and when may a node found a cluster? |
| [A command that cannot prove its result fails](commands-that-cannot-prove.md) | What do exports, reverts and webhooks do when they cannot be sure? |
| [An erasure confirms its work](confirming-an-erasure.md) | When may an erasure say that it is done? |

### The server

| | The question |
|---|---|
| [One command for everything](leader-transactions.md) | What is left for a replica to do once the leader decides, and what does a transaction cost? |
| [A second reading of scopes](scopes-second-reading.md) | What could a user with a part of a space learn or change that was not hers, and how was each way closed? |
| [Scopes that a restore would widen](scopes-after-a-restore.md) | How is a field that was hidden after a backup kept hidden when that backup is restored? |
| [Serving a part of a space](scopes.md) | How can a filter hold for every version, what lets a user read her way in, and what does a part cost? |
| [Folds on the leader](leader-folds.md) | Where do ledgers and conflicts rest, and how does a fold stay cheap while history grows? |
| [Deciding without reading the record](marks.md) | How does a leader give the resolver's result without the record, and what does an edit cost it? |
| [What resolving costs](cost-of-resolving.md) | Where does the time of a contested write go, and how does a fold avoid resolving it again? |
| [Resolving on encoded items](packed-items.md) | What did it gain to leave an array's items encoded and to line texts up by bits, and why is the floor still far off? |
| [One entry for all of a shard's spaces](one-entry.md) | How can a push change space at every edit and take one commit, and what do live edits gain by sharing an entry? |
| [A push across shards](across-shards.md) | How can it take a fixed number of commits, when no edit may show before an earlier one? |
| [The CPU of an edit](cpu-of-an-edit.md) | Where does the CPU for a storm go on the second core, and what do rules add? |
| [One busy space on several cores](hot-spaces.md) | How can other goroutines help the one that decides a space, with exactly the same results? |
| [A hot space decides while it commits](deciding-ahead.md) | How can the next transaction begin on a state that may not come true, and what else did that goroutine wait for? |
| [The HTTP API on the second core](http-on-the-leader.md) | How does the leader act as the device of a writer that has none, and how does a read find the past? |
| [Pages](pages.md) | How can a device catch up without the server opening a single record? *Partly replaced by [folds on the leader](leader-folds.md).* |
| [Rules](rules.md) | How can a rule read a record, in a shard that reads none? *Partly replaced by [receipts and held edits](verdicts.md).* |
| [Imports](imports.md) | How can a file as people save it give the right records, with no guess? |
| [Proxies and poolers](surroundings.md) | What must change for nginx's defaults, PgBouncer and Kubernetes? |
| [The source](source.md) | How can a PostgreSQL database stay the system of record, through races, kills and restores? |
| [The sink](sink.md) | How can SQL tables equal a version's view of 18,000 spaces, through amendments, splits and restores? |
| [Overload](overload.md) | What gives way, when more arrives than a node can take? *Partly replaced by [pressure](pressure.md).* |
| [Live edits](live-edits.md) | How was the CPU for a live edit halved, and why does a shard hold its writes in memory? *Partly replaced by [the leader's transactions](leader-transactions.md).* |
| [Background work](background-work.md) | What made the slowest acks slow on an ordinary day? *Partly replaced.* |
| [The feed](feed.md) | How do changes reach devices without gaps, through any failure? |
| [A backlog's writes are resolved a field at a time](batches.md) | Can a flat profile be made cheaper by doing the same work in another order? |
| [What a full node does first](a-full-node.md) | What should give way while returning devices wait for a core, and why are hot crews slow? |
| [The shortest backlog first](shortest-first.md) | Which return goes first when a leader is short of CPU? |
| [How many backlogs a shard takes at once](lanes.md) | Why did a node with idle cores keep devices for a minute? |
| [Cores that idle while work waits](idle-cores.md) | Why did overloaded nodes leave a quarter of their cores unused? |
| [A node's fixed costs](fixed-costs.md) | How do fan-out, syncs, the collector and the rules cost less as a node gets busy, and what does that do to latency? |
| [Beats](beats.md) | How do thin batches on many nodes come to share entries, packets and syncs, without slowing anybody who waits for each commit? |
| [Sockets](sockets.md) | What does it cost to hold a device's connection, and to write to it? |
| [HTTP verdicts](http-verdicts.md) | Where does a bad request end, and a bad edit begin? |
| [Presence](presence.md) | Who would retiring a version shut out? |
| [Reports from devices](device-reports.md) | Why is this technician not syncing, and where can 1,000 nodes keep the answer? |
| [The feed of edits](feed-of-edits.md) | How does a back office hear of every edit in many spaces, with no new log and no silent gap? |
| [A continuous backup](continuous-backup.md) | How does a backup stay a minute behind, with no lock and no change to the core, and how does erasure reach it? |
| [Reverting a writer's work](revert.md) | How is a bad script undone, only once, with no stored progress and no new rule? |
| [Containment](containment.md) | How can what one token costs be bounded everywhere, and not attack by attack? *Partly replaced by [receipts and held edits](verdicts.md).* |
| [Fairness](fairness.md) | Who waits when one crew or depot brings far more than the others on its shard? |
| [The link](link.md) | How does a device sync when every connection is cut after a few seconds, and why does it send a ticket in place of its token? |
| [Networks that block WebSockets](polling.md) | How does the protocol travel in plain requests, and why did that ruin its windows? |
| [Syncing in a background task](sync-once.md) | In what order does a device spend half a minute? |
| [The size of the SDK](size-of-the-sdk.md) | Where are its bytes, and why is it still over 90 KB? |
| [The console](console.md) | How does a binary built with Go alone serve a web app? |
| [Pressure](pressure.md) | How does a node know that it is short of CPU, and who takes over from one that fails? |
| [The first work on speed, timed as a whole](first-speed-results.md) | Which gains held at full size on a quiet machine, and what became slower? |
| [The first figures of release 0.4](second-speed-results.md) | How were they taken, and what spoiled some? |
| [The second figures of release 0.4](third-speed-results.md) | What did the second round of speed work gain, and what stands in the way? |
| [The last round of speed work](fourth-speed-results.md) | What did it gain on a quiet machine, and how much of that was the method? |
| [Deciding an edit whose record is not cached](cold-records.md) | Why did an edit cost 800 µs on nodes that held 25 million records, and how does a leader read one record? |
| [No leader starts cold](warm-leaders.md) | What does a deputy read in advance, and when is it handed a shard? |
| [What a leader spends on an edit besides resolving it](a-backlogs-edit.md) | What do rules, unpacking, marks and tails cost in a storm, and what stands between them and their floors? |
| [How often a space is folded](fold-interval.md) | Where does a fold's time go, and what does a longer tail cost? |
| [The national fleet on real machines](national-fleet-on-real-machines.md) | What do 600,000 devices meet on separate machines, with and without failures? |
| [Where the time goes](where-the-time-goes.md) | On real machines at full size, what computes, what waits, and how far is that from the limit? |
| [Two weeks away](two-weeks-away.md) | Where did the time of a device that returns with 2,000 edits go? |

### The cluster

| | The question |
|---|---|
| [Splitting a shard](splits.md) | How can a cluster gain shards without a new case in the fence's proof? |
| [Lost files](lost-files.md) | How can a node notice that any one of its files has gone, without a guard for each? |
| [A core without I/O](core.md) | Was it worth replacing that library, and what should the log, the heartbeats and the simulator look like? |
| [Demoting a silent voter](demotion.md) | How can a node restart while another is dead, and still never vote data away? |
| [Serving without the directory](serving-without-the-directory.md) | How does a node that starts after a power cut learn what is revoked, while the directory waits? |
| [Why two nodes of three sometimes wait](two-of-three.md) | Can a shard go on by itself when a demoted node returns and a voter is silent? |
| [Alone at the start](alone-at-the-start.md) | Can nodes on empty or early disks know that their cluster lives on out of reach? |
| [Latent damage](latent-damage.md) | What happens when a flipped bit is first read long afterwards, and by what? *Partly replaced.* |
| [What the fixes after release 0.2 cost](cost-of-the-fixes.md) | Did they slow a storm? |
| [The three failures, alone and together, on one machine](failures-on-one-machine.md) | Do they finish with every edit checked? |
| [The cost of a larger cluster](cost-of-growth.md) | What grows with the number of nodes, and what would automatic splits need? |
| [Placement](placement.md) | How are replicas spread and rebuilt, with no operator? |
| [Leaders](leaders.md) | Which node should lead each shard, when some shards have ten times the traffic of others? |
| [Steering](steering.md) | Why did a distant device need eleven round trips to sync? |
| [Losing and restarting nodes in a storm](failing-over.md) | Where did the slowest devices wait, and what does a new leader pay? |
| [Drills](drills.md) | What broke when real processes were restarted, emptied, filled up, and run 150 at once? |
| [Returning nodes](returning-nodes.md) | Why did a zone's return cost more than its loss? *Partly replaced.* |
| [Finding a live node, and sparing a busy one](dialling.md) | Why did a frozen zone cost 5 s, and who tells a device to wait? |
| [Going back to the same node](homing.md) | Why did an edit cost twice as much on 48 nodes as on 9, and why did a return dial four times? |
| [A replica that is away for an hour](long-absences.md) | How is the log kept for it, without slowing a start or keeping erased values? |
| [Distant zones, and 100 nodes](distant-zones.md) | What does a round trip of 60 ms between zones cost, and does an edit cost more in a large cluster? |
| [Slow nodes](slow-nodes.md) | Why did one slow machine hold up 600 devices for a minute, and should it go on leading? *Partly replaced.* |
| [Relieving a node that is full](full-nodes.md) | How is the load of a storm spread over uneven machines, and why did leaders keep changing? *Partly replaced.* |
| [A second reading of the rules for full nodes](full-nodes-read-again.md) | Can those rules send a device round for ever, move a shard for nothing or slow a rolling restart? |
| [One rule for moving leaders](one-rule-for-leaders.md) | When is a handover worth its price on hosts that steal, and what is that price? |
| [A node that is starved of CPU](starved-nodes.md) | How does a node that still sends heartbeats come to give up its shards? |
| [Local clusters](local-clusters.md) | How can a cluster on one machine be broken by hand, and put back? |
| [Safe defaults](safe-defaults.md) | What should a node or a device do when it cannot know which cluster, store or user is meant? |
| [A second reading of the defaults](defaults-read-again.md) | Which defaults still lost, leaked or misled? |
| [Marks inside items](marks-inside-items.md) | When is a field of an item untranslated, if its cells no longer say who wrote it? |

### The device

| | The question |
|---|---|
| [Shapes of a return](shapes-of-a-return.md) | Which ordinary backlogs were many times slower than the benchmark's, and what cured each? |
| [Long runs for a backlog that often changes space](weaves.md) | How does such a backlog compress as a plain one does, and what is left of the depot's cost? |
| [What the slowest shapes wait for](what-the-shapes-wait-for.md) | Why is the rest of their time the tablet's thread, and not round trips? |
| [Kotlin and Swift over one C interface](native-libraries.md) | How do native apps reach the Go client, survive its panics, and what does that cost? |
| [The round trips of a return](round-trips.md) | How many does a plain return take, and which could go? |
| [How a device knows what its user had seen](device-views.md) | How does a save of plain data say which writes were on show? |
| [The SDK on the second core](sdk-on-plain-cells.md) | What is left of a device once it merges nothing, and what does a long absence cost it? |
| [Device storage](device-storage.md) | What is stored, so that no kill or upgrade loses an edit? *Partly replaced.* |
| [Fifty thousand records on a tablet](device-index.md) | How can a large store open and answer without freezing the screen? *Partly replaced.* |
| [Records and indexes on a device's disk](records-on-disk.md) | How can 500,000 records open quickly, behind reads that are synchronous? |
| [The Go client's records on disk](go-client-on-disk.md) | How does a native app open 50,000 records in milliseconds, and why are they in pages over bbolt and not in its keys? |
| [A quick return](a-quick-return.md) | How does a real device take a backlog in time that grows only with that, and why is the queue still a row for each edit? |
| [Sums and joins on a device](sums-and-joins.md) | How are 200,000 jobs added up without reading one, and kept up to date? |
| [A launch that does not depend on the store](a-quick-launch.md) | How is a first page shown without reading the chunks or the queue, and what would the engine gain in a worker? |
| [A return with no largest part](a-flat-return.md) | Where does a small return spend its time, and what did tuning gain in Node and in Chromium? |
| [A review of the clients](review-of-the-clients.md) | Which of a return's gains were taken back, and how could a short file clear a Go app's memory? |
| [Erasing without VACUUM](erasing-without-vacuum.md) | How does a deleted value leave a SQLite file that is not rewritten? |
| [Where a tablet's return spends its time](a-tablets-return.md) | What did records on disk cost a return, and how fast are Chromium, Hermes and PouchDB? |
| [Text search on a device](text-search.md) | Why does each chunk have an index of its words, in place of SQLite's FTS or a library? |
| [A list of every record](long-results.md) | How can a synchronous query return 50,000 records within 100 ms? |
| [The size of the SDK's core](sdk-size.md) | Could it have stayed under 60 KB? *Partly replaced by [the SDK on plain cells](sdk-on-plain-cells.md).* |
| [Sharing, damage and restores on a device](device-recovery.md) | Who sees a copy, and how are edits got back from a broken file or a restored cluster? *Partly replaced by [edits that return](returning-edits.md).* |
| [Drafts](drafts.md) | How does saving a whole form leave hidden fields alone? *Partly replaced by [hidden ids](hidden-ids.md).* |
| [A different cluster](cluster-id.md) | How does a device tell the wrong cluster from its own after a restore? |
| [Tabs](tabs.md) | How do tabs on different versions share one queue? |
| [A second save from one `shown` is judged before it is written](second-saves.md) | What does a form that saves again, or is restored, write? |
| [Two forms that show equal values](equal-forms.md) | What if a second form makes the same change, or a save has left no trace? |
| [What shows while feeds lag](lagging-feeds.md) | What does a device show of a moving record while one of its feeds is behind? |
| [Text that is typed and not yet saved](typed-text.md) | Where do the example apps keep drafts, and who may save them? |

### Releases and upgrades

| | The question |
|---|---|
| [Switching to the second core](the-switch.md) | Should the cores change places before or after the checkers were ported, and how fast was each then? |
| [A protocol that can grow](growing-protocol.md) | How can frames and ops gain fields that last year's SDK has never heard of? |
| [Nodes of two releases in one cluster](growing-nodes.md) | How do commands and rows gain fields, and what happens to an SDK that is too old? |
| [Converting release 0.1](converting-release-0.1.md) | How does what the first core stored become the second's, and how do we know that nothing was lost? |
| [Converting devices' stores](converting-devices.md) | How does an old queue keep its meaning, when the device cannot know the server's new ids? |
| [Records that release 0.1 had moved](records-that-had-moved.md) | How do spaces and devices that were converted alone find them, and which records can no amendment repair? |
| [Finishing the upgrade](finishing-the-upgrade.md) | What becomes of work that was under way in 0.1, how is its reader frozen, and how long is the downtime? |
| [The manual](the-manual.md) | How do the guides become short without losing a limit or a recovery step? |

### Testing

| | The question |
|---|---|
| [The check of ordinary use](ordinary-use.md) | Does each user get what she meant, and how can a judge tell without restating the specification? |
| [The fleet's judge](fleet-judge.md) | How is a storm checked by what its authors meant, and how did the second core fare in its first? |
| [Judging the fault suite](judging-the-fault-suite.md) | How is a history judged without restating the specification, and what did that find? |
| [Fault testing](fault-testing.md) | How are millions of edits held to the promises, and what did that find? *Partly replaced by [the fault suite's judge](judging-the-fault-suite.md).* |
| [One harness](one-lab.md) | What do the black-box checks share, and what does each keep? |
| [The time that `make test` takes](test-time.md) | Where do ten minutes on two cores go? |
| [The generator's memory](generator-memory.md) | How do 600,000 simulated devices fit in 18 machines? |
| [The judge of items](changed-judge-of-items.md) | Which of the judge's rules were wrong about edits to single items? |
| [The judge of items that came back](changed-judge-of-returns.md) | May an edit remove work unseen although its cursor has passed it? |
| [Resent pushes on a slow disk](resent-pushes-on-a-slow-disk.md) | Why did a device on short connections never hear its verdicts? |
| [The fleet](fleet-design.md) | How can a load generator check every edit of 180,000 devices? *Partly replaced by [the fleet's judge](fleet-judge.md).* |
| [Absences](absences.md) | How does a simulated device miss two weeks of edits, and what did that cost the old server? |
| [The audit](audit.md) | Do the promises hold when somebody who has not read the code checks them? |
| [The second audit](second-audit.md) | Do they hold when moves, files, merging and erasure are used together? |
| [The third audit](third-audit.md) | Do they hold in the newest parts: the packed index, late edits, tickets, and fields that are recomputed? |
| [Mutants](mutants.md) | Which wrong code would the tests let through? |
| [The example app](example-app.md) | Do files, rules, moves and a real identity provider work together for a new user? |
| [The first run](first-run.md) | What works on a machine that nobody has prepared? |

## History

### Decisions that were replaced

| | The question |
|---|---|
| [The conflict rule](conflict-rule.md) | Who wins, and who is told, when two versions write one field under different names? *Replaced by [claims](derived-claims.md).* |
| [Merging](merging.md) | How can two people's changes both stay, whichever versions they use, without freezing a lens? *Replaced by [resolving each write once](resolving-once.md).* |
| [Bases](bases.md) | Which bases must a device send, and how can a rejected edit be made again and count once? *Replaced by [the device's views](device-views.md).* |
| [Translating the past](translating-the-past.md) | How is an old edit shown at another version, once its record has moved on? *Replaced by [HTTP on the leader](http-on-the-leader.md).* |
| [Apply](apply.md) | How can a shard take a storm of backlogs without rewriting a record for each edit? *Replaced by [the leader's transactions](leader-transactions.md).* |
| [Moves](moves.md) | How does a record change shards without losing the edits that are still on their way to it? *Replaced by [seats](seats.md).* |
| [One copy](one-copy.md) | What does a device show when a record is in two of its spaces at once? *Replaced by [seats](seats.md) and [the SDK on plain cells](sdk-on-plain-cells.md).* |
| [When to fold](when-to-fold.md) | When should the work that apply puts off be done? *Replaced by [pages](pages.md).* |
| [A storm's CPU](storm-cost.md) | Where does the CPU for a storm's edit go, and why do followers fold less often than their leader? *Replaced by [folds on the leader](leader-folds.md).* |
| [An index of few keys](index-blocks.md) | Why did compactions cost so much, when most bytes were at rest? *Replaced by [marks](marks.md).* |
| [Sweeps](sweeps.md) | In what order should spaces be folded? *Replaced by [folds on the leader](leader-folds.md).* |
| [Snapshots](snapshots.md) | How can a download resume on another node, and still be exact? *Replaced by [pages](pages.md).* |
| [Hostile clients](hostile-clients.md) | What can one token make a node spend? *Replaced by [containment](containment.md).* |
| [A hot crew](hot-crew.md) | Why did 150 devices in one space take half a minute to catch up? *Replaced by [pages](pages.md).* |
| [Compression](compression.md) | Why was compressing each WebSocket message not enough? *Replaced by [the link](link.md).* |
| [The engine](engine.md) | Which Raft library, and what did we have to write around it? *Replaced by [the core](core.md).* |
| [The first fence](fence.md) | What stops a node with an old or empty disk from voting data away? *Replaced by [demotion](demotion.md).* |
| [Saving a form](forms.md) | How does an edit know what its author had seen, given only a copy of the record? *Replaced by [the device's views](device-views.md).* |

### Measurements and reviews of the first core

| | The question |
|---|---|
| [The first core's figures](performance-of-0.1.md) | How fast was release 0.1, and which targets did it miss? |
| [Twelve nodes](twelve-nodes.md) | What did it take to serve the whole fleet from 12 machines, and what is still missed? |
| [Thirty nodes](thirty-nodes.md) | How did the earlier design fare with the whole fleet? *Replaced by [twelve nodes](twelve-nodes.md).* |
| [Packets](packets.md) | At full size the server was half idle and acks were slow. Where did the time go? *Partly replaced.* |
| [CPU on real machines](cache-misses.md) | What did the profiles of twelve nodes show, and which work could be removed? *Partly replaced.* |
| [The baseline](baseline.md) | How fast was the first version that worked? |
| [The peers](peers.md) | How does one node compare with PouchDB and Jazz 2? |
| [The rollback](rollback.md) | After ten million edits under a wrong lens, is every record right, and how soon? |
| [HTTP reads](http-reads.md) | What does a read cost when the server translates? |
| [The SDK's margins](sdk-margins.md) | Where does the time go in a cold open, and through five lenses? |
| [The promise check of release 0.1](promises-of-release-01.md) | Which promises did the first core keep? |
| [Formats before release 0.1](formats-before-0.1.md) | What did the fixes to the first core change in formats and protocols? |
| [The reviews](review.md) | What did people who had not written the code find in it? |
| [What was suspected](suspicions.md) | Which of the faults that were only reasoned turned out to be real? |
| [Changes to the fault tests](test-changes.md) | Did any change make a fault test weaker? |

### Tests whose expectations changed with the second core

| | The question |
|---|---|
| [Changed tests of the screens and of `dev`](changed-screens.md) | Which expectations of the console, the example app and drafts changed with the core? |
| [The stories about values that changed](changed-stories.md) | Which expectations differ from release 0.1, and why? |
| [Expectations about arrays that changed](changed-array-laws.md) | Where was the judge of the arrays' laws wrong? |
| [The last silent errors about items](changed-ordinary-check.md) | Which were the product's, and where was the judge of ordinary use wrong? |
| [The stories about items that changed](changed-item-stories.md) | Which expectations about arrays differ from release 0.1, and why? |
| [The promise check's expectations that changed](changed-promise-check.md) | How does it judge the second core, and what did it find? |
| [Tests of values and conflicts whose expectations changed](changed-value-tests.md) | Which expectations did kept figures and notices change? |
| [The SDK's tests whose expectations changed](changed-sdk-tests.md) | What does an app see that differs from release 0.1, and why? |
| [The tests that changed so that releases can run together](changed-release-tests.md) | What do an old SDK and an old node now get? |
| [The Go client's tests, and other tests that were deleted](changed-go-client-tests.md) | Which of their stories are still told, and what did the others hide? |
| [The HTTP tests whose expectations changed](changed-http-tests.md) | Which answers over HTTP differ from release 0.1, and why? |
| [The tests of files and erasure that changed](changed-erasure-tests.md) | Which expectations about files and erasure differ from release 0.1, and why? |
| [The tests of copies and notices that changed](changed-copy-tests.md) | Which expectations changed when downloads began to wait for verdicts? |
| [The tests of verdicts that changed](changed-verdict-tests.md) | Which expectations changed with the fixes to verdicts, restores and erasure? |
| [The known issues of release 0.1](known-issues-of-0.1.md) | Which are gone on the second core, and did any older bug come back? |
| [The audits' expectations that changed](changed-audits.md) | How do the audits judge the second core, and what did they find? |
| [Where an id was still taken for an address](ids-taken-for-addresses.md) | What did the game of a record's life find, and why does an empty space meet its readers? |
| [The tests of moves and restores that changed](changed-lifecycle-tests.md) | Which expectations about moves, restores and reused ids differ from release 0.1, and why? |
| [The fault suite's expectations that changed](changed-fault-suite.md) | Which checks of the fault suite, the simulator and the node differ from release 0.1, and why? |
| [The laws of restores that changed](changed-restore-laws.md) | Which expectations about returning edits changed, and why? |
| [The tests of amendments and upgrades that changed](changed-upgrade-tests.md) | Which of their expectations changed, and why? |
| [The first core's stories, told to the second](retold-stories.md) | Did the old shard's tests guard anything that the new core gets wrong? |
| [The last tests of the first core to be retold](changed-retold-tests.md) | Which tests of nodes, erasure, downloads and restores came back, and what do they expect now? |
| [The promise check on the second core](promises-on-the-second-core.md) | Which of its violations are intended, which are faults, and was any edit lost? |
| [What a copy holds](what-a-copy-holds.md) | How does a device know whether a downloaded or moved record has its undecided edit? |
| [Long values on a device](long-values-on-a-device.md) | Where is a long array or text spelled as a difference, and what does that gain? |
| [The digest of a conflict](digest-of-a-conflict.md) | How does a settlement avoid deciding more than its author was shown? |
| [Whom a keep tells](keeping-a-side-and-bystanders.md) | Who must be told when a kept side removes an item or a record again? |
| [The laws of a keep](changed-laws-of-keeps.md) | Which of the resolver's laws changed with that? |
| [Needless conflicts in ordinary use](needless-conflicts.md) | What causes them, and which can be avoided safely? |
| [Changed grounds for conflicts](changed-grounds-for-conflicts.md) | Which rightful conflicts did the judge of ordinary use call needless? |
| [A run with moves that did not drain](changed-creates-on-show.md) | Why did seed 51041 fail, and which rule of the judge changed? |
| [The audits' rules that changed](changed-audit-checks.md) | Which mistakes did the second audit and the promise check make, and what replaced those rules? |
| [Four rare histories, and the rule of the judge that changed](changed-lifecycle-judge.md) | Which were bugs, and why is a delete that was undone before an amendment excused? |
| [A changed test of the first message](changed-first-message.md) | What may travel with Hello? |
| [A changed test of steering](changed-steering-test.md) | What is a device told when it must move a second time? |
| [Tests that asserted a speed by accident](changed-tests-of-speed.md) | Which tests could a slow commit or a new seed have failed? |
| [A changed test of live queries](changed-query-pacer.md) | When do the queries of a busy device first run? |
| [Changed tests of kept figures](changed-figure-tests.md) | Which expectations changed when records came to list their writers? |
| [Changed judges of sums and parts](changed-judges-of-sums-and-parts.md) | Could they let an untold loser pass? |
| [Tests that changed after release 0.2](changed-tests-after-0.2.md) | Which became weaker, and why? |
| [The long checks, run again](changed-long-checks.md) | Which had begun to fail, and which rules changed? |
| [A second reading of changed tests](changed-tests-second-reading.md) | Which planted faults do they catch, and which pass? |
| [A third reading of changed tests](changed-tests-third-reading.md) | Which became looser, and were the old ones wrong? |
| [A second reading of the pipelined leader](reading-the-pipelined-leader.md) | Did the fast paths lose anything, and did their tests become looser? |
| [A second reading of the last changes to rules about data](reading-the-last-rules.md) | Could they lose, double or leak anything, and did their tests become looser? |
| [A second reading of batches, weaves and beats](reading-batches-and-weaves.md) | Can the server's last fast paths lose, double or misjudge an edit? |
| [Tracing four seeds](tracing-four-seeds.md) | Were the untraced failures of the resolver's laws silent wrong answers? |
| [Dating a form](dating-a-form.md) | How does a save know which hidden values its form had seen? |
| [A changed test of lost children](changed-lost-children.md) | Why does it now repeat an erasure from the list? |
| [An independent check of the second core](independent-check-of-the-second-core.md) | Does it pass every check on new seeds, and what fails? |
| [An independent check of release 0.4](independent-check-of-release-04.md) | Do the promises hold after the last fixes, on new seeds? |
| [What the runs under faults really reach](what-the-faults-reach.md) | Which new paths does each check enter, and which judges had never seen a spoiled record? |

## Words

[The architecture](../docs/reference/architecture.md#words) explains the project's words. The journal also uses these:

| Word | Meaning |
|---|---|
| Fernhollow | [The made-up inspection company](../examples/fernhollow) whose schema and traffic we test with. A *crew* shares a space, and a *depot* is a group of crews |
| the fleet | [The load generator](../lab/fleet.md), which simulates Fernhollow's 180,000 devices |
| the storm | Its main scenario: 60,000 devices return within two minutes, with 57 million edits |
| live edit, ack | An edit that a connected device makes, and the verdict that acknowledges it |
| seal | To pack the newest entries of a space's log into a compressed *segment* |
| Pebble, memtable, flush, compaction | The key-value store on each node; its buffer in memory; writing that buffer to a file; and merging those files |
| the first core, the second core | How edits were decided and stored in release 0.1, and how they are now |
| the old server | The server at `073fe4a`, which later work is measured against |
| a quiet machine, a busy one | A machine that ran only the measurement, and one that was shared with other heavy work |
| violation | A broken promise, as a checker reports it |
| fold | In entries about the server, writing the log into records. In entries about lenses, replaying a record's cells to read it |

## Decisions since release 0.4

- [What had changed under the numbers of release 0.4](what-came-after-release-04.md)
- [Correcting a write that a wrong lens misled](correcting-a-misled-write.md)
- [One check after every write](one-check-after-every-write.md)
- [Moves that return after a restore](order-of-return-for-moves.md)
- [The PostgreSQL source checks before it touches, and deletes only on proof](source-checks-the-database.md)
- [The PostgreSQL source compares when in doubt](source-compares-when-in-doubt.md)
- [What has been hidden stays hidden](hidden-stays-hidden.md)
- [How the server knows who has held a record](who-has-held-a-record.md)
- [What a cursor covers](what-a-cursor-covers.md)
- [One memory of a form's saves](one-memory-of-saves.md)
- [Where an upsert keeps what a row said](what-a-row-said.md)
- [Every full run of CI since release 0.4, and why it failed](runs-of-ci.md)
- [Two typed figures that race: a trial that has not landed](typed-figures.md)
- [What the fixes to release 0.4 cost](what-the-fixes-to-04-cost.md)
- [Independent tests of restores, backups and upgrades](independent-tests-of-restores.md)
- [Independent tests of devices](independent-tests-of-devices.md)
- [Independent tests of the PostgreSQL source](independent-tests-of-the-source.md)
- [Independent tests of the fixes to access](independent-tests-of-access.md)
- [Independent tests of waits, disks and the core under faults](independent-tests-of-limits.md)
- [Independent tests of imports](independent-tests-of-imports.md)
- [Independent tests of merging](independent-tests-of-merging.md)
- [Why a kept reference still fetches its file](kept-references.md)
- [A staged space is always released promptly](a-stage-always-ends.md)
- [A hot crew at its true pace](hot-crews-at-their-pace.md)
- [What waking up costs a node](wake-ups.md)
- [What waits when a zone is lost](a-lost-zone.md)
- [Making the fleet honest, and then cheap](a-cheap-fleet.md)
- [The customer's fleet and its three failures](the-customers-fleet.md)
- [The national fleet's tail](the-national-tail.md)
- [The sweep of overload and the attacks, played again](overload-and-attacks-again.md)
- [The slice, before and after the work on the storm's tail](fifth-speed-results.md)
- [An independent test of the speed work](independent-test-of-the-speed-work.md)
- [A second reading of the speed work](second-reading-of-the-speed-work.md)
- [Seed 7000495 of the law of a record's life](tracing-seed-7000495.md)
- [Handovers among full nodes](handovers-among-full-nodes.md)
- [What an amendment costs a full cluster](a-rollback-under-load.md)
- [Replaying the writes that follow one which returned out of turn](replays-after-disorder.md)
- [The law of imports on random schemas](the-law-of-imports-on-random-schemas.md)
- [Tracing five seeds of the law of a record's life](tracing-five-seeds.md)
- [A thousand restored histories](a-thousand-restored-histories.md)
- [Edits that another space has lost](edits-that-another-space-has-lost.md)
- [The source's law, with real kills](the-sources-law-with-kills.md)
- [The last check of release 0.5](last-check-of-release-05.md)
