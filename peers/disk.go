package main

import (
	"context"
	"crypto/rand"
	"os"
	"syscall"
	"time"

	hdr "github.com/HdrHistogram/hdrhistogram-go"
)

type diskResult struct {
	Writers    int       `json:"writers"`
	Append     diskPhase `json:"append_4k"`
	Overwrite  diskPhase `json:"overwrite_4k"`
	Sequential diskPhase `json:"append_1m"`
}

// A diskPhase sums over the writers. Latency is one write plus its fdatasync.
type diskPhase struct {
	SyncsPerSec float64   `json:"syncs_per_s"`
	MBPerSec    float64   `json:"mb_per_s"`
	Latency     quantiles `json:"ms"`
}

func measureDisk(ctx context.Context, c config, dir string) (r diskResult, err error) {
	r.Writers = c.writers
	r.Append, err = writeAndSync(ctx, c, dir, 4<<10, 0)
	if err != nil {
		return r, err
	}
	r.Overwrite, err = writeAndSync(ctx, c, dir, 4<<10, 16<<20)
	if err != nil {
		return r, err
	}
	r.Sequential, err = writeAndSync(ctx, c, dir, 1<<20, 0)
	return r, err
}

// writeAndSync writes blocks in order with an fdatasync after each. With ring
// zero the files grow; otherwise they are that size and already written, so
// that a sync changes no metadata.
func writeAndSync(ctx context.Context, c config, dir string, block, ring int) (diskPhase, error) {
	const mostBytes = 8 << 30
	data := make([]byte, max(block, ring))
	rand.Read(data)
	files := make([]*os.File, c.writers)
	for i := range files {
		f, err := os.CreateTemp(dir, "")
		if err != nil {
			return diskPhase{}, err
		}
		defer func() { _, _ = f.Close(), os.Remove(f.Name()) }()
		for off := 0; off < ring; off += block { // block by block, to keep page cache folios small
			if _, err := f.Write(data[off : off+block]); err != nil {
				return diskPhase{}, err
			}
		}
		if err := f.Sync(); err != nil {
			return diskPhase{}, err
		}
		files[i] = f
	}
	hists := make([]*hdr.Histogram, c.writers)
	start := time.Now()
	err := each(c.writers, func(i int) error {
		hists[i] = newHistogram()
		for n := 0; n < mostBytes/c.writers && time.Since(start) < c.Duration && ctx.Err() == nil; n += block {
			off, t := n, time.Now()
			if ring > 0 {
				off %= ring
			}
			if _, err := files[i].WriteAt(data[:block], int64(off)); err != nil {
				return err
			}
			if err := syscall.Fdatasync(int(files[i].Fd())); err != nil {
				return err
			}
			record(hists[i], time.Since(t))
		}
		return ctx.Err()
	})
	elapsed, all := time.Since(start), newHistogram()
	for _, h := range hists {
		all.Merge(h)
	}
	rate := float64(all.TotalCount()) / elapsed.Seconds()
	return diskPhase{round(rate), round(rate * float64(block) / 1e6), quantilesOf(all)}, err
}
