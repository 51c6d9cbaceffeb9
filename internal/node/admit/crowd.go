package admit

import "time"

// A visit costs a node its key exchange, its socket and its pings, even if its order is then refused. So a node lets in no more
// visits than it is about to serve. It counts the tokens whose orders wait, since they take turns and one flood delays nobody else.
const (
	crowdWait  = 50 * time.Millisecond
	leastCrowd = 16
)

// Crowded reports whether a newcomer's order would wait long in a worker's queues.
func Crowded[T any](queues []*Queue[T]) bool {
	ordering, rate := 0, 0.0
	for _, q := range queues {
		ordering, rate = ordering+q.ordering, rate+float64(q.classes[Send].gauge.rate)
	}
	return ordering > leastCrowd+int(rate*crowdWait.Seconds())
}

// countOrder follows an entry's coming, with 1, or its going, with -1.
func (q *Queue[T]) countOrder(e *entry[T], change int) {
	if token := e.flow.parent; e.Later > 0 {
		q.ordering += min(token.orders+change, 1) - min(token.orders, 1)
		token.orders += change
	}
}
