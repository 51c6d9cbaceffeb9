package evidence

import (
	"errors"
	"fmt"

	"noterelay.example/noterelay/internal/books"
	"noterelay.example/noterelay/internal/files"
	"noterelay.example/noterelay/internal/format"
	"noterelay.example/noterelay/internal/format/codec"
	"noterelay.example/noterelay/internal/format/ledger"
)

// A Finding is what a verified proof shows. Each kind fills some of the fields.
type Finding struct {
	Kind      string           `json:"kind,omitempty"`
	NoteID    format.NoteID    `json:"note_id,omitzero"`
	Account   format.Hash      `json:"account,omitzero"`
	Height    *uint64          `json:"height,omitempty"`
	Root      format.Hash      `json:"root,omitzero"`
	Partition format.Address   `json:"partition,omitzero"`
	Number    *uint64          `json:"number,omitempty"`
	Hash      format.Hash      `json:"hash,omitzero"`
	SubRoot   format.Hash      `json:"sub_root,omitzero"`
	Balances  *ledger.Balances `json:"balances,omitempty"`
	Owed      *ledger.Balances `json:"owed,omitempty"` // to wallets
	*Unsettled
	Close *books.Verdict `json:"-"`

	latest *format.Account // see Debts
}

// Load reads a proof of any kind that Verify knows.
func Load(path string) (codec.Value, error) {
	return files.ReadAnyProof(path, new(NoteReceipt), new(format.Stretch), new(format.Root), new(Inclusion), new(Balance), new(ledger.Disclosure), new(books.Report))
}

// A Verifier checks proofs. With an Account or a Root, it accepts only proofs that are about them.
type Verifier struct {
	Network *format.Network
	Account *format.Account
	Root    *format.Root
}

// Verify returns what a proof shows, if it holds.
func (v Verifier) Verify(proof codec.Value) (*Finding, error) {
	finding, err := v.examine(proof)
	if err != nil {
		return nil, err
	}
	if v.Account != nil && finding.Account != v.Account.ID(v.Network) {
		return nil, fmt.Errorf("this %s is not of account %q", finding.Kind, v.Account.Name)
	}
	if v.Root != nil && (finding.Account != v.Root.Account || finding.Root != v.Root.Tree(v.Network).Root()) {
		return nil, fmt.Errorf("this %s is not against the given root, of height %d", finding.Kind, v.Root.Height())
	}
	return finding, nil
}

func (v Verifier) examine(proof codec.Value) (*Finding, error) {
	switch p := proof.(type) {
	case *NoteReceipt:
		return &Finding{Kind: "receipt", NoteID: p.Note}, p.Receipt.Verify(v.Network, p.Note)
	case *format.Stretch:
		if err := p.Verify(v.Network, p.Certificate.Partition); err != nil {
			return nil, err
		}
		h := &p.Headers[0]
		return &Finding{Kind: "certificate", Account: h.Account, Partition: h.Partition, Number: &h.Number, Hash: h.Hash(v.Network), SubRoot: h.SubRoot}, nil
	case *format.Root:
		if len(p.Leaves) == 0 {
			return nil, errors.New("the root has no leaves")
		}
		return &Finding{Kind: "root", Account: p.Account, Height: new(p.Height()), Root: p.Tree(v.Network).Root()}, p.Proof.VerifyRoot(v.Network, p.Statement(v.Network))
	case *books.Report:
		verdict, err := p.Verify(v.Network)
		if err != nil {
			return nil, err
		}
		return &Finding{Kind: "close", Account: verdict.Account, Height: &verdict.Height, Root: verdict.Root, Close: verdict}, nil
	case *Inclusion:
		return p.verify(v.Network)
	case *Balance:
		return p.verify(v.Network)
	case *ledger.Disclosure: // as the client library saves it
		if v.Root == nil {
			return nil, errors.New("this disclosure does not hold its root: give that with --root")
		}
		inclusion, err := Include(v.Network, v.Root, p.Partition)
		if err != nil {
			return nil, err
		}
		return (&Balance{Inclusion: *inclusion, Salt: p.Salt, Balances: p.Balances}).verify(v.Network)
	}
	return nil, fmt.Errorf("a %T is not a proof", proof)
}
