package transport

import (
	"context"
	"errors"
	"net"
	"strings"
	"testing"
	"testing/synctest"
	"time"
)

func TestDeadAddressesHideNoLiveOne(t *testing.T) {
	refused := errors.New("refused")
	dial := func(ctx context.Context, host string) (net.Conn, error) {
		switch host {
		case "off":
			<-ctx.Done()
			return nil, ctx.Err()
		case "refuses":
			return nil, refused
		}
		conn, _ := net.Pipe()
		return conn, nil
	}
	for hosts, want := range map[string]struct {
		took time.Duration
		err  error
	}{
		"up off":          {0, nil},
		"refuses up":      {0, nil},
		"off up":          {headStart, nil},
		"off off off up":  {3 * headStart, nil},
		"refuses refuses": {0, refused},
		"off off":         {time.Minute, context.DeadlineExceeded},
	} {
		synctest.Test(t, func(t *testing.T) {
			ctx, cancel := context.WithTimeout(t.Context(), time.Minute)
			defer cancel()
			began := time.Now()
			_, err := firstToAnswer(ctx, strings.Fields(hosts), dial)
			if took := time.Since(began); !errors.Is(err, want.err) || took != want.took {
				t.Errorf("%s: got %v after %v, want %v", hosts, err, took, want)
			}
		})
	}
}
