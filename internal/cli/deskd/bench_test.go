package deskd

import (
	"fmt"
	"net/http"
	"slices"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"noterelay.example/noterelay/client"
	"noterelay.example/noterelay/internal/testnet/try"
)

// BenchmarkPay pays through the API from callers that each wait for their answer,
// and then times a standby that has only the key, up to its first payment.
func BenchmarkPay(b *testing.B) {
	http.DefaultTransport.(*http.Transport).MaxIdleConns = 0
	http.DefaultTransport.(*http.Transport).MaxIdleConnsPerHost = 1024
	for _, callers := range []int{1, 64, 512} {
		b.Run(fmt.Sprint(callers, "_callers"), func(b *testing.B) {
			w := newWorld(b)
			w.send(w.bank, w.key, 1<<40)
			d := w.start()
			for event, err := range d.Events(b.Context(), 0, true) {
				try.OK(b, err)
				if len(event.Received) > 0 {
					break
				}
			}
			b.ResetTimer()
			waits := payFrom(b, d, callers)
			b.StopTimer()
			b.ReportMetric(float64(b.N)/b.Elapsed().Seconds(), "payments/s")
			b.ReportMetric(waits[b.N/2].Seconds()*1000, "p50-ms")
			b.ReportMetric(waits[b.N*99/100].Seconds()*1000, "p99-ms")

			began := time.Now()
			last := try.Value(w.start().Pay(b.Context(), "last", usd(w.other, 1)))
			b.ReportMetric(time.Since(began).Seconds()*1000, "takeover-ms")
			b.ReportMetric(float64(last.Number), "transitions")
		})
	}
}

// payFrom makes b.N payments, and returns their times in order.
func payFrom(b *testing.B, d *running, callers int) []time.Duration {
	waits := make([]time.Duration, b.N)
	payment := client.Payment{To: d.w.other.Address(), Asset: "USD", Amount: 1, Memo: make([]byte, 32)}
	var taken atomic.Int64
	var group sync.WaitGroup
	for range callers {
		group.Go(func() {
			for i := int(taken.Add(1)) - 1; i < b.N; i = int(taken.Add(1)) - 1 {
				began := time.Now()
				try.Value(d.Pay(b.Context(), fmt.Sprint(i), payment))
				waits[i] = time.Since(began)
			}
		})
	}
	group.Wait()
	slices.Sort(waits)
	return waits
}
