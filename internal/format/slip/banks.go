package slip

import "noterelay.example/noterelay/internal/format/codec"

// A Deposit brings money into a treasury. It is an output of a bank's chain that debits nothing.
// Its recipient is the desk that is its payee, or the payee's home.
type Deposit struct{ Transfer }

// Code implements codec.Value.
func (d *Deposit) Code(c *codec.Coder) {
	d.Transfer.Code(c)
	require(c, d.Amount > 0, "a deposit has no amount")
}

// A Settlement is a bank's word that it has paid a payout outside. It goes to the member that sent that,
// and carries no value.
type Settlement struct{ Payment }

// Code implements codec.Value.
func (s *Settlement) Code(c *codec.Coder) {
	s.Payment.Code(c)
	require(c, s.Amount > 0, "a settlement has no amount")
}

func (*Settlement) fits(output bool) bool { return output }

// An Allowance is a Control of what a bank may deposit to one teller's wallets. Its Wallet is that bank.
type Allowance struct{ Control }
