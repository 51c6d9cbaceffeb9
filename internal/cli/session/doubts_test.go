package session

import (
	"errors"
	"fmt"
	"testing"

	"github.com/spf13/cobra"

	"noterelay.example/noterelay/client"
	"noterelay.example/noterelay/internal/cli/command"
	"noterelay.example/noterelay/internal/format"
	"noterelay.example/noterelay/internal/testnet/try"
)

func TestTheRepeatOfACommandInDoubtIsNotCalledRefused(t *testing.T) {
	issuer := client.GenerateKey()
	network := try.Value(format.NewNetwork("test", 1, []format.Operator{{Key: issuer.Address()}}))
	c := try.Value(client.New(network, format.IssueToken(network, issuer, 1), client.Options{}))
	defer c.Close()
	s := &Session{Client: c, Cmd: new(cobra.Command), Flags: &Flags{state: t.TempDir()}}
	for i, run := range []struct {
		err  error
		want int
	}{
		{client.ErrUnreachable, command.StatusRefused},
		{fmt.Errorf("%w: it is partly done", client.ErrInDoubt), command.StatusInDoubt},
		{client.ErrUnreachable, command.StatusInDoubt},
	} {
		if exit, _ := errors.AsType[*command.ExitError](command.Explain(s.doubtOutage(run.err))); exit == nil || exit.Status != run.want {
			t.Errorf("run %d ended with %+v, want status %d", i, exit, run.want)
		}
	}
}
