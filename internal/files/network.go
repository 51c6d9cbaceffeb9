package files

import (
	"errors"
	"fmt"
	"net"
	"net/url"
	"slices"
	"strconv"
	"strings"
	"unicode"

	"noterelay.example/noterelay/internal/files/loopback"
	"noterelay.example/noterelay/internal/format"
)

type networkFile struct {
	Name      string         `toml:"name"`
	Shards    int            `toml:"shards"`
	Trusted   []format.Hash  `toml:"trusted_accounts,omitempty"`
	Operators []seatCard     `toml:"operator"`
	Handovers []handoverCard `toml:"handover,omitempty"`
	Tellers   []tellersCard  `toml:"tellers,omitempty"`
}

// A tellersCard lists a trusted account's tellers.
type tellersCard struct {
	Account   format.Hash      `toml:"account"`
	Addresses []format.Address `toml:"addresses,multiline"`
}

func (file *networkFile) readTellers(s source) (tellers map[format.Hash][]format.Address, _ error) {
	for _, card := range file.Tellers {
		err := format.CheckTellers(card.Addresses)
		switch {
		case !slices.Contains(file.Trusted, card.Account):
			err = errors.New("tellers are listed for an account that is not among trusted_accounts")
		case len(card.Addresses) == 0 || tellers[card.Account] != nil:
			err = errors.New("an account's tellers must all be in one [[tellers]] table")
		}
		if err != nil {
			return nil, s.blame("[[tellers]]", err)
		}
		if tellers == nil {
			tellers = map[format.Hash][]format.Address{}
		}
		tellers[card.Account] = card.Addresses
	}
	return tellers, nil
}

// A seatCard is a seat's present holder. The founder's key stays, since the network's id covers it.
type seatCard struct {
	operatorCard
	FoundingKey *format.Address `toml:"founding_key,omitempty"`
	Gateways    []string        `toml:"gateways,omitempty"`
}

func (file *networkFile) readGateways(network *format.Network, s source) error {
	for _, card := range file.Operators {
		for _, address := range card.Gateways {
			address = strings.TrimSpace(address)
			if !hasPort(address) {
				return s.blame(address, fmt.Errorf("gateway %q is not a host:port", address))
			}
			network.Gateways[card.Key] = append(network.Gateways[card.Key], address)
		}
	}
	return nil
}

func hasPort(address string) bool {
	_, port, _ := net.SplitHostPort(address)
	n, err := strconv.ParseUint(port, 10, 16)
	return err == nil && n != 0
}

type operatorCard struct {
	Name  string         `toml:"name"`
	Key   format.Address `toml:"key"`
	Seeds []string       `toml:"seeds"`
	Web   []string       `toml:"web,omitempty"`
}

// trimSeeds drops the spaces that come with a pasted address. Nothing that is signed or hashed covers these.
func (c operatorCard) trimSeeds() {
	for i, seed := range c.Seeds {
		c.Seeds[i] = strings.TrimSpace(seed)
	}
}

func (c operatorCard) check(s source) error {
	if c.Key == (format.Address{}) {
		return s.blame(c.Name, fmt.Errorf("operator %q has no key", c.Name))
	}
	if len(c.Seeds) == 0 {
		return s.blame(c.Key.String(), fmt.Errorf("operator %q has no seeds: list the host:port of a node", c.Name))
	}
	for _, seed := range c.Seeds {
		if !hasPort(seed) {
			return s.blame(seed, fmt.Errorf("seed %q is not a host:port", seed))
		}
	}
	for _, web := range c.Web {
		if u, err := url.Parse(web); err != nil || u.Host == "" || u.Scheme != "ws" && u.Scheme != "wss" {
			return s.blame(web, fmt.Errorf("%q is not a WebSocket URL, such as \"wss://relay.example.org/relay\"", web))
		}
	}
	return nil
}

// ReadNetwork reads a network file.
func ReadNetwork(path string) (*format.Network, error) {
	var file networkFile
	s, err := readTOML(path, &file)
	if err != nil {
		return nil, err
	}
	var operators []format.Operator
	var keys []format.Address
	for _, card := range file.Operators {
		card.trimSeeds()
		if err := card.check(s); err != nil {
			return nil, err
		}
		founder := format.Operator(card.operatorCard)
		if card.FoundingKey != nil {
			founder.Key = *card.FoundingKey
		}
		operators, keys = append(operators, founder), append(keys, founder.Key)
	}
	network, err := format.NewNetwork(file.Name, file.Shards, operators)
	if err != nil {
		culprit := repeated(keys)
		if file.Shards < 1 || file.Shards > format.MaxShards {
			culprit = "shards"
		}
		return nil, s.blame(culprit, err)
	}
	if file.Name == "" {
		return nil, s.blame("", errors.New("the network has no name, which is part of its id: get a whole copy of the file"))
	}
	network.Trusted = file.Trusted
	network.Tellers, err = file.readTellers(s)
	if err != nil {
		return nil, err
	}
	if err := file.readGateways(network, s); err != nil {
		return nil, err
	}
	return network, file.handOver(network, s)
}

// handOver takes a network from its founders to the operators that the file lists.
func (file *networkFile) handOver(network *format.Network, s source) error {
	for _, card := range file.Handovers {
		if err := network.Adopt(card.handover()); err != nil {
			return s.blame(card.Key.String(), fmt.Errorf("handover %d does not hold: %w\n"+
				"A [[handover]] is signed, so undo any edit of it. To change an operator's name or addresses, edit only its [[operator]] table", card.Number, err))
		}
	}
	for seat, card := range file.Operators {
		if card.FoundingKey == nil && network.Tenure(seat).Since == 0 {
			continue
		}
		if err := network.Readdress(seat, format.Operator(card.operatorCard)); err != nil {
			return s.blame(card.Key.String(), err)
		}
	}
	return nil
}

// WriteNetwork writes or replaces a network file.
func WriteNetwork(path string, network *format.Network) error {
	file := networkFile{Name: network.Name, Shards: network.Shards, Trusted: network.Trusted}
	for seat, holder := range network.Seats() {
		card := seatCard{operatorCard: operatorCard(holder), Gateways: network.Gateways[holder.Key]}
		if founder := network.Operators[seat].Key; founder != holder.Key {
			card.FoundingKey = &founder
		}
		file.Operators = append(file.Operators, card)
	}
	for _, account := range network.Trusted {
		if tellers := network.Tellers[account]; len(tellers) > 0 {
			file.Tellers = append(file.Tellers, tellersCard{account, tellers})
		}
	}
	for _, h := range network.Handovers() {
		file.Handovers = append(file.Handovers, cardOf(h))
	}
	return writeTOML(path, "A noterelay network. A change to its name, shards or keys makes it another network.", file)
}

// CheckOperator checks a card that is about to be written.
func CheckOperator(op format.Operator) error {
	if err := operatorCard(op).check(source{}); err != nil {
		return errors.Unwrap(err)
	}
	if err := CheckSeeds(op); err != nil {
		return err
	}
	if i := slices.IndexFunc(op.Web, loopback.Exposes); i >= 0 {
		return fmt.Errorf("%q would carry access tokens in plain text: off loopback, give a wss:// URL", op.Web[i])
	}
	return nil
}

// CheckSeeds refuses a seed that nobody else can dial. A network file that has one is still read, since its other seeds serve.
func CheckSeeds(op format.Operator) error {
	for _, seed := range op.Seeds {
		if host, _, _ := net.SplitHostPort(seed); host == "" || net.ParseIP(host).IsUnspecified() || strings.ContainsFunc(host, unicode.IsSpace) {
			return fmt.Errorf("seed %q names no host that others can dial: give one such as \"relay.example.org:7400\", with no spaces", seed)
		}
	}
	return nil
}

// ReadOperator reads one operator's public card.
func ReadOperator(path string) (format.Operator, error) {
	var card operatorCard
	s, err := readTOML(path, &card)
	if err == nil {
		card.trimSeeds()
		err = card.check(s)
	}
	return format.Operator(card), err
}

// WriteOperator writes or replaces one operator's public card.
func WriteOperator(path string, op format.Operator) error {
	return writeTOML(path, "A noterelay operator's public card. It holds no secret.", operatorCard(op))
}
