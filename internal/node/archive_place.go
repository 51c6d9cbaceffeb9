package node

import (
	"errors"
	"fmt"
	"io/fs"
	"net/url"
	"os"
	"path/filepath"
	"strings"

	"noterelay.example/noterelay/internal/archive"
	"noterelay.example/noterelay/internal/files"
	"noterelay.example/noterelay/internal/protocol/pack"
)

// placeFile, in the data folder, says where the archive was at the last start. With no file, the usual place is assumed.
const placeFile = "archive-place"

// placeToRecord names a place in the data folder from there, since that folder may be moved.
func (cfg Config) placeToRecord() string {
	if within, err := filepath.Rel(cfg.Data, cfg.archivePlace()); err == nil && filepath.IsLocal(within) && !archive.IsURL(cfg.Archive) {
		return within
	}
	place, err := filepath.Abs(cfg.Archive)
	if err != nil || archive.IsURL(cfg.Archive) {
		return cfg.Archive
	}
	return place
}

// recordedPlace is empty if it is not known.
func (cfg Config) recordedPlace() string {
	text, err := os.ReadFile(filepath.Join(cfg.Data, placeFile))
	if errors.Is(err, fs.ErrNotExist) {
		return ArchiveFolder
	}
	return strings.TrimSpace(string(text))
}

func (cfg Config) lacksRecord() bool {
	_, err := os.Stat(filepath.Join(cfg.Data, placeFile))
	return errors.Is(err, fs.ErrNotExist)
}

// recordPlace fails no start, not even on a full disk.
func (cfg Config) recordPlace() {
	if place := cfg.placeToRecord(); place != cfg.recordedPlace() || cfg.lacksRecord() {
		if err := files.Replace(filepath.Join(cfg.Data, placeFile), []byte(place+"\n"), 0o600); err != nil {
			cfg.Log.Warn("cannot record where the archive is", "error", err)
		}
	}
}

// checkMove fails if the archive's last place has history that was not copied. A place that is lost or down passes.
func (cfg Config) checkMove() error {
	last := cfg.recordedPlace()
	if last == "" || last == cfg.placeToRecord() || otherService(last, cfg.Archive) {
		return nil
	}
	if !archive.IsURL(last) && !filepath.IsAbs(last) {
		last = filepath.Join(cfg.Data, last)
	}
	from, to := cfg.packsAt(last), cfg.packsAt(cfg.archivePlace())
	if from == nil || to == nil || !from.UncopiedTo(to) {
		return nil
	}
	// With no record, the last place is a guess. Packs of its own show that the node has used this one since.
	if cfg.lacksRecord() && to.UncopiedTo(from) {
		return nil
	}
	return fmt.Errorf("archive (%s) lacks the history that is in its last place, %s: copy that first, or set archive back. "+
		"To give it up, which counts as a lost disk, make %s an empty file", cfg.archivePlace(), last, filepath.Join(cfg.Data, placeFile))
}

// packsAt is nil for a bucket whose keys the node no longer has.
func (cfg Config) packsAt(place string) *pack.Archive {
	bucket, err := archive.Open(place)
	if err != nil {
		return nil
	}
	return pack.Open(bucket, cfg.Network, cfg.self().Operator)
}

// otherService reports two buckets that must not be shown each other's keys.
func otherService(a, b string) bool {
	first, firstErr := url.Parse(a)
	second, secondErr := url.Parse(b)
	return archive.IsURL(a) && archive.IsURL(b) && (firstErr != nil || secondErr != nil || first.Scheme != second.Scheme || first.Host != second.Host)
}
