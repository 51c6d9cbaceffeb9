// Package account has the commands of those who run a treasury: account, desk, teller, directory and checkup.
// The servers that 'desk run' and 'teller run' start are packages deskd and tellerd.
package account

import (
	"bufio"
	"cmp"
	"context"
	"errors"
	"fmt"
	"io"
	"io/fs"
	"slices"
	"strings"

	"github.com/spf13/cobra"

	"noterelay.example/noterelay/client"
	"noterelay.example/noterelay/internal/cli/command"
	"noterelay.example/noterelay/internal/cli/session"
	"noterelay.example/noterelay/internal/files"
	"noterelay.example/noterelay/internal/format"
	"noterelay.example/noterelay/internal/format/seal"
)

func Command() *cobra.Command {
	cmd := &cobra.Command{
		Use:   "account",
		Short: "Found an account from its members' public cards, or change its members",
		Long: `Found an account without sharing a secret. Each desk, auditor, bank and host of tellers
makes a card, anyone founds the account from the cards, and each desk consents by joining it.`,
		Example: `  noterelay account card --role desk --name fx --key fx.key --out fx.card
  noterelay account found --name treasury --out treasury.toml *.card
  noterelay account join --account treasury.toml --key fx.key`,
	}
	cmd.AddCommand(memberCardCommand(), accountFoundCommand(), accountJoinCommand(), accountShowCommand(),
		accountHandOverCommand(), accountProposeCommand(), accountSignCommand(), accountApplyCommand())
	return cmd
}

func memberCardCommand() *cobra.Command {
	cmd := &cobra.Command{
		Use:   "card --role desk|teller|auditor|bank --name NAME --key FILE --out FILE",
		Short: "Make the key and public card of a desk, some tellers, an auditor or a bank",
		Long: `Make the public card of a desk, an auditor or a bank, and its key if that file is missing.
Send the card to whoever founds the account, and keep the key.

A chain that begins outside an account can never join it. So a desk's key file is
marked, and commands will not write with it until it has joined.

A treasury needs tellers to pay wallets. One card lists --count of them. Their --key is a
folder, and their recovery keys go in a second folder beside it.`,
		Example: `  noterelay account card --role desk --name fx --key fx.key --out fx.card
  noterelay account card --role teller --name north --key tellers --out tellers.card`,
	}
	var card files.Member
	cmd.Flags().StringVar(&card.Role, "role", "", "desk, teller, auditor or bank (required)")
	cmd.Flags().StringVar(&card.Name, "name", "", "what people call this member (required)")
	keyFile := cmd.Flags().String("key", "", "the key `file`, or the tellers' folder, which is made if it is missing (required)")
	count := cmd.Flags().Int("count", format.DefaultTellers, "how many tellers the card lists")
	newFile := command.AddNewFileFlag(cmd, "card")
	command.Require(cmd, "role", "name", "key")
	cmd.RunE = func(cmd *cobra.Command, _ []string) error {
		if err := files.CheckRole(card.Role); err != nil {
			return command.FlagError("role", err)
		}
		out, err := newFile()
		if err != nil {
			return err
		}
		switch {
		case card.Role == files.RoleTeller:
			card.Tellers, err = prepareTellers(cmd, *keyFile, *count)
		case cmd.Flags().Changed("count"):
			err = command.FlagError("count", errors.New("only a card of tellers lists several keys"))
		default:
			card.Address, err = prepareKey(cmd, *keyFile, card.Role)
			err = command.FlagError("key", err)
		}
		if err != nil {
			return err
		}
		if err := files.CreateMember(out, card); err != nil {
			return command.FlagError("out", err)
		}
		var text string
		for _, m := range card.Each() {
			text += m.Address.String() + "\n"
		}
		return command.Emit(cmd, card, text)
	}
	return session.Offline(cmd)
}

func prepareKey(cmd *cobra.Command, path, role string) (client.Address, error) {
	key, err := command.KeyInput.Read(path)
	if errors.Is(err, fs.ErrNotExist) {
		key = client.GenerateKey()
		err = client.SaveKey(path, key)
	} else if err == nil && role == files.RoleDesk {
		command.Progress(cmd, "Using the existing key. If it has ever paid or received, it cannot join an account: use a new one.")
	}
	if err == nil && role == files.RoleDesk {
		err = files.MarkDeskKey(path)
	}
	if err != nil {
		return client.Address{}, err
	}
	return key.Address(), nil
}

func accountFoundCommand() *cobra.Command {
	cmd := &cobra.Command{
		Use:   "found --name NAME --out FILE CARD...",
		Short: "Join public cards into an account file",
		Long: `Join public cards into an account file, and print the account's id. The same name
and cards, in any order, give the same id, so each desk can check the founder's work.
Later, 'account propose' changes its members, and the id and this file stay as they are.
A change needs the signatures of --threshold desks, which is part of the id.

The account gets all its tellers at once, here or by one change. Without them it cannot pay wallets.`,
		Example: "  noterelay account found --network network.toml --name treasury --out treasury.toml *.card",
		Args:    cobra.MinimumNArgs(1),
	}
	name := cmd.Flags().String("name", "", "the account's name (required)")
	threshold := cmd.Flags().Uint16("threshold", 0, "how many desks must sign a change of members (default more than half)")
	newFile, loadNetwork := command.AddNewFileFlag(cmd, "account"), session.AddNetworkFlag(cmd)
	setClaimPeriod := addClaimPeriodFlag(cmd)
	command.Require(cmd, "name")
	cmd.RunE = func(cmd *cobra.Command, paths []string) error {
		if *name == "" {
			return command.FlagError("name", errors.New("give the account a name"))
		}
		network, networkErr := loadNetwork()
		out, outErr := newFile()
		members, cardErr := readMembers(paths)
		if err := errors.Join(networkErr, outErr, cardErr); err != nil {
			return command.BadInput(err)
		}
		account, table := accountOf(command.FoundingName(*name), members)
		if err := setClaimPeriod(&account.Tellers); err != nil {
			return err
		}
		if cmd.Flags().Changed("threshold") && *threshold == 0 {
			return command.FlagError("threshold", errors.New("at least one desk must sign"))
		}
		needed := cmp.Or(*threshold, majorityOf(account))
		if int(needed) != len(account.Desks()) { // an account that needs every desk has one id, in every release
			account.Threshold = needed
		}
		if err := files.WriteAccount(out, account); err != nil {
			return command.BadInput(err)
		}
		if len(account.Tellers.Addresses) == 0 {
			command.Progress(cmd, "This account has no tellers, so it cannot pay wallets. %s.", howToAddTellers)
		}
		id := account.ID(network)
		return command.Emit(cmd, map[string]any{"id": id, "members": members, "threshold": needed},
			fmt.Sprintf("Account %q has the id %v. A change needs %d of its desks to sign.\n\n%s\nSend %s to every member. Each desk consents with 'noterelay account join', and needs the id from you.", *name, id, needed, table, command.Printable(out)))
	}
	return cmd
}

// accountOf returns the account of these members, with the tellers' leaves after the desks', and a table of them.
func accountOf(name string, members []files.Member) (account *client.Account, table string) {
	account = &client.Account{Name: name}
	lists := map[string]*[]client.Address{
		files.RoleDesk: &account.Partitions, files.RoleTeller: &account.Tellers.Addresses, files.RoleBank: &account.Banks, files.RoleAuditor: &account.Auditors,
	}
	for _, m := range members {
		*lists[m.Role] = append(*lists[m.Role], m.Address)
		table += fmt.Sprintf("%s\t%s\t%v\n", m.Role, command.Printable(m.Name), m.Address)
	}
	account.Partitions = append(account.Partitions, account.Tellers.Addresses...)
	return account, table
}

func majorityOf(account *client.Account) uint16 { return uint16(len(account.Desks())/2 + 1) }

// readMembers reads cards, and puts them in order of address.
func readMembers(paths []string) (members []files.Member, err error) {
	seen := map[client.Address]string{}
	for _, path := range paths {
		card, err := command.MemberInput.Read(path)
		if err != nil {
			return nil, err
		}
		for _, m := range card.Each() {
			if err := seal.CheckAddress(m.Address); err != nil {
				return nil, fmt.Errorf("%s: %w", path, err)
			}
			if first, twice := seen[m.Address]; twice {
				return nil, fmt.Errorf("%s and %s are cards of the same key: give each member once", first, path)
			}
			seen[m.Address], members = path, append(members, m)
		}
	}
	slices.SortFunc(members, func(a, b files.Member) int { return a.Address.Compare(b.Address) })
	return members, nil
}

func accountJoinCommand() *cobra.Command {
	cmd := &cobra.Command{
		Use:   "join --account FILE --key FILE",
		Short: "Consent to an account, by binding this desk's chain to it for good",
		Long: `Consent to an account. This commits the desk's transition 1, which binds its chain
to the account for good, and lets the members read its headers, but not its notes or
balances. It must be the key's first write. Repeating it is safe, and fences no writer.

It also makes the desk's recovery key, which can replace a stolen or lost key. Move that
file offline: whoever holds it controls the desk.

At a terminal it asks for the account's id, unless --expect gives it. A script should give it too.`,
		Example: "  noterelay account join --account treasury.toml --key fx.key",
	}
	addExpectFlag(cmd)
	cmd.Flags().String(session.RecoveryFlag, "", "the recovery key's `file`, which is made if it is missing (default fx.recovery for the key fx.key)")
	return session.AsAccountReader(cmd, func(s *session.Session, account *client.Account) error {
		id := account.ID(s.Network())
		if err := checkExpectedID(cmd, id); err != nil {
			return err
		}
		if account.Index(s.Key.Address()) < 0 {
			return command.FlagError("key", errors.New("this is an auditor's key, and only desks join"))
		}
		if err := join(s, account, cmd.Flags().Changed("expect")); err != nil {
			return err
		}
		return command.Emit(cmd, map[string]any{"id": id, "address": s.Key.Address()},
			fmt.Sprintf("This desk has joined account %q (%v). Desks: %d. Auditors: %d.", account.Name, id, len(account.Desks())-len(account.Roster().Left), len(account.Auditors)))
	})
}

func addExpectFlag(cmd *cobra.Command) {
	cmd.Flags().String("expect", "", "join only if the account has this `id`, as 'account found' printed it")
}

func checkExpectedID(cmd *cobra.Command, id client.Hash) error {
	if expect := cmd.Flag("expect"); expect.Changed && !strings.EqualFold(strings.TrimSpace(expect.Value.String()), id.String()) {
		return command.FlagError("expect", fmt.Errorf("this account's id is %v: compare the file with the founder's", id))
	}
	return nil
}

func join(s *session.Session, account *client.Account, expected bool) error {
	left, err := s.HasLeft(s.Cmd.Context(), s.Key.Address())
	if err != nil {
		return err
	}
	if left {
		return command.ExitWith(command.StatusRefused, errors.New("this desk has left its account, and its key cannot join again. Make a card with a new key, and have the desks add that"))
	}
	head, err := s.Head(s.Cmd.Context(), s.Key, s.Key.Address())
	switch {
	case err != nil || head.Account == account.ID(s.Network()):
		return err
	case head.Number > 0:
		how := "outside any account"
		if head.Account != (client.Hash{}) {
			how = "in account " + head.Account.String()
		}
		return command.ExitWith(command.StatusRefused, fmt.Errorf(`this key's chain already began %s, and can never join %q.
If --account and --key are the right files, make a card with a new key, and found the account again before any other desk joins.
This key keeps its balance, and can pay it to the new one`, how, account.Name))
	}
	if !expected {
		if err := confirmJoin(s, account); err != nil {
			return err
		}
	}
	options, err := s.WriterOptions()
	if err != nil {
		return err
	}
	options.Account = account
	if err := s.ProtectNewDesk(&options); err != nil {
		return err
	}
	writer, err := s.OpenWriter(s.Cmd.Context(), s.Key, options)
	if err != nil {
		return err
	}
	if err := errors.Join(writer.Claim(s.Cmd.Context()), writer.Close()); errors.Is(err, client.ErrUsedAsWallet) {
		return command.ExitWith(command.StatusRefused, fmt.Errorf("%w.\nThis one keeps its money. To spend that, take the ending '.desk' off the key in its file", client.ErrUsedAsWallet))
	} else if err != nil {
		return command.ExitWith(command.StatusInDoubt, fmt.Errorf("%w\nThe desk may have joined. Repeat this command to settle it", err))
	}
	return nil
}

// confirmJoin asks a person at a terminal to check the account, since joining cannot be undone. A script is not asked.
func confirmJoin(s *session.Session, account *client.Account) error {
	if !command.IsTerminal(s.Cmd.InOrStdin()) || !command.IsTerminal(s.Cmd.ErrOrStderr()) {
		return nil
	}
	id := account.ID(s.Network()).String()
	command.Progress(s.Cmd, "This binds the key for good to the account %q. Desks: %d. Auditors: %d.\n"+
		"Get its id from the founder by another way than the file, and type at least the first %d digits:",
		account.Name, len(account.Desks()), len(account.Auditors), confirmDigits)
	return expectTyped(s.Cmd.Context(), s.Cmd.InOrStdin(), id)
}

// expectTyped reads one line, which must be the start of an account's id.
func expectTyped(ctx context.Context, input io.Reader, id string) error {
	typed := make(chan string, 1)
	go func() {
		line, _ := bufio.NewReader(input).ReadString('\n') // at the end of input, what came counts
		typed <- strings.ToLower(strings.TrimSpace(line))
	}()
	select {
	case <-ctx.Done():
		return context.Cause(ctx)
	case answer := <-typed:
		if len(answer) < confirmDigits || !strings.HasPrefix(id, answer) {
			return command.BadInput(fmt.Errorf("this account's id is %s, so the key has not joined: compare the file with the founder's", id))
		}
		return nil
	}
}

const confirmDigits = 16

func accountShowCommand() *cobra.Command {
	cmd := &cobra.Command{
		Use:     "show --account FILE --key FILE",
		Short:   "Show an account's id, its members and banks, and which desks have joined",
		Long:    "Show an account's id, its members and banks, and which desks have joined. A desk shows as joined once a published root holds its transition 1.",
		Example: "  noterelay account show --account treasury.toml --key audit.key",
	}
	return session.AsAccountReader(cmd, func(s *session.Session, account *client.Account) error {
		root, err := s.Root(cmd.Context(), s.Key, account)
		if err != nil {
			return err
		}
		members, joined := map[string][]map[string]any{files.RoleTeller: {}}, map[string]int{}
		text, roster := "", account.Roster()
		for i, desk := range account.Partitions {
			if account.HasLeft(desk) {
				text += fmt.Sprintf("desk\t%v\thas left\n", desk)
				continue
			}
			role, state := roleOf(account, desk), "has not joined"
			if root.Number(i) > 0 {
				state = "joined"
				joined[role]++
			}
			members[role] = append(members[role], map[string]any{"address": desk, "joined": root.Number(i) > 0})
			text += fmt.Sprintf("%s\t%v\t%s\n", role, desk, state)
		}
		desks, tellers := members[files.RoleDesk], members[files.RoleTeller]
		for _, auditor := range account.Auditors {
			text += fmt.Sprintf("auditor\t%v\n", auditor)
		}
		for _, bank := range roster.Banks {
			text += fmt.Sprintf("bank\t%v\n", bank)
		}
		for _, bank := range roster.FormerBanks {
			text += fmt.Sprintf("bank\t%v\twas removed\n", bank)
		}
		report := map[string]any{
			"id": root.Account, "name": account.Name, "complete": joined[files.RoleDesk]+joined[files.RoleTeller] == len(desks)+len(tellers),
			"desks": desks, "auditors": append([]client.Address{}, account.Auditors...), "tellers": tellers, "claim_period_s": account.Tellers.ClaimPeriod().Seconds(),
			"version": roster.Version, "threshold": roster.Threshold, "left": append([]client.Address{}, roster.Left...),
			"banks": append([]client.Address{}, roster.Banks...), "former_banks": append([]client.Address{}, roster.FormerBanks...),
		}
		return command.Emit(cmd, report, fmt.Sprintf("Account %q (%v): %d of %d desks have joined. A change needs %d to sign.\n\n%s",
			account.Name, root.Account, joined[files.RoleDesk], len(desks), roster.Threshold, text))
	})
}

func roleOf(account *client.Account, partition client.Address) string {
	if account.IsTeller(partition) {
		return files.RoleTeller
	}
	return files.RoleDesk
}
