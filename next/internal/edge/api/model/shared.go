// Package model holds the bodies of the HTTP API, which its server and its Go client share.
// internal/edge/api/openapi.yaml describes the same things for everyone else.
package model

import shared "github.com/shapeshift-sync/shapeshift/internal/edge/api/model"

// Only the bodies that hold ops differ between the two cores. Once one core is left, this package's other files replace
// those of their names in the shared package, and this file goes.

// The shared types.
type (
	Catalog        = shared.Catalog
	Version        = shared.Version
	File           = shared.File
	Publish        = shared.Publish
	Amend          = shared.Amend
	Rollback       = shared.Rollback
	Retire         = shared.Retire
	Evolved        = shared.Evolved
	Result         = shared.Result
	Spaces         = shared.Spaces
	Space          = shared.Space
	Exported       = shared.Exported
	Members        = shared.Members
	Split          = shared.Split
	Revocation     = shared.Revocation
	BackupInfo     = shared.BackupInfo
	Revoked        = shared.Revoked
	Restore        = shared.Restore
	RestoreEnd     = shared.RestoreEnd
	Hold           = shared.Hold
	Check          = shared.Check
	Checked        = shared.Checked
	CheckedVersion = shared.CheckedVersion
	Hidden         = shared.Hidden
	CheckedLens    = shared.CheckedLens
	Unseen         = shared.Unseen
	Preview        = shared.Preview
	Outcome        = shared.Outcome
	Example        = shared.Example
	Tally          = shared.Tally
	Erase          = shared.Erase
	ErasedRecord   = shared.ErasedRecord
	EraseField     = shared.EraseField
	Erasure        = shared.Erasure
	Erasures       = shared.Erasures
	Feed           = shared.Feed
	FeedLine       = shared.FeedLine
	FeedChange     = shared.FeedChange
	IDRange        = shared.IDRange
	FeedProgress   = shared.FeedProgress
	IDs            = shared.IDs
	Census         = shared.Census
	Cohort         = shared.Cohort
	Devices        = shared.Devices
	Device         = shared.Device
	Impact         = shared.Impact
	Unrepaired     = shared.Unrepaired
	Usage          = shared.Usage
	Held           = shared.Held
	Live           = shared.Live
	Pulse          = shared.Pulse
	NodePulse      = shared.NodePulse
	Problem        = shared.Problem
	Kind           = shared.Kind
	Cursor         = shared.Cursor
	Document       = shared.Document
	Reapply        = shared.Reapply
	Reapplied      = shared.Reapplied
	Quarantine     = shared.Quarantine
	Move           = shared.Move
	Moved          = shared.Moved
	Upload         = shared.Upload
	Rules          = shared.Rules
	Rule           = shared.Rule
	PublishRules   = shared.PublishRules
	TryRules       = shared.TryRules
	Trial          = shared.Trial
	TriedRule      = shared.TriedRule
	Stopped        = shared.Stopped
	Verdicts       = shared.Verdicts
	Code           = shared.Code
	Verdict        = shared.Verdict
)

// The shared constants.
const (
	FirstBackupFormat  = shared.FirstBackupFormat
	DefaultMaxFailing  = shared.DefaultMaxFailing
	MaxExamples        = shared.MaxExamples
	Exact              = shared.Exact
	FellBack           = shared.FellBack
	Failed             = shared.Failed
	Inexact            = shared.Inexact
	Changed            = shared.Changed
	CopyAgain          = shared.CopyAgain
	MaxIDs             = shared.MaxIDs
	CursorHeader       = shared.CursorHeader
	RevisionHeader     = shared.RevisionHeader
	UntranslatedHeader = shared.UntranslatedHeader
	Applied            = shared.Applied
	Rejected           = shared.Rejected
)

// The kinds of problem, and the shared function.
var (
	BadRequest      = shared.BadRequest
	Unpublished     = shared.Unpublished
	NeedsAuth       = shared.NeedsAuth
	RuleRefused     = shared.RuleRefused
	RuleUndecided   = shared.RuleUndecided
	Forbidden       = shared.Forbidden
	WriterTaken     = shared.WriterTaken
	NoRoute         = shared.NoRoute
	NoCollection    = shared.NoCollection
	NoRecord        = shared.NoRecord
	NoRejection     = shared.NoRejection
	NotArrived      = shared.NotArrived
	FileLost        = shared.FileLost
	WrongMethod     = shared.WrongMethod
	Gap             = shared.Gap
	NumberUsed      = shared.NumberUsed
	IDTaken         = shared.IDTaken
	FileGap         = shared.FileGap
	Erased          = shared.Erased
	Trimmed         = shared.Trimmed
	Restored        = shared.Restored
	TooLarge        = shared.TooLarge
	Refused         = shared.Refused
	WrongHash       = shared.WrongHash
	UpgradeRequired = shared.UpgradeRequired
	RateLimited     = shared.RateLimited
	NoFileStore     = shared.NoFileStore
	Quarantined     = shared.Quarantined
	Unavailable     = shared.Unavailable
	QuotaExceeded   = shared.QuotaExceeded
	StoreFull       = shared.StoreFull
	ParseCursor     = shared.ParseCursor
)
