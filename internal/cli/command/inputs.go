package command

import (
	"errors"
	"fmt"
	"os"
	"strings"

	"noterelay.example/noterelay/client"
	"noterelay.example/noterelay/internal/files"
	"noterelay.example/noterelay/internal/format"
	"noterelay.example/noterelay/internal/node/nodeconf"
)

// An Input is a kind of file that commands read. Several are TOML and look alike, so
// read says what a mistaken file is, where its parser would only complain of a line.
type Input[T any] struct {
	name, Source string
	load         func(path string) (T, error)
}

var (
	NetworkInput  = Input[*client.Network]{"a network file", "any operator has it, from 'noterelay network found'", client.LoadNetwork}
	TokenInput    = Input[client.Token]{"an access token", "any operator makes one with 'noterelay token issue'", client.LoadToken}
	KeyInput      = Input[client.Key]{"a secret key", "'noterelay keygen' or 'noterelay account card' makes one", Keyring.ReadKey}
	AccountInput  = Input[*client.Account]{"an account file", "'noterelay account found' makes it", client.LoadAccount}
	MemberInput   = Input[files.Member]{"a desk's or an auditor's card", "'noterelay account card' makes one", files.ReadMember}
	OperatorInput = Input[format.Operator]{"an operator's card", "'noterelay operator new' writes card.toml", files.ReadOperator}
	ConfigInput   = Input[*nodeconf.File]{"a node's configuration", "'noterelay operator new' writes node.toml", nodeconf.Load}
	GatewayInput  = Input[*nodeconf.Gateway]{"a gateway's configuration", "'noterelay gateway new' writes " + GatewayConfigName, nodeconf.LoadGateway}
)

func (in Input[T]) Read(path string) (T, error) {
	value, err := in.load(path)
	if err == nil {
		return value, nil
	}
	if strings.HasPrefix(path, "nrtoken1.") || strings.HasPrefix(path, "nrsecret") ||
		strings.HasPrefix(path, "nrrecovery1.") ||
		strings.HasPrefix(path, "nrstaff1.") {
		// The usual error would copy the secret into a log.
		return value, fmt.Errorf("give the name of a file that holds %s, and not the text itself", in.name)
	}
	if found := Identify(path); found != "" && found != in.name {
		return value, fmt.Errorf("%s is %s, and not %s: %s", path, found, in.name, in.Source)
	}
	return value, err
}

// nameIf returns the name of the kind if the file is of it, and otherwise "".
func (in Input[T]) nameIf(path string) string {
	if _, err := in.load(path); err != nil {
		return ""
	}
	return in.name
}

const AFolder = "a folder"

// Identify says what is at path, or returns "".
func Identify(path string) string {
	info, err := os.Stat(path)
	if err == nil && info.IsDir() {
		return AFolder
	} else if err != nil || !info.Mode().IsRegular() { // a pipe cannot be read again
		return ""
	}
	if _, err := files.ReadKey(path); errors.Is(err, files.ErrKeyLocked) { // which needs no passphrase to tell
		return KeyInput.name
	}
	for _, kind := range []interface{ nameIf(string) string }{
		NetworkInput, TokenInput, KeyInput, RecoveryInput, AccountInput, MemberInput, OperatorInput, ConfigInput, GatewayInput, HandoverInput,
		StaffInput,
	} {
		if name := kind.nameIf(path); name != "" {
			return name
		}
	}
	return ""
}

var DirectoryInput = Input[*format.Directory]{"a directory of desks", "'noterelay directory draft' makes it", files.ReadDirectory}

// The names inside a gateway's folder.
const (
	GatewayKeyName    = "gateway.key"
	GatewayConfigName = "gateway.toml"
)

var RecoveryInput = Input[client.RecoveryKey]{"a recovery key", "'noterelay account join' or 'noterelay desk protect' makes one", client.LoadRecoveryKey}

var HandoverInput = Input[format.Draft]{"a handover", "'noterelay seat propose' makes one", files.ReadHandover}

var DelegationInput = Input[format.Delegation]{"a delegation", "an operator makes one with 'noterelay token delegate'", files.ReadDelegation}

var StaffInput = Input[*client.StaffKey]{"a staff key", "'noterelay teller staff-key' makes one", files.ReadStaffKey}
