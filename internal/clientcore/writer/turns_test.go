package writer

import (
	"testing"
	"time"
)

// A willingHost books every payment.
type willingHost struct{ Host }

func (willingHost) Checked(*Payment) bool { return true }

type willingDraft struct{ Draft }

func (willingDraft) Bytes() int { return 0 }

func (willingDraft) Pay(*Payment) (bool, error) { return true, nil }

func TestADeskWhoseTurnsAreLongSignsPaymentsThatCanStillBeSaved(t *testing.T) {
	const timeout, turn, size = 5 * time.Second, 4 * time.Second, 1 << 10
	draft := func(turnedAway time.Duration) (m *Machine, booked []*Payment) {
		m = New(Config{MaxPayments: 1000, Timeout: timeout}, willingHost{}, nil, nil)
		m.Now = time.Unix(1000, 0)
		m.route.turn, m.route.turnedAway = turn, m.Now.Add(-turnedAway)
		for left := time.Second; left <= timeout; left += 20 * time.Millisecond {
			m.payments.queue = append(m.payments.queue, &Payment{Bytes: size, deadline: m.Now.Add(left)})
		}
		booked, _ = m.draftPayments(willingDraft{})
		return m, booked
	}
	m, calm := draft(time.Minute)
	if left := calm[0].deadline.Sub(m.Now); left != time.Second {
		t.Errorf("with no overload, the first has %v left", left)
	}
	m, busy := draft(time.Second)
	if len(busy) == 0 || len(busy) > len(calm)/2 {
		t.Fatalf("in an overload it takes %d, and otherwise %d", len(busy), len(calm))
	}
	if left := busy[0].deadline.Sub(m.Now); left < turn {
		t.Errorf("in an overload, the first has only %v left", left)
	}
}
