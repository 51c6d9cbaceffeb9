package partition

import (
	"context"
	"time"

	"noterelay.example/noterelay/client/internal/api"
	"noterelay.example/noterelay/client/internal/booking"
	"noterelay.example/noterelay/client/internal/folder"
	"noterelay.example/noterelay/client/internal/remote"
	"noterelay.example/noterelay/internal/clientcore/writer"
	"noterelay.example/noterelay/internal/format"
	"noterelay.example/noterelay/internal/format/ledger"
	"noterelay.example/noterelay/internal/money"
)

// An Opener is a connection with which writers can be opened.
type Opener struct {
	*remote.Conn
	// Migrate gives each writer its Migrations.
	Migrate func(*Writer, WriterOptions) Migrations
}

// Migrations is all that a Writer knows of the data of earlier releases. Package earlier implements it.
type Migrations interface {
	booking.Earlier
	FolderMigrations
	ChainMigrations
	// OpenNote adds to a fetched note what only an earlier release's records tell of it. It runs outside the loop.
	OpenNote(*money.Note) error
	// PlainlyLacksRef reports a result whose payment an earlier release made with no Ref, if that takes no read.
	PlainlyLacksRef(writer.Result) bool
	// PaidWithRefs reports a transition whose payments are known to have carried Refs. It runs outside the loop.
	PaidWithRefs(ctx context.Context, number uint64) bool
}

// FolderMigrations make an earlier release's state folder fit to rely on. They run outside the loop.
type FolderMigrations interface {
	// OpenFolder is called once, with the transitions that the last process left. It reports whether CheckFolder has work to do.
	OpenFolder(left []*folder.Pending) (unchecked bool, _ error)
	// MustNotCommit reports one of those transitions that must be dropped, unless it has committed already.
	MustNotCommit(*api.Event) bool
	// FindReach comes before the folder's last transition is compared with the chain's.
	FindReach(context.Context) error
	// CheckFolder returns nil once the folder is known to have all that the chain has.
	CheckFolder(context.Context) error
	// RefusedAlone reports a wallet's id that only this folder has called refused. No repeat may pay it.
	RefusedAlone(id string) (bool, error)
}

// ChainMigrations bring a chain's records up to this release's. They do so in steps, which convert
// the chain, and then in moves, which empty the old tables. All but the first two run in the loop.
type ChainMigrations interface {
	// Survey plans the steps, once a claim has read the register up to the chain's head.
	Survey(account *format.Account, head uint64) error
	// CheckConverted returns ErrStranded if a desk that is to leave has steps to take first.
	CheckConverted(context.Context) error

	// Review works out what is left to do. It follows each claim, and each transition that is dropped.
	Review() error
	// UntilStep and UntilMove return how soon a draft is wanted. MovesOn reports whether Receive must stay for a move.
	UntilStep(now time.Time) time.Duration
	UntilMove(now time.Time) time.Duration
	MovesOn(now time.Time) bool
	// HoldsBack reports what must stay out of the next draft.
	HoldsBack() (notes, payments bool)
	// Removals returns the senders whose removal from the policy the chain does not record yet, or nil.
	Removals() *ledger.Removed
	// DraftStep and DraftShares come before a draft's notes and payments, and DraftMoves after them.
	DraftStep(*booking.Draft)
	DraftShares(*booking.Draft)
	DraftMoves(*booking.Draft)
}
