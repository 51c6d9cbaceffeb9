package wallets

import (
	"context"
	"errors"
	"fmt"
	"strings"
	"time"

	"noterelay.example/noterelay/client/internal/api"
	"noterelay.example/noterelay/client/internal/remote"
	"noterelay.example/noterelay/internal/format"
	"noterelay.example/noterelay/internal/format/keyed"
	"noterelay.example/noterelay/internal/format/seal"
	"noterelay.example/noterelay/internal/format/slip"
	"noterelay.example/noterelay/internal/money"
)

// NewStaffKey derives the key of one member of staff from some tellers' present keys. It asks nobody.
func NewStaffKey(net *format.Network, name string, until time.Time, tellers ...format.Key) (*slip.StaffKey, error) {
	if strings.TrimSpace(name) == "" || len(name) > slip.MaxStaffName || api.IsMisspelt(name) {
		return nil, api.Invalid(fmt.Errorf("a staff key needs a name of 1 to %d bytes, with nothing invisible",
			slip.MaxStaffName))
	}
	key := &slip.StaffKey{Staff: slip.Staff{Name: name, Until: slip.At(until)}}
	for _, teller := range tellers {
		secret := money.StaffKey(seal.DeskOutputKey(net, teller.Signer()), key.Staff)
		key.Tellers = append(key.Tellers, slip.StaffSecret{Teller: teller.Address(), Secret: secret})
	}
	return key, nil
}

// AskAsStaff sends a control to a wallet's home, and returns how the wallet then stands. Version 0 only asks.
func AskAsStaff(ctx context.Context, c *remote.Conn, key *slip.StaffKey, control slip.Control) (*slip.Report, error) {
	home, err := staffHome(c, key, control.Wallet)
	if err := errors.Join(err, CheckLimits(control.Limits)); err != nil {
		return nil, err
	}
	if err := checkControllable(ctx, c, home.Teller, control.Wallet, control.Controls); err != nil {
		return nil, err
	}
	sender := api.GenerateKey()
	control.Ref = keyed.NewSource(format.Hash{}, c.Now()).Ref
	control.Tag = money.ControlTag(home.Secret, sender.Address(), control)
	reply := Ask(ctx, c, &Request{
		Key: sender, Teller: home.Teller, Kind: api.KindControl, Ref: control.Ref,
		Slip:   func() slip.Slip { return &slip.StaffControl{Staff: key.Staff, Control: control} },
		IsDone: func(n *api.Incoming) bool { return n.Kind == api.KindReport },
	})
	if errors.Is(reply.Err, api.ErrTellerSilent) {
		reply.Err = fmt.Errorf("%w, as it does if its key was replaced after this staff key was made", reply.Err)
	}
	if reply.Answer == nil {
		return nil, inDoubt(reply.Err)
	}
	report := api.BookingOf(reply.Answer).Opened.Slip.(*slip.Report)
	if report.Reason != slip.ControlsSet {
		return nil, api.RefusalError(format.NoteID{}, report.Reason).Err
	}
	return report, nil
}

func staffHome(c *remote.Conn, key *slip.StaffKey, wallet format.Address) (slip.StaffSecret, error) {
	for _, treasury := range c.Treasuries() {
		for _, held := range key.Tellers {
			if held.Teller == c.HomeOf(treasury, wallet) {
				return held, nil
			}
		}
	}
	return slip.StaffSecret{}, api.Invalid(errors.New("the staff key was not made with the key of this wallet's teller, " +
		"or the network file does not list that teller"))
}
