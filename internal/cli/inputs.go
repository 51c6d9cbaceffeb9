package cli

import (
	"fmt"
	"os"
	"strings"

	"noterelay.example/noterelay/client"
	"noterelay.example/noterelay/internal/files"
	"noterelay.example/noterelay/internal/format"
	"noterelay.example/noterelay/internal/node/nodeconf"
)

// An input is a kind of file that commands read. Several are TOML and look alike, so
// read says what a mistaken file is, where its parser would only complain of a line.
type input[T any] struct {
	name, source string
	load         func(path string) (T, error)
}

var (
	networkInput  = input[*client.Network]{"a network file", "any operator has it, from 'noterelay network found'", client.LoadNetwork}
	tokenInput    = input[client.Token]{"an access token", "any operator makes one with 'noterelay token issue'", client.LoadToken}
	keyInput      = input[client.Key]{"a secret key", "'noterelay keygen' or 'noterelay account card' makes one", client.LoadKey}
	accountInput  = input[*client.Account]{"an account file", "'noterelay account found' makes it", client.LoadAccount}
	memberInput   = input[files.Member]{"a desk's or an auditor's card", "'noterelay account card' makes one", files.ReadMember}
	operatorInput = input[format.Operator]{"an operator's card", "'noterelay operator new' writes card.toml", files.ReadOperator}
	configInput   = input[*nodeconf.File]{"a node's configuration", "'noterelay operator new' writes node.toml", nodeconf.Load}
	gatewayInput  = input[*nodeconf.Gateway]{"a gateway's configuration", "'noterelay gateway new' writes " + gatewayConfigName, nodeconf.LoadGateway}
)

func (in input[T]) read(path string) (T, error) {
	value, err := in.load(path)
	if err == nil {
		return value, nil
	}
	if strings.HasPrefix(path, "nrtoken1.") || strings.HasPrefix(path, "nrsecret") || strings.HasPrefix(path, "nrrecovery1.") {
		// The usual error would copy the secret into a log.
		return value, fmt.Errorf("give the name of a file that holds %s, and not the text itself", in.name)
	}
	if found := identify(path); found != "" {
		return value, fmt.Errorf("%s is %s, and not %s: %s", path, found, in.name, in.source)
	}
	return value, err
}

// nameIf returns the name of the kind if the file is of it, and otherwise "".
func (in input[T]) nameIf(path string) string {
	if _, err := in.load(path); err != nil {
		return ""
	}
	return in.name
}

const aFolder = "a folder"

// identify says what is at path, or returns "".
func identify(path string) string {
	info, err := os.Stat(path)
	if err == nil && info.IsDir() {
		return aFolder
	} else if err != nil || !info.Mode().IsRegular() { // a pipe cannot be read again
		return ""
	}
	for _, kind := range []interface{ nameIf(string) string }{
		networkInput, tokenInput, keyInput, recoveryInput, accountInput, memberInput, operatorInput, configInput, gatewayInput, handoverInput,
	} {
		if name := kind.nameIf(path); name != "" {
			return name
		}
	}
	return ""
}
