package cli

import (
	"errors"
	"fmt"
	"testing"

	"github.com/spf13/cobra"

	"noterelay.example/noterelay/client"
	"noterelay.example/noterelay/internal/format"
	"noterelay.example/noterelay/internal/testnet/try"
)

func TestTheRepeatOfACommandInDoubtIsNotCalledRefused(t *testing.T) {
	issuer := client.GenerateKey()
	network := try.Value(format.NewNetwork("test", 1, []format.Operator{{Key: issuer.Address()}}))
	c := try.Value(client.New(network, format.IssueToken(network, issuer, 1), client.Options{}))
	defer c.Close()
	s := &session{Client: c, cmd: new(cobra.Command), flags: &clientFlags{state: t.TempDir()}}
	for i, run := range []struct {
		err  error
		want int
	}{
		{client.ErrUnreachable, statusRefused},
		{fmt.Errorf("%w: it is partly done", client.ErrInDoubt), statusInDoubt},
		{client.ErrUnreachable, statusInDoubt},
	} {
		if exit, _ := errors.AsType[*exitError](explain(s.doubtOutage(run.err))); exit == nil || exit.status != run.want {
			t.Errorf("run %d ended with %+v, want status %d", i, exit, run.want)
		}
	}
}
