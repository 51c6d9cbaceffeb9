package format

import (
	"errors"
	"fmt"
	"regexp"
	"slices"
	"strings"
	"unicode"
	"unicode/utf8"

	"noterelay.example/noterelay/internal/format/codec"
)

// A Directory gives wallets the names of an account's desks, and the decimals of its assets.
// It holds once more than half of the desks that founded the account have signed it,
// with keys that have not been replaced. Only the operators know that, so a wallet takes it from a node.
type Directory struct {
	Account    *Account // as it was founded
	Desks      []NamedDesk
	Assets     []Asset
	Signatures map[Address]Signature

	Countersignatures map[Address]*Countersignature // of the signers whose keys came from a recovery
}

// A NamedDesk is a directory's entry for a desk, which may have joined after the founding.
type NamedDesk struct {
	Name    string  `json:"name"`
	Address Address `json:"address"`
}

// An Asset says how people write its amounts: with 2 decimals, a note's 1250 is 12.50.
type Asset struct {
	Name     string `json:"name"`
	Decimals uint8  `json:"decimals"`
}

const (
	maxDirectoryName = 64 // bytes
	maxAssets        = 1024
	maxDecimals      = 18
)

var assetName = regexp.MustCompile(`^[!-~]{1,32}$`)

// Digest is what the desks sign.
func (d *Directory) Digest(net *Network) Hash {
	account := d.Account.ID(net)
	return net.Digest("directory", func(c *codec.Coder) {
		account.Code(c)
		codec.Each(c, &d.Desks, MaxPartitions, func(c *codec.Coder, desk *NamedDesk) {
			c.Text(&desk.Name, maxDirectoryName)
			desk.Address.Code(c)
		})
		codec.Each(c, &d.Assets, maxAssets, func(c *codec.Coder, asset *Asset) {
			c.Text(&asset.Name, maxDirectoryName)
			codec.Uint(c, &asset.Decimals)
		})
	})
}

// Check checks the directory's limits, and that it could mislead nobody with a repeated or hidden name.
func (d *Directory) Check() error {
	if len(d.Desks) > MaxPartitions || len(d.Assets) > maxAssets {
		return fmt.Errorf("a directory has at most %d desks and %d assets", MaxPartitions, maxAssets)
	}
	for i, desk := range d.Desks {
		if !isPlainName(desk.Name) {
			return fmt.Errorf("the name %.80q is not 1 to %d bytes of visible text", desk.Name, maxDirectoryName)
		}
		same := func(other NamedDesk) bool {
			return other.Address == desk.Address || strings.EqualFold(other.Name, desk.Name)
		}
		if slices.ContainsFunc(d.Desks[:i], same) {
			return fmt.Errorf("desk %q has the name or the address of another", desk.Name)
		}
	}
	for i, asset := range d.Assets {
		if !assetName.MatchString(asset.Name) || asset.Decimals > maxDecimals {
			return fmt.Errorf("asset %.80q needs a name of 1 to 32 ASCII characters with no space, and at most %d decimals", asset.Name, maxDecimals)
		}
		if slices.ContainsFunc(d.Assets[:i], func(other Asset) bool { return strings.EqualFold(other.Name, asset.Name) }) {
			return fmt.Errorf("asset %q is listed twice", asset.Name)
		}
	}
	return d.Account.Check()
}

func isPlainName(name string) bool {
	hidden := strings.ContainsFunc(name, func(r rune) bool { return !unicode.IsPrint(r) })
	return name != "" && len(name) <= maxDirectoryName && name == strings.TrimSpace(name) && utf8.ValidString(name) && !hidden
}

// Sign adds a founding desk's signature.
func (d *Directory) Sign(net *Network, key Key) error {
	if !slices.Contains(d.Account.Desks(), key.Address()) {
		return errors.New("only a desk that founded the account can sign its directory")
	}
	if d.Signatures == nil {
		d.Signatures = map[Address]Signature{}
	}
	d.Signatures[key.Address()] = net.Sign(key, d.Digest(net))
	d.countersign(net, key)
	return nil
}

// Signers counts the founding desks that have signed the directory as it is now, and says how many must.
func (d *Directory) Signers(net *Network) (signed, needed int) {
	digest := d.Digest(net)
	for _, desk := range d.Account.Desks() {
		signature, found := d.Signatures[desk]
		if found && net.Verify(desk, digest, signature) && d.Countersignatures[desk].Holds(net, digest) {
			signed++
		}
	}
	return signed, d.Account.deskCount()/2 + 1
}

// Verify checks that enough desks of a trusted account have signed the directory.
func (d *Directory) Verify(net *Network) error {
	if !slices.Contains(net.Trusted, d.Account.ID(net)) {
		return errors.New("the directory's account is not among the network file's trusted_accounts")
	}
	signed, needed := d.Signers(net)
	if signed >= needed {
		return nil
	}
	err := fmt.Errorf("the directory needs the signatures of %d founding desks, and has %d", needed, signed)
	if stale := len(d.Signatures) - signed; stale > 0 {
		return fmt.Errorf("%w: %d more do not match its text, so it was edited after they signed. Undo that, or have them sign again", err, stale)
	}
	return err
}
