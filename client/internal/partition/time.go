package partition

import (
	"time"

	"noterelay.example/noterelay/internal/pause"
)

// askTimePause spaces out the tries of a writer whose question for the time fails at once.
const askTimePause = 100 * time.Millisecond

// KnowsTime implements writer.Host. A machine that has slept still holds its claim, but has the time at which it fell asleep.
func (w host) KnowsTime() bool {
	known := w.Client.KnowsTime()
	if !known && !w.askingTime {
		w.askingTime = true
		go func() {
			if w.Client.AwaitTime(w.Life) != nil {
				pause.For(w.Life, askTimePause)
			}
			w.Later(func() { w.askingTime = false })
		}()
	}
	return known
}
